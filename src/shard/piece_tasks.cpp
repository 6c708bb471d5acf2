#include "shard/piece_tasks.h"

#include <cmath>
#include <thread>

#include "base/posix_clock.h"
#include "shard/distributed_array.h"
#include "shard/range_reader.h"
#include "shard/task_queue.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

bool needs_read(const TaskPiece& piece) {
  return !piece.rows && !piece.spilled && piece.encoded.bytes.empty();
}

std::vector<SegmentRange> list_missing_ranges(std::span<const PieceTask> tasks) {
  std::vector<SegmentRange> ranges;
  for (const PieceTask& task : tasks) {
    for (const TaskPiece& piece : task.pieces) {
      if (needs_read(piece)) ranges.push_back(piece.location.range);
    }
  }
  return ranges;
}

void read_missing_pieces(PieceTask& task, RangeReader& reader) {
  for (TaskPiece& piece : task.pieces) {
    if (needs_read(piece)) piece.encoded = reader.read_next();
  }
}

/// Returns the number of patches and rows.
std::size_t decode_pieces(PieceTask& task, const TaskProcessor& processor) {
  std::size_t patch_count = 0;
  for (std::size_t index = 0; index < task.pieces.size(); ++index) {
    TaskPiece& piece = task.pieces[index];
    if (!piece.rows) {
      if (piece.spilled) piece.encoded = share_bytes(piece.spilled->read_bytes());
      const auto rows = std::make_shared<PackedRows>();
      processor.decode_piece(task, index, std::exchange(piece.encoded, {}).bytes, *rows);
      piece.rows = rows;
    }
    patch_count += piece.rows->patch_targets.size() + piece.rows->get_row_count();
  }
  return patch_count;
}

/// Collects tasks, and processes them whenever they fill the memory of a batch.
class BatchBuilder {
 public:
  explicit BatchBuilder(const TaskProcessor& processor) : processor_(processor) {}

  /// Also ends the batch if it then has `max_task_count` tasks.
  void add_task(PieceTask task, std::size_t max_task_count) {
    patch_count_ += decode_pieces(tasks_.emplace_back(std::move(task)), processor_);
    if (tasks_.size() >= max_task_count || patch_count_ >= processor_.max_batch_patch_count) end_batch();
  }

  void end_batch() {
    std::ranges::stable_sort(tasks_, {}, &PieceTask::first_state);
    if (!tasks_.empty()) processor_.process_batch(tasks_);
    tasks_.clear();
    patch_count_ = 0;
  }

  void finish_batches() {
    end_batch();
    if (processor_.finish_batches) processor_.finish_batches();
  }

 private:
  const TaskProcessor& processor_;
  std::vector<PieceTask> tasks_;
  std::size_t patch_count_ = 0;
};

/// How a rank divides its own tasks. The tasks of a batch can no longer be stolen.
struct TaskCounts {
  std::size_t quota = 0;  ///< What it finishes while the median rank finishes all of its tasks.
  std::size_t per_batch = 1;
  std::size_t per_batch_after_quota = 1;  ///< Takes as long as a thief needs for one theft.
  std::size_t per_theft = 1;
};

TaskCounts choose_task_counts(const Shard& shard, std::size_t task_count, std::size_t min_batch_count) {
  if (shares_arrays(shard)) return {};  // Neither a batch nor a theft has a fixed cost.
  const auto count_tasks = [=](double fraction) {
    return static_cast<std::size_t>(std::ceil(fraction * static_cast<double>(task_count)));
  };
  const double speed = shard.rank_speeds->get_speed(shard.rank);
  // One theft by each thief takes all that exceeds the quota, or half of the tasks after an unforeseen delay.
  const double theft_fraction = (speed < 1 ? 1 - speed : 0.5) / kMaxVictimCount;
  return {.quota = count_tasks(speed),
          .per_batch = count_tasks(speed / static_cast<double>(min_batch_count)),
          .per_batch_after_quota = count_tasks(speed * theft_fraction),
          .per_theft = count_tasks(theft_fraction)};
}

/// A rank holds the tasks of at most this many slow ranks beside its own batches.
constexpr std::size_t kMaxEarlyVictimCount = 3;

/// Returns the ranks from which this one steals. Each rank is the victim of equally many.
std::vector<Rank> list_victims(const Shard& shard) {
  std::vector<Rank> victims(std::min(kMaxVictimCount, shard.rank_count - 1));
  for (std::size_t index = 0; index < victims.size(); ++index)
    victims[index] = (shard.rank + 1 + index * (shard.rank_count - 1) / victims.size()) % shard.rank_count;
  return victims;
}

/// One rank's part in run_piece_tasks.
class TaskRunner {
 public:
  TaskRunner(const Shard& shard, std::vector<PieceTask> tasks, const TaskProcessor& processor)
      : shard_(shard),
        processor_(processor),
        own_count_(tasks.size()),
        counts_(choose_task_counts(shard, own_count_, processor.min_batch_count)),
        // Thieves take a suffix of the tasks, so this rank needs a prefix of the ranges.
        own_reader_(make_reader(tasks)),
        queue_(shard.communicator, processor, std::move(tasks), counts_.per_theft) {}

