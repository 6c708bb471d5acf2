#include "cluster/membership/voter_availability.h"

#include <gmock/gmock.h>

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

/// Six live nodes, of which 0, 1 and 2 are the voters.
class VoterAvailabilityTest : public testing::Test {
 protected:
  VoterAvailabilityTest() {
    for (NodeId node_id = 0; node_id < 6; ++node_id) view_.nodes[node_id].alive = true;
  }

  std::vector<NodeId> list_unavailable_nodes(Clock::duration time) {
    std::vector<NodeId> node_ids;
    for (const VoterCandidate& candidate :
         availability_.list_candidates(view_, members_, Clock::time_point(time))) {
      if (!candidate.is_available) node_ids.push_back(candidate.node_id);
    }
    return node_ids;
  }

  ClusterView view_{.desired_voters = {0, 1, 2}};
  std::vector<MemberState> members_{{0}, {1}, {2}};
  VoterAvailability availability_{20s};
};

TEST_F(VoterAvailabilityTest, VotersThatFailTogetherAreLostTogether) {
  for (const auto& [node_id, time] : {std::pair(0, 0s), {1, 3s}, {2, 19s}}) {
    view_.nodes[node_id].alive = false;
    EXPECT_THAT(list_unavailable_nodes(time), IsEmpty());
  }
  EXPECT_THAT(list_unavailable_nodes(21s), ElementsAre(0, 1));
}

TEST_F(VoterAvailabilityTest, LostNodeWithoutAMemberDoesNotKeepARemovedVoter) {
  view_.desired_voters = {0, 1, 2, 4, 5};
  view_.nodes[0].alive = false;
  view_.nodes[3].removed = true;
  members_.clear();
  for (NodeId node_id = 1; node_id <= 5; ++node_id) members_.push_back({node_id, false, true});
  const auto plan_removal = [&](Clock::duration time) {
    return plan_member_removal(
        members_, select_voters(availability_.list_candidates(view_, members_, Clock::time_point(time))));
  };
  EXPECT_EQ(plan_removal(0s), std::nullopt);
  EXPECT_EQ(plan_removal(21s), 2U);
}

TEST_F(VoterAvailabilityTest, ShortOutagesDoNotAccumulate) {
  for (auto time = 0s; time < 100s; time += 5s) {
    view_.nodes[0].alive = time % 20s == 0s;
    EXPECT_THAT(list_unavailable_nodes(time), IsEmpty());
  }
}

TEST_F(VoterAvailabilityTest, WaitingForAnotherLearnerIsNoFailure) {
  view_.desired_voters = {0, 1, 2, 3, 4};
  EXPECT_THAT(list_unavailable_nodes(0s), IsEmpty());
  members_.push_back({.node_id = 3, .is_learner = true});
  EXPECT_THAT(list_unavailable_nodes(21s), ElementsAre(3));
  members_.pop_back();
  EXPECT_THAT(list_unavailable_nodes(22s), ElementsAre(3));
}

TEST_F(VoterAvailabilityTest, LearnerGetsTimeToWaitForASilentVoter) {
  view_.desired_voters = {0, 1, 2, 3};
  view_.nodes[0] = {.voter = true};
  EXPECT_THAT(list_unavailable_nodes(0s), IsEmpty());
  EXPECT_THAT(list_unavailable_nodes(39s), ElementsAre(0));
  EXPECT_THAT(list_unavailable_nodes(41s), ElementsAre(0, 3));
}

TEST_F(VoterAvailabilityTest, EachAbandonedJoinExtendsTheTimeoutForTenMinutes) {
  view_.desired_voters = {0, 1, 2, 3};
  EXPECT_THAT(list_unavailable_nodes(0s), IsEmpty());
  EXPECT_THAT(list_unavailable_nodes(21s), ElementsAre(3));
  view_.desired_voters = {0, 1, 2, 4};
  EXPECT_THAT(list_unavailable_nodes(22s), ElementsAre(3));
  EXPECT_THAT(list_unavailable_nodes(61s), ElementsAre(3));
  EXPECT_THAT(list_unavailable_nodes(63s), ElementsAre(3, 4));
  view_.desired_voters = {0, 1, 2};
  EXPECT_THAT(list_unavailable_nodes(63s + 10min), IsEmpty());
  EXPECT_EQ(availability_.get_join_timeout(view_), 20s);
}

/// In each step one desired node joins. A removal takes about four times as long.
TEST_F(VoterAvailabilityTest, RegistrationsAfterARebuildLeaveAtMostOneExtraVoter) {
  constexpr NodeId kNodeCount = 1000;
  constexpr NodeId kRegistrationsPerStep = 20;
  constexpr NodeId kStepsPerRemoval = 4;
  view_.desired_voters = {0};
  members_ = {{0, false, true}};
  std::size_t max_voter_count = 0;
  for (NodeId step = 1; step <= kNodeCount / kRegistrationsPerStep; ++step) {
    for (NodeId node_id = 0; node_id < kNodeCount; ++node_id)
      view_.nodes[node_id] = {.alive = node_id < step * kRegistrationsPerStep,
                              .registering = node_id >= step * kRegistrationsPerStep};
    view_.desired_voters =
        select_voters(availability_.list_candidates(view_, members_, Clock::time_point(step * 700ms)));
    const auto joiner = std::ranges::find_if(view_.desired_voters, [&](NodeId node_id) {
      return std::ranges::count(members_, node_id, &MemberState::node_id) == 0;
    });
    if (joiner != view_.desired_voters.end()) members_.push_back({*joiner, false, true});
    max_voter_count = std::max(max_voter_count, members_.size());
    const std::optional<std::size_t> index = plan_member_removal(members_, view_.desired_voters);
    if (index && step % kStepsPerRemoval == 0)
      members_.erase(members_.begin() + static_cast<std::ptrdiff_t>(*index));
  }
  EXPECT_EQ(max_voter_count, kMaxVoterCount);
}

TEST_F(VoterAvailabilityTest, WaitingForTheRemovalOfATenthVoterIsNoFailure) {
  for (NodeId node_id = 0; node_id <= 10; ++node_id) view_.nodes[node_id].alive = true;
  for (NodeId node_id = 3; node_id < 10; ++node_id) members_.push_back({node_id});
  view_.desired_voters = {2, 3, 4, 5, 6, 7, 8, 9, 10};
  for (const auto time : {0s, 21s}) EXPECT_THAT(list_unavailable_nodes(time), IsEmpty());
}

}  // namespace
}  // namespace dfamin
