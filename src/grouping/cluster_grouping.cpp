#include "grouping/cluster_grouping.h"

#include <cmath>

#include "grouping/record_shuffle.h"
#include "grouping/row_writer.h"

namespace dfamin {
namespace grouping {
namespace {

/// Larger tables touch more fresh memory, and smaller ones take more exchanges and compress worse.
constexpr std::uint64_t kPreferredTableBytes = 128 << 20;
/// Rows with more entries are probably scattered. The writer sorts them within a table, which should be
/// large.
constexpr double kMaxOrderedEntriesPerRow = 5;
/// A cell, and its count of repetitions or its sorted copy.
constexpr double kTableBytesPerCell = 8;
/// An element of the table's hash map, its request and its reply.
constexpr double kTableBytesPerEntry = 80;

/// Returns the number of rows in a table. A piece is decoded for each table that it overlaps, so the tables
/// of shuffled records, like those of scattered rows, grow as far as the memory allows.
std::uint64_t choose_table_size(const Context& context, const StateNumbering& numbering,
                                std::span<const StoredPiece> pieces) {
  const auto row_count = static_cast<double>(std::max<std::size_t>(numbering.get_ids().size(), 1));
  double record_count = 1;
  double entry_count = 0;
  double spanned_row_sum = 0;
  for (const StoredPiece& piece : pieces) {
    const IdIndex& index = numbering.get_row_index();
    record_count += piece.header.record_count;
    entry_count += piece.header.entry_count;
    spanned_row_sum +=
        static_cast<double>(piece.header.record_count) *
        (index.find_index(piece.header.last_source) - index.find_index(piece.header.first_source));
  }
  const double row_bytes =
      context.shape.symbol_count * kTableBytesPerCell +
      std::min<double>(entry_count / row_count, context.shape.symbol_count) * kTableBytesPerEntry;
  const auto count_rows = [&](std::uint64_t bytes) { return static_cast<double>(bytes) / row_bytes; };
  const double preferred_size = entry_count > kMaxOrderedEntriesPerRow * row_count
                                    ? row_count
                                    : count_rows(std::min(context.batch_bytes, kPreferredTableBytes));
  const double max_size = std::min(count_rows(std::max(context.batch_bytes, context.memory.budget_bytes / 2)),
                                   double{UINT32_MAX - 1} / context.shape.symbol_count);
  const double size = std::min(std::max(preferred_size, 2 * spanned_row_sum / record_count), max_size);
  // Equal tables, so that the last one is not tiny.
  return static_cast<std::uint64_t>(std::ceil(row_count / std::ceil(row_count / std::max(size, 1.0))));
}

Bytes encode_error(const TransitionError& error) {
  ByteWriter writer;
  writer.write_value(error.get_source_id());
  writer.write_value(error.get_symbol());
  writer.write_array(std::string_view(error.what()));
  return writer.take_bytes();
}

/// Collective. Throws the encoded `error` of the lowest rank that has one.
[[noreturn]] void reject_input(const Context& context, Bytes error) {
  Bytes message;
  for (Bytes& candidate : context.communicator.gather_bytes(std::move(error))) {
    if (message.empty()) message = std::move(candidate);
  }
  message = context.communicator.broadcast_bytes(std::move(message));
  ByteReader reader(message);
  throw TransitionError{reader.read_value<UserId>(), reader.read_value<std::uint32_t>(),
                        reader.read_array<std::string>()};
}

/// Collective. Stores the rows as those of `shape`, and then sets its `start_state` and its `state_count`.
StoredRows store_rows(const Context& context, const StateNumbering& numbering, const RowLabels& labels,
                      std::span<const StoredPiece> pieces, Shape& shape) {
  enum Counter : std::uint8_t { kRemainingRows, kErrors, kIncompleteTables };
  const std::uint64_t row_count = numbering.get_ids().size();
  const std::uint64_t table_size = choose_table_size(context, numbering, pieces);
  RowWriter writer(context, numbering, labels, shape);
  RowTable table(context, numbering);
  bool has_dead_state = false;
  for (StateRange rows;;) {
    rows = {rows.get_end_state(), std::min(table_size, row_count - rows.get_end_state())};
    context.report_step({"building rows", rows.first_state, row_count});
    Bytes error;
    try {
      table.fill_rows(rows, pieces);
    } catch (const TransitionError& exception) {
      error = encode_error(exception);
    }
    Summary counters{row_count - rows.get_end_state(), error.size(),
                     table.has_missing_transition() ? 1U : 0U};
    Buffer<StateNumber> states = numbering.fetch_states(table.get_targets(), counters);
    if (counters[kErrors] != 0) reject_input(context, std::move(error));
    has_dead_state |= counters[kIncompleteTables] != 0;
    // The placeholder is the start ID.
    shape.start_state = std::exchange(states[RowTable::kMissing], numbering.get_id_count());
    if (rows.row_count > 0) writer.add_rows(rows, table, states);
    if (counters[kRemainingRows] == 0) break;
  }
  if (has_dead_state && context.rank + 1 == context.rank_count) writer.add_dead_state();
  shape.state_count = numbering.get_id_count() + (has_dead_state ? 1 : 0);
  return writer.finish_rows();
}

bool have_equal_layouts(const Shape& left, const Shape& right) {
  return get_chunk_bits(left) == get_chunk_bits(right) &&
         get_id_width(left.state_count) == get_id_width(right.state_count);
}

GroupedInput group_records(const Context& context, const Dataset& segments) {
  const Buffer<RemotePiece> remote_pieces = read_piece_headers(context, segments);
  const IdRanges ranges(context, remote_pieces);
  std::vector<StoredPiece> pieces = shuffle_records(context, ranges, remote_pieces);
  const StateNumbering numbering(context, ranges, pieces);
  const auto matches = std::partition(pieces.begin(), pieces.end(),
                                      [](const StoredPiece& piece) { return piece.header.has_matches == 0; });
  RowLabels labels = assign_labels(context, numbering, {matches, pieces.end()});
  pieces.erase(matches, pieces.end());

  // Only the rows show whether there is a dead state. A wrong guess rarely changes their layout.
  const Shape guess{numbering.get_id_count() + (context.shape.allows_missing_transitions ? 1 : 0),
                    context.shape.symbol_count};
  Shape shape = guess;
  StoredRows stored = store_rows(context, numbering, labels, pieces, shape);
  if (!have_equal_layouts(guess, shape)) stored = store_rows(context, numbering, labels, pieces, shape);
  stored.statistics.shape = shape;
  return {{{shape, std::move(stored.rows)}, stored.checksum},
          {numbering.get_id_count(), labels.label_count, numbering.store_ids(), std::move(labels.label_table),
           std::move(stored.repetitions)},
          stored.statistics};
}

}  // namespace
}  // namespace grouping

GroupedInput group_stored_shards(const RankEnvironment& environment, const StoredShards& shards,
                                 std::uint64_t batch_bytes) {
  return grouping::group_records({environment, shards.shape, batch_bytes}, shards.segments);
}

}  // namespace dfamin
