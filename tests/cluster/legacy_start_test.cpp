#include "etcd/supervisor/legacy_start.h"

#include <gtest/gtest.h>

#include <random>

namespace dfamin {
namespace {

constexpr LogPosition kWritePosition{.term = 2, .index = 100};

/// Stopped voters after a full shutdown. A random quorum acknowledged the write at kWritePosition, and then a
/// random minority lost its disks: undetectably, by deletion or by replacement.
std::vector<VoterReport> generate_voters(std::mt19937& random) {
  std::vector<VoterReport> voters(3 + random() % 7);
  std::vector<KnownMember> members(voters.size());
  for (NodeId node_id = 0; node_id < voters.size(); ++node_id)
    voters[node_id].node_id = members[node_id].address.id = node_id;
  std::ranges::shuffle(voters, random);
  for (std::size_t index = 0; index < voters.size(); ++index) {
    voters[index].members = members;
    voters[index].disk = random() % 2 == 0 ? DiskState::kIntact : DiskState::kRebooted;
    voters[index].log.position = {kWritePosition.term,
                                  (index <= voters.size() / 2 ? kWritePosition.index : 1) + random() % 3};
  }
  std::ranges::shuffle(voters, random);
  const std::size_t fault_count = random() % ((voters.size() + 1) / 2);
  for (std::size_t index = 0; index < fault_count; ++index) {
    const DiskState detectable_fault = random() % 2 == 0 ? DiskState::kEmpty : DiskState::kReplaced;
    voters[index].disk = random() % 2 == 0 ? DiskState::kRebooted : detectable_fault;
    voters[index].log.position.index = 1 + random() % 3;
  }
  std::ranges::shuffle(voters, random);
  return voters;
}

bool runs_without_write(const VoterReport& voter) {
  return voter.is_running && voter.log.position.index < kWritePosition.index;
}

/// Lets the first `awake_count` voters decide whether they start. The others do not answer.
void start_voters(std::vector<VoterReport>& voters, std::size_t awake_count) {
  for (std::size_t index = 0; index < awake_count; ++index) {
    std::vector<VoterReport> peers(voters.begin(), voters.begin() + awake_count);
    peers.erase(peers.begin() + index);
    VoterReport& voter = voters[index];
    voter.is_running |= voter.disk == DiskState::kIntact ||
                        (voter.disk != DiskState::kEmpty && !find_legacy_start_obstacle(voter, peers));
  }
}

TEST(LegacyStartTest, NoQuorumLacksAnAcknowledgedWriteAndOneFormsWhenAllAnswer) {
  for (unsigned seed = 0; seed < 20'000; ++seed) {
    std::mt19937 random(seed);
    std::vector<VoterReport> voters = generate_voters(random);
    for (std::size_t awake_count = 1; awake_count <= voters.size(); ++awake_count)
      start_voters(voters, awake_count);
    ASSERT_LE(std::ranges::count_if(voters, runs_without_write), std::ssize(voters) / 2) << "seed " << seed;
    ASSERT_GT(std::ranges::count_if(voters, &VoterReport::is_running), std::ssize(voters) / 2)
        << "seed " << seed;
  }
}

TEST(LegacyStartTest, MemberFromBeforeTheGrowthNeverStarts) {
  std::vector<KnownMember> members(6);
  for (NodeId node_id = 0; node_id < members.size(); ++node_id) members[node_id].address.id = node_id;
  std::vector<VoterReport> peers{{.node_id = 4}, {.node_id = 5}};
  for (const NodeId node_id : {1, 2, 3})
    peers.push_back(
        {.node_id = node_id, .disk = DiskState::kIntact, .log = {0, {3, 90}}, .members = members});
  for (const DiskState disk : {DiskState::kRebooted, DiskState::kReplaced}) {
    for (const int known_count : {1, 3, 5, 6}) {
      const VoterReport self{
          .disk = disk, .log = {0, {2, 5}}, .members = {members.begin(), members.begin() + known_count}};
      EXPECT_EQ(find_legacy_start_obstacle(self, peers).has_value(), known_count < 5) << known_count;
    }
  }
}

TEST(LegacyStartTest, RefusesAMemberThatWasReplaced) {
  const VoterReport self{.node_id = 0,
                         .disk = DiskState::kRebooted,
                         .log = {10, {2, 5}},
                         .members = {{{.id = 0}, 10}, {{.id = 1}, 11}}};
  VoterReport peer{.node_id = 1, .disk = DiskState::kIntact, .log = {11, {2, 9}}, .members = self.members};
  EXPECT_FALSE(find_legacy_start_obstacle(self, {peer}));
  peer.members[0].member_id = 12;
  EXPECT_TRUE(find_legacy_start_obstacle(self, {peer}));
}

}  // namespace
}  // namespace dfamin