  void run_tasks() {
    const std::vector<Rank> victims = list_victims(shard_);
    RankSpeeds& speeds = *shard_.rank_speeds;
    std::vector<Rank> slow_victims;
    if (!speeds.is_slow(shard_.rank) && !shares_arrays(shard_)) {
      std::ranges::copy_if(victims, std::back_inserter(slow_victims),
                           [&](Rank rank) { return speeds.is_slow(rank); });
    }
    slow_victims.resize(std::min(slow_victims.size(), kMaxEarlyVictimCount));
    const RankSpeeds::Times own_times = process_own_tasks_during_thefts(slow_victims);
    for (const Rank victim : victims) {
      while (process_stolen_tasks(victim, fetch_tasks(victim))) continue;
    }
    speeds.update_speeds(shard_.communicator, own_times);
  }

 private:
  using StolenTasks = std::optional<std::vector<PieceTask>>;
  using Thefts = std::vector<std::pair<Rank, StolenTasks>>;

  std::unique_ptr<RangeReader> make_reader(std::span<const PieceTask> tasks) const {
    return std::make_unique<RangeReader>(shard_.store, list_missing_ranges(tasks),
                                         processor_.max_batch_patch_count * kBatchBytesPerPatch);
  }

  /// Returns what this rank would have needed if none of its tasks had been stolen.
  /// Gets `thefts` if they are ready for the last batch: a batch of their own would repeat all its lookups.
  RankSpeeds::Times process_own_tasks(std::future<Thefts>& thefts) {
    const Clock::time_point start_time = Clock::now();
    const Clock::duration start_processor_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    BatchBuilder batch(processor_);
    // The ranks of a node have similar batches, whose lookups can share their messages.
    const CallAnnouncement announcement =
        processor_.finish_batches ? nullptr : shard_.communicator.announce_calls();
    std::size_t count = 0;
    std::size_t stolen_count = 0;
    while (std::optional<PieceTask> task = queue_.take_task()) {
      read_missing_pieces(*task, *own_reader_);
      if (thefts.valid() && queue_.get_task_count() == 0 &&
          thefts.wait_for(Clock::duration::zero()) == std::future_status::ready) {
        for (auto& [victim, tasks] : thefts.get())
          stolen_count += add_stolen_tasks(victim, std::move(tasks), batch);
      }
      batch.add_task(std::move(*task),
                     count < counts_.quota ? counts_.per_batch : counts_.per_batch_after_quota);
      if (++count == counts_.quota) batch.end_batch();
    }
    batch.finish_batches();
    own_reader_.reset();
    const auto extrapolate_time = [&](Clock::duration time) {
      return time * (own_count_ + 1) / (count + stolen_count + 1);
    };
    return {extrapolate_time(Clock::now() - start_time),
            extrapolate_time(read_clock(CLOCK_THREAD_CPUTIME_ID) - start_processor_time)};
  }

  /// A slow rank needs almost as long to send its tasks as another needs to process them. So the transfer
  /// overlaps this rank's own tasks.
  RankSpeeds::Times process_own_tasks_during_thefts(std::span<const Rank> victims) {
    std::future<Thefts> thefts;
    if (victims.empty()) return process_own_tasks(thefts);
    std::packaged_task fetch_thefts([&](const std::stop_token& stop_token) {
      constexpr std::chrono::milliseconds kRetryDelay{2};
      Thefts fetched;
      for (const Rank victim : victims) {
        StolenTasks tasks;
        while (!(tasks = fetch_tasks(victim)) && !stop_token.stop_requested())
          std::this_thread::sleep_for(kRetryDelay);
        fetched.emplace_back(victim, std::move(tasks));
      }
      return fetched;
    });
    thefts = fetch_thefts.get_future();
    std::jthread thread(std::move(fetch_thefts));
    const RankSpeeds::Times own_times = process_own_tasks(thefts);
    thread.request_stop();
    if (thefts.valid()) {
      BatchBuilder batch(processor_);
      for (auto& [victim, tasks] : thefts.get()) add_stolen_tasks(victim, std::move(tasks), batch);
      batch.finish_batches();
    }
    return own_times;
  }

  /// Like TaskQueue::steal_tasks, but also reads the pieces.
  StolenTasks fetch_tasks(Rank victim) {
    StolenTasks tasks = queue_.steal_tasks(victim);
    if (!tasks) return tasks;
    const std::unique_ptr<RangeReader> reader = make_reader(*tasks);
    for (PieceTask& task : *tasks) read_missing_pieces(task, *reader);
    return tasks;
  }

  /// Returns their number.
  std::size_t add_stolen_tasks(Rank victim, StolenTasks tasks, BatchBuilder& batch) {
    if (!tasks || tasks->empty()) return 0;
    if (!std::exchange(has_stolen_, true)) shard_.report_theft(victim, tasks->size());
    for (PieceTask& task : *tasks) batch.add_task(std::move(task), shares_arrays(shard_) ? 1 : SIZE_MAX);
    return tasks->size();
  }

  /// Returns whether there were any.
  bool process_stolen_tasks(Rank victim, StolenTasks tasks) {
    BatchBuilder batch(processor_);
    if (add_stolen_tasks(victim, std::move(tasks), batch) == 0) return false;
    batch.finish_batches();
    return true;
  }

  const Shard& shard_;
  const TaskProcessor& processor_;
  std::size_t own_count_;
  TaskCounts counts_;
  std::unique_ptr<RangeReader> own_reader_;
  TaskQueue queue_;
  bool has_stolen_ = false;
};

}  // namespace

TaskPiece make_task_piece(const LoadedPiece& piece) {
  return {{piece.first_state, piece.row_count, {.size = piece.get_size()}}, piece.encoded, piece.spilled};
}

void run_piece_tasks(const Shard& shard, std::vector<PieceTask> tasks, const TaskProcessor& processor) {
  TaskRunner(shard, std::move(tasks), processor).run_tasks();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
