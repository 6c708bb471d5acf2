#include "etcd/supervisor/member_action.h"

#include <gtest/gtest.h>

namespace dfamin {
namespace {

using enum MemberAction::Kind;

constexpr std::uint64_t kMemberId = 77;

/// Node 0 of three stopped voters, all of which answer and have `disk`.
MemberObservation observe_voters(DiskState disk) {
  std::vector<VoterReport> reports(3);
  std::vector<KnownMember> members(3);
  for (NodeId node_id = 0; node_id < 3; ++node_id) members[node_id].address.id = node_id;
  for (NodeId node_id = 0; node_id < 3; ++node_id) {
    reports[node_id] = {.node_id = node_id, .incarnation = 10 + node_id, .disk = disk};
    if (disk == DiskState::kEmpty) continue;
    reports[node_id].has_joined = true;
    reports[node_id].log = {kMemberId + node_id, {.term = 2, .index = 50}};
    reports[node_id].members = members;
  }
  return {.self = reports[0], .peers = {reports[1], reports[2]}, .bootstrap_members = {0, 1, 2}};
}

MemberAction::Kind choose_kind(const MemberObservation& observation) {
  return choose_member_action(observation).kind;
}

TEST(MemberActionTest, OnlyTheFirstBootstrapMemberGeneratesAToken) {
  MemberObservation observation = observe_voters(DiskState::kEmpty);
  EXPECT_EQ(choose_kind(observation), kBootstrap);
  EXPECT_EQ(choose_member_action(observation).bootstrap_token, "");
  std::swap(observation.self, observation.peers[0]);
  EXPECT_EQ(choose_kind(observation), kWait);
  observation.peers[0].bootstrap_token = "token";
  EXPECT_EQ(choose_kind(observation), kBootstrap);
  EXPECT_EQ(choose_member_action(observation).bootstrap_token, "token");
}

TEST(MemberActionTest, EmptyDirectoriesAloneCreateNoCluster) {
  MemberObservation observation = observe_voters(DiskState::kEmpty);
  observation.peers[1].has_joined = true;
  EXPECT_EQ(choose_kind(observation), kWait);
  observation.peers.pop_back();
  EXPECT_EQ(choose_kind(observation), kWait);
}

TEST(MemberActionTest, BootstrapRequestNeedsAMajorityOfWhichAllAreNew) {
  MemberObservation observation = observe_voters(DiskState::kEmpty);
  observation.self = observation.peers.front();
  observation.peers.erase(observation.peers.begin());
  EXPECT_EQ(choose_kind(observation), kWait);
  observation.self.is_bootstrap_requested = true;
  EXPECT_EQ(choose_kind(observation), kBootstrap);
  observation.peers[0].has_joined = true;
  EXPECT_EQ(choose_kind(observation), kWait);
  observation.peers.clear();
  EXPECT_EQ(choose_kind(observation), kWait);
}

TEST(MemberActionTest, FirstVoterAndARequestedOneNeverBothGenerateAToken) {
  MemberObservation observation = observe_voters(DiskState::kEmpty);
  observation.peers[0].is_bootstrap_requested = true;
  EXPECT_EQ(choose_kind(observation), kWait);
  std::swap(observation.self, observation.peers[0]);
  EXPECT_EQ(choose_kind(observation), kWait);
}

TEST(MemberActionTest, LateBootstrapMemberAdoptsTheTokenOnlyIfItHasNeverRun) {
  MemberObservation observation = observe_voters(DiskState::kEmpty);
  observation.peers[0].has_leader = true;
  observation.peers[0].bootstrap_token = "token";
  EXPECT_EQ(choose_kind(observation), kWait);
  observation.peers[0].bootstrap_incarnations = {observation.self.incarnation};
  EXPECT_EQ(choose_kind(observation), kBootstrap);
  observation.exit_count = 1;
  EXPECT_EQ(choose_kind(observation), kWait);
}

TEST(MemberActionTest, EmptyMemberJoinsIfItIsDesiredAndNoVoterIsLost) {
  MemberObservation observation{.cluster = {.is_known = true}};
  EXPECT_EQ(choose_kind(observation), kStayOut);
  observation.cluster.is_desired_voter = true;
  EXPECT_EQ(choose_kind(observation), kJoin);
  observation.cluster.has_lost_voter = true;
  EXPECT_EQ(choose_kind(observation), kWait);
}

TEST(MemberActionTest, IntactMemberLeavesOnlyWithTheConfirmationOfAQuorum) {
  MemberObservation observation = observe_voters(DiskState::kIntact);
  observation.cluster = {.is_known = true, .is_connected = true};
  observation.exit_count = 100;
  EXPECT_EQ(choose_kind(observation), kRestart);
  observation.confirmed_member_id = kMemberId;
  EXPECT_EQ(choose_kind(observation), kLeave);
  observation.exit_count = 1;
  EXPECT_EQ(choose_kind(observation), kRestart);
  observation.confirmed_member_id = 0;
  EXPECT_EQ(choose_kind(observation), kLeave);
}

TEST(MemberActionTest, UncertainMemberNeverRestartsBesideAQuorum) {
  for (const DiskState disk : {DiskState::kRebooted, DiskState::kReplaced}) {
    MemberObservation observation = observe_voters(disk);
    EXPECT_EQ(choose_kind(observation), kRestart);
    observation.peers.pop_back();
    EXPECT_EQ(choose_kind(observation), kWait);
    observation.peers[0].has_leader = true;
    EXPECT_EQ(choose_kind(observation), kLeave);
    observation.peers.clear();
    observation.cluster.is_connected = true;
    EXPECT_EQ(choose_kind(observation), kLeave);
  }
}

TEST(MemberActionTest, UncertainMemberNeverRestartsIfEtcdCanBeRebuilt) {
  MemberObservation observation = observe_voters(DiskState::kRebooted);
  observation.peers[1].has_stored_records = true;
  EXPECT_EQ(choose_kind(observation), kWait);
  std::swap(observation.self, observation.peers[1]);
  EXPECT_EQ(choose_kind(observation), kWait);
}

TEST(MemberActionTest, DamagedMemberLeaves) {
  MemberObservation observation = observe_voters(DiskState::kIntact);
  observation.is_damaged = true;
  EXPECT_EQ(choose_kind(observation), kLeave);
}

}  // namespace
}  // namespace dfamin
