#include "verify/chunk_tasks.h"

#include <xxhash.h>

#include <future>

#include "base/record_codec.h"
#include "rows/row_codec.h"
#include "rows/row_set.h"
#include "verify/checks/equivalence.h"
#include "verify/kernels/row_hashes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// The peak of a batch, for each row and each patch of its pieces.
constexpr std::size_t kBytesPerPatch = 32;
/// Two batches are in memory at once. With fewer than this many, that would be most of a rank's tasks: their
/// memory is touched for the first time, and no other rank can steal them.
constexpr std::size_t kMinBatchCount = 4;
/// The same applies only to a rank with this many states. Others save the round trips.
constexpr LocalCount kMinDividedStateCount = 1U << 20;

/// The pieces of a task are those of the input, followed by that of the output, if it has one.
enum Column : std::uint8_t {
  kHeaderColumn,
  kSplitColumn,
  kBirthColumn,
  kStateMapColumn,
  kDepthColumn,
  kMemberCountColumn
};

struct TaskHeader {
  std::uint32_t parts;
  std::uint32_t input_piece_count;
  PackedId first_output_state;
};

TaskHeader get_header(const PieceTask& task) { return task.get_column<TaskHeader>(kHeaderColumn)[0]; }
bool has_part(const PieceTask& task, ChunkPart part) { return (get_header(task).parts & part) != 0; }

const TaskPiece* find_output_piece(const PieceTask& task) {
  return task.pieces.size() > get_header(task).input_piece_count ? &task.pieces.back() : nullptr;
}

template <Serializable Value>
void add_value_column(PieceTask& task, Value value) {
  task.columns.push_back({share_bytes(Buffer<Value>{value}.template reinterpret_as<std::byte>())});
}

/// Only the task reads these `values`, so they wait in their encoded form.
void add_encoded_column(PieceTask& task, const auto& values) {
  ByteWriter writer;
  writer.write_array(encode_records(values));
  Bytes bytes = writer.take_bytes();
  while (bytes.size() % sizeof(std::uint32_t) != 0) bytes.push_back({});
  bytes.shrink_to_fit();
  task.columns.push_back({share_bytes(std::move(bytes))});
}

template <Serializable Value>
Buffer<Value> decode_column(const PieceTask& task, Column column) {
  return decode_records(ByteReader(task.columns[column].bytes).read_array<Bytes>()).reinterpret_as<Value>();
}

std::uint64_t hash_task(const PieceTask& task, std::size_t column_count) {
  std::uint64_t hash = task.first_state;
  for (const TaskPiece& piece : task.pieces)
    hash = mix_bits(hash) + XXH3_64bits(&piece.location, sizeof piece.location);
  for (const TaskColumn& column : std::span(task.columns).first(column_count))
    hash = mix_bits(hash) + XXH3_64bits(column.bytes.data(), column.bytes.size());
  return hash;
}

/// The producer's tasks pass through the same queue, so a stolen task must prove that it is unchanged.
void append_task_hash(PieceTask& task) { add_value_column(task, hash_task(task, task.columns.size())); }

void check_task_hash(const PieceTask& task) {
  const std::size_t count = task.columns.size() - 1;
  if (task.get_column<std::uint64_t>(count)[0] != hash_task(task, count))
    fail_check("the task of state {} changed when it was stolen", task.first_state);
}

/// Checks the row count, and that all targets are below the state count of their automaton.
void decode_piece(const Context& context, const PieceTask& task, std::size_t index, ByteSpan encoded,
                  PackedRows& rows) {
  if (task.is_stolen && index == 0) check_task_hash(task);
  const PieceLocation& piece = task.pieces[index].location;
  const Shape& shape = index < get_header(task).input_piece_count ? context.shard.placement.get_shape()
                                                                  : context.layout.get_shape();
  decode_rows(encoded, shape.symbol_count, rows);
  if (rows.get_row_count() != piece.row_count) {
    fail_check("piece at state {} has {} rows, expected {}", piece.first_state, rows.get_row_count(),
               piece.row_count);
  }
  StateId max_target = 0;
  for (const StateId target : rows.patch_targets) max_target = std::max(max_target, target);
  if (max_target >= shape.state_count) {
    fail_check("piece at state {} has target {}, expected less than state_count {}", piece.first_state,
               max_target, shape.state_count);
  }
}

