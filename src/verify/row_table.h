#pragma once

#include "verify/state_array.h"

namespace dfamin::verify {

struct RowView {
  Label label;
  std::span<const StateId> targets;
};

inline RowView view_row(const DenseRows& rows, std::size_t row) {
  return {rows.labels[row], rows.get_row(row)};
}

/// Each row is that of `output_state`, or that of one of its members with the targets mapped.
void check_equal_rows(StateId output_state, RowView left, RowView right);

/// Checks that all rows that are added to one slot are equal: the first stays there, and later ones are
/// compared with it. So the ranks that share a table add rows in any order, without an exchange.
class RowTable {
 public:
  struct Addition {
    StateId output_state;
    StateId slot;
    Label label;
    const StateId* targets;
  };

  RowTable() = default;

  /// Collective. Provides `slot_count` slots for this rank. If Context::is_shared, all ranks can use them
  /// after the next exchange.
  RowTable(const Context& context, StateId slot_count);

  StateId get_first_slot() const { return first_slot_; }

  void add_rows(std::span<const Addition> additions);

 private:
  enum class Status : std::uint32_t { kEmpty, kFilling, kFull };

  struct Header {
    Status status;
    Label label;
  };

  static void add_row(StateId output_state, RowView row, Header& header, StateId* targets);

  std::size_t symbol_count_ = 0;
  StateId first_slot_ = 0;
  StateArray<Header> headers_;
  StateArray<StateId> targets_;
};

}  // namespace dfamin::verify
