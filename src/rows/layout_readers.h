// The readers of the part layouts. Each accepts both versions.
#pragma once

#include "automaton/part_layouts.h"
#include "automaton/part_stream.h"
#include "rows/part_reader.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

using EdgeRecord = BasicEdgeRecord<PackedId>;

/// As read_part.
void read_table(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                const PieceConsumer& consume);
void read_edge_list(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                    const PieceConsumer& consume);
void read_compact_file(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                       const PieceConsumer& consume);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