std::vector<InputPiece> list_input_pieces(std::span<const PieceTask> tasks) {
  std::vector<InputPiece> pieces;
  for (const PieceTask& task : tasks) {
    for (const TaskPiece& piece : std::span(task.pieces).first(get_header(task).input_piece_count)) {
      const auto select_rows = [&](std::span<const StateId> column) {
        return column.empty()
                   ? column
                   : column.subspan(piece.location.first_state - task.first_state, piece.location.row_count);
      };
      pieces.push_back({to_id(piece.location.first_state), *piece.rows,
                        select_rows(task.get_column<StateId>(kStateMapColumn)),
                        select_rows(task.get_column<SearchDepth>(kDepthColumn))});
    }
  }
  return pieces;
}

void digest_output_piece(const ChunkChecker& checker, const PieceLocation& piece, const RowWalk& walk) {
  const Context& context = checker.context;
  const std::uint64_t digest =
      digest_piece(walk, context.layout.get_shape(), list_states(piece.first_state, piece.row_count),
                   context.shard.profile.digest_formula);
  checker.verified_pieces.push_back({piece, digest});
  context.progress.totals.output_digest += digest;
}

/// Returns an element for each of `tasks`.
std::vector<std::optional<SignaturePiece>> list_signature_pieces(std::span<const PieceTask> tasks) {
  std::vector<std::optional<SignaturePiece>> pieces(tasks.size());
  for (auto piece = pieces.begin(); const PieceTask& task : tasks) {
    const TaskPiece* output = find_output_piece(task);
    Buffer<SplitCount> splits = decode_column<SplitCount>(task, kSplitColumn);
    if (output != nullptr && (has_part(task, kBirthPart) || !splits.empty())) {
      piece->emplace(SignaturePiece{to_id(output->location.first_state), *output->rows,
                                    decode_column<Birth>(task, kBirthColumn), std::move(splits)});
    }
    ++piece;
  }
  return pieces;
}

/// Threads pay only if lookups cross a network, and if there is work that can overlap them.
std::launch choose_launch_policy(const Shard& shard, std::span<const PieceTask> tasks) {
  constexpr std::size_t kMinPatchCount = 2048;
  std::size_t patch_count = 0;
  for (const PieceTask& task : tasks) {
    for (const TaskPiece& piece : task.pieces) patch_count += piece.rows->patch_targets.size();
  }
  return shares_arrays(shard) || patch_count < kMinPatchCount ? std::launch::deferred : std::launch::async;
}

/// Some tasks and their lookups, which other threads may make.
class Batch {
 public:
  Batch(const ChunkChecker& checker, std::span<PieceTask> tasks)
      : checker_(checker),
        tasks_(std::move_iterator(tasks.begin()), std::move_iterator(tasks.end())),
        input_pieces_(list_input_pieces(tasks_)),
        signature_pieces_(list_signature_pieces(tasks_)) {
    const std::launch policy = choose_launch_policy(checker.context.shard, tasks_);
    const auto start_lookup = [&](auto look_up) {
      CallAnnouncement announcement =
          policy == std::launch::async ? checker.context.shard.communicator.announce_calls() : nullptr;
      return std::async(policy, [look_up, announcement = std::move(announcement)]() mutable {
        // The future keeps this closure.
        const CallAnnouncement ending_announcement = std::move(announcement);
        return look_up();
      });
    };
    selection_ = start_lookup([this] { return select_ancestors(checker_.ancestry, signature_pieces_); });
    mapped_targets_ = start_lookup([this] {
      return input_pieces_.empty() ? Buffer<StateId>() : checker_.reachability->map_targets(input_pieces_);
    });
  }

