#include "bench/input_statistics/statistics.h"

#include <zstd.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>
#include <stdexcept>
#include <vector>

#include "base/hash.h"

namespace dfamin {
namespace {

constexpr StateId kChunkSize = 4096;

std::uint32_t count_chunks(const RowSource& source) {
  return (source.shape.state_count - 1) / kChunkSize + 1;
}

void visit_chunks(const RowSource& source, std::uint32_t first_chunk, std::uint32_t stride,
                  const std::function<void(const DenseRows&)>& visit) {
  DenseRows rows;
  for (std::uint32_t chunk = first_chunk; chunk < count_chunks(source); chunk += stride) {
    const StateId first_state = chunk * kChunkSize;
    source.read_rows(first_state, std::min<StateId>(kChunkSize, source.shape.state_count - first_state),
                     rows);
    visit(rows);
  }
}

/// Removes the states that are alone in their block from `states`. Returns the number of blocks before that.
std::size_t remove_singletons(std::span<const std::uint64_t> blocks, std::vector<StateId>& states) {
  boost::unordered_flat_map<std::uint64_t, StateId> block_sizes;
  for (const StateId state : states) ++block_sizes[blocks[state]];
  std::erase_if(states, [&](StateId state) { return block_sizes[blocks[state]] == 1; });
  return block_sizes.size();
}

}  // namespace

RowSource open_generator(const GeneratorOptions& options) {
  const std::shared_ptr<Generator> generator = make_generator(options);
  return {IdShape::narrow_shape(generator->get_shape()),
          [generator](StateId first_state, StateId row_count, DenseRows& rows) {
            generator->generate_rows(first_state, row_count, rows);
          }};
}

double measure_compression_ratio(const RowSource& source, std::uint32_t sample_count) {
  const std::uint32_t stride = std::max(1U, count_chunks(source) / sample_count);
  double table_bytes = 0;
  double compressed_bytes = 0;
  visit_chunks(source, stride / 2, stride, [&](const DenseRows& rows) {
    Buffer<std::uint32_t> table;
    for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
      table.push_back(rows.labels[row]);
      table.append(rows.get_row(row));
    }
    const std::size_t table_size = std::span(table).size_bytes();
    Bytes compressed(ZSTD_compressBound(table_size));
    const std::size_t size = ZSTD_compress(compressed.data(), compressed.size(), table.data(), table_size, 1);
    if (ZSTD_isError(size) != 0) throw std::runtime_error(ZSTD_getErrorName(size));
    table_bytes += table_size;
    compressed_bytes += size;
  });
  return table_bytes / compressed_bytes;
}

double measure_remote_targets(const RowSource& source, std::uint32_t rank_count, std::uint32_t sample_count) {
  const std::uint32_t used_rank_count = std::min(rank_count, count_chunks(source));
  const std::uint32_t stride = std::max(1U, used_rank_count / sample_count);
  std::uint64_t owned_count = 0;
  std::uint64_t remote_count = 0;
  for (std::uint32_t rank = stride / 2; rank < used_rank_count; rank += stride) {
    std::vector<bool> is_counted(source.shape.state_count);
    visit_chunks(source, rank, rank_count, [&](const DenseRows& rows) {
      owned_count += rows.get_row_count();
      for (const StateId target : rows.targets) {
        if (is_counted[target]) continue;
        is_counted[target] = true;
        if (target / kChunkSize % rank_count != rank) ++remote_count;
      }
    });
  }
  return static_cast<double>(remote_count) / owned_count;
}

std::uint32_t count_moore_rounds(const DenseRows& rows) {
  std::vector<std::uint64_t> blocks(rows.labels.begin(), rows.labels.end());
  std::vector<std::uint64_t> next_blocks(blocks.size());
  std::vector<StateId> states(blocks.size());
  std::iota(states.begin(), states.end(), 0);
  std::size_t block_count = remove_singletons(blocks, states);
  for (std::uint32_t round_count = 0;; ++round_count) {
    for (const StateId state : states) {
      std::uint64_t hash = mix_bits(blocks[state]);
      for (const StateId target : rows.get_row(state)) hash = mix_bits(hash + blocks[target]);
      next_blocks[state] = hash;
    }
    for (const StateId state : states) blocks[state] = next_blocks[state];
    const std::size_t old_singleton_count = blocks.size() - states.size();
    const std::size_t new_block_count = old_singleton_count + remove_singletons(blocks, states);
    if (new_block_count == block_count) return round_count;
    block_count = new_block_count;
  }
}

}  // namespace dfamin
