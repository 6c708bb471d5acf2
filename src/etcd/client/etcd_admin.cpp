#include "etcd/client/etcd_admin.h"

#include <spdlog/spdlog.h>

#include "etcd/client/etcd_gateway.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

const CallOptions kMembershipChange{.is_idempotent = false, .attempt_timeout = 2s};
const CallOptions kMaintenance{.is_idempotent = false, .attempt_timeout = 60s, .timeout = 60s};

std::vector<EtcdMember> decode_members(const json& reply) {
  std::vector<EtcdMember> members;
  for (const json& member : reply.at("members"))
    members.push_back(
        {get_integer(member, "ID"), member.at("peerURLs").at(0), member.value("isLearner", false)});
  return members;
}

}  // namespace

std::vector<EtcdMember> list_members(EtcdClient& etcd) {
  return decode_members(etcd.get_gateway().call_method("cluster/member/list", json::object()));
}

std::vector<EtcdMember> add_learner(EtcdClient& etcd, const std::string& peer_url) {
  return decode_members(etcd.get_gateway().call_method(
      "cluster/member/add", {{"peerURLs", json::array({peer_url})}, {"isLearner", true}}, kMembershipChange));
}

void promote_learner(EtcdClient& etcd, std::uint64_t member_id) {
  etcd.get_gateway().call_method("cluster/member/promote", {{"ID", std::to_string(member_id)}},
                                 kMembershipChange);
}

void remove_member(EtcdClient& etcd, std::uint64_t member_id) {
  etcd.get_gateway().call_method("cluster/member/remove", {{"ID", std::to_string(member_id)}},
                                 kMembershipChange);
}

void transfer_leadership(EtcdClient& leader, std::uint64_t successor_id) {
  leader.get_gateway().call_method("maintenance/transfer-leadership",
                                   {{"targetID", std::to_string(successor_id)}}, kMembershipChange);
}

void confirm_quorum(EtcdClient& etcd) { etcd.commit_transaction({}); }

MemberStatus fetch_member_status(EtcdClient& member, std::optional<std::chrono::milliseconds> timeout) {
  CallOptions options{.requires_leader = false, .timeout = timeout};
  if (timeout) options.attempt_timeout = *timeout;
  json reply = member.get_gateway().call_method("maintenance/status", json::object(), options);
  return {.member_id = get_integer(reply.at("header"), "member_id"),
          .leader_id = get_integer(reply, "leader"),
          .is_learner = reply.value("isLearner", false),
          .has_space_alarm = reply["errors"].dump().find("NOSPACE") != std::string::npos,
          .revision = static_cast<Revision>(get_integer(reply.at("header"), "revision")),
          .database_bytes = get_integer(reply, "dbSize"),
          .used_bytes = get_integer(reply, "dbSizeInUse")};
}

bool is_database_damaged(EtcdClient& member, EtcdClient& cluster, const std::string& prefix) {
  RangeResult own;
  try {
    own = member.get_prefix(prefix, Consistency::kMonotonic);
  } catch (const DamagedMemberError& error) {
    spdlog::error("{}", error.what());
    own.revision = member.get_gateway().get_high_water_mark().revision;
  }
  return cluster.get_confirmed_prefix(prefix, own.revision).entries != own.entries;
}

void maintain_database(EtcdClient& member, const MemberStatus& status, std::uint64_t quota_bytes) {
  EtcdGateway& gateway = member.get_gateway();
  if (status.database_bytes > quota_bytes / 8 && status.used_bytes < status.database_bytes / 2) {
    spdlog::info("defragmenting etcd: database_bytes={} used_bytes={}", status.database_bytes,
                 status.used_bytes);
    gateway.call_method("maintenance/defragment", json::object(), kMaintenance);
  } else if (status.has_space_alarm && status.database_bytes < quota_bytes / 2) {
    gateway.call_method(
        "maintenance/alarm",
        {{"action", "DEACTIVATE"}, {"alarm", "NOSPACE"}, {"memberID", std::to_string(status.member_id)}},
        kMaintenance);
  } else if (status.database_bytes >= quota_bytes / 2) {
    gateway.call_method("kv/compaction", {{"revision", std::to_string(status.revision)}, {"physical", true}},
                        kMaintenance);
  }
}

}  // namespace dfamin
