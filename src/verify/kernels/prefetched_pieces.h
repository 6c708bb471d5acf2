#pragma once

#include <future>

#include "shard/piece_tasks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Reads the first pieces of a sweep from a remote store while the ranks prepare its tasks.
class PrefetchedPieces {
 public:
  /// `pieces` ascend, and must outlive this object.
  PrefetchedPieces(SegmentStore& store, std::span<const PieceLocation> pieces, std::size_t max_bytes);

  /// Waits for the read, and gives each piece to a task that lacks it. Call it once.
  void attach_pieces(std::span<PieceTask> tasks);

 private:
  std::span<const PieceLocation> pieces_;
  std::future<std::vector<SharedBytes>> contents_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
