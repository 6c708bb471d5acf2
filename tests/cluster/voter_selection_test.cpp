#include "cluster/membership/voter_selection.h"

#include <gmock/gmock.h>

#include <random>

namespace dfamin {
namespace {

/// Adjacent nodes share a host or a zone.
std::vector<VoterCandidate> make_candidates(NodeId node_count = 60, NodeId host_size = 2,
                                            NodeId zone_size = 20) {
  std::vector<VoterCandidate> candidates(node_count);
  for (NodeId node_id = 0; node_id < node_count; ++node_id) {
    candidates[node_id] = {.node_id = node_id,
                           .host = std::to_string(node_id / host_size),
                           .zone = std::to_string(node_id / zone_size),
                           .position = node_id};
  }
  return candidates;
}

/// Makes the selected voters the incumbents, and expects that a second selection keeps them.
std::set<NodeId> update_voters(std::vector<VoterCandidate>& candidates) {
  std::set<NodeId> voters = select_voters(candidates);
  for (VoterCandidate& candidate : candidates) candidate.is_incumbent = voters.contains(candidate.node_id);
  EXPECT_EQ(select_voters(candidates), voters) << candidates.size();
  return voters;
}

void expect_quorum_without_any_adjacent_third(const std::set<NodeId>& voters, NodeId node_count) {
  ASSERT_EQ(voters.size(), kMaxVoterCount);
  for (const NodeId first : voters) {
    ASSERT_LE(std::distance(voters.find(first), voters.lower_bound(first + (node_count + 2) / 3)), 4)
        << node_count << " nodes, from node " << first;
  }
}

TEST(VoterSelectionTest, InitialVotersSurviveAnyAdjacentThird) {
  for (NodeId node_count = 11; node_count <= 1000; node_count += node_count < 400 ? 1 : 100) {
    for (const auto& [host_size, zone_size] :
         {std::pair<NodeId, NodeId>{1, node_count}, {node_count, node_count}, {1, (node_count + 2) / 3}}) {
      expect_quorum_without_any_adjacent_third(
          select_voters(make_candidates(node_count, host_size, zone_size)), node_count);
    }
  }
}

TEST(VoterSelectionTest, VotersLeaveTheFirstLinesOfTheHostsFile) {
  for (NodeId node_count = 13; node_count <= 1000; node_count += node_count < 400 ? 1 : 100) {
    std::vector<VoterCandidate> candidates = make_candidates(node_count, 1, node_count);
    for (NodeId node_id = 0; node_id < kMaxVoterCount; ++node_id) candidates[node_id].is_incumbent = true;
    expect_quorum_without_any_adjacent_third(update_voters(candidates), node_count);
  }
}

TEST(VoterSelectionTest, ReplacementsSurviveAnyAdjacentThirdOnceTheLostNodesReturn) {
  for (const NodeId node_count : {31, 32, 33, 50, 100, 400}) {
    std::vector<VoterCandidate> candidates = make_candidates(node_count, 1, node_count);
    update_voters(candidates);
    for (const NodeId lost_count : {1U, (node_count + 2) / 3}) {
      for (NodeId first = 0; first + lost_count <= node_count; first += 1 + node_count / 50) {
        const auto lost = std::span(candidates).subspan(first, lost_count);
        for (VoterCandidate& candidate : lost) candidate.is_available = false;
        for (const NodeId voter : update_voters(candidates)) ASSERT_TRUE(candidates[voter].is_available);
        for (VoterCandidate& candidate : lost) candidate.is_available = true;
        expect_quorum_without_any_adjacent_third(update_voters(candidates), node_count);
      }
    }
  }
}

TEST(VoterSelectionTest, ReplacementsSurviveAnyAdjacentThirdWithInterleavedZones) {
  std::mt19937 generator(1);
  for (const NodeId node_count : {12, 15, 18, 24, 36, 60, 120, 396}) {
    for (NodeId layout_index = 0; layout_index < 20; ++layout_index) {
      SCOPED_TRACE(layout_index);
      const NodeId rack_size = layout_index == 0 && node_count % 6 == 0 ? node_count / 6 : 1;
      std::vector<NodeId> zones(node_count);
      for (NodeId node_id = 0; node_id < node_count; ++node_id) zones[node_id] = node_id / rack_size % 3;
      if (layout_index > 1) std::ranges::shuffle(zones, generator);
      std::vector<VoterCandidate> candidates = make_candidates(node_count, 1);
      for (VoterCandidate& candidate : candidates) candidate.zone = std::to_string(zones[candidate.node_id]);
      for (const NodeId restarted_id : update_voters(candidates)) {
        VoterCandidate& restarted = candidates[restarted_id];
        restarted.is_available = false;
        ASSERT_FALSE(update_voters(candidates).contains(restarted.node_id));
        restarted.is_available = true;
        const std::set<NodeId> voters = update_voters(candidates);
        ASSERT_NO_FATAL_FAILURE(expect_quorum_without_any_adjacent_third(voters, node_count));
        for (const NodeId zone : {0, 1})
          ASSERT_EQ(std::ranges::count_if(voters, [&](NodeId voter) { return zones[voter] == zone; }), 3);
      }
    }
  }
}

TEST(VoterSelectionTest, SpreadsOverZonesAndHosts) {
  EXPECT_THAT(select_voters(make_candidates()), testing::ElementsAre(0, 6, 13, 20, 26, 33, 40, 46, 53));
}

TEST(VoterSelectionTest, ReplacesOnlyTheUnavailableIncumbent) {
  std::vector<VoterCandidate> candidates = make_candidates();
  for (const NodeId node_id : {5, 7, 9, 25, 27, 39, 45, 47, 59}) candidates[node_id].is_incumbent = true;
  candidates[27].is_available = false;
  EXPECT_THAT(select_voters(candidates), testing::ElementsAre(5, 7, 9, 25, 26, 39, 45, 47, 59));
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
