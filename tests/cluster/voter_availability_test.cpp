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

}  // namespace
}  // namespace dfamin
