#include "verify/sweep.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// The stored rows that a rank checks in a few seconds.
constexpr std::size_t kMaxRangeBytes = 160 << 20;
/// A range of a resumed run has about this fraction of a rank's tasks at most.
constexpr std::size_t kResumedRangeDivisor = 16;

/// Returns how many keys a run saves whatever that costs, or 0 except on rank 0, which has the datasets.
std::uint64_t get_unconditional_key_count(const Context& context) {
  if (!context.task.is_resumed || context.shard.rank != 0) return 0;
  std::uint64_t spare_bytes = kOutputAndKeyBytesPerState * context.shard.shape.state_count;
  for (const DatasetSegment& entry : context.task.quotient.output.rows)
    spare_bytes -= std::min<std::uint64_t>(spare_bytes, entry.segment.size);
  return spare_bytes / sizeof(DistinctKeys::Key);
}

class Sweep {
 public:
  Sweep(const ChunkChecker& checker, std::vector<PieceTask> tasks)
      : checker_(checker), context_(checker.context), progress_(context_.progress), tasks_(std::move(tasks)) {
    std::ranges::stable_sort(tasks_, {}, &PieceTask::first_state);
    progress_.totals.unconditional_key_count = get_unconditional_key_count(context_);
  }

  Totals run_ranges(const TaskProcessor& processor) {
    // No save covers the digests, so a run does not compute those of earlier runs until it can finish.
    std::vector<PieceTask> digest_tasks = take_tasks(progress_.get_saved_signatures().position);
    auto [totals, end_state] = progress_.reduce_totals(propose_range_end());
    check_root_count(totals);
    for (bool is_last = false; !is_last;) {
      const StateId position = end_state;
      is_last = position == kNoState;
      std::vector<PieceTask> tasks = is_last ? std::exchange(digest_tasks, {}) : std::vector<PieceTask>();
      std::ranges::move(take_tasks(position), std::back_inserter(tasks));
      run_piece_tasks(context_.shard, std::move(tasks), processor);
      // Before the exchange, so that no rank saves the end of a check that fails.
      if (is_last && checker_.reachability != nullptr) checker_.reachability->check_all_proved();
      std::tie(totals, end_state) = progress_.reduce_totals(propose_range_end());
      // The last save stores nothing but the sums.
      if (progress_.is_save_due(is_last ? 0.1 : 1)) save_progress(totals, position);
    }
    return totals;
  }

 private:
  StateId propose_range_end() const {
    if (!context_.task.save_progress) return kNoState;
    const std::size_t max_task_count =
        context_.task.is_resumed ? tasks_.size() / kResumedRangeDivisor + 1 : SIZE_MAX;
    std::size_t bytes = 0;
    std::size_t task_count = 0;
    for (const PieceTask& task : std::span(tasks_).subspan(next_task_)) {
      const bool is_full =
          bytes >= std::min(kMaxRangeBytes, context_.task.get_batch_bytes()) || task_count >= max_task_count;
      // Tasks of detached splits can share their first state, and a range must not be empty.
      if (is_full && task.first_state != tasks_[next_task_].first_state) return to_id(task.first_state);
      ++task_count;
      for (const TaskPiece& piece : task.pieces) bytes += piece.location.range.size;
    }
    return kNoState;
  }

  std::vector<PieceTask> take_tasks(StateId end_state) {
    std::vector<PieceTask> tasks;
    for (; next_task_ < tasks_.size() && tasks_[next_task_].first_state < end_state; ++next_task_)
      tasks.push_back(std::move(tasks_[next_task_]));
    return tasks;
  }

  /// Storing a key sends about as many bytes as fetching the ancestors of two or three patch targets. Keys
  /// are saved only where that adds little to the work that it protects, or after a fault.
  bool is_worth_saving_keys(const Totals& totals) const {
    constexpr std::size_t kMinPatchesPerSavedKey = 16;
    const std::uint64_t unsaved_count =
        totals.signatures.key_count - progress_.get_saved_signatures().sums.key_count;
    return totals.signatures.key_count < totals.unconditional_key_count ||
           totals.signature_patch_count - saved_patch_count_ >= kMinPatchesPerSavedKey * unsaved_count;
  }

  /// Collective. `totals` cover the chunks below `position`.
  void save_progress(const Totals& totals, StateId position) {
    SavedInput& input = progress_.get_saved_input();
    const bool saves_input = position > input.position;
    if (saves_input) {
      input = {position, totals.input};
      if (position != kNoState) {
        context_.task.begin_save();
        checker_.reachability->save_unproved_states(input);
      }
    }
    const bool saves_keys = position != kNoState && is_worth_saving_keys(totals);
    if (saves_keys) {
      checker_.keys.save_keys();
      progress_.get_saved_signatures().position = position;
      progress_.get_saved_signatures().sums = totals.signatures;
      saved_patch_count_ = totals.signature_patch_count;
    }
    if (saves_input || saves_keys) progress_.save_state();
  }

  const ChunkChecker& checker_;
  const Context& context_;
  CheckProgress& progress_;
  std::vector<PieceTask> tasks_;
  std::size_t next_task_ = 0;
  std::uint64_t saved_patch_count_ = 0;
};

}  // namespace

Totals sweep_chunks(const ChunkChecker& checker, std::vector<PieceTask> tasks, std::size_t batch_bytes) {
  return Sweep(checker, std::move(tasks)).run_ranges(checker.make_processor(batch_bytes));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
