#include "renumber/splitter_sample.h"

#include "renumber/splitter_choice.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
namespace {

/// The size of a range of buckets deviates from the mean by about one over the root of its sample size.
constexpr std::size_t kSampleRowsPerBucket = 32;
constexpr std::size_t kMinSampleRowsPerRank = 128;

/// Returns the number of buckets of each rank: one for each batch, as far as their sample fits a batch. More
/// would cut each batch into pieces that are too small to compress, and have more splitters than fit.
std::size_t count_rank_buckets(const Context& context, const PieceRange& input) {
  return std::clamp<std::size_t>(context.batch_row_count / kSampleRowsPerBucket / context.shard.rank_count, 1,
                                 input.get_batch_count());
}

/// Returns the size of the sample that rank 0 sorts.
std::uint64_t count_gathered_rows(const Shard& shard, std::size_t rank_bucket_count) {
  return shard.rank_count * std::max(kSampleRowsPerBucket * rank_bucket_count, kMinSampleRowsPerRank);
}

/// Returns how many rows are sampled for each that rank 0 gets. The largest range of buckets delays all
/// ranks, but a sampled row costs as much as a shuffled one.
std::uint64_t choose_thinning_factor(const Shard& shard, std::size_t rank_bucket_count) {
  constexpr std::uint64_t kMinSpacing = 512;
  constexpr std::uint64_t kMaxFactor = 8;
  return std::clamp<std::uint64_t>(
      shard.shape.state_count / kMinSpacing / count_gathered_rows(shard, rank_bucket_count), 1, kMaxFactor);
}

/// Returns the index of each splitter in a sorted sample of `sample_size` rows. The buckets of a rank are
/// proportional to its share.
Buffer<std::uint64_t> list_bound_indexes(const RankShares& shares, std::size_t rank_bucket_count,
                                         std::uint64_t sample_size) {
  Buffer<std::uint64_t> indexes;
  for (Rank rank = 0; rank < shares.get_rank_count(); ++rank) {
    const std::uint64_t first = shares.get_first_value(rank, 32);
    const std::uint64_t size = shares.get_first_value(rank + 1, 32) - first;
    for (std::size_t bucket = rank == 0 ? 1 : 0; bucket < rank_bucket_count; ++bucket)
      indexes.push_back((first + size * bucket / rank_bucket_count) * sample_size >> 32);
  }
  return indexes;
}

RowIndexes list_sampled_rows(const auto& piece, std::uint64_t spacing) {
  RowIndexes rows;
  for (std::uint64_t stratum = piece.first_state / spacing;
       stratum * spacing < piece.first_state + piece.row_count; ++stratum) {
    const std::uint64_t row = stratum * spacing + mix_bits(stratum) % spacing - piece.first_state;
    if (row < piece.row_count) rows.push_back(narrow_cast(row));
  }
  return rows;
}

}  // namespace

SplitterSample::SplitterSample(const Context& context, const PieceRange& input)
    : context_(context),
      input_(input),
      rank_bucket_count_(count_rank_buckets(context, input)),
      thinning_factor_(choose_thinning_factor(context.shard, rank_bucket_count_)),
      spacing_((context.shard.shape.state_count - 1) /
                   (thinning_factor_ * count_gathered_rows(context.shard, rank_bucket_count_)) +
               1),
      space_(context.shard, kSampleBudgetDivisor) {}

void SplitterSample::add_rows(const Piece& piece, const RowSet& set, std::uint64_t spacing) {
  for (const std::uint32_t row : list_sampled_rows(piece, spacing)) rows_.append_row(set, row);
}

void SplitterSample::read_pieces(bool is_permuted) {
  // The rows of a sorted piece fall into few buckets. Those of a scattered chunk fall into many.
  constexpr std::uint64_t kMinChunksPerBucket = 4;
  constexpr std::uint64_t kMaxChunkSpacing = 8;
  const Shard& shard = context_.shard;
  const std::uint64_t chunk_spacing =
      is_permuted
          ? 1
          : std::clamp<std::uint64_t>(shard.placement.get_chunk_count() /
                                          (kMinChunksPerBucket * rank_bucket_count_ * shard.rank_count),
                                      1, kMaxChunkSpacing);
  const std::uint64_t spacing = (spacing_ - 1) / chunk_spacing + 1;
  RowSetCodec codec = RowSetCodec::make_trusting(shard.shape);
  const auto sample_batch = [&](std::span<const Piece> pieces) {
    for (const Piece& piece : pieces) add_rows(piece, codec.unpack_piece(piece), spacing);
  };
  input_.visit_batches("sampling splitters", sample_batch, [&](const PieceLocation& piece) {
    const std::uint64_t chunk = piece.first_state >> shard.chunk_bits;
    return chunk % chunk_spacing == mix_bits(chunk / chunk_spacing) % chunk_spacing &&
           !list_sampled_rows(piece, spacing).empty();
  });
}

Splitters SplitterSample::choose_splitters(const RowOrder& order) && {
  const Shard& shard = context_.shard;
  const PieceQueue rows = gather_sample(
      context_, thin_sample(context_, std::move(rows_).take_queue(), order, thinning_factor_, space_),
      space_);
  const Buffer<std::uint64_t> indexes =
      list_bound_indexes(shard.placement.get_shares(), rank_bucket_count_, rows.get_row_count());
  Splitters splitters{order, RowSet(shard.shape.symbol_count)};
  splitters.bounds.reserve_rows(indexes.size());
  select_bounds(context_, rows, order, indexes, space_)
      .visit_rows(/*max_row_count=*/1, [&](const RowSet& set) { splitters.bounds.append_rows(set); });
  return splitters;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
