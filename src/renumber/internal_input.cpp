#include "renumber/internal_input.h"

#include "base/record_codec.h"
#include "renumber/order_choice.h"
#include "renumber/row_shuffle.h"
#include "renumber/splitter_choice.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "shard/shard_io.h"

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

/// Collective. Samples one pseudo-random position from each stratum of consecutive ones.
Splitters sample_splitters(const Context& context, const PieceRange& input, const RowOrder& order) {
  const Shard& shard = context.shard;
  const std::size_t rank_bucket_count = count_rank_buckets(context, input);
  const std::size_t sample_size =
      shard.rank_count * std::max(kSampleRowsPerBucket * rank_bucket_count, kMinSampleRowsPerRank);
  const std::uint64_t spacing = (shard.shape.state_count - 1) / sample_size + 1;
  const auto list_sampled_rows = [=](const auto& piece) {
    RowIndexes rows;
    for (std::uint64_t stratum = piece.first_state / spacing;
         stratum * spacing < piece.first_state + piece.row_count; ++stratum) {
      const std::uint64_t row = stratum * spacing + mix_bits(stratum) % spacing - piece.first_state;
      if (row < piece.row_count) rows.push_back(narrow_cast(row));
    }
    return rows;
  };
  RowSetCodec codec(shard.shape);
  QueueSpace space(shard, kSampleBudgetDivisor);
  QueueBuilder sample(space);
  const auto sample_batch = [&](std::span<const Piece> pieces) {
    for (const Piece& piece : pieces) {
      const RowSet& set = codec.unpack_piece(piece);
      for (const std::uint32_t row : list_sampled_rows(piece)) sample.append_row(set, row);
    }
  };
  input.visit_batches("sampling splitters", sample_batch,
                      [&](const PieceLocation& piece) { return !list_sampled_rows(piece).empty(); });
  const PieceQueue rows = gather_sample(context, std::move(sample).take_queue(), space);
  const Buffer<std::uint64_t> indexes =
      list_bound_indexes(shard.placement.get_shares(), rank_bucket_count, rows.get_row_count());
  Splitters splitters{order, RowSet(shard.shape.symbol_count)};
  splitters.bounds.reserve_rows(indexes.size());
  select_bounds(context, rows, order, indexes, space).visit_rows(/*max_row_count=*/1, [&](const RowSet& set) {
    splitters.bounds.append_rows(set);
  });
  return splitters;
}

/// One rank's range of the internal automaton, with states and targets in the user's numbering.
struct SortedRange {
  StateId first_state = 0;
  PieceQueue pieces;  ///< Of encode_rows. None crosses a chunk boundary.
  std::vector<Buffer<StateId>> piece_states;
};

/// Collective.
SortedRange sort_input(const Context& context, const PieceRange& input, const RowOrder& order,
                       QueueSpace& space) {
  const Shard& shard = context.shard;
  const Splitters splitters = sample_splitters(context, input, order);
  RowSetCodec codec(shard.shape, shard.profile.compresses_segments);
  Buffer<Rank> bucket_ranks;
  for (std::size_t bucket = 0; bucket < splitters.get_bucket_count(); ++bucket)
    bucket_ranks.push_back(narrow_cast(bucket / count_rank_buckets(context, input)));
  RowShuffle shuffle(shard, std::move(bucket_ranks));
  input.visit_batches("shuffling rows", [&](std::span<const Piece> pieces) {
    shuffle.add_pieces(pieces, splitters);
    shuffle.exchange_rows();
  });

  const std::vector<Summary> row_counts = exchange_summaries(shard.communicator, {shuffle.get_row_count()});
  SortedRange range{static_cast<StateId>(sum_summaries(std::span(row_counts).first(shard.rank), 0)),
                    PieceQueue(space)};
  const std::size_t chunk_size = codec.get_max_row_count();
  StateId state = range.first_state;
  const auto report_step = [&] {
    shard.report_step({"sorting rows", state - range.first_state, shuffle.get_row_count()});
  };
  report_step();
  const auto append_rows = [&](const RowSet& set, std::span<const std::uint32_t> indexes) {
    while (!indexes.empty()) {
      const std::size_t row_count = std::min(indexes.size(), chunk_size - state % chunk_size);
      const PackedRowSet& piece = codec.pack_piece(set, indexes.first(row_count));
      range.pieces.append_piece(row_count, encode_rows(piece.rows, /*compress=*/false));
      range.piece_states.push_back(piece.states);
      indexes = indexes.subspan(row_count);
      state += row_count;
    }
    report_step();
  };
  shuffle.drain_buckets([&](const PieceQueue& bucket) { sort_queue(context, bucket, order, append_rows); });
  return range;
}

