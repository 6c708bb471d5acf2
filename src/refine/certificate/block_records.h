#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "automaton/record_run.h"
#include "refine/blocks.h"
#include "shard/rank_memory.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The blocks from `first` up to, but not including, `end`.
struct BlockRange {
  StateId first = 0;
  StateId end = 0;
};

/// The certificate records that a rank holds, of any blocks. They stay encoded, in memory or in a scratch
/// file.
class BlockRecords {
 public:
  /// The keys of `values` are offsets from `first_block`, and ascend.
  using Visitor =
      absl::FunctionRef<void(RecordColumn column, StateId first_block, std::span<const KeyedValue> values)>;

  using RunVisitor = absl::FunctionRef<void(ByteSpan encoded)>;

  explicit BlockRecords(const RankMemory& memory = {});

  /// The arguments are as in Visitor, and `values` is not empty.
  void add_run(RecordColumn column, StateId first_block, std::span<const KeyedValue> values);

  /// Passes each run that add_run has added since the last call to `visit`. Throws ScratchError.
  void export_new_runs(RunVisitor visit);

  /// Adds a run that export_new_runs has passed on, before any add_run. Throws CorruptDataError.
  void import_run(ByteSpan encoded);

  /// Visits the records of `blocks` in the rounds up to `last_round`. It frees the runs that have no higher
  /// block, so the ranges must ascend between calls. Throws CorruptDataError or ScratchError.
  void drain_records(BlockRange blocks, std::uint32_t last_round, Visitor visit);

  /// Whether a record may be on a rank that has no member of its block. Equal on all ranks.
  bool has_foreign_records = false;

 private:
  struct Run {
    /// The result may be in `storage`.
    ByteSpan read_bytes(Bytes& storage) const { return spilled ? storage = spilled->read_bytes() : encoded; }

    BlockRange blocks;
    Bytes encoded;  ///< Empty if it is spilled.
    std::optional<ScratchRecord> spilled;
  };

  void keep_run(ByteSpan encoded);

  std::vector<Run> runs_;
  std::size_t exported_count_ = 0;
  std::uint64_t free_bytes_;
  ScratchWriter scratch_writer_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
