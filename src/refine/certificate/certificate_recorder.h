#pragma once

#include <absl/functional/function_ref.h>

#include "base/sort.h"
#include "refine/certificate/block_records.h"
#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collects the records of automaton/certificate.h during the rounds. No function is collective.
///
/// Records are kept by block, so it does not matter which rank has them. Each must be added for at least one
/// member of its block, by the rank of that member. Repetitions are harmless, but those of different ranks
/// cost bytes in the log.
class CertificateRecorder {
 public:
  /// Returns the block of a state.
  using GetBlock = absl::FunctionRef<BlockId(LocalIndex)>;

  explicit CertificateRecorder(const RefineContext& context)
      : context_(context), records_(context.shard.memory) {
    records_.has_foreign_records = !context.checkpoint.quotient.rules.empty();
  }

  /// All ranks call it in each round that has an equation, before they add records.
  void start_round(JumpRule rule, std::vector<PathLane> lanes = {});

  /// For kValue, `block` is that after the round, and otherwise that before it. It omits parameters of 0 and
  /// distance values of length 0.
  void add_record(RecordKind kind, BlockId block, std::uint64_t value, std::uint16_t lane = 0) {
    if (!is_needed(kind, value)) return;
    PendingColumn& column = columns_[static_cast<std::size_t>(kind) + lane];
    column.keys.push_back({block, narrow_cast(column.values.size())});
    column.values.push_back(value);
    if (++pending_count_ == context_.options.batch_record_count) encode_columns();
  }

  /// Keeps a kValue until finish_round knows the block. It is smallest if `index` ascends within each lane.
  void stage_value(LocalIndex index, std::uint64_t value, std::uint16_t lane = 0) {
    if (!is_needed(RecordKind::kValue, value)) return;
    staged_values_[lane].push_back({index, value});
    if (staged_values_[lane].size() == kMaxRunLength) encode_staged_values(lane);
  }

  /// All ranks call it after the split of a round. If start_round has started that, it appends the rule to
  /// the checkpoint, and calls `log_run` with each run that the log must commit with the round. A run has
  /// under 1 MiB.
  void finish_round(GetBlock get_block, BlockRecords::RunVisitor log_run);

  /// Adopts a run that any rank has logged in an earlier epoch. Throws CorruptDataError.
  void restore_records(ByteSpan run) { records_.import_run(run); }

  /// Returns the records of all finished rounds.
  BlockRecords take_records() { return std::move(records_); }

 private:
  static constexpr std::size_t kMaxRunLength = 1U << 15;

  struct PendingColumn {
    Buffer<SortKey<BlockId, std::uint32_t>> keys;  ///< With an index into `values`.
    Buffer<std::uint64_t> values;
  };

  bool is_needed(RecordKind kind, std::uint64_t value) const {
    if (kind != RecordKind::kValue) return value != 0;
    return rule_->rule == JumpRule::kPathHash || value >= kDistanceLengthUnit;
  }
  void encode_staged_values(std::uint16_t lane);
  void encode_column(RecordColumn column, PendingColumn pending);
  void encode_columns();

  const RefineContext& context_;
  BlockRecords records_;
  // Of the current round.
  std::optional<RoundRule> rule_;
  std::vector<PendingColumn> columns_;  ///< By kind plus lane.
  std::size_t pending_count_ = 0;
  std::vector<Buffer<KeyedValue>> staged_values_;  ///< By lane. The keys are local indexes.
  std::vector<Bytes> staged_runs_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
