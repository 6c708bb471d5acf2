#include "engine/renumbering.h"

#include "renumber/input_cache.h"
#include "renumber/internal_input.h"
#include "renumber/user_result.h"
#include "verify/renumbering.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Stores the internal result, which is needed only until the job ends.
class ScratchRetentionStore final : public SegmentStore {
 public:
  explicit ScratchRetentionStore(SegmentStore& store) : store_(store) {}

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    return store_.put_segment(std::move(content),
                              retention == Retention::kResult ? Retention::kScratch : retention);
  }
  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    return store_.read_ranges(ranges);
  }
  bool is_remote() const override { return store_.is_remote(); }

 private:
  SegmentStore& store_;
};

renumber::Context make_context(const Shard& shard, const RefineOptions& options) {
  // A record has the memory of 16 targets, half of which is for the packed and encoded forms of the rows.
  constexpr std::size_t kTransitionsPerRecord = 8;
  // Expanding all rows at once would take more memory than the refinement does.
  constexpr std::size_t kMinBatchCount = 4;
  const std::size_t row_count =
      std::min(options.batch_record_count * kTransitionsPerRecord / (shard.shape.symbol_count + 2),
               std::size_t{shard.shape.state_count} / (shard.rank_count * kMinBatchCount));
  // Pieces are expanded whole, so smaller batches would only take more exchanges.
  const std::size_t min_row_count = (std::size_t{1} << shard.chunk_bits) / 2;
  return {shard, std::max(row_count + 1, min_row_count), options.batch_record_count};
}

/// The cache lasts through the refinement, so it gets only the memory that this leaves.
std::uint64_t get_cache_capacity(const Shard& shard) {
  constexpr std::uint64_t kRefinementBytesPerState = 300;
  // A permuted input mostly fits, and no other raises the peak by more than a third.
  constexpr std::uint64_t kMaxBytesPerState = kRefinementBytesPerState / 3;
  if (!shard.store.is_remote()) return 0;
  return std::min(shard.memory.get_spare_bytes(kRefinementBytesPerState * shard.local_state_count),
                  kMaxBytesPerState * shard.local_state_count);
}

class RenumberingRun {
 public:
  RenumberingRun(const Shard& shard, Checkpoint& checkpoint, const RefineOptions& options, ProgressSink& sink)
      : input_cache_(shard.store, checkpoint.renumbering.stage == RenumberingStage::kUndecided
                                      ? get_cache_capacity(shard)
                                      : 0),
        shard_(shard, input_cache_, shard.placement),
        store_(shard.store),
        checkpoint_(checkpoint),
        sink_(sink),
        context_(make_context(shard_, options)) {}

  void prepare_input(RenumberingMode mode) {
    sink_.report_progress(checkpoint_.progress);
    std::optional<renumber::InternalInput> internal =
        renumber::store_internal_input(context_, checkpoint_.input, mode);
    input_cache_.freeze_content();
    if (!internal) {
      renumbering_.stage = RenumberingStage::kSkipped;
      return;
    }
    renumbering_.user_input = std::exchange(checkpoint_.input, std::move(internal->automaton));
    renumbering_.user_input_checksum = std::exchange(checkpoint_.input_checksum, internal->checksum);
    renumbering_.user_states = internal->user_states.value_or(Dataset());
    commit_stage(internal->user_states ? RenumberingStage::kSorted : RenumberingStage::kCopied);
  }

  void minimize_internal_input(Minimizer minimize) {
    Placement placement = shard_.placement;
    placement.set_start_state(checkpoint_.input.shape.start_state);
    ScratchRetentionStore store(store_);
    minimize(Shard(shard_, store, placement));
    commit_stage(RenumberingStage::kVerified);
  }

  void restore_numbering() {
    sink_.report_progress(checkpoint_.progress);
    Quotient& quotient = checkpoint_.quotient;
    renumber::UserResult result =
        renumber::store_user_result(context_, renumbering_.user_states, quotient.output, quotient.state_map);
    renumbering_.internal_output = std::exchange(quotient.output, std::move(result.output));
    renumbering_.internal_state_map = std::exchange(quotient.state_map, std::move(result.state_map));
    renumbering_.user_output_states = std::move(result.user_output_states);
    commit_stage(RenumberingStage::kRestored);
  }

  void check_copy() const { verify_copy(shard_, make_verification_task()); }

  VerifiedResult check_result() const {
    sink_.report_progress(checkpoint_.progress);
    const Quotient& quotient = checkpoint_.quotient;
    return verify_renumbering(shard_, make_verification_task(), quotient.output, quotient.state_map);
  }

 private:
  RenumberingTask make_verification_task() const {
    return {renumbering_, checkpoint_.input, context_.batch_state_count};
  }

  void commit_stage(RenumberingStage stage) {
    renumbering_.stage = stage;
    if (shard_.rank == 0) sink_.commit_checkpoint(checkpoint_);
  }

  renumber::InputCache input_cache_;
  Shard shard_;  ///< Reads through `input_cache_`.
  SegmentStore& store_;
  Checkpoint& checkpoint_;
  Renumbering& renumbering_ = checkpoint_.renumbering;
  ProgressSink& sink_;
  renumber::Context context_;
};

}  // namespace

VerifiedResult minimize_with_renumbering(const Shard& shard, Checkpoint& checkpoint,
                                         const RefineOptions& options, ProgressSink& sink,
                                         Minimizer minimize) {
  using enum RenumberingStage;
  const RenumberingStage& stage = checkpoint.renumbering.stage;
  RenumberingRun run(shard, checkpoint, options, sink);
  if (stage == kUndecided) run.prepare_input(options.renumbering_mode);
  if (stage == kSkipped || stage == kCopied) {
    VerifiedResult result = minimize(shard);
    if (stage == kCopied) run.check_copy();
    return result;
  }
  if (stage == kSorted) run.minimize_internal_input(minimize);
  if (stage == kVerified) run.restore_numbering();
  return run.check_result();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
