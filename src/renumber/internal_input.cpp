#include "renumber/internal_input.h"

#include "base/record_codec.h"
#include "renumber/order_choice.h"
#include "renumber/row_shuffle.h"
#include "renumber/splitter_sample.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
namespace {

/// One rank's range of the internal automaton, with states and targets in the user's numbering.
struct SortedRange {
  StateId first_state = 0;
  std::size_t max_row_count = 0;  ///< Of any rank.
  PieceQueue pieces;              ///< Of encode_rows. None crosses a chunk boundary.
  std::vector<Buffer<StateId>> piece_states;
};

/// Collective.
SortedRange sort_input(const Context& context, const PieceRange& input, const RowOrder& order,
                       SplitterSample&& sample, QueueSpace& space) {
  const Shard& shard = context.shard;
  const std::size_t rank_bucket_count = sample.get_rank_bucket_count();
  const Splitters splitters = std::move(sample).choose_splitters(order);
  RowSetCodec codec(shard.shape, shard.profile.compresses_segments);
  Buffer<Rank> bucket_ranks;
  for (std::size_t bucket = 0; bucket < splitters.get_bucket_count(); ++bucket)
    bucket_ranks.push_back(narrow_cast(bucket / rank_bucket_count));
  RowShuffle shuffle(shard, std::move(bucket_ranks));
  input.visit_batches("shuffling rows", [&](std::span<const Piece> pieces) {
    shuffle.add_pieces(pieces, splitters);
    shuffle.exchange_rows();
  });

  const std::vector<Summary> row_counts = exchange_summaries(shard.communicator, {shuffle.get_row_count()});
  SortedRange range{static_cast<StateId>(sum_summaries(std::span(row_counts).first(shard.rank), 0)),
                    std::ranges::max(row_counts)[0], PieceQueue(space)};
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
  internal_states.lower_values(user_states, list_states(range.first_state, user_states.size()),
                               range.max_row_count);
  internal_states.synchronize_ranks();
}

/// Collective. Starts to store the rows of `range`, with their targets in the numbering `internal_states`
/// unless that is null. The result has no datasets.
InternalInput write_rows(const Context& context, SortedRange range, const StateMapping* internal_states,
                         DatasetWriter& writer) {
  const Shard& shard = context.shard;
  const std::size_t row_count = range.pieces.get_row_count();
  InternalInput internal{{shard.shape}};
  StateId start_state = shard.shape.start_state;
  if (internal_states != nullptr) internal_states->map_states({&start_state, 1});
  internal.automaton.shape.start_state = start_state;
  for (std::size_t state = range.first_state; range.pieces.get_row_count() != 0;) {
    shard.report_step({"renumbering rows", state - range.first_state, row_count});
    std::vector<PackedRows> pieces;
    std::vector<std::span<StateId>> targets;
    for (std::size_t count = 0; count < context.batch_state_count && range.pieces.get_row_count() != 0;
         count += pieces.back().get_row_count() + pieces.back().patch_targets.size())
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
  // This also ends the lookups in `internal_states`.
  internal.checksum = sum_summaries(exchange_summaries(shard.communicator, {internal.checksum}), 0);
  return internal;
}

}  // namespace

std::optional<InternalInput> store_internal_input(const Context& context, const StoredAutomaton& input,
                                                  bool is_permuted, RenumberingMode mode) {
  const Shard& shard = context.shard;
  shard.report_step({"reading rows"});
  const PieceRange pieces(shard, input, context.batch_row_count);
  SplitterSample sample(context, pieces);
  const std::optional<RowOrder> order =
      choose_order(context, pieces, is_permuted, mode,
                   [&](const Piece& piece, const RowSet& set) { sample.add_piece(piece, set); });
  if (!order && !is_permuted) return std::nullopt;
  if (!is_permuted || mode == RenumberingMode::kNever) sample.read_pieces(is_permuted);

  QueueSpace space(shard, /*budget_divisor=*/4);
  SortedRange range = sort_input(context, pieces, order.value_or(RowOrder()), std::move(sample), space);
  DatasetWriter row_writer(shard.store, Retention::kScratch);
  DatasetWriter permutation_writer(shard.store, Retention::kScratch);
  std::optional<StateMapping> internal_states;
  if (order)
    record_permutation(range, internal_states.emplace(shard, context.batch_state_count), permutation_writer);
  InternalInput internal =
      write_rows(context, std::move(range), order ? &*internal_states : nullptr, row_writer);
  Dataset user_states;
  collect_segments(shard, std::array{&row_writer, &permutation_writer},
                   std::array{&internal.automaton.rows, &user_states});
  if (order) internal.user_states = std::move(user_states);
  return internal;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
