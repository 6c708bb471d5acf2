#include "verify/kernels/row_sweep.h"

#include "automaton/digest.h"
#include "verify/kernels/expanded_rows.h"

namespace dfamin::verify {
namespace {

constexpr std::size_t kMinBatchBytes = 8 << 20;
constexpr std::size_t kMaxBatchBytes = 512 << 20;
/// An estimate for a patch, its request and its reply.
constexpr std::size_t kBytesPerPatch = 48;
/// Every sweep reads the output rows. This holds those of a typical compiled automaton, decompressed.
constexpr std::size_t kRetainedBytesPerState = 64;

/// Large batches save exchanges and repeated requests.
std::size_t choose_batch_bytes(const Context& context) {
  const Shard& shard = context.shard;
  const std::size_t transition_count = std::size_t{shard.local_state_count} * shard.shape.symbol_count;
  const std::size_t batch_bytes = std::clamp(4 * transition_count, kMinBatchBytes, kMaxBatchBytes);
  return context.task.batch_bytes == 0 ? batch_bytes : std::min(batch_bytes, context.task.batch_bytes);
}

/// Collective. Returns the lowest `end_state` of any rank.
StateId agree_on_range(const Context& context, StateId end_state) {
  return std::ranges::min(exchange_summaries(context.shard.communicator, {end_state}))[0];
}

StateId check_range_by_piece(const Context& context, const RowSweep& sweep, PieceReader& reader) {
  const StateId end_state = agree_on_range(context, reader.get_next_state(choose_batch_bytes(context)));
  while (reader.get_next_state() < end_state) {
    const auto [range, rows] = reader.read_rows(sweep.shape);
    sweep.check_batch({std::array{RowPiece{range, *rows}}, rows->patch_targets});
  }
  return end_state;
}

/// `pieces` are decoded but not checked, before and after the call.
StateId check_range_in_batch(const Context& context, const RowSweep& sweep, PieceReader& reader,
                             std::vector<DecodedPiece>& pieces) {
  const std::size_t batch_bytes = choose_batch_bytes(context);
  for (std::size_t index = 0, bytes = 0; bytes < batch_bytes; ++index) {
    if (index == pieces.size()) {
      if (reader.get_next_state() == kNoState) break;
      pieces.push_back(reader.read_rows(sweep.shape));
    }
    const RowPiece piece{pieces[index].range, *pieces[index].rows};
    bytes += (piece.rows.patch_targets.size() + piece.range.state_count) * kBytesPerPatch +
             sweep.get_extra_bytes(piece);
  }
  const StateId end_state = agree_on_range(context, reader.get_next_state());
  std::vector<RowPiece> batch;
  std::size_t patch_count = 0;
  for (const auto& [range, rows] : pieces) {
    if (range.first_state >= end_state) break;
    batch.push_back({range, *rows, patch_count});
    patch_count += rows->patch_targets.size();
  }
  Buffer<StateId> patch_targets;
  patch_targets.reserve(patch_count);
  for (const RowPiece& piece : batch) patch_targets.append(piece.rows.patch_targets);
  sweep.check_batch({batch, patch_targets});
  pieces.erase(pieces.begin(), pieces.begin() + std::ssize(batch));
  return end_state;
}

}  // namespace

void sweep_rows(const Context& context, RowSweep sweep) {
  StateId position = context.progress.get_resume_state(sweep.number);
  const auto is_checked = [&](const LocalPiece& piece) { return piece.location.first_state < position; };
  PieceReader reader(context.shard,
                     {std::ranges::partition_point(sweep.pieces, is_checked), sweep.pieces.end()});
  std::vector<DecodedPiece> decoded_pieces;
  while (position != kNoState) {
    context.progress.report_position(sweep.number, position, sweep.shape.state_count);
    position = shares_arrays(context.shard) ? check_range_by_piece(context, sweep, reader)
                                            : check_range_in_batch(context, sweep, reader, decoded_pieces);
    sweep.finish_range(position);
  }
}

OutputReader::OutputReader(const Context& context)
    : context_(context),
      reader_(context.shard, context.output_pieces,
              context.shard.profile.compresses_segments
                  ? kRetainedBytesPerState * context.shard.local_state_count
                  : 0) {}

const OutputPiece& OutputReader::read_until(StateId end_state,
                                            absl::FunctionRef<void(const OutputPiece&)> visit) {
  const std::vector<Chunk>& chunks = context_.shard.chunks;
  for (; next_chunk_ < chunks.size() && chunks[next_chunk_].first_state < end_state; ++next_chunk_) {
    piece_.range = context_.layout.get_ranges()[next_chunk_];
    if (piece_.range.state_count == 0) continue;
    piece_.packed = reader_.read_rows(context_.layout.get_shape()).rows;
    expand_table(*piece_.packed, piece_.packed->patch_targets, piece_.table);
    verified_pieces_.push_back(
        {context_.output_pieces[verified_pieces_.size()].location,
         digest_table(piece_.range.first_state, piece_.packed->symbol_count, piece_.table)});
    visit(piece_);
  }
  return piece_;
}

Buffer<VerifiedPiece> OutputReader::take_verified_pieces() {
  read_until(kNoState, [](const OutputPiece&) {});
  return std::move(verified_pieces_);
}

}  // namespace dfamin::verify
