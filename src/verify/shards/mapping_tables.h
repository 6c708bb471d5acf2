// The stored IDs and rule sets. Their owners record how the rows use them.
#pragma once

#include "verify/shards/record_hash.h"
#include "verify/shards/sorted_table.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The `detail` of a request for an ID.
enum IdUse : std::uint8_t {
  kHasRow = 1,
  kIsMentioned = 2,  ///< As a target or as the start.
  kHasEmptyRow = 4,  ///< Its row stands for no record.
};

class IdTable {
 public:
  /// Collective.
  IdTable(const Shard& shard, std::span<const PieceLocation> pieces, std::uint64_t id_count);

  /// Collective. See SortedTable::fetch_replies.
  Buffer<UserId> fetch_ids(std::span<const SortedTable::Request> requests, std::uint64_t& counter);

  /// Checks that each ID has one row, and is the start or in a record.
  void check_uses() const;

  /// Of this rank's pieces.
  std::uint64_t get_digest() const { return digest_; }

 private:
  std::uint64_t digest_ = 0;
  Buffer<UserId> ids_;
  Buffer<std::uint8_t> uses_;
  SortedTable table_;
};

class RuleSetTable {
 public:
  /// The `detail` of a request is this, or a rule that the set must have.
  static constexpr std::uint64_t kNoRule = std::uint64_t{1} << 32;

  /// Collective.
  RuleSetTable(const Shard& shard, std::span<const PieceLocation> pieces, std::uint64_t label_count,
               RecordHasher& hasher);

  /// Collective. Returns the sum of hash_rule over each set. The position of a label is one less.
  Buffer<RecordHash> fetch_hashes(std::span<const SortedTable::Request> requests);

  /// Checks that each set has been requested.
  void check_uses() const;

  /// Of this rank's pieces.
  std::uint64_t get_digest() const { return digest_; }

 private:
  std::span<const RuleId> get_rules(std::size_t index) const {
    return sets_.find_rules(narrow_cast(index + 1));
  }

  std::uint64_t digest_ = 0;
  LabelTable sets_;
  Buffer<RecordHash> hashes_;
  std::vector<bool> is_used_;
  SortedTable table_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
