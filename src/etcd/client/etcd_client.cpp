#include "etcd/client/etcd_client.h"

#include <absl/random/random.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <xxhash.h>

#include "base/base64.h"
#include "etcd/client/etcd_gateway.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kWriteAttemptTimeout = 3s;
constexpr auto kLargeReadTimeout = 60s;
constexpr std::chrono::milliseconds kMaxWatchDuration = 60s;
constexpr std::size_t kChecksumSize = 16;

/// The suffix of every stored value. etcd's database file has no checksums of its own.
std::string compute_checksum(std::string_view key, std::string_view value) {
  return fmt::format("{:016x}",
                     XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size())));
}

json encode_key(const std::string& key) { return {{"key", encode_base64(key)}}; }

/// As a key, a zero byte is the smallest key; as the end of a range, it means no upper bound.
json encode_prefix(const std::string& prefix) {
  const std::string zero_byte(1, '\0');
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (!end.empty()) ++end.back();
  return {{"key", encode_base64(prefix.empty() ? zero_byte : prefix)},
          {"range_end", encode_base64(end.empty() ? zero_byte : end)}};
}

json encode_operation(const Operation& operation) {
  using Type = Operation::Type;
  const bool has_prefix = operation.type == Type::kGetPrefix || operation.type == Type::kDeletePrefix;
  json request = has_prefix ? encode_prefix(operation.key) : encode_key(operation.key);
  if (operation.type == Type::kGetRange) {
    request["range_end"] = encode_base64(operation.end_key);
    request["limit"] = std::to_string(operation.limit);
  }
  if (operation.is_read()) return {{"request_range", request}};
  if (operation.type != Type::kPut) return {{"request_delete_range", request}};
  request["value"] = encode_base64(operation.value + compute_checksum(operation.key, operation.value));
  request["lease"] = std::to_string(operation.lease);
  return {{"request_put", request}};
}

json encode_condition(const Compare& condition) {
  if (condition.target == Compare::Target::kLatestWrite) {
    return {{"key", encode_base64(condition.key)},
            {"range_end", encode_base64(condition.end_key)},
            {"target", "MOD"},
            {"result", "LESS"},
            {"mod_revision", std::to_string(condition.expected_revision + 1)}};
  }
  const bool is_create = condition.target == Compare::Target::kCreateRevision;
  return {{"key", encode_base64(condition.key)},
          {"target", is_create ? "CREATE" : "MOD"},
          {is_create ? "create_revision" : "mod_revision", std::to_string(condition.expected_revision)}};
}

json encode_transaction(const Transaction& transaction) {
  json request = json::object();
  for (const Compare& condition : transaction.conditions)
    request["compare"].push_back(encode_condition(condition));
  for (const Operation& operation : transaction.on_success)
    request["success"].push_back(encode_operation(operation));
  for (const Operation& operation : transaction.on_failure)
    request["failure"].push_back(encode_operation(operation));
  return request;
}

KeyValue decode_unchecked_entry(const json& entry) {
  return {.key = decode_base64(entry.value("key", "")),
          .value = decode_base64(entry.value("value", "")),
          .create_revision = static_cast<Revision>(get_integer(entry, "create_revision")),
          .mod_revision = static_cast<Revision>(get_integer(entry, "mod_revision")),
          .lease = static_cast<LeaseId>(get_integer(entry, "lease"))};
}

KeyValue decode_entry(const json& encoded) {
  KeyValue entry = decode_unchecked_entry(encoded);
  const std::string checksum =
      entry.value.substr(std::max(entry.value.size(), kChecksumSize) - kChecksumSize);
  entry.value.resize(entry.value.size() - checksum.size());
  if (checksum != compute_checksum(entry.key, entry.value)) {
    throw DamagedMemberError(fmt::format("an etcd member returned the key \"{}\" with a wrong checksum",
                                         absl::CHexEscape(entry.key)));
  }
  return entry;
}

std::vector<KeyValue> decode_entries(EtcdGateway& gateway, const json& entries) try {
  std::vector<KeyValue> decoded;
  for (const json& entry : entries) decoded.push_back(decode_entry(entry));
  return decoded;
} catch (const DamagedMemberError&) {
  gateway.abandon_endpoint(gateway.get_endpoints().at(0));
  throw;
}

Revision get_revision(const json& reply) { return get_integer(reply.at("header"), "revision"); }

