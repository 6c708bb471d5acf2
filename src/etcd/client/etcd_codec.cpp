#include "etcd/client/etcd_codec.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <xxhash.h>

#include "base/base64.h"

namespace dfamin {
namespace {

using nlohmann::json;

constexpr std::size_t kChecksumSize = 16;

/// The suffix of every stored value. etcd's database file has no checksums of its own.
std::string compute_checksum(std::string_view key, std::string_view value) {
  return fmt::format("{:016x}",
                     XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(key.data(), key.size())));
}

std::string encode_value(const std::string& key, const std::string& value) {
  return encode_base64(value + compute_checksum(key, value));
}

json encode_operation(const Operation& operation) {
  json request = encode_range(operation);
  if (operation.is_read()) return {{"request_range", request}};
  if (operation.type != Operation::Type::kPut) return {{"request_delete_range", request}};
  request["value"] = encode_value(operation.key, operation.value);
  request["lease"] = std::to_string(operation.lease);
  return {{"request_put", request}};
}

std::vector<KeyValue> decode_entries(const json& entries) {
  std::vector<KeyValue> decoded;
  for (const json& entry : entries) decoded.push_back(decode_entry(entry));
  return decoded;
}

}  // namespace

std::uint64_t get_integer(const json& object, const char* key) { return std::stoull(object.value(key, "0")); }

Revision get_revision(const json& reply) { return get_integer(reply.at("header"), "revision"); }

json encode_key(const std::string& key) { return {{"key", encode_base64(key)}}; }

/// As a key, a zero byte is the smallest key; as the end of a range, it means no upper bound.
json encode_prefix(const std::string& prefix) {
  const std::string zero_byte(1, '\0');
  std::string end = prefix.substr(0, prefix.find_last_not_of('\xff') + 1);
  if (!end.empty()) ++end.back();
  return {{"key", encode_base64(prefix.empty() ? zero_byte : prefix)},
          {"range_end", encode_base64(end.empty() ? zero_byte : end)}};
}

json encode_range(const Operation& operation) {
  using Type = Operation::Type;
  const bool has_prefix = operation.type == Type::kGetPrefix || operation.type == Type::kDeletePrefix;
  json request = has_prefix ? encode_prefix(operation.key) : encode_key(operation.key);
  if (operation.type == Type::kGetRange) {
    request["range_end"] = encode_base64(operation.end_key);
    request["limit"] = std::to_string(operation.limit);
  }
  if (operation.is_count_only) request["count_only"] = true;
  return request;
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

json encode_value_condition(const std::string& key, const std::string& value) {
  return {{"key", encode_base64(key)}, {"target", "VALUE"}, {"value", encode_value(key, value)}};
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

json encode_barrier() { return encode_transaction({.on_failure = {make_put("unused", "")}}); }

KeyValue decode_unchecked_entry(const json& entry) {
  return {.key = decode_base64(entry.value("key", "")),
          .value = decode_base64(entry.value("value", "")),
          .create_revision = static_cast<Revision>(get_integer(entry, "create_revision")),
          .mod_revision = static_cast<Revision>(get_integer(entry, "mod_revision")),
          .lease = static_cast<LeaseId>(get_integer(entry, "lease"))};
}

bool remove_checksum(KeyValue& entry) {
  const std::string checksum =
      entry.value.substr(std::max(entry.value.size(), kChecksumSize) - kChecksumSize);
  entry.value.resize(entry.value.size() - checksum.size());
  return checksum == compute_checksum(entry.key, entry.value);
}

KeyValue decode_entry(const json& encoded) {
  KeyValue entry = decode_unchecked_entry(encoded);
  if (!remove_checksum(entry)) {
    throw DamagedMemberError(fmt::format("an etcd member returned the key \"{}\" with a wrong checksum",
                                         absl::CHexEscape(entry.key)));
  }
  return entry;
}

RangeResult decode_range(json& reply) {
  return {get_revision(reply), decode_entries(reply["kvs"]), get_integer(reply, "count")};
}

TransactionResult decode_transaction(json& reply, Revision revision) {
  TransactionResult result{.succeeded = reply.value("succeeded", false), .revision = revision};
  for (json& response : reply["responses"]) {
    result.has_changed_keys |=
        response.contains("response_put") || response["response_delete_range"].contains("deleted");
    json& range = response["response_range"];
    result.entries.push_back(decode_entries(range["kvs"]));
    result.key_counts.push_back(get_integer(range, "count"));
  }
  return result;
}

}  // namespace dfamin
