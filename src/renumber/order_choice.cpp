#include "renumber/order_choice.h"

#include "base/hash.h"
#include "renumber/row_shuffle.h"
#include "renumber/splitter_choice.h"
#include "rows/sorting_gain.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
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
  std::size_t get_stratum(StateNumber state) const { return (state >> chunk_bits_) / kSampleSpacing; }
  StateId get_first_state() const { return StateId{chunks_[0]} << chunk_bits_; }
  bool contains_state(StateNumber state) const { return state >> chunk_bits_ == chunks_[get_stratum(state)]; }

 private:
  unsigned chunk_bits_;
  Buffer<std::uint32_t> chunks_;
};

/// This rank's rows of a ChunkSample, and the bucket of each.
struct SampledRows {
  PieceQueue rows;
  Buffer<std::uint32_t> row_buckets;
  std::size_t bucket_count;
};

/// Each stratum is a bucket. If `is_permuted`, it also passes each piece to `visit_piece`.
SampledRows read_sample(const PieceRange& input, bool is_permuted, PieceVisitor visit_piece,
                        const ChunkSample& sample, QueueSpace& space) {
  RowSetCodec codec = RowSetCodec::make_trusting(input.get_shape());
  QueueBuilder rows(space);
  Buffer<std::uint32_t> strata;
  const auto sample_batch = [&](std::span<const Piece> pieces) {
    for (const Piece& piece : pieces) {
      const RowSet& set = codec.unpack_piece(piece);
      if (is_permuted) visit_piece(piece, set);
      for (std::size_t row = 0; row < set.get_row_count(); ++row) {
        if (!sample.contains_state(set.states[row])) continue;
        rows.append_row(set, row);
        strata.push_back(narrow_cast(sample.get_stratum(set.states[row])));
      }
    }
  };
  input.visit_batches("sampling rows", sample_batch, [&](const PieceLocation& piece) {
    return is_permuted || sample.contains_state(piece.first_state);
  });
  return {std::move(rows).take_queue(), std::move(strata), sample.get_stratum_count()};
}

void add_rows(const DenseRows& rows, PackedSize& size) {
  PackedRows packed;
  pack_rows(rows, packed);
  size.add_piece(packed);
}

void add_rows(const DenseRows& rows, SortedSize& size) {
  size.add_piece(rows, list_indexes(rows.get_row_count()));
}

/// Adds the sorted rows of `bucket` to `size`, in the pieces of RowSetCodec::split_into_pieces.
void measure_bucket(const Context& context, const PieceQueue& bucket, const RowOrder& order, auto& size) {
  const RowIndexes positions = list_indexes(bucket.get_row_count());
  const std::vector<std::span<const std::uint32_t>> pieces =
      RowSetCodec(context.shard.shape).split_into_pieces(positions);
  auto piece = pieces.begin();
  RowSet piece_rows(context.shard.shape.symbol_count);
  piece_rows.reserve_rows(pieces.back().size());
  sort_queue(context, bucket, order, [&](const RowSet& set, std::span<const std::uint32_t> indexes) {
    for (const std::uint32_t row : indexes) {
      piece_rows.append_row(set, row);
      if (piece_rows.get_row_count() < piece->size()) continue;
      add_rows(piece_rows.rows, size);
      piece_rows.clear_rows();
      ++piece;
    }
  });
}

/// Collective. Sorts and packs each bucket of the `sample` of all ranks by itself.
template <typename Size>
Size measure_buckets(const Context& context, const SampledRows& sample, const RowOrder& order) {
  const Shard& shard = context.shard;
  Buffer<Rank> bucket_ranks;
  for (std::uint64_t bucket = 0; bucket < sample.bucket_count; ++bucket)
    bucket_ranks.push_back(shard.placement.get_shares().find_item_owner(bucket, sample.bucket_count));
  RowShuffle shuffle(shard, std::move(bucket_ranks));
  const std::uint32_t* row_bucket = sample.row_buckets.data();
  bool has_more = true;
  sample.rows.visit_rows(context.batch_row_count, [&](const RowSet& set) {
    std::vector<RowIndexes> buckets(sample.bucket_count);
    for (std::uint32_t row = 0; row < set.get_row_count(); ++row) buckets[*row_bucket++].push_back(row);
    shuffle.add_rows(set, buckets);
    has_more = shuffle.exchange_rows(/*has_more=*/row_bucket != sample.row_buckets.end());
  });
  while (has_more) has_more = shuffle.exchange_rows();
  Size size;
  shuffle.drain_buckets([&](const PieceQueue& bucket) { measure_bucket(context, bucket, order, size); });
  return all_reduce_value(shard.communicator, size);
}

