// Sweeps over stored rows, in bounded memory.
#pragma once

#include <absl/functional/function_ref.h>

#include "verify/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

struct RowPiece {
  /// Returns this piece's elements of an array that has one per patch of the batch.
  template <typename Values>
  auto select_patches(Values& values) const {
    return std::span(values).subspan(first_patch, rows.patch_targets.size());
  }

  /// Sets `replies` to those for this piece's patches. `gather` is a result of CheckedLookup::query_states.
  void gather_patches(const auto& gather, auto& replies) const {
    gather(first_patch, rows.patch_targets.size(), replies);
  }

  /// Returns this piece's elements of a column that has one per state of the task.
  template <typename Value>
  std::span<const Value> select_rows(std::size_t column) const {
    return task.get_column<Value>(column).subspan(first_state - task.first_state, rows.get_row_count());
  }

  const PieceTask& task;
  StateId first_state;
  const PackedRows& rows;
  std::size_t first_patch = 0;  ///< The index of its first patch in the batch.
};

/// Decoded pieces whose targets are looked up together. They may be those of another rank.
struct RowBatch {
  std::span<const RowPiece> pieces;
  StateList targets;  ///< Of the patches of all `pieces`.
};

/// The columns of a task of the input sweep. Its pieces are those of one input chunk, followed by the output
/// piece of that chunk, if there is one. A task of any other sweep has one output piece.
enum InputColumn : std::uint8_t {
  kOutputRangeColumn,  ///< The chunk's element of OutputLayout::get_ranges.
  kStateMapColumn,
  kSearchDepthColumn,  ///< Empty if no depths are stored.
  kMemberCountColumn,  ///< The number of distant members of each output state.
};

/// A sweep advances through ascending ranges of states, which are the same on all ranks. The ranks wait for
/// each other only between ranges, where progress can be saved.
struct RowSweep {
  std::uint32_t check;  ///< It starts at the position of this check.
  std::size_t batch_bytes;
  std::vector<PieceTask> tasks;
  /// Must not call a collective operation.
  std::function<void(const RowBatch&)> check_batch;
  /// Collective, with the end of each range. That of the last is kNoState.
  std::function<void(StateId)> finish_range;
  std::function<bool()> has_room_for_theft = [] { return true; };  ///< See TaskProcessor.
};

/// Collective: one exchange before each range, and one after it.
void sweep_rows(const Context& context, RowSweep sweep);

/// A check of the certificate against the output rows.
class OutputCheck {
 public:
  explicit OutputCheck(std::uint32_t number) : number_(number) {}
  virtual ~OutputCheck() = default;

  /// Also the index of its first column in a task. Only the last check has several.
  std::uint32_t get_number() const { return number_; }

  /// Returns whether the check needs the rows of `range`. It may get them anyway.
  virtual bool add_columns(const Chunk& range, PieceTask& task) const = 0;
  /// Returns tasks for this check alone, each with the output piece of any rank. Only the last check has
  /// some.
  virtual std::vector<PieceTask> make_extra_tasks() const { return {}; }
  /// See TaskProcessor. Only the last check keeps anything of its tasks.
  virtual bool has_room_for_theft() const { return true; }
  /// Must not call a collective operation.
  virtual void check_batch(const RowBatch& batch) = 0;
  /// Collective. Returns whether a later run can resume the check at `end_state`.
  virtual bool prepare_save(const Totals& /*totals*/, StateId /*end_state*/) { return true; }
  /// `totals` are those of all ranks, after the sweep.
  virtual void check_totals(const Totals& totals) const = 0;

 private:
  std::uint32_t number_;
};

/// Runs checks in as few sweeps as memory allows. The checks of one sweep share its exchanges, its decoded
/// rows and the plan of its lookups.
class OutputSweeps {
 public:
  explicit OutputSweeps(const Context& context);

  /// Collective. May run and destroy the earlier checks before it constructs this one. `number` ascends.
  template <typename Check>
  void add_check(std::uint32_t number, auto&... arguments) {
    if (!can_join_sweep(number)) run_checks();
    checks_.push_back(std::make_unique<Check>(context_, number, arguments...));
  }

  /// Collective. Requires a check that has not run. Returns the totals of all ranks.
  Totals run_checks();

 private:
  bool can_join_sweep(std::uint32_t number) const;

  const Context& context_;
  bool shares_sweeps_;
  std::vector<std::unique_ptr<OutputCheck>> checks_;
};

/// Collective. Calls `visit`, on any rank, with the output piece of each chunk that starts below `end_state`.
void visit_output_pieces(const Context& context, StateId end_state,
                         absl::FunctionRef<void(const TaskPiece&)> visit);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
