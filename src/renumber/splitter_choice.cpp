#include "renumber/splitter_choice.h"

#include <cmath>

#include "net/wire_fields.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {
namespace {

/// Moves pieces from `queue` to a message until that has more than `min_bytes`.
Bytes take_message(PieceQueue& queue, std::size_t min_bytes) {
  Bytes message;
  while (queue.get_row_count() != 0 && message.size() <= min_bytes) {
    const Piece piece = queue.take_piece();
    append_varint(message, piece.row_count);
    append_sized_bytes(message, piece.encoded.bytes);
  }
  return message;
}

void append_message(ByteSpan message, PieceQueue& queue) {
  for (ByteReader reader(message); !reader.get_remaining().empty();) {
    const std::size_t row_count = read_varint(reader);
    queue.append_piece(row_count, read_sized_bytes(reader));
  }
}

std::size_t get_message_bytes(const Context& context) { return context.batch_state_count * sizeof(StateId); }

/// Returns count_distinct_targets of `sample`, for which it expands a range of the symbols at a time.
Buffer<StateId> count_sample_targets(const Context& context, const PieceQueue& sample) {
  const std::size_t symbol_count = context.shard.shape.symbol_count;
  const std::size_t range_size = context.get_sorted_row_count() * symbol_count / sample.get_row_count() + 1;
  Buffer<StateId> counts;
  while (counts.size() < symbol_count) {
    DenseRows columns;
    columns.resize_rows(sample.get_row_count(),
                        narrow_cast(std::min(range_size, symbol_count - counts.size())));
    StateId* target = columns.targets.data();
    sample.visit_rows(/*max_row_count=*/1, [&](const RowSet& set) {
      for (std::size_t row = 0; row < set.get_row_count(); ++row)
        target = std::copy_n(&set.rows.get_row(row)[counts.size()], columns.symbol_count, target);
    });
    counts.append(count_distinct_targets(columns));
  }
  return counts;
}

/// Collective. Returns the samples of each `group_size` consecutive ranks on the first of those.
PieceQueue gather_in_groups(const Context& context, PieceQueue sample, Rank group_size, QueueSpace& space) {
  const Shard& shard = context.shard;
  PieceQueue gathered(space);
  for (bool has_more = true; has_more;) {
    std::vector<Bytes> messages(shard.rank_count);
    messages[shard.rank / group_size * group_size] =
        take_message(sample, get_message_bytes(context) / group_size);
    const Delivery<std::byte> delivery = shard.communicator.exchange_bytes(
        std::move(messages), /*word_count=*/0, {.summary = {sample.get_row_count() == 0 ? 0U : 1U}});
    for (const Bytes& message : delivery.messages) append_message(message, gathered);
    has_more = sum_summaries(delivery.summaries, 0) != 0;
  }
  return gathered;
}

/// Returns the rows at the ascending `indexes` of the sorted `sample`.
PieceQueue select_sorted_rows(const Context& context, const PieceQueue& sample, const RowOrder& order,
                              std::span<const std::uint64_t> indexes, QueueSpace& space) {
  QueueBuilder builder(space);
  std::uint64_t first_index = 0;
  sort_queue(context, sample, order, [&](const RowSet& set, std::span<const std::uint32_t> rows) {
    for (; !indexes.empty() && indexes[0] < first_index + rows.size(); indexes = indexes.subspan(1))
      builder.append_row(set, rows[indexes[0] - first_index]);
    first_index += rows.size();
  });
  return std::move(builder).take_queue();
}

}  // namespace

PieceQueue gather_sample(const Context& context, PieceQueue sample, QueueSpace& space) {
  return gather_in_groups(context, std::move(sample), context.shard.rank_count, space);
}

PieceQueue thin_sample(const Context& context, PieceQueue sample, const RowOrder& order,
                       std::uint64_t spacing, QueueSpace& space) {
  if (spacing == 1) return sample;
  const auto group_size = static_cast<Rank>(std::sqrt(context.shard.rank_count));
  const PieceQueue rows = gather_in_groups(context, std::move(sample), group_size, space);
  Buffer<std::uint64_t> indexes;
  // Equal offsets would give all groups rows at the same quantiles.
  for (std::uint64_t index = mix_bits(context.shard.rank) % spacing; index < rows.get_row_count();
       index += spacing)
    indexes.push_back(index);
  return select_sorted_rows(context, rows, order, indexes, space);
}

RowOrder fit_order(const Context& context, const PieceQueue& sample) {
  const RowOrder order = context.shard.rank == 0
                             ? RowOrder::fit_target_counts(count_sample_targets(context, sample))
                             : RowOrder();
  return RowOrder(broadcast_records(context.shard.communicator, order.get_symbols()));
}

PieceQueue select_bounds(const Context& context, const PieceQueue& sample, const RowOrder& order,
                         std::span<const std::uint64_t> indexes, QueueSpace& space) {
  PieceQueue unsent = select_sorted_rows(context, sample, order, indexes, space);
  PieceQueue bounds(space);
  for (bool has_more = true; has_more;) {
    const Bytes message =
        context.shard.communicator.broadcast_bytes(take_message(unsent, get_message_bytes(context)));
    append_message(message, bounds);
    has_more = message.size() > get_message_bytes(context);
  }
  return bounds;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
