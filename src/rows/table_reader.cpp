#include "base/ordered_pipeline.h"
#include "base/serialization.h"
#include "rows/layout_readers.h"
#include "rows/row_digest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

struct Scratch {
  Bytes block;
  DenseRows rows;
  PackedRows packed;
};

void validate_targets(const Part& part, StateNumber first_state, std::span<const StateId> targets) {
  const auto is_invalid = [state_count = to_id(part.shape.state_count)](StateId target) {
    return target >= state_count;
  };
  // Unlike a search, this loop is vectorized.
  StateId max_target = 0;
#pragma GCC unroll 4
  for (const StateId target : targets) max_target = std::max(max_target, target);
  if (!is_invalid(max_target)) return;
  const std::size_t index = std::ranges::find_if(targets, is_invalid) - targets.begin();
  reject_target(part, first_state + index / part.shape.symbol_count,
                narrow_cast(index % part.shape.symbol_count), targets[index]);
}

/// Copies the rows of `block`, which start at `first_state`, to `rows` from `first_row` on. Returns their
/// checksum.
using BlockParser = std::uint64_t(const Part& part, StateNumber first_state, ByteSpan block,
                                  std::size_t first_row, DenseRows& rows);

/// A BlockParser for rows that are a table (row_digest.h).
std::uint64_t copy_block(const Part& part, StateNumber first_state, ByteSpan block, std::size_t first_row,
                         DenseRows& rows) {
  const std::uint32_t symbol_count = part.shape.symbol_count;
  const std::size_t row_words = 1 + symbol_count;
  const std::size_t count = block.size() / get_row_size(part);
  const std::span table(reinterpret_cast<const StateId*>(block.data()), count * row_words);
  const std::uint64_t checksum = checksum_table(first_state, symbol_count, table);
  for (std::size_t row = 0; row < count; ++row) {
    rows.labels[first_row + row] = narrow_cast<Label>(table[row * row_words]);
    std::copy_n(&table[row * row_words + 1], symbol_count, rows.get_row(first_row + row).data());
  }
  validate_targets(part, first_state, {rows.get_row(first_row).data(), count * symbol_count});
  return checksum;
}

/// A BlockParser for any other rows, whose targets are `FileId`.
template <typename FileId>
std::uint64_t convert_block(const Part& part, StateNumber first_state, ByteSpan block, std::size_t first_row,
                            DenseRows& rows) {
  const Shape shape = part.shape;
  std::uint64_t checksum = 0;
  for (StateNumber state = first_state; !block.empty(); block = block.subspan(get_row_size(part)), ++state) {
    const std::size_t row = first_row + (state - first_state);
    std::uint64_t row_sum = hash_label(rows.labels[row] = ByteReader(block).read_value<Label>());
    const auto* file_targets = reinterpret_cast<const FileId*>(block.data() + sizeof(Label));
    StateId* targets = rows.get_row(row).data();
    for (std::uint32_t symbol = 0; symbol < shape.symbol_count; ++symbol) {
      const StateNumber target = file_targets[symbol];
      if (target >= shape.state_count) [[unlikely]]
        reject_target(part, state, symbol, target);
      row_sum += hash_transition(symbol, targets[symbol] = to_id(target));
    }
    checksum += get_checksum_factor(state) * row_sum;
  }
  return checksum;
}

BlockParser* select_parser(const Part& part) {
  if (part.format.id_width == IdWidth::k64) return convert_block<PackedUint64>;
  return kWordsPerId == 1 ? copy_block : convert_block<std::uint32_t>;
}

/// Copies the rows `range` from `slice` to `scratch.rows`, and returns their checksum.
std::uint64_t parse_rows(const Part& part, StateRange range, const StreamSlice& slice, Scratch& scratch) {
  const std::size_t row_size = get_row_size(part);
  const std::size_t block_row_count = kReadBlockBytes / row_size;
  scratch.rows.resize_rows(range.row_count, part.shape.symbol_count);
  std::uint64_t checksum = 0;
  for (std::size_t first = 0; first < range.row_count; first += block_row_count) {
    const std::size_t count = std::min(block_row_count, range.row_count - first);
    const ByteSpan block = slice.read_elements<std::byte>(first * row_size, count * row_size, scratch.block);
    checksum += select_parser(part)(part, range.first_state + first, block, first, scratch.rows);
  }
  return checksum;
}

}  // namespace

void read_table(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                const PieceConsumer& consume) {
  PartStream stream(part.get_file());
  stream.skip_bytes(kPartHeaderSize);
  OrderedPipeline<Scratch, InputPiece> pipeline(options.thread_count, consume);
  std::uint64_t size = 0;
  for (StateNumber state = part.range.first_state; state < part.range.get_end_state();) {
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
