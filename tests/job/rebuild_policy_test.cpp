#include "node/rebuild_policy.h"

#include <gtest/gtest.h>

#include "cluster/membership/outage_timers.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

/// A letter for each voter: voting, damaged, running without a leader (n), empty, rebooted or silent (-).
std::chrono::seconds choose_timeout(std::string_view states, std::size_t current_count = 0,
                                    std::int64_t unpublished_rebuild_count = 0,
                                    Clock::duration base_timeout = 20s) {
  StallSurvey survey{
      .voters = {.addresses = std::vector<NodeAddress>(states.size()), .current_count = current_count},
      .unpublished_rebuild_count = unpublished_rebuild_count};
  for (const char state : states) {
    survey.members.members.insert(survey.members.members.size());
    if (state == '-') continue;
    VoterReport& report = survey.voter_reports.emplace_back();
    report.disk = state == 'e' ? DiskState::kEmpty : state == 'r' ? DiskState::kRebooted : DiskState::kIntact;
    report.is_running = report.disk == DiskState::kIntact;
    report.is_damaged = state == 'd';
    report.is_voting = state == 'v' || report.is_damaged;
  }
  return std::chrono::duration_cast<std::chrono::seconds>(choose_stall_timeout(survey, base_timeout));
}

TEST(RebuildPolicyTest, WaitsLongestForAnEtcdThatShowsNoFault) {
  for (const char* states : {"rrr", "nnr", "nee", "r--"}) EXPECT_EQ(choose_timeout(states), 5s) << states;
  for (const char* states : {"---", "n--", "nnn", "ne-", "vvr", "vdd"})
    EXPECT_EQ(choose_timeout(states), 20s) << states;
  for (const char* states : {"vvv", "vv-", "vve"}) EXPECT_EQ(choose_timeout(states), 60s) << states;
}

TEST(RebuildPolicyTest, SlowRebuildsAreRepeatedEverMoreRarely) {
  EXPECT_EQ(choose_timeout("veeee", 1, 1), 60s);
  EXPECT_EQ(choose_timeout("neeee", 1, 1), 20s);
  EXPECT_EQ(choose_timeout("neeee", 1, 3), 60s);
}

TEST(RebuildPolicyTest, SilentVoterOfAnEtcdThatOthersHaveYetToJoinGetsHalfTheTimeout) {
  EXPECT_EQ(choose_timeout("-eeee", 1), 10s);
  EXPECT_EQ(choose_timeout("n-nee", 2), 10s);
  EXPECT_EQ(choose_timeout("-eeee", 1, 3), 30s);
  EXPECT_EQ(choose_timeout("v-eee", 1), 60s);
  EXPECT_EQ(choose_timeout("nn---", 5), 20s);
}

TEST(RebuildPolicyTest, NeedsAStalledMajorityOfBothMemberLists) {
  StallSurvey survey{.members = {.members = {0, 1, 2}}, .reports = {{0, {30s}}, {1, {19s}}, {3, {30s}}}};
  EXPECT_FALSE(is_majority_stalled(survey, 20s));
  survey.reports[1] = {20s};
  EXPECT_TRUE(is_majority_stalled(survey, 20s));
  survey.members.previous_members = {2, 3, 4};
  EXPECT_FALSE(is_majority_stalled(survey, 20s));
}

TEST(RebuildPolicyTest, CandidateWithTheFewestFailuresGoesFirst) {
  const StallReport candidate{.is_candidate = true};
  const StallReport failed_candidate{.is_candidate = true, .failure_score = 1};
  EXPECT_TRUE(yields_rebuild(5, candidate, 0, candidate));
  EXPECT_FALSE(yields_rebuild(0, candidate, 5, candidate));
  EXPECT_FALSE(yields_rebuild(5, candidate, 0, failed_candidate));
  EXPECT_TRUE(yields_rebuild(0, failed_candidate, 5, candidate));
  EXPECT_FALSE(yields_rebuild(0, failed_candidate, 5, {}));
  EXPECT_TRUE(yields_rebuild(0, candidate, 5, {.is_rebuilding = true, .failure_score = 1}));
}

TEST(RebuildPolicyTest, FirstMemberOfAnyMajorityAsksWithinTheTimeout) {
  for (const std::size_t member_count : {1, 31, 400, 1000})
    EXPECT_LE(get_survey_delay(member_count / 2, member_count), 20s);
}

TEST(RebuildPolicyTest, LargestClusterHasHalfAMinuteLeftForItsRebuild) {
  NodeConfig config;
  config.failure_timeout = 10s;  // As `cluster init` sets it for 1,000 hosts.
  EXPECT_EQ(choose_timeout("nnnn-----", 9, 0, get_replacement_delay(config)), 20s);
  EXPECT_EQ(choose_timeout("nnnnn----", 9, 0, get_replacement_delay(config)), 50s);
  config.failure_timeout = 60s;
  EXPECT_EQ(choose_timeout("nnnn-----", 9, 0, get_replacement_delay(config)), 120s);
}

}  // namespace
}  // namespace dfamin
