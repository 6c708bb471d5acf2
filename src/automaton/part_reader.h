#pragma once

#include <functional>

#include "automaton/packed_rows.h"
#include "automaton/part.h"

namespace dfamin {

struct ReadOptions {
  unsigned thread_count = 1;
  /// The records of an edge list that is not sorted by source are partitioned in about this much memory, and
  /// beyond that in a file in $TMPDIR.
  std::size_t partition_memory_bytes = std::size_t{512} << 20;
  /// read_compressed_pieces sorts rows in about this much memory.
  std::size_t sort_memory_bytes = std::size_t{768} << 20;
};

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

/// Validates `parts`, and returns all their rows. Requires that they passed validate_coverage.
Automaton load_parts(std::span<const Part> parts, const ReadOptions& options);

}  // namespace dfamin
