#pragma once

#include "automaton/input_segment.h"
#include "engine/resources.h"
#include "grouping/label_numbering.h"
#include "grouping/row_table.h"

namespace dfamin::grouping {

struct StoredRows {
  Dataset rows;         ///< On rank 0.
  Dataset repetitions;  ///< Likewise.
  std::uint64_t checksum = 0;
  InputStatistics statistics;
};

/// Stores rows as an uploader stores parts, so that the engine cannot tell the two apart.
class RowWriter {
 public:
  RowWriter(const Context& context, const StateNumbering& numbering, const RowLabels& labels,
            const Shape& shape)
      : context_(context), numbering_(numbering), labels_(labels), statistics_{shape} {}

  /// `table` has `rows`, and `states` the state for each value of its cells.
  void add_rows(StateRange rows, const RowTable& table, std::span<const StateNumber> states);
  void add_dead_state();

  /// Collective. Waits until all rows are durable.
  StoredRows finish_rows();

 private:
  void add_part(Part part, const std::function<void(const Piece&)>& visit);
  void add_repetitions(const Piece& piece, StateRange rows, std::span<const std::uint32_t> counts);

  const Context& context_;
  const StateNumbering& numbering_;
  const RowLabels& labels_;
  InputStatistics statistics_;
  std::uint64_t checksum_ = 0;
  Dataset segments_;
  std::vector<std::future<SegmentRef>> writes_;  ///< One for each of `segments_`.
  DatasetWriter repetition_writer_{context_.store, Retention::kScratch};
};

}  // namespace dfamin::grouping
