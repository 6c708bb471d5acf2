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

  explicit BlockRecords(const RankMemory& memory = {});

  /// Appends to `output` a form of `values` that add_runs accepts. They are as in Visitor, and not empty.
  static void encode_run(Bytes& output, RecordColumn column, StateId first_block,
                         std::span<const KeyedValue> values);

  /// `encoded` is a concatenation of results of encode_run. Throws CorruptDataError.
  void add_runs(ByteSpan encoded);

  /// Visits the records of `blocks` in the rounds up to `last_round`. It frees the runs that have no higher
  /// block, so the ranges must ascend between calls. Throws CorruptDataError or ScratchError.
  void drain_records(BlockRange blocks, std::uint32_t last_round, Visitor visit);

  /// Whether a record may be on a rank that has no member of its block. Equal on all ranks.
  bool has_foreign_records = false;

 private:
  struct Run {
    BlockRange blocks;
    Bytes encoded;  ///< Empty if it is spilled.
    std::optional<ScratchRecord> spilled;
  };

  std::vector<Run> runs_;
  std::uint64_t free_bytes_;
  ScratchWriter scratch_writer_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
