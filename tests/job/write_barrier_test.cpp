#include "job/publication/write_barrier.h"

#include "etcd/supervisor/etcd_command.h"
#include "job/publication/stored_job_keys.h"
#include "node/storage_binding.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

using WriteBarrierTest = ClusterTest;

struct BarrierNode {
  explicit BarrierNode(NodeConfig node_config) : config(std::move(node_config)) {}

  const NodeConfig config;
  const File lock = lock_node_directories(config);
  Transport transport{make_transport_options(config)};
  Membership membership{config, transport};
  WriteBarrier barrier{config, transport, membership};
};

/// The node has no PublicationService, so each publication that the barrier requests fails.
TEST_F(WriteBarrierTest, IsNotOpenedByThePublicationOfAnotherGeneration) {
  create_cluster(1);
  BarrierNode node(get_config(0));
  node.barrier.record_publication(/*generation_counter=*/1);
  EXPECT_THROW(node.barrier.await_recent_publication(), UnavailableError);
  node.barrier.record_publication(/*generation_counter=*/0);
  EXPECT_NO_THROW(node.barrier.await_recent_publication());
}

/// After a rebuild, the announcement of such a log would exceed the limit, and no node could read any data.
TEST_F(WriteBarrierTest, PlacementLogStaysBelowTheLimitOfARequest) {
  create_cluster(1);
  BarrierNode node(get_config(0));
  ASSERT_TRUE(wait_until([&] { return node.membership.is_connected(); }));
  node.barrier.record_publication(/*generation_counter=*/0);
  EtcdPlacementRegister placement(node.membership, node.barrier);
  EXPECT_THROW(placement.compare_and_swap(0, std::string(kMaxRequestBytes - 1000, 'x')), UnavailableError);
  EXPECT_FALSE(node.membership.get_etcd().get_key(kPlacementKey));
}

}  // namespace
}  // namespace dfamin
