#include <gtest/gtest.h>

#include "cluster/membership/records.h"

namespace dfamin {
namespace {

TEST(ViewDecodingTest, NodeStopsRegisteringWhenTheKeyExpires) {
  const std::string node_key = make_node_key(kNodePrefix, 4);
  MirrorSnapshot::Entries entries;
  entries[node_key].value = nlohmann::json(NodeInfo{}).dump();
  entries[node_key].mod_revision = 1;
  entries[kRegisteringKey].value = "[4]";
  entries[kRegisteringKey].mod_revision = 2;
  const ClusterView previous = decode_view(entries, 2);
  ASSERT_EQ(previous.count_registering_nodes(), 1);

  entries.erase(kRegisteringKey);
  EXPECT_EQ(decode_view(entries, 3, previous).count_registering_nodes(), 0);
}

}  // namespace
}  // namespace dfamin
