#include "engine/renumbering.h"

#include <cmath>

#include "renumber/input_cache.h"
#include "renumber/internal_input.h"
#include "renumber/order_choice.h"
#include "renumber/user_result.h"
#include "rows/renumbering_costs.h"
#include "verify/renumbering.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Returns the number of batches of a rank if its memory is ample.
std::size_t choose_batch_count(const Shard& shard) {
  // Each batch has a piece for each bucket, and each rank has a bucket for each batch. Smaller pieces than
  // this take more bytes, and twice the time.
  constexpr double kMinPieceRowCount = 1024;
  // Expanding all rows at once would take more memory than the refinement does.
  constexpr double kMinBatchCount = 2;
  // Each batch takes an exchange.
  constexpr double kMaxBatchCount = 8;
  if (shard.profile.shares_memory) return kMaxBatchCount;
  const double piece_count =
      shard.shape.state_count / kMinPieceRowCount / shard.rank_count / shard.rank_count;
  return static_cast<std::size_t>(std::clamp(std::sqrt(piece_count), kMinBatchCount, kMaxBatchCount));
}

/// Collective, because the ranks may have different budgets but need the same batches.
renumber::Context make_context(const Shard& shard, const RefineOptions& options) {
  // The stage holds no other large arrays, so its batches exceed those of the refinement.
  constexpr std::size_t kBytesPerRecord = 256;
  constexpr std::uint64_t kBudgetDivisor = 8;
  const std::uint64_t budget_bytes =
      std::ranges::min(exchange_summaries(shard.communicator, {shard.memory.budget_bytes}))[0];
  const std::uint64_t batch_bytes =
      std::min(options.batch_record_count * kBytesPerRecord, budget_bytes / kBudgetDivisor);
  const std::size_t row_count =
      std::min(batch_bytes / ((shard.shape.symbol_count + 2) * sizeof(StateId)),
               std::size_t{shard.shape.state_count} / (shard.rank_count * choose_batch_count(shard)));
  // Pieces are expanded whole, so smaller batches would only take more exchanges.
  const std::size_t min_row_count = (std::size_t{1} << shard.chunk_bits) / 2;
  return {shard, std::max(row_count + 1, min_row_count), options.batch_record_count};
}

/// What rank 0 knows of the stored input. It changes no decision, only the way to it.
enum class InputForm : std::uint32_t { kCompact, kLarge, kPermuted };

