#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "rows/row_set.h"
#include "shardfile/stored_mapping.h"
#include "verify/shards/mapping_tables.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

struct RowTotals {
  RowTotals operator+(const RowTotals& other) const {
    return {hash + other.hash, checksum + other.checksum, dead_row_count + other.dead_row_count,
            incomplete_row_count + other.incomplete_row_count};
  }

  RecordHash hash;
  std::uint64_t checksum = 0;  ///< The transition checksum.
  std::uint64_t dead_row_count = 0;
  std::uint64_t incomplete_row_count = 0;  ///< The rows with an ID and with a transition to the dead state.
};

/// Hashes the records that rows stand for, in batches. It expands the rows by itself.
class RowRecordHasher {
 public:
  RowRecordHasher(const Shard& shard, const StoredMapping& mapping, RecordHasher& hasher, IdTable& ids,
                  RuleSetTable& sets)
      : shard_(shard), mapping_(mapping), hasher_(hasher), ids_(ids), sets_(sets) {}

  void add_piece(const Piece& piece, Buffer<Repetition> repetitions);

  /// The memory that the batch will need.
  std::uint64_t get_batch_bytes() const;

  /// Collective. Hashes the batch and starts another. Returns the sum of `counter` over all ranks. The uses
  /// of the IDs are complete only after a batch that is empty on all ranks.
  std::uint64_t hash_batch(std::uint64_t counter);

  const RowTotals& get_totals() const { return totals_; }

 private:
  struct BatchPiece {
    PackedRowSet set;  ///< Its patch targets are indexes into `targets_`.
    Buffer<Repetition> repetitions;
  };
  struct RowSums {
    RecordHash hash;
    std::uint64_t checksum = 0;
    std::uint64_t missing_count = 0;
  };

  void add_repetitions(const BatchPiece& piece);
  void expand_rows(const PackedRows& rows);
  void hash_piece(const BatchPiece& piece, std::span<const UserId>& source_ids,
                  std::span<const RecordHash> set_hashes);

  const Shard& shard_;
  const StoredMapping& mapping_;
  RecordHasher& hasher_;
  IdTable& ids_;
  RuleSetTable& sets_;
  RowSetCodec codec_{shard_.shape};
  RowTotals totals_;

  // Of the batch.
  std::vector<BatchPiece> pieces_;
  std::uint64_t piece_bytes_ = 0;
  Buffer<StateId> targets_{to_id(mapping_.id_count)};  ///< The first is the dead state, whose hash is 0.
  boost::unordered_flat_map<StateId, std::uint32_t> target_slots_;
  Buffer<RecordHash> target_hashes_;
  Buffer<SortedTable::Request> row_requests_;
  Buffer<SortedTable::Request> label_requests_;
  boost::unordered_flat_map<Label, std::uint32_t> label_slots_;
  Buffer<SortedTable::Request> empty_rows_;  ///< Of the previous batch.

  // Of the piece that is hashed.
  Buffer<std::uint32_t> cells_;
  Buffer<RowSums> row_sums_;
  Buffer<SymbolSet> symbol_sets_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
