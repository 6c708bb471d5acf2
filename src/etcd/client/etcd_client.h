// A client of etcd's JSON gateway that fails over between members.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "config/generation.h"
#include "net/transport.h"

namespace dfamin {

using Revision = std::int64_t;
using LeaseId = std::int64_t;

struct KeyValue {
  std::string key;
  std::string value;  ///< Any bytes.
  Revision create_revision = 0;
  Revision mod_revision = 0;
  LeaseId lease = 0;

  bool operator==(const KeyValue&) const = default;
};

/// An entry has a wrong checksum. The client's next call goes to another member.
class DamagedMemberError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

struct RangeResult {
  Revision revision = 0;          ///< Of the whole store.
  std::vector<KeyValue> entries;  ///< Sorted by key.
  std::size_t key_count = 0;      ///< Of the whole range.
};

/// A condition of a transaction. Both revisions of an absent key are 0.
struct Compare {
  enum class Target : std::uint8_t { kCreateRevision, kModRevision, kLatestWrite };
  Target target;
  std::string key;
  Revision expected_revision;
  std::string end_key;
};

inline Compare compare_create_revision(std::string key, Revision expected) {
  return {Compare::Target::kCreateRevision, std::move(key), expected};
}
inline Compare compare_mod_revision(std::string key, Revision expected) {
  return {Compare::Target::kModRevision, std::move(key), expected};
}

/// Holds if no key from `first_key` up to but not including `end_key` was written after `revision`.
inline Compare compare_no_write_after(std::string first_key, std::string end_key, Revision revision) {
  return {Compare::Target::kLatestWrite, std::move(first_key), revision, std::move(end_key)};
}

struct Operation {
  enum class Type : std::uint8_t { kGet, kGetPrefix, kGetRange, kPut, kDelete, kDeletePrefix };
  Type type;
  std::string key;
  std::string value;
  LeaseId lease = 0;
  std::string end_key;
  std::size_t limit = 0;
  bool is_count_only = false;

  bool is_read() const { return type == Type::kGet || type == Type::kGetPrefix || type == Type::kGetRange; }
};

inline Operation make_get(std::string key) { return {Operation::Type::kGet, std::move(key)}; }
inline Operation make_get_prefix(std::string prefix) {
  return {Operation::Type::kGetPrefix, std::move(prefix)};
}
/// Returns only TransactionResult::key_counts, and reads no value.
inline Operation make_count_prefix(std::string prefix) {
  return {.type = Operation::Type::kGetPrefix, .key = std::move(prefix), .is_count_only = true};
}
/// Gets the first `limit` keys from `first_key` up to but not including `end_key`; all of them if `limit` is
/// 0.
inline Operation make_get_range(std::string first_key, std::string end_key, std::size_t limit = 0) {
  return {.type = Operation::Type::kGetRange,
          .key = std::move(first_key),
          .end_key = std::move(end_key),
          .limit = limit};
}
inline Operation make_put(std::string key, std::string value, LeaseId lease = 0) {
  return {Operation::Type::kPut, std::move(key), std::move(value), lease};
}
inline Operation make_delete(std::string key) { return {Operation::Type::kDelete, std::move(key)}; }
inline Operation make_delete_prefix(std::string prefix) {
  return {Operation::Type::kDeletePrefix, std::move(prefix)};
}

inline constexpr std::size_t kMaxTransactionOperations = 1024;
inline constexpr std::size_t kMaxTransactionBytes = std::size_t{3} << 19;

/// Atomically runs `on_success` if all `conditions` hold, and `on_failure` otherwise.
struct Transaction {
  std::vector<Compare> conditions;
  std::vector<Operation> on_success;
  std::vector<Operation> on_failure;
  bool needs_confirmation = true;  ///< False only if a wrong result would cost nothing but time.
};

struct TransactionResult {
  bool succeeded = false;
  Revision revision = 0;  ///< Also the mod_revision of every key that the transaction wrote.
  /// One element per operation of the branch that ran; empty unless the operation is a get.
  std::vector<std::vector<KeyValue>> entries;
  std::vector<std::size_t> key_counts;  ///< Likewise: the keys in the range of a get, whatever its limit.
  bool has_changed_keys = false;
};

enum class Consistency : std::uint8_t {
  /// Passes through the Raft log, so it sees every acknowledged write. Costs as much as a write.
  kLinearizable,
  /// Answered by one member, even without quorum. May be stale, but is never older than a confirmed result of
  /// the same client, its own writes included.
  kMonotonic,
};

struct WatchEvent {
  bool is_deletion = false;
  KeyValue entry;  ///< A deletion has only `key` and `mod_revision`.
};

struct EtcdClientOptions {
  std::vector<std::string> endpoints;  ///< Client URLs, in order of preference.
  TransportCredentials credentials;
  std::chrono::milliseconds timeout{5000};  ///< Of one method call, including its attempts on other members.
  /// False for the client of one member, whose database may be damaged or replaced between two calls.
  bool tracks_history = true;
};

class EtcdGateway;

/// Thread-safe. Methods block for at most the timeout, and throw UnavailableError on any failure. A client
/// uses only the generation that has answered its first call.
///
/// From three voters on, a second member must confirm each result, except that of a monotonic get_key or a
/// watch.
class EtcdClient {
 public:
  explicit EtcdClient(EtcdClientOptions options);
  ~EtcdClient();
  EtcdClient(const EtcdClient&) = delete;
  EtcdClient& operator=(const EtcdClient&) = delete;

