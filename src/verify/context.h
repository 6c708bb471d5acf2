#pragma once

#include <vector>

#include "verify/numbering.h"
#include "verify/progress.h"

namespace dfamin::verify {

/// What all checks of one rank share.
struct Context {
  const Shard& shard;
  const VerificationTask& task;
  const Numbering& numbering;
  std::vector<PieceLocation> output_pieces;  ///< The rows of this rank's output states.
  SegmentStore& output_store;                ///< For reading `output_pieces`.
  Progress& progress;
  /// The ranks share each StateArray, and read it in place of exchanging requests and replies.
  bool is_shared;
};

}  // namespace dfamin::verify
