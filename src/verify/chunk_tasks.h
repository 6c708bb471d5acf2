// The checks of the rows of one input chunk and of its output piece, as a task that any rank can run.
#pragma once

#include "shard/piece_tasks.h"
#include "verify/checks/reachability.h"
#include "verify/checks/signatures.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The parts of a chunk's checks, as bits.
enum ChunkPart : std::uint32_t {
  kDigestPart = 1,  ///< The digest of the output piece.
  kInputPart = 2,   ///< The checksum, equivalence and reachability. Requires kDigestPart.
  kBirthPart = 4,   ///< The subblocks in which the output states are born.
};

/// The contents of a task. `state_map` and `depths` must outlive it.
struct ChunkTask {
  StateNumber first_state;  ///< Of the input chunk.
  std::uint32_t parts;
  StateId first_output_state;
  std::optional<PieceLocation> output_piece;
  std::span<const SplitCount> splits;                 ///< Those whose parents' subblocks it checks.
  std::span<const LocalCertificate::Origin> origins;  ///< Of the output states, for kBirthPart.
  // The rest is for kInputPart.
  std::vector<TaskPiece> input_pieces;
  std::span<const StateId> state_map;
  std::span<const SearchDepth> depths;
  std::span<const StateId> member_counts;  ///< Of each output state's distant members.
};

PieceTask make_piece_task(ChunkTask chunk);

/// Runs results of make_piece_task.
struct ChunkChecker {
  /// The result refers to this object. It holds two batches, which take `batch_bytes` together.
  TaskProcessor make_processor(std::size_t batch_bytes) const;

  const Context& context;
  const ReachabilityCheck* reachability;  ///< Null if no task has kInputPart.
  const Ancestry& ancestry;
  DistinctKeys& keys;
  Buffer<VerifiedPiece>& verified_pieces;  ///< Gets the digest of each output piece.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
