#include "automaton/digest.h"
#include "automaton/part_layouts.h"
#include "base/ordered_pipeline.h"

namespace dfamin {
namespace {

struct Scratch {
  Bytes block;
  DenseRows rows;
  PackedRows packed;
};

std::size_t get_row_size(const Part& part) { return (1 + part.shape.symbol_count) * sizeof(std::uint32_t); }

void validate_targets(const Part& part, StateId first_state, std::span<const StateId> targets) {
  const auto is_invalid = [state_count = part.shape.state_count](StateId target) {
    return target >= state_count;
  };
  // Unlike a search, this loop is vectorized.
  StateId max_target = 0;
#pragma GCC unroll 4
  for (const StateId target : targets) max_target = std::max(max_target, target);
  if (!is_invalid(max_target)) return;
  const std::size_t index = std::ranges::find_if(targets, is_invalid) - targets.begin();
  reject_target(part, first_state + index / part.shape.symbol_count, index % part.shape.symbol_count,
                targets[index]);
}

/// Copies the rows `range` from `slice` to `scratch.rows`, and returns their checksum.
std::uint64_t parse_rows(const Part& part, StateRange range, const StreamSlice& slice, Scratch& scratch) {
  const std::uint32_t symbol_count = part.shape.symbol_count;
  const std::size_t row_words = 1 + symbol_count;
  const std::size_t block_row_count = kReadBlockBytes / get_row_size(part);
  DenseRows& rows = scratch.rows;
  rows.resize_rows(range.row_count, symbol_count);
  std::uint64_t checksum = 0;
  for (std::size_t first = 0; first < range.row_count; first += block_row_count) {
    const std::size_t count = std::min(block_row_count, range.row_count - first);
    const auto table =
        slice.read_elements<std::uint32_t>(first * row_words, count * row_words, scratch.block);
    checksum += checksum_table(range.first_state + first, symbol_count, table);
    for (std::size_t row = 0; row < count; ++row) {
      rows.labels[first + row] = table[row * row_words];
      std::copy_n(&table[row * row_words + 1], symbol_count, rows.get_row(first + row).data());
    }
    validate_targets(part, range.first_state + first, {rows.get_row(first).data(), count * symbol_count});
  }
  return checksum;
}

}  // namespace

void validate_table_size(const Part& part, std::uint64_t size, bool is_truncated) {
  const std::uint64_t expected_size = part.range.row_count * get_row_size(part);
  if (size > expected_size) {
    reject_state(part, part.range.get_end_state(), "file has data after the last of its row_count rows");
  }
  if (size < expected_size || is_truncated) {
    reject_state(part, part.range.first_state + size / get_row_size(part), "file is truncated");
  }
}

void read_table(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                const PieceConsumer& consume) {
  PartStream stream(part.get_file());
  stream.skip_bytes(kPartHeaderSize);
  OrderedPipeline<Scratch, InputPiece> pipeline(options.thread_count, consume);
  std::uint64_t size = 0;
  for (StateId state = part.range.first_state; state < part.range.get_end_state();) {
    const StateRange range = get_aligned_range(part, state, get_chunk_bits(part.shape));
    StreamSlice slice = stream.take_slice(range.row_count * get_row_size(part));
    size += slice.get_size();
    if (slice.get_size() < range.row_count * get_row_size(part))
      validate_table_size(part, size, /*is_truncated=*/true);
    pipeline.submit_task([&, range, slice = std::move(slice)](Scratch& scratch) {
      InputPiece piece{range, parse_rows(part, range, slice, scratch)};
      encode(scratch.rows, scratch.packed, piece);
      return piece;
    });
    state = range.get_end_state();
  }
  size += stream.skip_bytes(1);
  validate_table_size(part, size, stream.is_truncated());
  pipeline.drain_results();
}

}  // namespace dfamin
