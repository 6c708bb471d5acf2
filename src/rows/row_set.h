// Rows of arbitrary states, and their stored form.
//
// Rows compress only next to similar ones. If the numbering scatters those, a dataset has *permuted* pieces,
// which list the state of each row. The `first_state` of such a piece is only its position in the dataset.
#pragma once

#include "automaton/dataset.h"
#include "automaton/piece_form.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct PackedRowSet {
  Buffer<StateId> states;
  PackedRows rows;
  std::uint32_t window_count = 1;  ///< Of the dataset. See automaton/output_windows.h.
};

struct RowSet {
  explicit RowSet(std::uint32_t symbol_count = 0) : rows{symbol_count} {}

  std::size_t get_row_count() const { return states.size(); }
  Buffer<StateId> copy_table() const { return rows.copy_table(0, get_row_count()); }
  void reserve_rows(std::size_t row_count);
  void append_row(const RowSet& source, std::size_t row);
  void append_rows(std::span<const StateId> new_states, const DenseRows& new_rows);
  void append_rows(const RowSet& source) { append_rows(source.states, source.rows); }
  void append_rows(const PackedRowSet& source);
  // Both keep the memory.
  void truncate_rows(std::size_t row_count);
  void clear_rows() { truncate_rows(0); }

  Buffer<StateId> states;
  DenseRows rows;
};

/// Offsets of rows in a RowSet.
using RowIndexes = Buffer<std::uint32_t>;

/// Returns `first`, `first` + 1, and so on.
Buffer<StateId> list_states(StateNumber first, std::size_t count);
/// Returns 0, 1, and so on.
Buffer<std::uint32_t> list_indexes(std::size_t count);

/// `compress` is as in encode_rows.
Bytes encode_permuted_piece(const PackedRowSet& packed, bool compress);

/// Converts between the forms of the rows of one automaton. Each result is valid until the next call.
class RowSetCodec {
 public:
  /// `compress` and `window_count` apply to the pieces that it packs.
  explicit RowSetCodec(const Shape& shape, bool compress = true, std::uint32_t window_count = 1)
      : shape_(shape), compress_(compress), window_count_(window_count) {}

  /// For pieces that have passed decode_piece before, or that a codec has packed. See decode_validated_rows.
  static RowSetCodec make_trusting(const Shape& shape) {
    RowSetCodec codec(shape);
    codec.validates_patches_ = false;
    return codec;
  }

  /// The most `indexes` that one call accepts.
  std::size_t get_max_row_count() const { return std::size_t{1} << get_chunk_bits(shape_); }

  /// Cuts `indexes` into the fewest pieces, of about equal size.
  std::vector<std::span<const std::uint32_t>> split_into_pieces(std::span<const std::uint32_t> indexes) const;

  const PackedRowSet& pack_piece(const RowSet& set, std::span<const std::uint32_t> indexes);
  Bytes encode_piece(const RowSet& set, std::span<const std::uint32_t> indexes) {
    return encode_permuted_piece(pack_piece(set, indexes), compress_);
  }

  /// Both accept a permuted piece or one of encode_rows. They throw CorruptDataError unless it is valid, has
  /// its `row_count`, and has only states and targets below `state_count`.
  const PackedRowSet& decode_piece(const Piece& piece);
  const RowSet& unpack_piece(const Piece& piece) { return unpack_piece(decode_piece(piece)); }

  const RowSet& unpack_piece(const PackedRowSet& packed);

 private:
  Shape shape_;
  bool compress_;
  std::uint32_t window_count_;
  bool validates_patches_ = true;
  PackedRowSet packed_;
  RowSet dense_;
};

/// Copies each row of `set` to the offset of its state in the arrays of a whole automaton.
void scatter_rows(const RowSet& set, std::span<Label> labels, std::span<StateId> targets);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
