#pragma once

#include <optional>

#include "automaton/digest_formula.h"
#include "automaton/output_windows.h"
#include "automaton/part_sink.h"
#include "base/ordered_pipeline.h"
#include "rows/row_set.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Turns the permuted pieces of an output into the rows of a `range`, in order. Not thread-safe.
class WindowAssembler {
 public:
  /// Has the parameters of PartSink::add_rows.
  using RowConsumer = std::function<void(StateNumber row_count, BasicRowProducer<StateId> produce)>;

  WindowAssembler(const Shape& shape, StateRange range, unsigned thread_count, RowConsumer consume,
                  DigestFormula formula = DigestFormula::kCurrent);

  /// Takes the pieces of OutputWindows::extend_range(`range`) in order. The last piece of a window passes its
  /// rows to `consume`, in chunks that do not depend on the windows. Throws CorruptDataError. Only a digest
  /// shows that no state occurs in place of another.
  void add_piece(const Piece& piece);

  /// Returns digest_rows of the rows of the finished windows that are outside of `range`.
  std::uint64_t get_skipped_digest() const { return skipped_digest_; }

 private:
  Shape shape_;
  StateRange range_;
  RowConsumer consume_;
  DigestFormula formula_;
  std::optional<OutputWindows> windows_;  ///< Of the first piece.
  DenseRows rows_;                        ///< Of the states of the current window that are in `range_`.
  DenseRows chunk_;                       ///< Rows that wait for those of the next window.
  std::uint64_t skipped_digest_ = 0;
  OrderedPipeline<std::optional<RowSetCodec>, std::uint64_t> pipeline_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