  std::optional<KeyValue> get_key(const std::string& key,
                                  Consistency consistency = Consistency::kLinearizable);
  RangeResult get_prefix(const std::string& prefix, Consistency consistency = Consistency::kLinearizable);
  /// Returns the entries on which two members agree, unless there is only one member. A damaged database can
  /// lose a key, so only this read may justify an irreversible step. Monotonic if `revision` is not given.
  RangeResult get_confirmed_prefix(const std::string& prefix,
                                   std::optional<Revision> revision = std::nullopt);
  /// A monotonic read of only those entries that were written after `revision`. Waits up to a minute, because
  /// repeating a large read would overload a slow member further.
  RangeResult get_changes(const std::string& prefix, Revision revision, const std::stop_token& stop_token);
  Revision put_key(const std::string& key, const std::string& value, LeaseId lease = 0);

  /// Linearizable, also if it only reads. A transaction that writes is applied at most once: `succeeded` is
  /// exact, and after UnavailableError the outcome is unknown and the write may still happen later.
  TransactionResult commit_transaction(const Transaction& transaction);

  /// The calls of commit_transaction so far, including linearizable reads, but not confirm_quorum.
  std::uint64_t get_transaction_count() const { return transaction_count_; }

  LeaseId grant_lease(std::chrono::seconds time_to_live);
  /// Returns false if the lease has expired. Waits at most `attempt_timeout` for each member.
  bool renew_lease(LeaseId lease, std::chrono::milliseconds attempt_timeout);
  /// Deletes the lease's keys. An unknown lease is no error.
  void revoke_lease(LeaseId lease, std::chrono::milliseconds timeout);

  /// Passes the changes under `prefix` from `start_revision` on to `callback`, whole revisions at a time.
  /// Returns when `callback` returns false, a stop is requested, the stream fails, the client changes
  /// members, a minute has passed, or `start_revision` has been compacted. Prefer PrefixMirror.
  void watch_prefix(const std::string& prefix, Revision start_revision, const std::stop_token& stop_token,
                    const std::function<bool(std::vector<WatchEvent>)>& callback);

  /// That of the etcd which has answered this client's calls.
  Generation get_generation() const;

  /// For the cluster module: endpoints and administrative calls.
  EtcdGateway& get_gateway() { return *gateway_; }

 private:
  std::unique_ptr<EtcdGateway> gateway_;
  std::atomic<std::uint64_t> transaction_count_ = 0;
};

}  // namespace dfamin
