#pragma once

#include <optional>

#include "automaton/certificate.h"
#include "verify/kernels/output_layout.h"
#include "verify/kernels/piece_reader.h"

namespace dfamin::verify {

/// Locates the output rows and the columns of the minimality certificate together, and reads those columns
/// ahead of their checks.
class QuotientReader {
 public:
  /// Collective. Checks that the pieces of each dataset cover this rank's states exactly. Requires that
  /// `state_map` has passed check_numbering.
  QuotientReader(const Shard& shard, const OutputLayout& layout, const Quotient& quotient,
                 std::span<const StateId> state_map);

  std::vector<LocalPiece>& get_output_pieces() { return output_pieces_; }

  /// Starts to read the columns in the background, unless that has happened.
  void start_reads() {
    if (!reader_) reader_.emplace(shard_, column_pieces_);
  }

  /// Returns a record per local output state. If `dataset` is indexed by input state, that is the record of
  /// the representative. Requires the order of use: the passes of the traces, the lineage, the jumps.
  template <Serializable Record>
  Buffer<Record> read_records(const Dataset& dataset) {
    start_reads();
    const Column& column = columns_.at(next_column_++);
    if (column.dataset != &dataset)
      throw std::logic_error("dataset is not the next column of the certificate");
    Buffer<Record> records;
    records.reserve(representatives_.size());
    const LocalIndex* representative = representatives_.begin();
    for (const LocalPiece& piece :
         std::span(column_pieces_).subspan(column.first_piece, column.piece_count)) {
      const Buffer<Record> stored = reader_->read_records<Record>();
      if (!column.is_by_input_state) {
        records.append(stored);
        continue;
      }
      for (; representative != representatives_.end() && *representative < piece.first_index + stored.size();
           ++representative)
        records.push_back(stored[*representative - piece.first_index]);
    }
    return records;
  }

 private:
  struct Column {
    const Dataset* dataset;
    bool is_by_input_state;
    std::size_t first_piece;  ///< In `column_pieces_`.
    std::size_t piece_count;
  };

  const Shard& shard_;
  Buffer<LocalIndex> representatives_;  ///< Of each local output state.
  std::vector<LocalPiece> output_pieces_;
  std::vector<LocalPiece> column_pieces_;
  std::vector<Column> columns_;
  std::size_t next_column_ = 0;
  std::optional<PieceReader> reader_;  ///< Of `column_pieces_`.
};

}  // namespace dfamin::verify
