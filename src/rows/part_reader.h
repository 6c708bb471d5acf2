#pragma once

#include <functional>

#include "automaton/part.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The rows that a part has in one chunk.
struct InputPiece {
  StateRange range;
  std::uint64_t checksum = 0;  ///< The transition checksum, from the records of the file.

  // A PieceEncoder sets the fields that its consumer needs.
  std::uint64_t digest = 0;
  std::uint64_t patch_count = 0;
  Bytes encoded;
  DenseRows rows;
};

/// Called concurrently, with validated `rows`. `scratch` belongs to the calling thread.
using PieceEncoder = std::function<void(const DenseRows& rows, PackedRows& scratch, InputPiece& piece)>;
using PieceConsumer = std::function<void(InputPiece)>;

/// Validates `part` in bounded memory. Passes each piece to `encode`, and then to `consume` in state order on
/// the calling thread. Throws InvalidInputError, possibly after the last piece.
void read_part(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
               const PieceConsumer& consume);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