/// Returns the row of `required_state`, and about one in `spacing` of the other `rows`.
PieceQueue select_fitted_rows(const PieceQueue& rows, std::size_t spacing, StateId required_state,
                              QueueSpace& space) {
  QueueBuilder selected(space);
  rows.visit_rows(/*max_row_count=*/1, [&](const RowSet& set) {
    for (std::size_t row = 0; row < set.get_row_count(); ++row) {
      if (mix_bits(set.states[row]) % spacing == 0 || set.states[row] == required_state)
        selected.append_row(set, row);
    }
  });
  return std::move(selected).take_queue();
}

/// The bucket of a row is the number of `bounds` that are not above it, so they can be expanded in batches.
void assign_buckets(const Context& context, const RowOrder& order, const PieceQueue& bounds,
                    SampledRows& sample) {
  sample.bucket_count = bounds.get_row_count() + 1;
  std::ranges::fill(sample.row_buckets, 0);
  bounds.visit_rows(context.batch_row_count, [&](const RowSet& bound_rows) {
    const Splitters splitters{order, bound_rows};
    std::size_t first_row = 0;
    sample.rows.visit_rows(context.batch_row_count, [&](const RowSet& set) {
      const std::vector<RowIndexes> buckets = splitters.assign_buckets(set);
      for (std::uint32_t bucket = 0; bucket < buckets.size(); ++bucket) {
        for (const std::uint32_t row : buckets[bucket]) sample.row_buckets[first_row + row] += bucket;
      }
      first_row += set.get_row_count();
    });
  });
}

}  // namespace

bool has_scattered_rows(const Shard& shard, absl::FunctionRef<const DenseRows&(const Chunk&)> unpack_chunk) {
  const ChunkSample sample(shard);
  PackedSize size;
  for (const Chunk& chunk : shard.chunks) {
    if (sample.contains_state(chunk.first_state)) add_rows(unpack_chunk(chunk), size);
  }
  return is_renumbering_profitable(all_reduce_value(shard.communicator, size), /*sorted_patch_count=*/0,
                                   shard.shape.symbol_count);
}

std::optional<RowOrder> choose_order(const Context& context, const PieceRange& input, bool is_permuted,
                                     RenumberingMode mode, PieceVisitor visit_piece) {
  if (mode == RenumberingMode::kNever) return std::nullopt;
  const ChunkSample chunks(context.shard);
  QueueSpace space(context.shard, kSampleBudgetDivisor);
  SampledRows sample = read_sample(input, is_permuted, visit_piece, chunks, space);
  const auto unsorted = measure_buckets<PackedSize>(context, sample, RowOrder());
  const auto should_sort = [&](std::uint64_t sorted_patch_count) {
    return mode == RenumberingMode::kAlways ||
           is_renumbering_profitable(unsorted, sorted_patch_count, context.shard.shape.symbol_count);
  };
  if (!should_sort(0)) return std::nullopt;

  const std::size_t symbol_count = context.shard.shape.symbol_count;
  const std::size_t bucket_count = unsorted.row_count * symbol_count / kTransitionsPerBucket + 1;
  const std::size_t spacing =
      unsorted.row_count / std::max(kFittedTransitionCount / symbol_count, kMinRowsPerBucket * bucket_count) +
      1;
  const PieceQueue fitted_rows = gather_sample(
      context, select_fitted_rows(sample.rows, spacing, chunks.get_first_state(), space), space);
  RowOrder order = fit_order(context, fitted_rows);
  Buffer<std::uint64_t> bound_indexes;
  for (std::size_t bucket = 1; bucket < bucket_count; ++bucket)
    bound_indexes.push_back(bucket * fitted_rows.get_row_count() / bucket_count);
  assign_buckets(context, order, select_bounds(context, fitted_rows, order, bound_indexes, space), sample);
  if (!should_sort(measure_buckets<SortedSize>(context, sample, order).extrapolate_patch_count()))
    return std::nullopt;
  return order;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
