#include "etcd/client/confirmation.h"

#include <array>
#include <span>

namespace dfamin {
namespace {

using nlohmann::json;
using Entries = std::vector<KeyValue>;

/// What a range request must return at a revision.
struct Expectation {
  json request;
  Revision revision = 0;
  std::function<bool(const Entries& entries, std::size_t key_count)> is_met;
};

bool meets_expectations(EtcdGateway& gateway, const CallOptions& witness,
                        std::span<const Expectation> expectations) try {
  // The transaction must stay read-only: in the Raft log, a range at a compacted revision splits the members.
  json request = json::object();
  for (const Expectation& expectation : expectations) {
    json range = expectation.request;
    range["revision"] = std::to_string(expectation.revision);
    request["success"].push_back(json{{"request_range", std::move(range)}});
  }
  json reply = gateway.call_method("kv/txn", request, witness);
  const TransactionResult result = decode_transaction(reply, get_revision(reply));
  for (std::size_t index = 0; index < expectations.size(); ++index) {
    if (!expectations[index].is_met(result.entries.at(index), result.key_counts.at(index))) return false;
  }
  return true;
} catch (const DamagedMemberError&) {
  return false;
} catch (const UnavailableError& error) {
  // The read is linearizable, so the witness does not merely lag.
  if (std::string_view(error.what()).ends_with("is a future revision")) return false;
  throw;
}

Expectation expect_entries(json request, Revision revision, const Entries& expected_entries,
                           std::size_t expected_count) {
  return {std::move(request), revision,
          [&expected_entries, expected_count](const Entries& entries, std::size_t key_count) {
            return entries == expected_entries && key_count == expected_count;
          }};
}

Expectation expect_write(const Operation& write, Revision revision) {
  return {encode_range(write), revision, [&write, revision](const Entries& entries, std::size_t) {
            if (write.type != Operation::Type::kPut) return entries.empty();
            return !entries.empty() && entries[0].mod_revision == revision && entries[0].value == write.value;
          }};
}

json encode_condition_range(const Compare& condition) {
  if (condition.target != Compare::Target::kLatestWrite) return encode_key(condition.key);
  json request = encode_range(make_get_range(condition.key, condition.end_key, 1));
  request["min_mod_revision"] = std::to_string(condition.expected_revision + 1);
  return request;
}

/// `entries` are those of encode_condition_range.
bool is_condition_true(const Compare& condition, const Entries& entries) {
  if (condition.target == Compare::Target::kLatestWrite) return entries.empty();
  if (entries.empty()) return condition.expected_revision == 0;
  const bool is_create = condition.target == Compare::Target::kCreateRevision;
  return condition.expected_revision == (is_create ? entries[0].create_revision : entries[0].mod_revision);
}

bool covers_key(const Operation& operation, const std::string& key) {
  using enum Operation::Type;
  if (operation.type == kGetRange) return operation.key <= key && key < operation.end_key;
  const bool has_prefix = operation.type == kGetPrefix || operation.type == kDeletePrefix;
  return has_prefix ? key.starts_with(operation.key) : key == operation.key;
}

bool is_overwritten(const Operation& operation, std::span<const Operation> later_operations) {
  return std::ranges::any_of(later_operations, [&](const Operation& later) {
    return !later.is_read() && (covers_key(operation, later.key) || covers_key(later, operation.key));
  });
}

}  // namespace

bool has_same_outcome(EtcdGateway& gateway, const CallOptions& witness, const Transaction& transaction,
                      const TransactionResult& result) {
  const std::span<const Operation> operations =
      result.succeeded ? transaction.on_success : transaction.on_failure;
  const Revision prior_revision = result.revision - (result.has_changed_keys ? 1 : 0);
  std::vector<Expectation> expectations;
  for (std::size_t index = 0; index < operations.size(); ++index) {
    const Operation& operation = operations[index];
    if (!operation.is_read()) {
      expectations.push_back(expect_write(operation, result.revision));
      continue;
    }
    const Revision revision =
        is_overwritten(operation, operations.subspan(index + 1)) ? prior_revision : result.revision;
    expectations.push_back(expect_entries(encode_range(operation), revision, result.entries.at(index),
                                          result.key_counts.at(index)));
  }
  // A change of a key shows which branch ran.
  if (result.has_changed_keys) return meets_expectations(gateway, witness, expectations);
  bool has_succeeded = true;
  for (const Compare& condition : transaction.conditions) {
    expectations.push_back(
        {encode_condition_range(condition), result.revision, [&](const Entries& entries, std::size_t) {
           has_succeeded &= is_condition_true(condition, entries);
           return true;
         }});
  }
  return meets_expectations(gateway, witness, expectations) && has_succeeded == result.succeeded;
}

bool has_same_range(EtcdGateway& gateway, const CallOptions& witness, const json& request,
                    const RangeResult& result) {
  return meets_expectations(
      gateway, witness,
      std::array{expect_entries(request, result.revision, result.entries, result.key_count)});
}

}  // namespace dfamin