/// Collective. Enters the states of `range` in `internal_states`, and starts to store the inverse.
void record_permutation(const SortedRange& range, StateMapping& internal_states, DatasetWriter& writer) {
  Buffer<StateId> user_states;
  user_states.reserve(range.pieces.get_row_count());
  for (const Buffer<StateId>& states : range.piece_states) {
    writer.add_piece(range.first_state + user_states.size(), states.size(), encode_records(states));
    user_states.append(states);
  }
  writer.flush_segment();
  internal_states.lower_values(user_states, list_states(range.first_state, user_states.size()));
}

/// Collective. Stores the rows of `range`, with their targets in the numbering `internal_states` unless that
/// is null.
InternalInput store_rows(const Context& context, SortedRange range, const StateMapping* internal_states) {
  const Shard& shard = context.shard;
  const std::size_t row_count = range.pieces.get_row_count();
  InternalInput internal{{shard.shape}};
  DatasetWriter writer(shard.store, Retention::kScratch);
  StateId start_state = shard.shape.start_state;
  if (internal_states != nullptr) internal_states->map_states({&start_state, 1});
  internal.automaton.shape.start_state = start_state;
  for (std::size_t state = range.first_state; range.pieces.get_row_count() != 0;) {
    shard.report_step({"renumbering rows", state - range.first_state, row_count});
    std::vector<PackedRows> pieces;
    std::vector<std::span<StateId>> targets;
    for (std::size_t count = 0; count < context.get_packed_row_count() && range.pieces.get_row_count() != 0;
         count += pieces.back().get_row_count())
      decode_validated_rows(range.pieces.take_piece().encoded.bytes, shard.shape.symbol_count,
                            pieces.emplace_back());
    targets.reserve(pieces.size());
    for (PackedRows& piece : pieces) targets.emplace_back(piece.patch_targets);
    if (internal_states != nullptr) map_arrays(*internal_states, targets);
    for (PackedRows& piece : pieces) {
      const PackedRows rows = std::exchange(piece, {});
      internal.checksum += checksum_packed_rows(list_states(state, rows.get_row_count()), rows);
      writer.add_piece(state, rows.get_row_count(), encode_rows(rows, shard.profile.compresses_segments));
      state += rows.get_row_count();
    }
  }
  writer.flush_segment();
  if (internal_states != nullptr) internal_states->finish_lookups();
  internal.checksum = all_reduce_value(shard.communicator, internal.checksum);
  collect_segments(shard, writer, internal.automaton.rows);
  return internal;
}

}  // namespace

std::optional<InternalInput> store_internal_input(const Context& context, const StoredAutomaton& input,
                                                  RenumberingMode mode) {
  const Shard& shard = context.shard;
  const bool is_permuted = is_true_on_any_rank(
      shard.communicator, std::ranges::any_of(input.rows, &DatasetSegment::permuted_piece_count));
  if (mode == RenumberingMode::kAutomatic && shard.shape.state_count < kMinSortedStateCount)
    mode = RenumberingMode::kNever;
  if (mode == RenumberingMode::kNever && !is_permuted) return std::nullopt;

  shard.report_step({"reading rows"});
  const PieceRange pieces(shard, input, context.batch_row_count);
  const std::optional<RowOrder> order = choose_order(context, pieces, is_permuted, mode);
  if (!order && !is_permuted) return std::nullopt;

  QueueSpace space(shard, /*budget_divisor=*/4);
  SortedRange range = sort_input(context, pieces, order.value_or(RowOrder()), space);
  if (!order) return store_rows(context, std::move(range), nullptr);
  StateMapping internal_states(shard, shard.shape, context.batch_state_count);
  DatasetWriter writer(shard.store, Retention::kScratch);
  record_permutation(range, internal_states, writer);
  InternalInput internal = store_rows(context, std::move(range), &internal_states);
  collect_segments(shard, writer, internal.user_states.emplace());
  return internal;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
