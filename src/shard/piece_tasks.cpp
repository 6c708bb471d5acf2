#include "shard/piece_tasks.h"

#include "base/clock.h"
#include "shard/distributed_array.h"
#include "shard/range_reader.h"
#include "shard/task_queue.h"

namespace dfamin {
namespace {

/// The tasks of a batch can no longer be stolen. But each further batch sends a request to every node, and
/// requests the hot targets again. So only a slow rank divides its tasks, into what it finishes while the
/// others finish all of theirs. A wrong speed costs at most three more batches, or the wait for one batch.
std::size_t choose_batch_task_count(const Shard& shard, std::size_t task_count) {
  constexpr double kMinSpeed = 0.25;
  constexpr double kMaxSlowSpeed = 0.8;
  if (shares_arrays(shard)) return 1;
  if (*shard.rank_speed > kMaxSlowSpeed) return std::numeric_limits<std::size_t>::max();
  return static_cast<std::size_t>(std::max(*shard.rank_speed, kMinSpeed) * static_cast<double>(task_count)) +
         1;
}

/// Collective. `own_time` is what this rank would have needed for all of its own tasks.
void update_rank_speed(const Shard& shard, Clock::duration own_time) {
  const auto milliseconds = static_cast<std::uint32_t>(own_time / std::chrono::milliseconds(1) + 1);
  std::vector<Summary> times = exchange_summaries(shard.communicator, {milliseconds});
  const auto median = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, median);
  *shard.rank_speed = static_cast<double>((*median)[0]) / milliseconds;
}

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

/// Returns the number of patches and rows.
std::size_t decode_pieces(PieceTask& task, RangeReader& reader, const TaskProcessor& processor) {
  std::size_t patch_count = 0;
  for (std::size_t index = 0; index < task.pieces.size(); ++index) {
    TaskPiece& piece = task.pieces[index];
    if (needs_read(piece)) piece.encoded = reader.read_next();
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

/// Returns the number of `tasks` that were not stolen.
std::size_t process_tasks(std::vector<PieceTask> tasks, TaskQueue& queue, std::size_t batch_task_count,
                          const TaskProcessor& processor, SegmentStore& store) {
  // Thieves take a suffix of the tasks, so this rank needs a prefix of the ranges.
  RangeReader reader(store, list_missing_ranges(tasks),
                     processor.max_batch_patch_count * kBatchBytesPerPatch);
  queue.add_tasks(std::move(tasks));
  std::vector<PieceTask> batch;
  std::size_t patch_count = 0;
  std::size_t processed_count = 0;
  while (std::optional<PieceTask> task = queue.take_task()) {
    patch_count += decode_pieces(batch.emplace_back(std::move(*task)), reader, processor);
    ++processed_count;
    if (batch.size() < batch_task_count && patch_count < processor.max_batch_patch_count) continue;
    processor.process_batch(std::exchange(batch, {}));
    patch_count = 0;
  }
  if (!batch.empty()) processor.process_batch(batch);
  return processed_count;
}

}  // namespace

TaskPiece make_task_piece(const LoadedPiece& piece) {
  return {{piece.first_state, piece.row_count, {.size = piece.get_size()}}, piece.encoded, piece.spilled};
}

void run_piece_tasks(const Shard& shard, std::vector<PieceTask> tasks, const TaskProcessor& processor) {
  const Clock::time_point start_time = Clock::now();
  const std::size_t own_count = tasks.size();
  const std::size_t batch_task_count = choose_batch_task_count(shard, own_count);
  TaskQueue queue(shard.communicator, processor);
  const std::size_t processed_count =
      process_tasks(std::move(tasks), queue, batch_task_count, processor, shard.store);
  const Clock::duration own_time = (Clock::now() - start_time) * (own_count + 1) / (processed_count + 1);

  const Rank victim_count = std::min(kMaxVictimCount, shard.rank_count - 1);
  bool has_stolen = false;
  for (Rank index = 0; index < victim_count; ++index) {
    const Rank victim = (shard.rank + 1 + index * (shard.rank_count - 1) / victim_count) % shard.rank_count;
    for (tasks = queue.steal_tasks(victim); !tasks.empty(); tasks = queue.steal_tasks(victim)) {
      if (!std::exchange(has_stolen, true)) shard.report_theft(victim, tasks.size());
      process_tasks(std::move(tasks), queue, batch_task_count, processor, shard.store);
    }
  }
  update_rank_speed(shard, own_time);
}

}  // namespace dfamin
