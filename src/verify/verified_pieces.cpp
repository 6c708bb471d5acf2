#include "verify/verified_pieces.h"

#include "automaton/digest.h"
#include "shard/shard_io.h"
#include "verify/failure_propagation.h"
#include "verify/row_sweep.h"

namespace dfamin::verify {

Buffer<VerifiedPiece> list_state_map_pieces(const Context& context, std::span<const StateId> state_map) {
  Buffer<VerifiedPiece> pieces;
  for (const PieceLocation& piece : locate_owned_pieces(context.shard, context.task.quotient.state_map)) {
    const LocalIndex first_index = context.shard.placement.locate_state(piece.first_state).index;
    pieces.push_back(
        {piece, digest_state_map(piece.first_state, state_map.subspan(first_index, piece.row_count))});
  }
  return pieces;
}

Buffer<VerifiedPiece> list_output_pieces(const Context& context, std::uint64_t output_digest) {
  std::unordered_map<StateId, std::uint64_t>& digests = context.progress.piece_digests;
  std::vector<PieceLocation> missing = context.output_pieces;
  std::erase_if(missing, [&](const PieceLocation& piece) { return digests.contains(piece.first_state); });
  PieceReader reader(context.output_store, missing);
  PackedRows packed;
  DenseRows rows;
  for (const PieceLocation& piece : missing) {
    reader.read_rows(context.numbering.get_shape(), packed);
    unpack_rows(packed, rows);
    digests[piece.first_state] = digest_rows(piece.first_state, rows);
  }

  Buffer<VerifiedPiece> pieces;
  std::uint64_t sum = 0;
  for (const PieceLocation& piece : context.output_pieces) {
    pieces.push_back({piece, digests[piece.first_state]});
    sum += pieces.back().digest;
  }
  sum = all_reduce_value(context.shard.communicator, sum);
  if (sum != output_digest)
    fail_check("the digests of the output pieces add up to {:016x}, expected {:016x}", sum, output_digest);
  return pieces;
}

}  // namespace dfamin::verify
