// The order of the checks. Each file of checks/ states one property, and kernels/ has the fast code.
#include "verify/verify.h"

#include "rows/row_digest.h"
#include "shard/range_reader.h"
#include "verify/checks/equivalence.h"
#include "verify/checks/numbering.h"
#include "verify/kernels/member_counts.h"
#include "verify/kernels/prefetched_pieces.h"
#include "verify/sweep.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace verify {
namespace {

/// What the checks need of this rank's input states.
struct LocalInput {
  Buffer<StateId> state_map;
  Buffer<SearchDepth> search_depths;  ///< Empty if none are stored, or if the input rows have been checked.
  std::vector<TaskPiece> pieces;      ///< Empty if those have been checked.
  PieceLists output_directories;      ///< Read with those of the input, for locate_output_pieces.
};

Buffer<StateId> read_ids(const Shard& shard, const VerificationTask& task,
                         std::span<const PieceLocation> pieces) {
  std::vector<SegmentRange> ranges(pieces.size());
  std::ranges::transform(pieces, ranges.begin(), &PieceLocation::range);
  RangeReader reader(shard.store, std::move(ranges), task.get_batch_bytes());
  Buffer<StateId> ids;
  ids.reserve(shard.local_state_count);
  for (const PieceLocation& piece : pieces)
    ids.append(
        decode_column_piece(piece, reader.read_next().bytes, sizeof(StateId)).reinterpret_as<StateId>());
  return ids;
}

std::vector<TaskPiece> take_loaded_pieces(const Shard& shard, const VerificationTask& task) {
  std::vector<TaskPiece> pieces;
  std::vector<PieceLocation> locations;
  for (const LoadedPiece& piece : task.take_loaded_input()) {
    if (!piece.is_intact())
      fail_check("the input piece at state {} has changed since it was loaded", piece.first_state);
    locations.push_back(pieces.emplace_back(make_task_piece(piece)).location);
  }
  require_chunk_coverage(shard, locations);
  return pieces;
}

/// Collective. Lists the pieces of the state map in `verified`.
LocalInput read_local_input(const Shard& shard, const VerificationTask& task, CheckProgress& progress,
                            Buffer<VerifiedPiece>& verified) {
  const bool checks_rows = progress.get_saved_input().position != kNoState;
  const bool reads_depths = checks_rows && progress.has_search_depths();
  const bool reads_rows = checks_rows && !task.take_loaded_input;
  std::vector datasets{&task.quotient.state_map};
  if (reads_depths) datasets.push_back(&task.quotient.search_depths);
  if (reads_rows) datasets.push_back(&task.input.rows);
  const std::ptrdiff_t input_dataset_count = std::ssize(datasets);
  std::ranges::copy(list_output_datasets(task.quotient), std::back_inserter(datasets));
  PieceLists directories = read_directories(shard, datasets);
  const PieceLists locations = route_to_owners(shard, std::span(directories).first(input_dataset_count));
  directories.erase(directories.begin(), directories.begin() + input_dataset_count);

  LocalInput input{.state_map = read_ids(shard, task, locations[0]),
                   .output_directories = std::move(directories)};
  if (reads_depths) input.search_depths = read_ids(shard, task, locations[1]);
  if (reads_rows) {
    for (const PieceLocation& location : locations.back()) input.pieces.push_back({location});
  } else if (checks_rows) {
    input.pieces = take_loaded_pieces(shard, task);
  }
  const StateId* entry = input.state_map.data();
  for (const PieceLocation& piece : locations[0]) {
    verified.push_back({piece, digest_state_map(piece.first_state, std::span(entry, piece.row_count))});
    progress.totals.state_map_digest += verified.back().digest;
    entry += piece.row_count;
  }
  progress.totals.reachable_state_count =
      shard.local_state_count - std::ranges::count(input.state_map, kNoState);
  return input;
}

/// Returns tasks for all that the saved progress does not cover. `reachability` is null if that
/// covers the input rows.
std::vector<PieceTask> make_tasks(const Context& context, std::vector<TaskPiece> input_pieces,
                                  const ReachabilityCheck* reachability, Buffer<StateId> member_counts,
                                  const OutputPieces& output_pieces, const LocalCertificate& certificate,
                                  const Splits& splits) {
  const StateId signature_position = context.progress.get_saved_signatures().position;
  std::vector<PieceTask> tasks;
  auto next_piece = input_pieces.begin();
  for (const Chunk* range = context.layout.get_ranges().data(); const Chunk& chunk : context.shard.chunks) {
    ChunkTask task{chunk.first_state, kDigestPart, range->first_state};
    if (range->state_count != 0) task.output_piece = output_pieces.find_rows(*range);
    if (chunk.first_state >= signature_position) {
      task.parts |= kBirthPart;
      task.splits = splits.select_range(*range);
      task.origins = certificate.get_origins().subspan(range->first_index, range->state_count);
    }
    const auto first_piece = next_piece;
    while (next_piece != input_pieces.end() &&
           next_piece->location.first_state - chunk.first_state < chunk.state_count)
      ++next_piece;
    if (chunk.first_state >= context.progress.get_saved_input().position) {
      task.parts |= kInputPart;
      task.input_pieces.assign(first_piece, next_piece);
      task.state_map = reachability->select_state_map(chunk);
      task.depths = reachability->select_depths(chunk);
      task.member_counts = std::span(member_counts).subspan(range->first_index, range->state_count);
    }
    if (task.output_piece || !task.input_pieces.empty()) tasks.push_back(make_piece_task(std::move(task)));
    ++range;
  }
  for (const auto& [piece, part_splits] : splits.get_detached_parts()) {
    if (piece.first_input_state < signature_position) continue;
    tasks.push_back(make_piece_task(
        {piece.first_input_state, /*parts=*/0, to_id(piece.rows.first_state), piece.rows, part_splits}));
  }
  return tasks;
}

/// Returns the memory of the pieces and columns of `tasks`, which includes the state map and the depths.
std::size_t count_task_bytes(std::span<const PieceTask> tasks) {
  std::size_t bytes = 0;
  for (const PieceTask& task : tasks) {
    for (const TaskPiece& piece : task.pieces) bytes += piece.encoded.bytes.size();
    for (const TaskColumn& column : task.columns) bytes += column.bytes.size();
  }
  return bytes;
}

/// A larger batch requests fewer states twice. But the first touch of its memory costs more than that saves,
/// and no other rank can steal a task from it. Among hundreds of ranks, the messages of a batch cost more
/// still. See journal/lookup-messages.md.
std::size_t choose_batch_bytes(const Context& context) {
  constexpr std::size_t kMinBytes = 32 << 20;
  constexpr Rank kManyRankCount = 256;
  const std::size_t bytes_per_state = context.shard.rank_count < kManyRankCount ? 112 : 224;
  return std::min(context.task.get_batch_bytes(),
                  std::max(kMinBytes, bytes_per_state * context.shard.local_state_count));
}

/// Collective. Constructs `keys`, lists the output pieces that this rank has read in `verified`, and returns
/// the totals of all ranks.
Totals sweep_rows(const Context& context, LocalInput input, std::optional<DistinctKeys>& keys,
                  Buffer<VerifiedPiece>& verified) {
  const OutputPieces output_pieces =
      locate_output_pieces(context, std::exchange(input.output_directories, {}));
  CertificateReader reader(context, output_pieces);
  PrefetchedPieces first_rows(context.shard.store, output_pieces.rows, choose_batch_bytes(context) / 4);
  LocalCertificate certificate = reader.read_lineage();
  // Counting the children takes the most memory, so it precedes the member counts.
  std::optional<Splits> splits(std::in_place, context, certificate.get_origins(), output_pieces);
  Buffer<StateId> member_counts;
  std::unique_ptr<ReachabilityCheck> reachability;
  if (context.progress.get_saved_input().position != kNoState) {
    member_counts = count_distant_members(context, input.state_map);
    reachability = std::make_unique<ReachabilityCheck>(context, std::move(input.state_map),
                                                       std::move(input.search_depths));
  }
  input.state_map = {};
  std::vector<PieceTask> tasks = make_tasks(context, std::move(input.pieces), reachability.get(),
                                            std::move(member_counts), output_pieces, certificate, *splits);
  const StripedLayout striped_layout(context.shard, context.layout, splits->get_hot_groups());
  splits.reset();
  const std::size_t batch_bytes = choose_batch_bytes(context);
  // The other half is slack.
  const auto get_spare_bytes = [&, used_bytes =
                                       count_task_bytes(tasks) + batch_bytes](std::size_t certificate_bytes) {
    return context.shard.memory.get_spare_bytes(used_bytes + certificate_bytes) / 2;
  };
  reader.read_records(certificate, get_spare_bytes(certificate.get_memory_size()));
  const Ancestry ancestry(context, striped_layout, std::move(certificate));
  keys.emplace(context.shard, context.progress.get_saved_signatures().key_segments,
               get_spare_bytes(ancestry.get_memory_size()));
  first_rows.attach_pieces(tasks);
  try {
    return sweep_chunks({context, reachability.get(), ancestry, *keys, verified}, std::move(tasks),
                        batch_bytes);
  } catch (...) {
    // The failure of the requesting rank then says nothing about the result.
    if (ancestry.has_scratch_error())
      throw ScratchError("the scratch file of the certificate's records is unreadable");
    throw;
  }
}

VerifiedResult run_checks(const Shard& shard, const VerificationTask& task, ByteSpan initial_state) {
  const Shape& output_shape = task.quotient.output.shape;
  shard.report_step({"reading the certificate"});
  CheckProgress progress(shard, task, initial_state);
  VerifiedPieces pieces;
  LocalInput input = read_local_input(shard, task, progress, pieces.state_map);
  const OutputLayout layout = check_numbering(shard, output_shape, input.state_map);
  const Context context{shard, task, layout, progress};

  std::optional<DistinctKeys> keys;
  const Totals totals = sweep_rows(context, std::move(input), keys, pieces.rows);
  EquivalenceCheck::check_totals(context, totals);
  shard.report_step({"comparing the signatures"});
  check_signatures(context, totals, *keys);
  return {digest_shape(output_shape) + totals.output_digest, totals.state_map_digest,
          totals.reachable_state_count, std::move(pieces), digest_shape(shard.shape) + totals.input.checksum};
}

}  // namespace
}  // namespace verify

VerifiedResult verify_quotient(const Shard& shard, const VerificationTask& task) {
  const Bytes initial_state = verify::CheckProgress::broadcast_initial_state(shard, task);
  VerifiedResult result;
  verify::run_with_failure_propagation(shard, [&](const Shard& checked_shard) {
    result = verify::run_checks(checked_shard, task, initial_state);
  });
  return result;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