TransactionResult decode_transaction(EtcdGateway& gateway, json& reply, Revision revision) {
  TransactionResult result{.succeeded = reply.value("succeeded", false), .revision = revision};
  for (json& response : reply["responses"]) {
    json& range = response["response_range"];
    result.entries.push_back(decode_entries(gateway, range["kvs"]));
    result.key_counts.push_back(get_integer(range, "count"));
  }
  return result;
}

RangeResult read_from_member(EtcdGateway& gateway, json request, CallOptions options = {}) {
  request["serializable"] = true;
  options.requires_leader = false;
  if (!request.contains("revision")) options.revision_check = RevisionCheck::kMemberLags;
  json reply = gateway.call_method("kv/range", request, options);
  return {get_revision(reply), decode_entries(gateway, reply["kvs"]), get_integer(reply, "count")};
}

}  // namespace

EtcdClient::EtcdClient(EtcdClientOptions options)
    : gateway_(std::make_unique<EtcdGateway>(std::move(options))) {}
EtcdClient::~EtcdClient() = default;

std::optional<KeyValue> EtcdClient::get_key(const std::string& key, Consistency consistency) {
  std::vector<KeyValue> entries = consistency == Consistency::kMonotonic
                                      ? read_from_member(*gateway_, encode_key(key)).entries
                                      : commit_transaction({.on_success = {make_get(key)}}).entries.at(0);
  if (entries.empty()) return std::nullopt;
  return std::move(entries.front());
}

RangeResult EtcdClient::get_prefix(const std::string& prefix, Consistency consistency) {
  if (consistency == Consistency::kMonotonic) return read_from_member(*gateway_, encode_prefix(prefix));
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
      if (endpoints.size() == 1 || std::ranges::count(replies, result.entries) > 0) return result;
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
  return read_from_member(
      *gateway_, std::move(request),
      {.attempt_timeout = kLargeReadTimeout / 4, .timeout = kLargeReadTimeout, .stop_token = stop_token});
}

Revision EtcdClient::put_key(const std::string& key, const std::string& value, LeaseId lease) {
  return commit_transaction({.on_success = {make_put(key, value, lease)}}).revision;
}

TransactionResult EtcdClient::commit_transaction(const Transaction& transaction) {
  if (std::ranges::all_of(transaction.on_success, &Operation::is_read) &&
      std::ranges::all_of(transaction.on_failure, &Operation::is_read)) {
    // etcd 3.4 can answer a read-only transaction with stale data after a pause. An enclosing transaction
    // with a put in the branch that never runs passes through the Raft log, and creates no revision.
    json request = encode_transaction({.on_failure = {make_put("unused", "")}});
    request["success"].push_back(json{{"request_txn", encode_transaction(transaction)}});
    json reply = gateway_->call_method("kv/txn", request, {.revision_check = RevisionCheck::kWritesLost});
    return decode_transaction(*gateway_, reply.at("responses").at(0).at("response_txn"), get_revision(reply));
  }
  json reply = gateway_->call_method("kv/txn", encode_transaction(transaction),
                                     {.is_idempotent = false,
                                      .revision_check = RevisionCheck::kWritesLost,
                                      .attempt_timeout = kWriteAttemptTimeout});
  return decode_transaction(*gateway_, reply, get_revision(reply));
}

LeaseId EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  return get_integer(gateway_->call_method("lease/grant", {{"TTL", time_to_live.count()}},
                                           {.revision_check = RevisionCheck::kWritesLost}),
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

bool EtcdClient::watch_prefix(const std::string& prefix, Revision start_revision,
                              const std::stop_token& stop_token,
                              const std::function<bool(std::vector<WatchEvent>)>& callback) {
  json request = encode_prefix(prefix);
  request["start_revision"] = std::to_string(start_revision);
  bool is_canceled = false;
  const auto handle_message = [&](const json& message) {
    is_canceled = message.value("canceled", false);
    if (!message.contains("events")) return !is_canceled;
    std::vector<WatchEvent> events;
    for (const json& event : message["events"]) {
      const bool is_deletion = event.value("type", "PUT") == "DELETE";
      events.push_back({is_deletion, (is_deletion ? decode_unchecked_entry : decode_entry)(event.at("kv"))});
    }
    return callback(std::move(events));
  };
  // A random duration keeps nodes that started together from reconnecting together.
  const std::chrono::milliseconds duration(
      absl::Uniform(absl::BitGen(), kMaxWatchDuration.count() / 2, kMaxWatchDuration.count()));
  gateway_->stream_method("watch", {{"create_request", request}}, duration, stop_token, handle_message);
  return !is_canceled;
}

}  // namespace dfamin
