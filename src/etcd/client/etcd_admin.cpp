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

void remove_member(EtcdClient& etcd, std::uint64_t member_id, Clock::time_point deadline) {
  CallOptions options = kMembershipChange;
  options.timeout = std::chrono::floor<std::chrono::milliseconds>(deadline - Clock::now());
  if (options.timeout <= 0ms)
    throw UnavailableError(fmt::format("the decision to remove the etcd member {:x} has expired", member_id));
  etcd.get_gateway().call_method("cluster/member/remove", {{"ID", std::to_string(member_id)}}, options);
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
          .used_bytes = get_integer(reply, "dbSizeInUse"),
          .raft_index = get_integer(reply, "raftIndex")};
}

bool has_deviating_revision(EtcdClient& cluster, const std::string& endpoint) {
  const auto fetch_revision = [&](const std::string& member) {
    return get_revision(cluster.get_gateway().call_method("kv/txn", encode_barrier(), {.endpoint = member}));
  };
  int contradiction_count = 0;
  for (const std::string& other : cluster.get_gateway().get_endpoints()) {
    if (other == endpoint) continue;
    try {
      const Revision lower_bound = fetch_revision(other);
      const Revision revision = fetch_revision(endpoint);
      if (lower_bound <= revision && revision <= fetch_revision(other)) return false;
      ++contradiction_count;
    } catch (const UnavailableError& error) {
      spdlog::debug("{}", error.what());
    }
  }
  if (contradiction_count == 1) throw UnavailableError("two etcd members differ, and no third one answers");
  return contradiction_count > 1;
}

bool is_database_damaged(EtcdClient& member, EtcdClient& cluster, const std::string& prefix) {
  RangeResult own;
  try {
    own = member.get_prefix(prefix, Consistency::kMonotonic);
  } catch (const DamagedMemberError& error) {
    spdlog::error("{}", error.what());
    return true;
  }
  return cluster.get_confirmed_prefix(prefix, own.revision).entries != own.entries;
}

Maintenance choose_maintenance(const MemberStatus& status, std::uint64_t quota_bytes) {
  if (status.database_bytes > quota_bytes / 8 && status.used_bytes < status.database_bytes / 2)
    return Maintenance::kDefragment;
  if (status.has_space_alarm && status.database_bytes < quota_bytes / 10 * 9)
    return Maintenance::kClearAlarms;
  if (status.has_space_alarm && status.used_bytes < quota_bytes / 10 * 8) return Maintenance::kDefragment;
  return status.database_bytes >= quota_bytes / 2 ? Maintenance::kCompact : Maintenance::kNone;
}

void maintain_database(EtcdClient& member, const MemberStatus& status, std::uint64_t quota_bytes) {
  const auto call_method = [&](const char* method, const json& request) {
    return member.get_gateway().call_method(method, request, kMaintenance);
  };
  const Maintenance maintenance = choose_maintenance(status, quota_bytes);
  if (maintenance == Maintenance::kDefragment) {
    spdlog::info("defragmenting etcd: database_bytes={} used_bytes={}", status.database_bytes,
                 status.used_bytes);
    call_method("maintenance/defragment", json::object());
  } else if (maintenance == Maintenance::kCompact) {
    call_method("kv/compaction", {{"revision", std::to_string(status.revision)}, {"physical", true}});
  } else if (maintenance == Maintenance::kClearAlarms) {
    for (json alarm : call_method("maintenance/alarm", {{"action", "GET"}}).value("alarms", json::array())) {
      alarm["action"] = "DEACTIVATE";
      if (alarm["alarm"] == "NOSPACE") call_method("maintenance/alarm", alarm);
    }
  }
}

}  // namespace dfamin
