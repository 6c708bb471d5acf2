// A permuted piece is its form byte, its window count, its states, and its rows as encode_rows writes them.
#include "rows/row_set.h"

#include <fmt/core.h>

#include <numeric>

#include "automaton/state_column.h"
#include "base/record_codec.h"
#include "rows/row_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// With 32 bits a state if those suffice, so that both ID widths decode the pieces of a small automaton.
Bytes encode_states(std::span<const StateId> states) {
  if (kWordsPerId > 1 && !states.empty() && !has_32_bit_states(std::ranges::max(states) + 1))
    return encode_records(states, RecordCoding::kStable);
  Buffer<std::uint32_t> storage;
  return encode_records(view_as_indexes(states, storage), RecordCoding::kStable);
}

/// Returns the window count.
std::uint32_t read_header(ByteReader& reader) {
  reader.read_value<PieceForm>();
  return reader.read_value<std::uint32_t>();
}

void require_below(const Piece& piece, std::string_view name, std::span<const StateId> values,
                   std::size_t limit) {
  StateId maximum = 0;
  for (const StateId value : values) maximum = std::max(maximum, value);
  if (maximum >= limit) {
    throw CorruptDataError(fmt::format("piece at state {} has the {} {}, expected less than {}",
                                       piece.first_state, name, maximum, limit));
  }
}

}  // namespace

void RowSet::reserve_rows(std::size_t row_count) {
  states.reserve(row_count);
  rows.labels.reserve(row_count);
  rows.targets.reserve(row_count * rows.symbol_count + kRowPadding);
}

void RowSet::append_row(const RowSet& source, std::size_t row) {
  states.push_back(source.states[row]);
  rows.labels.push_back(source.rows.labels[row]);
  rows.targets.append(source.rows.get_row(row));
}

void RowSet::append_rows(std::span<const StateId> new_states, const DenseRows& new_rows) {
  states.append(new_states);
  rows.labels.append(new_rows.labels);
  rows.targets.append(new_rows.targets);
}

void RowSet::append_rows(const PackedRowSet& source) {
  states.append(source.states);
  append_unpacked_rows(source.rows, source.rows.patch_targets, rows);
}

void RowSet::truncate_rows(std::size_t row_count) {
  states.resize(row_count);
  rows.resize_rows(row_count, rows.symbol_count);
}

Buffer<StateId> list_states(StateNumber first, std::size_t count) {
  Buffer<StateId> states(count);
  std::iota(states.begin(), states.end(), to_id(first));
  return states;
}

Buffer<std::uint32_t> list_indexes(std::size_t count) {
  Buffer<std::uint32_t> indexes(count);
  std::iota(indexes.begin(), indexes.end(), 0U);
  return indexes;
}

Bytes encode_permuted_piece(const PackedRowSet& packed, bool compress) {
  ByteWriter writer;
  writer.write_value(PieceForm::kPermuted);
  writer.write_value(packed.window_count);
  writer.write_array(encode_states(packed.states));
  encode_rows(packed.rows, compress, writer, /*has_scattered_targets=*/true);
  return writer.take_bytes();
}

std::vector<std::span<const std::uint32_t>> RowSetCodec::split_into_pieces(
    std::span<const std::uint32_t> indexes) const {
  std::vector<std::span<const std::uint32_t>> pieces;
  for (std::size_t count = (indexes.size() + get_max_row_count() - 1) / get_max_row_count(); count > 0;
       --count) {
    pieces.push_back(indexes.first(indexes.size() / count));
    indexes = indexes.subspan(pieces.back().size());
  }
  return pieces;
}

const PackedRowSet& RowSetCodec::pack_piece(const RowSet& set, std::span<const std::uint32_t> indexes) {
  packed_.states.resize(indexes.size());
  std::ranges::transform(indexes, packed_.states.begin(), [&](std::uint32_t row) { return set.states[row]; });
  packed_.window_count = window_count_;
  pack_rows(set.rows, indexes, packed_.rows, compress_);
  return packed_;
}

const PackedRowSet& RowSetCodec::decode_piece(const Piece& piece) {
  ByteReader reader(piece.encoded.bytes);
  const bool is_permuted = is_permuted_piece(piece.encoded.bytes);
  packed_.window_count = is_permuted ? read_header(reader) : 1;
  if (is_permuted) {
    const ByteSpan states = reader.read_bytes(reader.read_value<std::uint64_t>());
    packed_.states = convert_state_column<StateId>(decode_records(states, piece.row_count * sizeof(StateId)),
                                                   piece.row_count);
  }
  (validates_patches_ ? decode_rows : decode_validated_rows)(reader.get_remaining(), shape_.symbol_count,
                                                             packed_.rows);
  if (!is_permuted) packed_.states = list_states(piece.first_state, packed_.rows.get_row_count());
  if (packed_.states.size() != piece.row_count || packed_.rows.get_row_count() != piece.row_count) {
    throw CorruptDataError(
        fmt::format("piece at state {} does not have {} rows", piece.first_state, piece.row_count));
  }
  require_below(piece, "state", packed_.states, shape_.state_count);
  require_below(piece, "target", packed_.rows.patch_targets, shape_.state_count);
  return packed_;
}

const RowSet& RowSetCodec::unpack_piece(const PackedRowSet& packed) {
  dense_.states = packed.states;
  unpack_rows(packed.rows, dense_.rows);
  return dense_;
}

void scatter_rows(const RowSet& set, std::span<Label> labels, std::span<StateId> targets) {
  for (std::size_t row = 0; row < set.get_row_count(); ++row) {
    const std::size_t state = set.states[row];
    labels[state] = set.rows.labels[row];
    std::ranges::copy(set.rows.get_row(row), &targets[state * set.rows.symbol_count]);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
