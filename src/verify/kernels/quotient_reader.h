#pragma once

#include <optional>

#include "shard/piece_tasks.h"
#include "shard/range_reader.h"
#include "verify/kernels/memory_plan.h"
#include "verify/kernels/output_layout.h"
#include "verify/verify.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Locates the output rows and the columns of the minimality certificate together, and reads those columns
/// ahead of their checks.
class QuotientReader {
 public:
  /// Collective. Checks that the pieces of each dataset cover this rank's states exactly. Requires that
  /// `state_map` has passed check_numbering.
  QuotientReader(const Shard& shard, const OutputLayout& layout, const VerificationTask& task,
                 std::span<const StateId> state_map);

  /// Returns the output rows of a non-empty `range` of OutputLayout::get_ranges.
  TaskPiece get_output_piece(const Chunk& range) const { return output_pieces_.at(range.first_state); }

  /// Keeps the decoded rows of an output piece for later sweeps, if it is this rank's and memory is ample.
  void retain_rows(const TaskPiece& piece);

  /// Ends the use of get_output_piece.
  void release_output_pieces() { output_pieces_.clear(); }

  /// Starts to read the columns in the background, unless that has happened.
  void start_reads();

  /// Calls `visit(range, records)` with a record per output state, for each non-empty local range. If
  /// `dataset` is indexed by input state, that is the record of the representative. Requires the order of
  /// use: the lineage, the passes of the traces, the jumps.
  template <Serializable Record>
  void visit_records(const Dataset& dataset, auto visit) {
    const Column& column = take_column(dataset);
    auto piece = column.pieces.begin();
    Buffer<Record> records;
    for (std::size_t chunk = 0; chunk < shard_.chunks.size(); ++chunk) {
      const Chunk& range = layout_.get_ranges()[chunk];
      const StateCount stored_count = (column.is_by_input_state ? shard_.chunks[chunk] : range).state_count;
      for (records.clear(); records.size() < stored_count; ++piece) {
        records.append(decode_column_piece(*piece, reader_->read_next().bytes, sizeof(Record))
                           .template reinterpret_as<Record>());
      }
      for (RowOffset row = 0; column.is_by_input_state && row < range.state_count; ++row)
        records[row] = records[representative_offsets_[range.first_index + row]];
      if (range.state_count != 0) visit(range, std::span<const Record>(records).first(range.state_count));
    }
  }

 private:
  struct Column {
    const Dataset* dataset;
    bool is_by_input_state;
    std::vector<PieceLocation> pieces;
  };

  const Column& take_column(const Dataset& dataset);

  const Shard& shard_;
  const OutputLayout& layout_;
  std::size_t batch_bytes_;
  MemoryPlan memory_;                               ///< Less what retain_rows has used.
  Buffer<std::uint16_t> representative_offsets_;    ///< In its chunk, for each local output state.
  std::map<StateNumber, TaskPiece> output_pieces_;  ///< By first state.
  std::vector<Column> columns_;
  std::size_t next_column_ = 0;
  std::optional<RangeReader> reader_;  ///< Of the pieces of all `columns_`.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
