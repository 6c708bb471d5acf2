#include "verify/kernels/prefetched_pieces.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

PrefetchedPieces::PrefetchedPieces(SegmentStore& store, std::span<const PieceLocation> pieces,
                                   std::size_t max_bytes) {
  std::size_t count = 0;
  for (; store.is_remote() && count < pieces.size() && pieces[count].range.size <= max_bytes; ++count)
    max_bytes -= pieces[count].range.size;
  pieces_ = pieces.first(count);
  if (count > 0) contents_ = std::async(std::launch::async, read_pieces, std::ref(store), pieces_);
}

void PrefetchedPieces::attach_pieces(std::span<PieceTask> tasks) {
  if (pieces_.empty()) return;
  std::vector<SharedBytes> contents = contents_.get();
  std::size_t index = 0;
  for (PieceTask& task : tasks) {
    for (TaskPiece& piece : task.pieces) {
      if (index == pieces_.size()) return;
      const SegmentRange& range = pieces_[index].range;
      if (piece.location.range.segment == range.segment && piece.location.range.offset == range.offset &&
          piece.location.range.size == range.size)
        piece.encoded = std::move(contents[index++]);
    }
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