/// Collective.
InputForm share_input_form(const Shard& shard, const Dataset& rows) {
  std::uint64_t byte_count = 0;
  for (const DatasetSegment& segment : rows) byte_count += segment.segment.size;
  InputForm form = InputForm::kLarge;
  if (!shard.store.is_remote() || byte_count < kMinScatteredRowBytes * shard.shape.state_count)
    form = InputForm::kCompact;
  if (std::ranges::any_of(rows, &DatasetSegment::permuted_piece_count)) form = InputForm::kPermuted;
  return broadcast_records(shard.communicator, Buffer<InputForm>{form})[0];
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
      : input_cache_(shard.store, get_cache_capacity(shard)),
        shard_(shard, input_cache_, shard.placement),
        store_(shard.store),
        checkpoint_(checkpoint),
        sink_(sink),
        options_(options) {}

  void prepare_input(RenumberingMode mode, ShardCache& cache) {
    sink_.report_progress(checkpoint_.progress);
    input_cache_.set_caches_reads(true);
    const InputForm form = share_input_form(shard_, checkpoint_.input.rows);
    if (mode == RenumberingMode::kAutomatic &&
        (shard_.shape.state_count < kMinSortedStateCount ||
         (form == InputForm::kCompact && load_unscattered_input(cache))))
      mode = RenumberingMode::kNever;
    std::optional<renumber::InternalInput> internal;
    if (mode != RenumberingMode::kNever || form == InputForm::kPermuted)
      internal = renumber::store_internal_input(get_context(), checkpoint_.input,
                                                form == InputForm::kPermuted, mode);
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
    // A resumed run mostly reads its log, which no later step needs. So only prepare_input starts to cache.
    // The verifier must read the stored bytes: a resumed run digests them without the saved checks.
    renumber::InternalResultStore store(input_cache_, /*keeps_writes=*/false);
    record_internal_digests(minimize(Shard(shard_, store, placement)));
    commit_stage(RenumberingStage::kVerified);
  }

  void restore_numbering() {
    sink_.report_progress(checkpoint_.progress);
    Quotient& quotient = checkpoint_.quotient;
    input_cache_.set_caches_reads(true);
    renumber::UserResult result = renumber::store_user_result(
        get_context(), renumbering_.user_states, quotient.output, quotient.state_map, internal_store_);
    renumbering_.internal_output = std::exchange(quotient.output, std::move(result.output));
    renumbering_.internal_state_map = std::exchange(quotient.state_map, std::move(result.state_map));
    renumbering_.user_output_states = std::move(result.user_output_states);
    commit_stage(RenumberingStage::kRestored);
  }

  /// Turns the `result` of the copy into that of the user's input.
  void check_copy(VerifiedResult& result) {
    record_internal_digests(result);
    input_cache_.set_caches_reads(false);
    result.input_digest = verify_copy(shard_, make_verification_task());
  }

  VerifiedResult check_result() {
    sink_.report_progress(checkpoint_.progress);
    input_cache_.set_caches_reads(false);
    const Quotient& quotient = checkpoint_.quotient;
    return verify_renumbering(shard_, make_verification_task(), quotient.output, quotient.state_map);
  }

 private:
  void record_internal_digests(const VerifiedResult& result) {
    renumbering_.internal_digests = {result.input_digest, result.digest, result.state_map_digest};
  }

  /// Collective.
  const renumber::Context& get_context() {
    return context_ ? *context_ : context_.emplace(make_context(shard_, options_));
  }

  /// Collective. Loads the input as the refinement does. Returns false if it may have to be renumbered.
  bool load_unscattered_input(ShardCache& cache) const {
    // The cache never has rows that an internal input might replace.
    InputRows input = std::exchange(cache.input, {});
    input.load_chunks(Shard(shard_, store_, shard_.placement), checkpoint_.input.rows);
    shard_.report_step({"sampling rows"});
    if (renumber::has_scattered_rows(
            shard_, [&](const Chunk& chunk) -> const DenseRows& { return input.unpack_chunk(chunk); }))
      return false;
    input.release_buffers();
    cache.input = std::move(input);
    cache.is_input_loaded = true;
    return true;
  }

  RenumberingTask make_verification_task() const {
    return {renumbering_, checkpoint_.input, options_.batch_record_count};
  }

  void commit_stage(RenumberingStage stage) {
    renumbering_.stage = stage;
    if (shard_.rank == 0) sink_.commit_checkpoint(checkpoint_);
  }

  renumber::InputCache input_cache_;
  renumber::InternalResultStore internal_store_{input_cache_, /*keeps_writes=*/true};
  Shard shard_;  ///< Reads through `input_cache_`.
  SegmentStore& store_;
  Checkpoint& checkpoint_;
  Renumbering& renumbering_ = checkpoint_.renumbering;
  ProgressSink& sink_;
  const RefineOptions& options_;
  std::optional<renumber::Context> context_;
};

}  // namespace

VerifiedResult minimize_with_renumbering(const Shard& shard, Checkpoint& checkpoint,
                                         const RefineOptions& options, ProgressSink& sink, ShardCache& cache,
                                         Minimizer minimize) {
  using enum RenumberingStage;
  const RenumberingStage& stage = checkpoint.renumbering.stage;
  RenumberingRun run(shard, checkpoint, options, sink);
  cache.is_input_loaded = false;
  if (stage == kUndecided) run.prepare_input(options.renumbering_mode, cache);
  if (stage == kSkipped || stage == kCopied) {
    VerifiedResult result = minimize(shard);
    if (stage == kCopied) run.check_copy(result);
    return result;
  }
  if (stage == kSorted) run.minimize_internal_input(minimize);
  if (stage == kVerified) run.restore_numbering();
  return run.check_result();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
