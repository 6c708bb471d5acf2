#include "etcd/client/etcd_client.h"

#include <absl/random/random.h>
#include <fmt/core.h>

#include "etcd/client/confirmation.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kWriteAttemptTimeout = 3s;
/// With one member, as in the import of a rebuild, only the timeout of the client applies.
constexpr auto kOnlyAttemptTimeout = 60s;
constexpr auto kLargeReadTimeout = 60s;
constexpr std::chrono::milliseconds kMaxWatchDuration = 60s;
constexpr int kMaxReadAttemptCount = 3;

/// Abandons the member that sent `reply` if `decode` finds it damaged.
auto decode_reply(EtcdGateway& gateway, MemberReply& reply, auto decode) try {
  return decode(reply.body);
} catch (const DamagedMemberError&) {
  gateway.abandon_endpoint(reply.endpoint);
  throw;
}

MemberReply request_range(EtcdGateway& gateway, json request, CallOptions options) {
  request["serializable"] = true;
  options.requires_leader = false;
  if (!request.contains("revision")) options.revision_check = RevisionCheck::kMonotonic;
  return gateway.call_member("kv/range", request, options);
}

RangeResult read_from_member(EtcdGateway& gateway, json request, CallOptions options = {}) {
  MemberReply reply = request_range(gateway, std::move(request), std::move(options));
  return decode_reply(gateway, reply, decode_range);
}

RangeResult read_from_two_members(EtcdGateway& gateway, const json& request, CallOptions options = {}) {
  MemberReply reply = request_range(gateway, request, std::move(options));
  RangeResult result = decode_reply(gateway, reply, decode_range);
  gateway.confirm_reply(reply, result.revision, [&](const CallOptions& witness) {
    return has_same_range(gateway, witness, request, result);
  });
  return result;
}

TransactionResult run_read_transaction(EtcdGateway& gateway, const Transaction& transaction) {
  // Without the barrier, etcd 3.4 can answer with stale data after a pause.
  json request = encode_barrier();
  request["success"].push_back(json{{"request_txn", encode_transaction(transaction)}});
  MemberReply reply =
      gateway.call_member("kv/txn", request, {.revision_check = RevisionCheck::kLinearizable});
  TransactionResult result = decode_reply(gateway, reply, [](json& body) {
    return decode_transaction(body.at("responses").at(0).at("response_txn"), get_revision(body));
  });
  if (!transaction.needs_confirmation || (transaction.conditions.empty() && result.entries.empty()))
    return result;
  // The witness reads its present state, because its history would also confirm a member that missed a write.
  gateway.confirm_reply(reply, result.revision, [&](const CallOptions& witness) {
    json body = gateway.call_method("kv/txn", encode_transaction(transaction), witness);
    TransactionResult later = decode_transaction(body, get_revision(body));
    if (later.revision < result.revision) return false;
    if (later.succeeded == result.succeeded && later.entries == result.entries &&
        later.key_counts == result.key_counts)
      return true;
    // Unless a member is damaged, a write came between the two reads.
    CallOptions first_member = witness;
    first_member.endpoint = reply.endpoint;
    try {
      if (!has_same_outcome(gateway, first_member, transaction, later)) return false;
    } catch (const UnavailableError&) {
      return false;
    }
    gateway.record_revision(later.revision);
    result = std::move(later);
    return true;
  });
  return result;
}

TransactionResult run_write_transaction(EtcdGateway& gateway, const Transaction& transaction) {
  const bool has_other_member = gateway.get_endpoints().size() > 1;
  MemberReply reply =
      gateway.call_member("kv/txn", encode_transaction(transaction),
                          {.is_idempotent = false,
                           .revision_check = RevisionCheck::kLinearizable,
                           .attempt_timeout = has_other_member ? kWriteAttemptTimeout : kOnlyAttemptTimeout});
  TransactionResult result =
      decode_reply(gateway, reply, [](json& body) { return decode_transaction(body, get_revision(body)); });
  if (transaction.needs_confirmation) {
    gateway.confirm_reply(reply, result.revision, [&](const CallOptions& witness) {
      return has_same_outcome(gateway, witness, transaction, result);
    });
  }
  return result;
}

}  // namespace

EtcdClient::EtcdClient(EtcdClientOptions options)
    : gateway_(std::make_unique<EtcdGateway>(std::move(options))) {}
EtcdClient::~EtcdClient() = default;

Generation EtcdClient::get_generation() const { return gateway_->get_generation(); }

std::optional<KeyValue> EtcdClient::get_key(const std::string& key, Consistency consistency) {
  std::vector<KeyValue> entries = consistency == Consistency::kMonotonic
                                      ? read_from_member(*gateway_, encode_key(key)).entries
                                      : commit_transaction({.on_success = {make_get(key)}}).entries.at(0);
  if (entries.empty()) return std::nullopt;
  return std::move(entries.front());
}

