#include "renumber/order_choice.h"

#include "base/hash.h"
#include "renumber/row_shuffle.h"

namespace dfamin::renumber {
namespace {

constexpr std::size_t kTransitionsPerBucket = 1 << 21;
/// The order is fitted to about this many transitions of the sample, and to at least kMinRowsPerBucket.
constexpr std::size_t kFittedTransitionCount = 1 << 20;
constexpr std::size_t kMinRowsPerBucket = 16;

/// One pseudo-random chunk from each *stratum* of kSampleSpacing consecutive chunks.
class ChunkSample {
 public:
  explicit ChunkSample(const Shard& shard) : chunk_bits_(shard.chunk_bits) {
    const std::uint32_t chunk_count = shard.placement.get_chunk_count();
    for (std::uint32_t first = 0; first < chunk_count; first += kSampleSpacing)
      chunks_.push_back(first + mix_bits(first) % std::min(kSampleSpacing, chunk_count - first));
  }

  std::size_t get_stratum_count() const { return chunks_.size(); }
  std::size_t get_stratum(StateId state) const { return (state >> chunk_bits_) / kSampleSpacing; }
  StateId get_first_state() const { return chunks_[0] << chunk_bits_; }
  bool contains_state(StateId state) const { return state >> chunk_bits_ == chunks_[get_stratum(state)]; }

 private:
  unsigned chunk_bits_;
  Buffer<std::uint32_t> chunks_;
};

RowSet read_sample(const Shard& shard, const PieceRange& input, bool is_permuted, const ChunkSample& sample) {
  RowSetCodec codec(shard.shape);
  RowSet rows(shard.shape.symbol_count);
  const auto sample_batch = [&](std::span<const Piece> pieces) {
    for (const Piece& piece : pieces) {
      const RowSet& set = codec.unpack_piece(piece);
      for (std::size_t row = 0; row < set.get_row_count(); ++row) {
        if (sample.contains_state(set.states[row])) rows.append_row(set, row);
      }
    }
  };
  input.visit_batches("sampling rows", sample_batch, [&](const PieceLocation& piece) {
    return is_permuted || sample.contains_state(piece.first_state);
  });
  return rows;
}

/// Collective. Sorts and packs each bucket of the `rows` of all ranks by itself.
PackedSize measure_buckets(const Shard& shard, const RowSet& rows, std::span<const RowIndexes> buckets,
                           const RowOrder& order) {
  RowShuffle shuffle(shard);
  shuffle.add_rows(rows, buckets);
  shuffle.exchange_rows();
  RowSetCodec codec(shard.shape);
  PackedSize size;
  shuffle.sort_buckets(order, [&](const RowSet& set, std::span<const std::uint32_t> indexes) {
    for (const std::span<const std::uint32_t> piece : codec.split_into_pieces(indexes))
      size.add_piece(codec.pack_piece(set, piece).rows);
  });
  return all_reduce_value(shard.communicator, size, [](const PackedSize& left, const PackedSize& right) {
    return PackedSize{left.row_count + right.row_count, left.patch_count + right.patch_count,
                      left.line_count + right.line_count};
  });
}

}  // namespace

std::optional<RowOrder> choose_order(const Shard& shard, const PieceRange& input, bool is_permuted,
                                     RenumberingMode mode) {
  if (mode == RenumberingMode::kNever) return std::nullopt;
  const ChunkSample sample(shard);
  const RowSet rows = read_sample(shard, input, is_permuted, sample);

  std::vector<RowIndexes> chunks(sample.get_stratum_count());
  for (std::uint32_t row = 0; row < rows.get_row_count(); ++row)
    chunks[sample.get_stratum(rows.states[row])].push_back(row);
  const PackedSize unsorted = measure_buckets(shard, rows, chunks, RowOrder());
  const auto should_sort = [&](std::uint64_t sorted_patch_count) {
    return mode == RenumberingMode::kAlways || is_sorting_profitable(unsorted, sorted_patch_count);
  };
  if (!should_sort(0)) return std::nullopt;

  const std::size_t symbol_count = shard.shape.symbol_count;
  const std::size_t bucket_count = unsorted.row_count * symbol_count / kTransitionsPerBucket + 1;
  const std::size_t spacing =
      unsorted.row_count / std::max(kFittedTransitionCount / symbol_count, kMinRowsPerBucket * bucket_count) +
      1;
  RowSet fitted_rows(symbol_count);
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    if (mix_bits(rows.states[row]) % spacing == 0 || rows.states[row] == sample.get_first_state())
      fitted_rows.append_row(rows, row);
  }
  Splitters splitters = choose_splitters(shard, fitted_rows, std::nullopt, bucket_count);
  const PackedSize sorted = measure_buckets(shard, rows, splitters.assign_buckets(rows), splitters.order);
  return should_sort(sorted.patch_count) ? std::optional(std::move(splitters.order)) : std::nullopt;
}

}  // namespace dfamin::renumber
