// The order of the checks. Each file of checks/ states one property, and kernels/ has the fast code.
#include "verify/verify.h"

#include "rows/row_digest.h"
#include "shard/range_reader.h"
#include "verify/checks/equivalence.h"
#include "verify/checks/numbering.h"
#include "verify/kernels/member_counts.h"
#include "verify/sweep.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace verify {
namespace {

/// What the checks need of this rank's input states.
struct LocalInput {
  Buffer<StateId> state_map;
  Buffer<SearchDepth> search_depths;  ///< Empty if none are stored, or if the input rows have been checked.
  std::vector<TaskPiece> pieces;      ///< Empty if those have been checked.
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
LocalInput read_local_input(const Shard& shard, const VerificationTask& task, Progress& progress,
                            Buffer<VerifiedPiece>& verified) {
  const bool checks_rows = progress.get_saved_input().position != kNoState;
  const bool reads_depths = checks_rows && progress.has_search_depths();
  const bool reads_rows = checks_rows && !task.take_loaded_input;
  std::vector datasets{&task.quotient.state_map};
  if (reads_depths) datasets.push_back(&task.quotient.search_depths);
  if (reads_rows) datasets.push_back(&task.input.rows);
  const auto locations = locate_owned_pieces(shard, datasets);

  LocalInput input{read_ids(shard, task, locations[0])};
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

/// The arrays that this rank's tasks and the lookups of all ranks read.
class LocalArrays {
 public:
  /// Collective.
  LocalArrays(const Context& context, LocalInput input)
      : context_(context), input_pieces_(std::move(input.pieces)), pieces_(locate_output_pieces(context)) {
    if (context.progress.get_saved_input().position != kNoState) {
      member_counts_ = count_distant_members(context, input.state_map);
      reachability.emplace(context, std::move(input.state_map), std::move(input.search_depths));
    }
    input = {};
    LocalCertificate certificate = read_certificate(context, pieces_);
    splits_.emplace(context, certificate.get_origins(), pieces_);
    ancestry.emplace(context, std::move(certificate));
  }

  /// Must precede take_tasks.
  std::size_t get_memory_size() const {
    std::size_t bytes = std::span(member_counts_).size_bytes() + splits_->get_memory_size() +
                        ancestry->get_memory_size() + (reachability ? reachability->get_memory_size() : 0);
    for (const TaskPiece& piece : input_pieces_) bytes += piece.encoded.bytes.size();
    return bytes;
  }

  /// Returns tasks for all that the saved progress does not cover.
  std::vector<PieceTask> take_tasks() {
    const StateId signature_position = context_.progress.get_saved_signatures().position;
    std::vector<PieceTask> tasks;
    auto next_piece = input_pieces_.begin();
    for (std::size_t index = 0; index < context_.shard.chunks.size(); ++index) {
      const Chunk& chunk = context_.shard.chunks[index];
      const Chunk& range = context_.layout.get_ranges()[index];
      ChunkTask task{chunk.first_state, kDigestPart, range.first_state};
      if (range.state_count != 0) task.output_piece = pieces_.find_rows(range);
      if (chunk.first_state >= signature_position) {
        task.parts |= kBirthPart;
        task.splits = splits_->select_range(range);
      }
      const auto first_piece = next_piece;
      while (next_piece != input_pieces_.end() &&
             next_piece->location.first_state - chunk.first_state < chunk.state_count)
        ++next_piece;
      if (chunk.first_state >= context_.progress.get_saved_input().position) {
        task.parts |= kInputPart;
        task.input_pieces.assign(first_piece, next_piece);
        task.state_map = reachability->select_state_map(chunk);
        task.depths = reachability->select_depths(chunk);
        task.member_counts = std::span(member_counts_).subspan(range.first_index, range.state_count);
      }
      if (task.output_piece || !task.input_pieces.empty()) tasks.push_back(make_piece_task(std::move(task)));
    }
    input_pieces_.clear();
    for (const auto& [piece, splits] : splits_->get_detached_parts()) {
      if (piece.first_input_state < signature_position) continue;
      tasks.push_back(make_piece_task(
          {piece.first_input_state, /*parts=*/0, to_id(piece.rows.first_state), piece.rows, splits}));
    }
    return tasks;
  }

  std::optional<ReachabilityCheck> reachability;  ///< Empty if the input rows have been checked.
  std::optional<Ancestry> ancestry;

 private:
  const Context& context_;
  std::vector<TaskPiece> input_pieces_;
  OutputPieces pieces_;
  Buffer<StateId> member_counts_;
  std::optional<Splits> splits_;
};

/// Collective. Constructs `keys`, lists the output pieces that this rank has read in `verified`, and returns
/// the totals of all ranks.
Totals sweep_rows(const Context& context, LocalInput input, std::optional<DistinctKeys>& keys,
                  Buffer<VerifiedPiece>& verified) {
  LocalArrays arrays(context, std::move(input));
  const std::size_t batch_bytes = context.task.get_batch_bytes();
  // The other half is slack.
  const std::size_t spare_bytes =
      context.shard.memory.get_spare_bytes(arrays.get_memory_size() + batch_bytes) / 2;
  keys.emplace(context.shard, context.progress.get_saved_signatures().key_segments, spare_bytes);
  return sweep_chunks(
      {context, arrays.reachability ? &*arrays.reachability : nullptr, *arrays.ancestry, *keys, verified},
      arrays.take_tasks(), batch_bytes);
}

VerifiedResult run_checks(const Shard& shard, const VerificationTask& task, ByteSpan initial_state) {
  const Shape& output_shape = task.quotient.output.shape;
  shard.report_step({"reading the certificate"});
  Progress progress(shard, task, initial_state);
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
          totals.reachable_state_count, std::move(pieces)};
}

}  // namespace
}  // namespace verify

VerifiedResult verify_quotient(const Shard& shard, const VerificationTask& task) {
  const Bytes initial_state = verify::Progress::broadcast_initial_state(shard, task);
  VerifiedResult result;
  verify::run_with_failure_propagation(shard, [&](const Shard& checked_shard) {
    result = verify::run_checks(checked_shard, task, initial_state);
  });
  return result;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
