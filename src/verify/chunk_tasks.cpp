#include "verify/chunk_tasks.h"

#include <xxhash.h>

#include <future>

#include "base/record_codec.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "verify/checks/equivalence.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// The peak of a batch, for each row and each patch of its pieces.
constexpr std::size_t kBytesPerPatch = 32;

/// The pieces of a task are those of the input, followed by that of the output, if it has one.
enum Column : std::uint8_t { kHeaderColumn, kSplitColumn, kStateMapColumn, kDepthColumn, kMemberCountColumn };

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

/// Computes the digest of `piece`, and passes its rows to `equivalence` unless that is null.
void read_output_piece(const ChunkChecker& checker, const TaskPiece& piece, EquivalenceCheck* equivalence) {
  const Context& context = checker.context;
  Buffer<StateId> states;
  std::uint64_t digest = 0;
  RowWalk(*piece.rows).visit_states(piece.rows->patch_targets, [&](const RowWindow<StateId>& window) {
    list_window_states(window, to_id(piece.location.first_state), states);
    digest +=
        digest_table(context.layout.get_shape(), states, window.table, context.shard.profile.digest_formula);
    if (equivalence != nullptr) equivalence->add_output_rows(window);
  });
  checker.verified_pieces.push_back({piece.location, digest});
  context.progress.totals.output_digest += digest;
}

/// Runs kDigestPart and kInputPart.
void check_rows(const ChunkChecker& checker, std::span<const PieceTask> tasks) {
  const std::vector<InputPiece> pieces = list_input_pieces(tasks);
  const Buffer<StateId> mapped_targets =
      pieces.empty() ? Buffer<StateId>() : checker.reachability->map_targets(pieces);
  std::span<const StateId> remaining_targets = mapped_targets;
  auto piece = pieces.begin();
  for (const PieceTask& task : tasks) {
    const TaskHeader header = get_header(task);
    const Buffer<StateId> member_counts = decode_column<StateId>(task, kMemberCountColumn);
    EquivalenceCheck equivalence(checker.context, header.first_output_state, member_counts);
    if (const TaskPiece* output = find_output_piece(task); output != nullptr && has_part(task, kDigestPart))
      read_output_piece(checker, *output, has_part(task, kInputPart) ? &equivalence : nullptr);
    for (const auto end = piece + header.input_piece_count; piece != end; ++piece) {
      equivalence.check_piece(*piece, remaining_targets.first(piece->rows.patch_targets.size()));
      remaining_targets = remaining_targets.subspan(piece->rows.patch_targets.size());
    }
  }
}

std::vector<SignaturePiece> list_signature_pieces(std::span<const PieceTask> tasks) {
  std::vector<SignaturePiece> pieces;
  for (const PieceTask& task : tasks) {
    const TaskPiece* output = find_output_piece(task);
    Buffer<SplitCount> splits = decode_column<SplitCount>(task, kSplitColumn);
    if (output == nullptr || (!has_part(task, kBirthPart) && splits.empty())) continue;
    pieces.push_back(
        {to_id(output->location.first_state), *output->rows, has_part(task, kBirthPart), std::move(splits)});
  }
  return pieces;
}

void check_batch(const ChunkChecker& checker, std::span<PieceTask> tasks) {
  const Shard& shard = checker.context.shard;
  shard.report_step(
      {"checking the result", tasks[0].first_state, shard.shape.state_count, /*later_sweep_count=*/0});
  const std::vector<SignaturePiece> pieces = list_signature_pieces(tasks);
  // The lookups of the ancestors wait for the network while this thread checks the rows.
  std::future<ForestSelection> selection = std::async(
      shares_arrays(shard) ? std::launch::deferred : std::launch::async,
      [&] { return pieces.empty() ? ForestSelection{} : select_ancestors(checker.ancestry, pieces); });
  check_rows(checker, tasks);
  for (PieceTask& task : tasks) {
    for (TaskPiece& piece : std::span(task.pieces).first(get_header(task).input_piece_count))
      piece.rows.reset();
  }
  add_signatures(checker.context, pieces, selection.get(), checker.keys);
}

}  // namespace

PieceTask make_piece_task(ChunkTask chunk) {
  PieceTask task{chunk.first_state, std::move(chunk.input_pieces)};
  add_value_column(task, TaskHeader{chunk.parts, narrow_cast(task.pieces.size()), chunk.first_output_state});
  if (chunk.output_piece) task.pieces.push_back({*chunk.output_piece});
  add_encoded_column(task, chunk.splits);
  task.add_column(chunk.state_map);
  task.add_column(chunk.depths);
  add_encoded_column(task, chunk.member_counts);
  return task;
}

TaskProcessor ChunkChecker::make_processor(std::size_t batch_bytes) const {
  return {std::bind_front(decode_piece, std::cref(context)), std::bind_front(check_batch, std::cref(*this)),
          batch_bytes / kBytesPerPatch, append_task_hash};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
