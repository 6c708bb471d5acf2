#include "shard/task_queue.h"

#include "base/record_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kMaxTheftBytes = 16 << 20;

/// Returns what a thief holds of `task` before it decodes the pieces.
std::size_t count_task_bytes(const PieceTask& task) {
  std::size_t bytes = 0;
  for (const TaskPiece& piece : task.pieces) bytes += piece.location.range.size;
  for (const TaskColumn& column : task.columns) bytes += column.bytes.size();
  return bytes;
}

Bytes encode_task(PieceTask task, const TaskProcessor& processor) {
  processor.prepare_theft(task);
  ByteWriter writer;
  writer.write_value(task.first_state);
  writer.write_value(std::array{task.pieces.size(), task.columns.size()});
  for (const TaskPiece& piece : task.pieces) {
    writer.write_value(piece.location);
    writer.write_array(piece.spilled ? piece.spilled->read_bytes() : piece.encoded.bytes);
  }
  for (const TaskColumn& column : task.columns)
    writer.write_array(encode_records(column.bytes, column.word_count));
  return writer.take_bytes();
}

PieceTask decode_task(ByteReader& reader) {
  PieceTask task{.first_state = reader.read_value<StateNumber>(), .is_stolen = true};
  const auto [piece_count, column_count] = reader.read_value<std::array<std::size_t, 2>>();
  while (task.pieces.size() < piece_count)
    task.pieces.push_back({reader.read_value<PieceLocation>(), share_bytes(reader.read_array<Bytes>())});
  while (task.columns.size() < column_count)
    task.columns.push_back({share_bytes(decode_records(reader.read_array<Bytes>()))});
  return task;
}

}  // namespace

TaskQueue::TaskQueue(Communicator& communicator, const TaskProcessor& processor, std::vector<PieceTask> tasks,
                     std::size_t theft_task_count)
    : processor_(processor),
      theft_task_count_(theft_task_count),
      last_request_{communicator.get_rank(), 0},
      tasks_(std::move_iterator(tasks.begin()), std::move_iterator(tasks.end())),
      service_(communicator, [this](ByteSpan request) {
        return answer_thief(ByteReader(request).read_value<TheftRequest>());
      }) {}

std::size_t TaskQueue::get_task_count() const {
  const std::lock_guard lock(mutex_);
  return tasks_.size();
}

std::optional<PieceTask> TaskQueue::take_task() {
  const std::lock_guard lock(mutex_);
  if (tasks_.empty()) return std::nullopt;
  PieceTask task = std::move(tasks_.front());
  tasks_.pop_front();
  return task;
}

Bytes TaskQueue::answer_thief(TheftRequest request) {
  const std::lock_guard lock(mutex_);
  Theft& theft = thefts_[request.thief];
  // The reply to an older request has no reader.
  if (request.sequence <= theft.sequence) return theft.reply;

  // An exception leaves the queue unchanged.
  const std::size_t max_count = std::min(tasks_.size(), theft_task_count_);
  // This rank holds the last reply to each of its thieves, and copies of it in flight.
  const std::size_t max_bytes =
      std::min(kMaxTheftBytes, processor_.max_batch_patch_count * kBatchBytesPerPatch / kMaxVictimCount / 4);
  Bytes reply;
  std::size_t count = 0;
  try {
    for (std::size_t bytes = 0; count < max_count && bytes <= max_bytes; ++count) {
      const PieceTask& task = tasks_[tasks_.size() - 1 - count];
      reply.append(encode_task(task, processor_));
      bytes += count_task_bytes(task);
    }
  } catch (const ScratchError&) {
    // The task stays, so that its own rank gets the error and discards the file.
  }
  tasks_.resize(tasks_.size() - count);
  theft = {request.sequence, std::move(reply)};
  return theft.reply;
}

std::optional<std::vector<PieceTask>> TaskQueue::steal_tasks(Rank victim) {
  ++last_request_.sequence;
  const std::optional<Bytes> reply =
      service_.try_call_rank(victim, Bytes(std::as_bytes(std::span(&last_request_, 1))));
  if (!reply) return std::nullopt;
  std::vector<PieceTask> tasks;
  for (ByteReader reader(*reply); !reader.get_remaining().empty();) tasks.push_back(decode_task(reader));
  std::ranges::reverse(tasks);
  return tasks;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
