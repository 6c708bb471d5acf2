#include "base/hash.h"
#include "cluster/membership/mirror_relay.h"
#include "cluster/membership/records.h"
#include "net/rpc.h"
#include "tests/cluster/test_cluster.h"
#include "tests/support/test_network.h"

namespace dfamin {
namespace {

using Revisions = std::map<std::string, Revision>;

MirrorSnapshot advance_snapshot(const MirrorSnapshot& snapshot, const Revisions& keys, Revision revision) {
  MirrorSnapshot::Entries entries;
  for (const auto& [key, mod_revision] : keys)
    entries[key] = {key, std::to_string(mod_revision), /*create_revision=*/1, mod_revision};
  return snapshot.make_successor(std::move(entries), revision);
}

Revisions list_keys(const MirrorSnapshot& snapshot) {
  Revisions keys;
  for (const auto& [key, entry] : snapshot.get_entries()) keys[key] = std::stoll(entry.value);
  return keys;
}

TEST(MirrorSnapshotTest, ChangesCarryWritesDeletionsAndRecreationsOnly) {
  const std::string long_key(1000, 'k');
  const MirrorSnapshot known = advance_snapshot({}, {{long_key, 1}, {"deleted", 2}, {"recreated", 3}}, 3);
  const MirrorSnapshot skipped = advance_snapshot(known, {{long_key, 1}}, 5);
  const MirrorSnapshot latest = advance_snapshot(skipped, {{long_key, 1}, {"recreated", 6}, {"new", 7}}, 7);

  const Bytes changes = encode_message(latest.list_changes(known.get_revision()));
  EXPECT_LT(changes.size(), long_key.size());
  const MirrorSnapshot received = known.apply_changes(decode_message<MirrorChanges>(changes)).value();
  EXPECT_EQ(list_keys(received), list_keys(latest));
  EXPECT_EQ(received.get_revision(), 7);
  EXPECT_THROW(decode_message<MirrorChanges>(ByteSpan(changes).first(changes.size() - 1)), CorruptDataError);
}

class MirrorRelayTest : public testing::Test {
 protected:
  void publish_snapshot(const MirrorSnapshot& snapshot) {
    relay_.publish_snapshot(std::make_shared<MirrorSnapshot>(snapshot));
  }
  RelayReply poll_snapshot(const MirrorSnapshot& known, bool may_wait = false) {
    return poll_relay(network_.get_transport(1), 0, known, may_wait, {});
  }

  TestNetwork network_{2};
  MirrorRelay relay_{network_.get_transport(0)};
};

TEST_F(MirrorRelayTest, SendsTheWholeSnapshotIfItDoesNotKnowADeletion) {
  publish_snapshot(advance_snapshot({}, {{"kept", 1}}, 9));
  const MirrorSnapshot known = advance_snapshot({}, {{"kept", 1}, {"deleted", 2}}, 2);
  EXPECT_EQ(list_keys(poll_snapshot(known).snapshot.value()), (Revisions{{"kept", 1}}));
}

TEST_F(MirrorRelayTest, SnapshotOfTheLargestClusterTakesFewBytesPerNode) {
  constexpr NodeId kNodeCount = 1000;
  MirrorSnapshot::Entries entries;
  for (NodeId node_id = 0; node_id < kNodeCount; ++node_id) {
    const NodeInfo node{
        {node_id, fmt::format("host-{}", node_id)}, "zone", 2, 1 << 30, mix_bits(node_id) >> 11, "0.6.0"};
    const std::string key = make_node_key(kNodePrefix, node_id);
    entries[key] = {key, nlohmann::json(node).dump(), /*create_revision=*/1, /*mod_revision=*/1};
  }
  const MirrorSnapshot snapshot = MirrorSnapshot().make_successor(entries, 1);
  publish_snapshot(snapshot);
  EXPECT_EQ(poll_snapshot({}).snapshot.value().get_version().digest, snapshot.get_version().digest);
  const std::uint64_t received_bytes = network_.get_transport(1).get_total_traffic().bytes_received;
  EXPECT_LT(received_bytes, 40 * kNodeCount);
  EXPECT_GT(encode_message(snapshot.list_changes(0)).size(), 5 * received_bytes);
}

TEST_F(MirrorRelayTest, RepairsADroppedEventAtTheSameRevision) {
  const Revisions expected_keys{{"dropped", 1}, {"received", 2}};
  publish_snapshot(advance_snapshot({}, expected_keys, 2));
  EXPECT_EQ(list_keys(poll_snapshot(advance_snapshot({}, {{"received", 2}}, 2)).snapshot.value()),
            expected_keys);
}

TEST_F(MirrorRelayTest, RelayWithoutQuorumAnswersAtOnceAndSendsNoOlderSnapshot) {
  publish_snapshot(advance_snapshot({}, {{"key", 1}}, 1));
  const RelayReply reply = poll_snapshot(advance_snapshot({}, {{"key", 2}}, 2), /*may_wait=*/true);
  EXPECT_FALSE(reply.is_current);
  EXPECT_FALSE(reply.snapshot);
}

using MetadataMirrorTest = ClusterTest;

TEST_F(MetadataMirrorTest, NodesWithoutMemberFollowChangesWhileVotersStop) {
  constexpr NodeId kNodeCount = 12;
  start_cluster(kNodeCount);
  for (NodeId stopped_voter = 0; stopped_voter < 4; ++stopped_voter) {
    stop_node(stopped_voter);
    const std::string key = kMirroredPrefix + std::to_string(stopped_voter);
    put_with_retries(get_etcd(kNodeCount - 1), key, "");
    for (NodeId node_id = stopped_voter + 1; node_id < kNodeCount; ++node_id)
      EXPECT_TRUE(wait_until([&] { return get_node(node_id).get_mirror()->get_entries().contains(key); }));
  }
}

}  // namespace
}  // namespace dfamin
