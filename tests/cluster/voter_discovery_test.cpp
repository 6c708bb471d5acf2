#include "cluster/membership/voter_discovery.h"

#include <gtest/gtest.h>

#include "tests/support/temporary_directory.h"
#include "tests/support/test_network.h"

namespace dfamin {
namespace {

TEST(VoterDiscoveryTest, IgnoresAVoterRecordFromBeforeTheRecoveryOfAnEarlierRelease) {
  const TemporaryDirectory directory;
  TestNetwork network(1);
  NodeConfig config;
  config.data_directory = config.runtime_directory = directory.get_path();
  config.credentials = network.make_options(0).credentials;
  config.seeds = {{.id = 0, .host = "127.0.0.1"}};
  VoterDiscovery discovery(config, network.get_transport(0));
  const EtcdHistory history{.generation = {.counter = 3}};
  ClusterView view;
  view.nodes[0].address = config.seeds[0];
  view.nodes[0].voter = true;

  view.voters_revision = 9;
  discovery.observe_view(view, history);
  EXPECT_TRUE(discovery.accepts_history(history));

  view.voters_revision += 3 * kRevisionsPerGeneration;
  discovery.observe_view(view, history);
  EXPECT_TRUE(discovery.accepts_history(history));
  EXPECT_EQ(discovery.get_history(), history);
}

}  // namespace
}  // namespace dfamin
