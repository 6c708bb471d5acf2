// The properties of an input that decide what it costs to minimize on a cluster.
#pragma once

#include <cstdint>
#include <functional>

#include "generate/generator.h"
#include "rows/ids.h"

namespace dfamin {

/// Random access to the rows of an automaton that need not fit in memory.
struct RowSource {
  Shape shape;
  std::function<void(StateId first_state, StateId row_count, DenseRows& rows)> read_rows;
};

RowSource open_generator(const GeneratorOptions& options);

/// Returns the size of the table divided by its size after zstd -1 on each chunk of 4,096 states. Samples
/// about `sample_count` evenly spaced chunks.
double measure_compression_ratio(const RowSource& source, std::uint32_t sample_count);

/// Returns the number of distinct targets that a rank has on other ranks, per state that it owns, if chunks
/// are dealt cyclically to `rank_count` ranks. Samples about `sample_count` evenly spaced ranks.
double measure_remote_targets(const RowSource& source, std::uint32_t rank_count, std::uint32_t sample_count);

/// Returns the number of Moore rounds that split a block after the split by label. Compares 64-bit hashes,
/// and includes unreachable states.
std::uint32_t count_moore_rounds(const DenseRows& rows);

}  // namespace dfamin
