// A long search saves one value per state from time to time, and the next epoch continues from those.
#pragma once

#include "refine/context.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A search saves only between steps, so a step of one that was interrupted expands only a fraction of the
/// `state_count` states of its rank.
inline std::size_t get_max_expansion_count(std::size_t state_count, bool is_resumed) {
  constexpr std::size_t kResumedStepDivisor = 16;
  constexpr std::size_t kMinResumedStepSize = 1024;
  return is_resumed ? std::max(state_count / kResumedStepDivisor, kMinResumedStepSize) : SIZE_MAX;
}

/// Decides when to save. An undisturbed search does so seldom. One that was interrupted before does so at
/// once, because the next fault may come as soon, and then at intervals that grow with its undisturbed time.
class SaveTimer {
 public:
  SaveTimer(const RefineContext& context, bool is_resumed)
      : context_(context),
        max_interval_((is_resumed ? kResumedTickCount : kUndisturbedTickCount) +
                      context.shard.local_state_count / kStatesPerTick),
        next_save_tick_(is_resumed ? 1 : max_interval_) {}

  /// Never true on a rank other than 0, which must tell the others. Returning true restarts the interval.
  bool poll_timer() {
    const Shard& shard = context_.shard;
    if (!shard.profile.is_resumable || shard.rank != 0 || !context_.sink.poll_checkpoint_timer() ||
        ++tick_count_ < next_save_tick_)
      return false;
    next_save_tick_ += std::min(tick_count_, max_interval_);
    return true;
  }

 private:
  // A tick is an interval of ProgressSink::poll_checkpoint_timer. Saving this many states takes a fraction of
  // one.
  static constexpr LocalCount kStatesPerTick = 1U << 20;
  static constexpr std::uint32_t kUndisturbedTickCount = 8;
  static constexpr std::uint32_t kResumedTickCount = 2;

  const RefineContext& context_;
  std::uint32_t max_interval_;
  std::uint32_t next_save_tick_;
  std::uint32_t tick_count_ = 0;
};

/// Collective. Returns nothing if the `column` of rank 0 is empty.
template <Serializable Value>
std::optional<Buffer<Value>> load_saved_column(const Shard& shard, const Dataset& column) {
  if (broadcast_records(shard.communicator, Buffer<std::uint64_t>{column.size()})[0] == 0)
    return std::nullopt;
  return read_column<Value>(shard, column);
}

/// Collective. The result must be part of the next committed checkpoint.
template <Serializable Value>
Dataset write_saved_column(const RefineContext& context, std::span<const Value> values) {
  context.sink.begin_save();
  return write_column(context.shard, values, Retention::kSave);
}

/// Collective. Stores `values` as `column`, which is a field of `context.checkpoint`, and commits that.
template <Serializable Value>
void save_column(const RefineContext& context, std::span<const Value> values, Dataset& column) {
  column = write_saved_column(context, values);
  context.commit_checkpoint();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
