#include "cluster/membership/voter_selection.h"

#include <gmock/gmock.h>

namespace dfamin {
namespace {

/// 60 nodes in 3 zones, 2 to a host.
std::vector<VoterCandidate> make_candidates() {
  std::vector<VoterCandidate> candidates;
  for (NodeId node_id = 0; node_id < 60; ++node_id)
    candidates.push_back({node_id, std::to_string(node_id / 2), std::to_string(node_id / 20)});
  return candidates;
}

TEST(VoterSelectionTest, SpreadsOverZonesAndHosts) {
  EXPECT_THAT(select_voters(make_candidates()), testing::ElementsAre(0, 2, 4, 20, 22, 24, 40, 42, 44));
}

TEST(VoterSelectionTest, ReplacesOnlyTheUnavailableIncumbent) {
  std::vector<VoterCandidate> candidates = make_candidates();
  for (const NodeId node_id : {5, 7, 9, 25, 27, 29, 45, 47, 49}) candidates[node_id].is_incumbent = true;
  candidates[27].is_available = false;
  EXPECT_THAT(select_voters(candidates), testing::ElementsAre(5, 7, 9, 20, 25, 29, 45, 47, 49));
}

TEST(VoterSelectionTest, RemovesALiveVoterOnlyIfAQuorumRemains) {
  std::vector<MemberState> members{{0, false, true}, {1, false, true}, {2, false, false}};
  EXPECT_EQ(plan_member_removal(members, {0, 1, 2}), std::nullopt);
  EXPECT_EQ(plan_member_removal(members, {0, 1}), 2U);
  EXPECT_EQ(plan_member_removal(members, {1, 2}), std::nullopt);
  members.push_back({3, true, true});
  EXPECT_EQ(plan_member_removal(members, {1, 2, 3}), std::nullopt);
  members[3].is_alive = false;
  EXPECT_EQ(plan_member_removal(members, {1, 2, 3}), 3U);
  members[3] = {3, false, true};
  EXPECT_EQ(plan_member_removal(members, {1, 2, 3}), 0U);
}

}  // namespace
}  // namespace dfamin
