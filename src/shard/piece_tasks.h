// Work on stored rows that any rank can do. Each rank starts with its own tasks, and then steals from ranks
// that are behind. journal/piece-tasks.md has the measurements.
#pragma once

#include "rows/packed_rows.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A piece of rows, in the most convenient form at hand. If it has none, it is read from `location`.
struct TaskPiece {
  PieceLocation location;
  SharedBytes encoded;
  std::optional<ScratchRecord> spilled;
  std::shared_ptr<const PackedRows> rows;
};

TaskPiece make_task_piece(const LoadedPiece& piece);

/// An array of records.
struct TaskColumn : SharedBytes {
  std::uint32_t word_count = 1;  ///< Of a record, as in encode_records.
};

/// Has everything that the work on some pieces needs, apart from one-sided lookups.
struct PieceTask {
  /// `values` must stay valid and unchanged during run_piece_tasks.
  void add_column(const std::ranges::contiguous_range auto& values) {
    constexpr std::size_t kRecordSize = sizeof(*std::ranges::data(values));
    static_assert(kRecordSize % sizeof(std::uint32_t) == 0);
    columns.push_back({{nullptr, std::as_bytes(std::span(values))}, kRecordSize / sizeof(std::uint32_t)});
  }

  template <Serializable Value>
  std::span<const Value> get_column(std::size_t index) const {
    const ByteSpan bytes = columns[index].bytes;
    return {reinterpret_cast<const Value*>(bytes.data()), bytes.size() / sizeof(Value)};
  }

  StateNumber first_state = 0;
  std::vector<TaskPiece> pieces;
  std::vector<TaskColumn> columns;
  bool is_stolen = false;
};

/// The memory that a patch or a row occupies in a batch, with its request and its reply. An estimate.
inline constexpr std::size_t kBatchBytesPerPatch = 48;

struct TaskProcessor {
  /// Sets `rows` to the piece `index` of a task, whose bytes are `encoded`.
  std::function<void(const PieceTask&, std::size_t index, ByteSpan encoded, PackedRows& rows)> decode_piece;
  /// Gets ascending tasks, possibly of several ranks, whose pieces have `rows`. May move from them. Must not
  /// call a collective operation.
  std::function<void(std::span<PieceTask>)> process_batch;
  /// A batch ends with the task that reaches this many patches and rows. If shares_arrays(shard), each has
  /// one task, which stays in the cache.
  std::size_t max_batch_patch_count;
  /// Gets the copy of a task that is sent to a thief, on any thread.
  void (*prepare_theft)(PieceTask&) = [](PieceTask&) {};
  /// Of a rank's own tasks. Each batch sends a request to every node, and requests the hot targets again.
  std::size_t min_batch_count = 1;
  /// Completes what `process_batch` has deferred. Called whenever no further batch is at hand. If it is set,
  /// other threads make the lookups, and the processor announces them (Communicator::announce_calls).
  std::function<void()> finish_batches;
};

/// Collective: one exchange, at the end. Passes each of the ascending `tasks` of each rank to the `processor`
/// of exactly one rank. Uses and updates Shard::rank_speeds.
void run_piece_tasks(const Shard& shard, std::vector<PieceTask> tasks, const TaskProcessor& processor);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
