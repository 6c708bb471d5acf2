// In an output with permuted pieces, each row stays in the *window* of its state: a range of states.
// So a reader restores the order of the rows with the memory of one window.
#pragma once

#include <optional>

#include "automaton/digest_formula.h"
#include "automaton/part_writer.h"
#include "automaton/row_set.h"
#include "base/ordered_pipeline.h"

namespace dfamin {

/// Window i of n has the states of `--part i/n`.
class OutputWindows {
 public:
  /// Throws CorruptDataError if a window would be empty, or have over 1.5 GiB of targets.
  OutputWindows(const Shape& shape, std::uint32_t count);

  /// The fewer the windows, the more similar are the rows of each. There are at least 32. Up to four times
  /// the minimum serve to align them with `part_count` parts.
  static OutputWindows choose_windows(const Shape& shape, std::uint32_t part_count);

  std::uint32_t get_count() const { return count_; }
  std::uint32_t find_window(StateId state) const {
    return ((state + std::uint64_t{1}) * count_ - 1) / state_count_;
  }
  StateId get_first_state(std::uint64_t window) const { return window * state_count_ / count_; }

  /// Returns the states of all windows that overlap `range`.
  StateRange extend_range(StateRange range) const;

  /// Throws CorruptDataError unless `set` has this window count, and one window has all its states and
  /// positions.
  void require_single_window(StateId first_position, const PackedRowSet& set) const;

 private:
  StateId state_count_;
  std::uint32_t count_;
};

/// Turns the permuted pieces of an output into the rows of a `range`, in order. Not thread-safe.
class WindowAssembler {
 public:
  /// Has the parameters of PartWriter::add_rows.
  using RowConsumer = std::function<void(StateId row_count, PartWriter::RowProducer produce)>;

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

}  // namespace dfamin