  void check_tasks() {
    const Context& context = checker_.context;
    context.shard.report_step({"checking the result", tasks_[0].first_state, context.shard.shape.state_count,
                               /*later_sweep_count=*/0});
    // The ancestors take several round trips, so their checks come last.
    const std::vector<std::optional<RowWalk>> walks = check_rows(mapped_targets_.get());
    const ForestSelection selection = selection_.get();
    std::span<const NodeHandle> handles = selection.handles;
    for (std::size_t index = 0; index < tasks_.size(); ++index) {
      const std::optional<SignaturePiece>& piece = signature_pieces_[index];
      if (!piece || !walks[index]) continue;
      add_signatures(context, *piece, *walks[index], *selection.forest,
                     handles.first(piece->get_handle_count()), checker_.keys);
      handles = handles.subspan(piece->get_handle_count());
    }
  }

 private:
  /// Runs kDigestPart and kInputPart, and frees the input rows. Returns the walk of each task's output piece.
  std::vector<std::optional<RowWalk>> check_rows(std::span<const StateId> mapped_targets) {
    std::vector<std::optional<RowWalk>> walks(tasks_.size());
    auto input_piece = input_pieces_.begin();
    for (auto walk = walks.begin(); PieceTask & task : tasks_) {
      const TaskHeader header = get_header(task);
      const Buffer<StateId> member_counts = decode_column<StateId>(task, kMemberCountColumn);
      EquivalenceCheck equivalence(checker_.context, header.first_output_state, member_counts);
      if (const TaskPiece* output = find_output_piece(task); output != nullptr) {
        const RowWalk& output_walk = walk->emplace(*output->rows);
        if (has_part(task, kDigestPart)) digest_output_piece(checker_, output->location, output_walk);
        if (has_part(task, kInputPart)) equivalence.add_output_rows(output_walk);
      }
      for (TaskPiece& piece : std::span(task.pieces).first(header.input_piece_count)) {
        const std::size_t patch_count = piece.rows->patch_targets.size();
        equivalence.check_piece(*input_piece++, mapped_targets.first(patch_count));
        mapped_targets = mapped_targets.subspan(patch_count);
        piece.rows.reset();
      }
      ++walk;
    }
    return walks;
  }

  const ChunkChecker& checker_;
  std::vector<PieceTask> tasks_;
  std::vector<InputPiece> input_pieces_;
  std::vector<std::optional<SignaturePiece>> signature_pieces_;
  // Last, because their destructors wait for the threads that read the members above.
  std::future<ForestSelection> selection_;
  std::future<Buffer<StateId>> mapped_targets_;
};

}  // namespace

PieceTask make_piece_task(ChunkTask chunk) {
  PieceTask task{chunk.first_state, std::move(chunk.input_pieces)};
  add_value_column(task, TaskHeader{chunk.parts, narrow_cast(task.pieces.size()), chunk.first_output_state});
  if (chunk.output_piece) task.pieces.push_back({*chunk.output_piece});
  add_encoded_column(task, chunk.splits);
  Buffer<Birth> births(chunk.origins.size());
  std::ranges::transform(chunk.origins, births.begin(), &LocalCertificate::Origin::birth);
  add_encoded_column(task, births);
  task.add_column(chunk.state_map);
  task.add_column(chunk.depths);
  add_encoded_column(task, chunk.member_counts);
  return task;
}

TaskProcessor ChunkChecker::make_processor(std::size_t batch_bytes) const {
  // The lookups of one batch wait for the network while the one before is checked.
  const auto pending_batch = std::make_shared<std::unique_ptr<Batch>>();
  const auto replace_batch = [pending_batch](std::unique_ptr<Batch> batch) {
    pending_batch->swap(batch);
    if (batch) batch->check_tasks();
  };
  const auto process_batch = [this, replace_batch](std::span<PieceTask> tasks) {
    replace_batch(std::make_unique<Batch>(*this, tasks));
    if (shares_arrays(context.shard)) replace_batch(nullptr);
  };
  return {.decode_piece = std::bind_front(decode_piece, std::cref(context)),
          .process_batch = process_batch,
          .max_batch_patch_count = batch_bytes / 2 / kBytesPerPatch,
          .prepare_theft = append_task_hash,
          .min_batch_count = context.shard.local_state_count >= kMinDividedStateCount ? kMinBatchCount : 1,
          .finish_batches = [replace_batch] { replace_batch(nullptr); }};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
