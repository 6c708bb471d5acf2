#include "engine/local_engine.h"

#include "collective/in_process.h"
#include "engine/engine.h"

namespace dfamin {
namespace {

/// A thread with fewer transitions costs more in synchronization than it saves.
constexpr std::uint64_t kMinTransitionsPerRank = 1U << 19;

class CallbackSink final : public ProgressSink {
 public:
  explicit CallbackSink(LocalObserver observer) : observer_(std::move(observer)) {}

  void report_progress(const Progress& progress) override {
    if (observer_.report_progress) observer_.report_progress(progress);
  }
  bool poll_checkpoint_timer() override { return false; }
  void commit_checkpoint(const Checkpoint& checkpoint) override {
    if (checkpoint.progress.phase == Phase::kVerification && !checkpoint.renumbering.is_result_internal() &&
        observer_.report_quotient) {
      std::exchange(observer_.report_quotient, nullptr)(checkpoint);
    }
  }

 private:
  LocalObserver observer_;
};

}  // namespace

LocalResult minimize_in_process(SegmentStore& store, const StoredAutomaton& input,
                                std::uint64_t input_checksum, unsigned thread_count, RefineOptions options,
                                const LocalObserver& observer, IdWidth min_id_width) {
  const std::uint64_t transition_count = input.shape.state_count * input.shape.symbol_count;
  const auto rank_count = static_cast<Rank>(std::clamp<std::uint64_t>(
      transition_count / kMinTransitionsPerRank, 1, std::clamp<Rank>(thread_count, 1, kMaxRankCount)));
  const Placement placement(input.shape, rank_count);
  for (LocalResult result;; ++result.attempt, ++options.seed) {
    try {
      run_in_process(
          rank_count,
          [&](Communicator& communicator) {
            if (observer.prepare_thread) observer.prepare_thread(communicator.get_rank());
            const bool is_root = communicator.get_rank() == 0;
            CallbackSink sink(is_root ? observer : LocalObserver{});
            Checkpoint checkpoint = get_engine_operations(input.shape, min_id_width)
                                        .create_engine()
                                        ->run_epoch({communicator, store, placement, kInProcessProfile},
                                                    {input, input_checksum}, options, sink);
            if (is_root) result.checkpoint = std::move(checkpoint);
          },
          observer.stop_token);
      require_verified_input(result.checkpoint, input.shape, input_checksum);
      return result;
    } catch (const VerificationError& error) {
      if (result.attempt == kMaxSeedCount) throw;
      if (observer.report_retry) observer.report_retry(error);
    }
  }
}

}  // namespace dfamin
