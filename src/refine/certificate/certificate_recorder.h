#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "refine/blocks.h"
#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collects the records of automaton/certificate.h during the rounds. No function is collective.
///
/// Records are kept by block, so it does not matter which rank has them. At least one rank must add each
/// record. Repetitions are harmless, but those of different ranks cost bytes in the log. Only the records of
/// reachable states may be added.
class CertificateRecorder {
 public:
  /// Returns the block of a state, or kNoBlock if another member of that block has staged the same value.
  using GetBlock = absl::FunctionRef<BlockId(LocalIndex)>;

  explicit CertificateRecorder(const RefineContext& context);
  ~CertificateRecorder();

  /// All ranks call it in each round that has an equation, before they add records.
  void start_round(JumpRule rule, std::vector<PathLane> lanes = {});

  /// For kValue, `block` is that after the round, and otherwise that before it. It omits parameters of 0 and
  /// distance values of length 0.
  void add_record(RecordKind kind, BlockId block, std::uint64_t value, std::uint16_t lane = 0);

  /// Keeps a kValue until finish_round knows the block. It is smallest if `index` ascends within each lane.
  void stage_value(LocalIndex index, std::uint64_t value, std::uint16_t lane = 0);

  /// All ranks call it after the split of a round that start_round has started. It appends the round's rule
  /// to the checkpoint. Returns the bytes that the log must commit with the round, which may be none.
  Bytes finish_round(GetBlock get_block);

  /// Adopts a result of finish_round, of any rank of an earlier epoch. Throws CorruptDataError.
  void restore_records(ByteSpan logged);

 private:
  struct Records;
  std::unique_ptr<Records> records_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
