#include "rows/stored_automaton.h"

#include <fmt/core.h>

#include "automaton/table_memory.h"
#include "base/record_codec.h"
#include "rows/part_reader.h"
#include "rows/row_codec.h"
#include "rows/row_set.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

void require_row_count(std::size_t actual, std::size_t expected) {
  if (actual != expected) {
    throw CorruptDataError(fmt::format("dataset has {} rows before state {}", actual, expected));
  }
}

}  // namespace

Automaton load_parts(std::span<const Part> parts, const ReadOptions& options) {
  Automaton automaton{parts[0].shape, {.symbol_count = parts[0].shape.symbol_count}};
  reserve_table(automaton.rows, automaton.shape.state_count, parts[0].path);
  automaton.rows.resize_rows(automaton.shape.state_count, automaton.shape.symbol_count);
  const auto copy_piece = [&](const DenseRows& rows, PackedRows& /*scratch*/, const InputPiece& piece) {
    std::ranges::copy(rows.labels, &automaton.rows.labels[piece.range.first_state]);
    std::ranges::copy(rows.targets, automaton.rows.get_row(piece.range.first_state).data());
  };
  for (const Part& part : parts) read_part(part, options, copy_piece, [](const InputPiece& /*piece*/) {});
  return automaton;
}

StoredAutomaton store_automaton(SegmentStore& store, const Automaton& automaton) {
  const Shape& shape = automaton.shape;
  const std::size_t chunk_size = std::size_t{1} << get_chunk_bits(shape);
  DatasetWriter writer(store, Retention::kInput);
  PackedRows packed;
  for (std::size_t first = 0; first < shape.state_count; first += chunk_size) {
    const std::size_t row_count = std::min(chunk_size, shape.state_count - first);
    pack_rows(automaton.rows.copy_rows(first, row_count), packed);
    writer.add_piece(first, row_count, encode_rows(packed, store.is_remote()));
  }
  return {shape, writer.take_segments()};
}

Automaton load_automaton(SegmentStore& store, const StoredAutomaton& stored) {
  Automaton automaton{stored.shape};
  automaton.rows.resize_rows(stored.shape.state_count, stored.shape.symbol_count);
  RowSetCodec codec(stored.shape);
  std::size_t row_count = 0;
  visit_pieces(store, stored.rows, [&](const Piece& piece) {
    require_row_count(std::exchange(row_count, row_count + piece.row_count), piece.first_state);
    scatter_rows(codec.unpack_piece(piece), automaton.rows.labels, automaton.rows.targets);
  });
  require_row_count(row_count, stored.shape.state_count);
  return automaton;
}

Bytes load_column_bytes(SegmentStore& store, const Dataset& column, std::size_t record_size) {
  Bytes records;
  visit_pieces(store, column, [&](const Piece& piece) {
    require_row_count(records.size() / record_size, piece.first_state);
    records.append(decode_records(piece.encoded.bytes));
  });
  return records;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
