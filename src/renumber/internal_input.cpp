#include "renumber/internal_input.h"

#include "automaton/digest.h"
#include "automaton/row_codec.h"
#include "base/record_codec.h"
#include "renumber/order_choice.h"
#include "renumber/row_shuffle.h"

namespace dfamin::renumber {
namespace {

/// The size of a range of buckets deviates from the mean by about one over the root of its sample size.
constexpr std::size_t kMinSampleRowsPerBucket = 8;
constexpr std::size_t kMaxSampleRowsPerBucket = 32;

/// Collective. Samples one pseudo-random position from each stratum of consecutive ones.
Splitters sample_splitters(const Context& context, const PieceRange& input, const RowOrder& order) {
  const Shard& shard = context.shard;
  const std::size_t bucket_count = input.get_batch_count() * shard.rank_count;
  // Rank 0 expands the whole sample.
  const std::size_t sample_size = std::clamp(context.batch_row_count, kMinSampleRowsPerBucket * bucket_count,
                                             kMaxSampleRowsPerBucket * bucket_count);
  const std::uint64_t spacing = (shard.shape.state_count - 1) / sample_size + 1;
  const auto list_sampled_rows = [=](const auto& piece) {
    RowIndexes rows;
    for (std::uint64_t stratum = piece.first_state / spacing;
         stratum * spacing < piece.first_state + piece.row_count; ++stratum) {
      const std::uint64_t row = stratum * spacing + mix_bits(stratum) % spacing - piece.first_state;
      if (row < piece.row_count) rows.push_back(row);
    }
    return rows;
  };
  RowSetCodec codec(shard.shape);
  RowSet sample(shard.shape.symbol_count);
  const auto sample_batch = [&](std::span<const Piece> pieces) {
    for (const Piece& piece : pieces) {
      const RowSet& set = codec.unpack_piece(piece);
      for (const std::uint32_t row : list_sampled_rows(piece)) sample.append_row(set, row);
    }
  };
  input.visit_batches("sampling splitters", sample_batch,
                      [&](const PieceLocation& piece) { return !list_sampled_rows(piece).empty(); });
  return choose_splitters(shard, sample, order, bucket_count);
}

/// One rank's range of the internal automaton, with states and targets in the user's numbering.
struct SortedRange {
  StateId first_state = 0;
  std::vector<PackedRowSet> pieces;  ///< None crosses a chunk boundary.
};

/// Collective.
SortedRange sort_input(const Context& context, const PieceRange& input, const RowOrder& order) {
  const Shard& shard = context.shard;
  const Splitters splitters = sample_splitters(context, input, order);
  RowSetCodec codec(shard.shape, shard.profile.compresses_segments);
  RowShuffle shuffle(shard);
  input.visit_batches("shuffling rows", [&](std::span<const Piece> pieces) {
    shuffle.add_pieces(pieces, splitters);
    shuffle.exchange_rows();
  });

  const std::vector<Summary> row_counts = exchange_summaries(shard.communicator, {shuffle.get_row_count()});
  SortedRange range{static_cast<StateId>(sum_summaries(std::span(row_counts).first(shard.rank), 0))};
  const std::size_t chunk_size = codec.get_max_row_count();
  StateId state = range.first_state;
  const auto report_step = [&] {
    shard.report_step({"sorting rows", state - range.first_state, shuffle.get_row_count()});
  };
  report_step();
  shuffle.sort_buckets(order, [&](const RowSet& set, std::span<const std::uint32_t> indexes) {
    while (!indexes.empty()) {
      const std::size_t row_count = std::min(indexes.size(), chunk_size - state % chunk_size);
      range.pieces.push_back(codec.pack_piece(set, indexes.first(row_count)));
      indexes = indexes.subspan(row_count);
      state += row_count;
    }
    report_step();
  });
  return range;
}

/// Collective. Enters the states of `range` in `internal_states`, and starts to store the inverse.
void record_permutation(const SortedRange& range, StateMapping& internal_states, DatasetWriter& writer) {
  Buffer<StateId> user_states;
  for (const PackedRowSet& piece : range.pieces) {
    writer.add_piece(range.first_state + user_states.size(), piece.states.size(),
                     encode_records(piece.states));
    user_states.append(piece.states);
  }
  writer.flush_segment();
  internal_states.lower_values(user_states, list_numbers(range.first_state, user_states.size()));
}

/// Collective. Stores the rows of `range`, with their targets in the numbering `internal_states` unless that
/// is null.
InternalInput store_rows(const Context& context, SortedRange range, const StateMapping* internal_states) {
  const Shard& shard = context.shard;
  const std::size_t batch_count =
      shard.shape.state_count / (shard.rank_count * context.get_packed_row_count()) + 1;
  InternalInput internal{{shard.shape}};
  DatasetWriter writer(shard.store, Retention::kScratch);
  Buffer<std::uint32_t> table;
  std::span<PackedRowSet> remaining = range.pieces;
  for (std::size_t batch = 0, state = range.first_state; batch < batch_count; ++batch) {
    shard.report_step({"renumbering rows", batch, batch_count});
    const std::span<PackedRowSet> pieces = remaining.first(remaining.size() / (batch_count - batch));
    remaining = remaining.subspan(pieces.size());
    std::vector<std::span<StateId>> targets;
    if (batch == 0) targets.emplace_back(&internal.automaton.shape.start_state, 1);
    for (PackedRowSet& piece : pieces) targets.emplace_back(piece.rows.patch_targets);
    if (internal_states != nullptr) map_arrays(*internal_states, targets);
    for (PackedRowSet& piece : pieces) {
      const PackedRows rows = std::exchange(piece, {}).rows;
      unpack_table(rows, table);
      internal.checksum += checksum_table(state, rows.symbol_count, table);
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
  const std::optional<RowOrder> order = choose_order(shard, pieces, is_permuted, mode);
  if (!order && !is_permuted) return std::nullopt;

  SortedRange range = sort_input(context, pieces, order.value_or(RowOrder()));
  if (!order) return store_rows(context, std::move(range), nullptr);
  StateMapping internal_states(shard, shard.shape, context.batch_state_count);
  DatasetWriter writer(shard.store, Retention::kScratch);
  record_permutation(range, internal_states, writer);
  InternalInput internal = store_rows(context, std::move(range), &internal_states);
  collect_segments(shard, writer, internal.user_states.emplace());
  return internal;
}

}  // namespace dfamin::renumber
