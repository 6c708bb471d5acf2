#pragma once

#include "rows/part_reader.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// As read_part, with pieces that are encoded and compressed. Where that makes them much smaller, it sorts
/// windows of up to `options.sort_memory_bytes`, and the pieces are permuted (row_set.h). The pieces do not
/// depend on the thread count.
void read_compressed_pieces(const Part& part, const ReadOptions& options, const PieceConsumer& consume);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