RangeResult EtcdClient::get_prefix(const std::string& prefix, Consistency consistency) {
  if (consistency == Consistency::kMonotonic) return read_from_two_members(*gateway_, encode_prefix(prefix));
  TransactionResult result = commit_transaction({.on_success = {make_get_prefix(prefix)}});
  const std::size_t key_count = result.entries.at(0).size();
  return {result.revision, std::move(result.entries[0]), key_count};
}

RangeResult EtcdClient::get_confirmed_prefix(const std::string& prefix, std::optional<Revision> revision) {
  if (!revision) revision = read_from_member(*gateway_, encode_key("unused")).revision;
  json request = encode_prefix(prefix);
  request["revision"] = std::to_string(*revision);
  const std::vector<std::string> endpoints = gateway_->get_endpoints();
  std::vector<std::vector<KeyValue>> replies;
  std::string cause = "their replies differ";
  for (const std::string& endpoint : endpoints) {
    try {
      RangeResult result = read_from_member(*gateway_, request, {.endpoint = endpoint});
      result.revision = *revision;
      if (endpoints.size() == 1 || std::ranges::count(replies, result.entries) > 0) {
        gateway_->record_revision(*revision);
        return result;
      }
      replies.push_back(std::move(result.entries));
    } catch (const UnavailableError& error) {
      cause = error.what();
    }
  }
  throw UnavailableError(fmt::format("no two etcd members confirm revision {}: {}", *revision, cause));
}

RangeResult EtcdClient::get_changes(const std::string& prefix, Revision revision,
                                    const std::stop_token& stop_token) {
  json request = encode_prefix(prefix);
  request["min_mod_revision"] = std::to_string(revision + 1);
  return read_from_two_members(
      *gateway_, request,
      {.attempt_timeout = kLargeReadTimeout / 4, .timeout = kLargeReadTimeout, .stop_token = stop_token});
}

Revision EtcdClient::put_key(const std::string& key, const std::string& value, LeaseId lease) {
  return commit_transaction({.on_success = {make_put(key, value, lease)}}).revision;
}

TransactionResult EtcdClient::commit_transaction(const Transaction& transaction) {
  if (!transaction.on_success.empty()) ++transaction_count_;
  if (!std::ranges::all_of(transaction.on_success, &Operation::is_read) ||
      !std::ranges::all_of(transaction.on_failure, &Operation::is_read))
    return run_write_transaction(*gateway_, transaction);
  for (int attempt = 1;; ++attempt) {
    try {
      return run_read_transaction(*gateway_, transaction);
    } catch (const DamagedMemberError&) {
      if (attempt == kMaxReadAttemptCount) throw;
    }
  }
}

LeaseId EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  return get_integer(gateway_->call_method("lease/grant", {{"TTL", time_to_live.count()}},
                                           {.revision_check = RevisionCheck::kLinearizable}),
                     "ID");
}

bool EtcdClient::renew_lease(LeaseId lease, std::chrono::milliseconds attempt_timeout) {
  return gateway_
      ->call_method("lease/keepalive", {{"ID", std::to_string(lease)}}, {.attempt_timeout = attempt_timeout})
      .contains("TTL");
}

void EtcdClient::revoke_lease(LeaseId lease, std::chrono::milliseconds timeout) {
  try {
    gateway_->call_method("lease/revoke", {{"ID", std::to_string(lease)}}, {.timeout = timeout});
  } catch (const UnavailableError& error) {
    if (!std::string_view(error.what()).ends_with("lease not found")) throw;
  }
}

void EtcdClient::watch_prefix(const std::string& prefix, Revision start_revision,
                              const std::stop_token& stop_token,
                              const std::function<bool(std::vector<WatchEvent>)>& callback) {
  json request = encode_prefix(prefix);
  request["start_revision"] = std::to_string(start_revision);
  bool is_canceled = false;
  const auto handle_messages = [&](MemberReply reply) {
    std::vector<WatchEvent> events;
    decode_reply(*gateway_, reply, [&](json& messages) {
      for (json& message : messages) {
        is_canceled |= message.value("canceled", false);
        for (const json& event : message["events"]) {
          const bool is_deletion = event.value("type", "PUT") == "DELETE";
          events.push_back(
              {is_deletion, (is_deletion ? decode_unchecked_entry : decode_entry)(event.at("kv"))});
        }
      }
    });
    if (events.empty()) return !is_canceled;
    gateway_->record_revision(events.back().entry.mod_revision);
    return callback(std::move(events)) && !is_canceled;
  };
  // A random duration keeps nodes that started together from reconnecting together.
  const std::chrono::milliseconds duration(
      absl::Uniform(absl::BitGen(), kMaxWatchDuration.count() / 2, kMaxWatchDuration.count()));
  gateway_->stream_method("watch", {{"create_request", request}}, duration, stop_token, handle_messages);
}

}  // namespace dfamin
