#include "verify/checks/equivalence.h"

#include "rows/row_digest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

void EquivalenceCheck::add_output_rows(const RowWindow<StateId>& window) {
  for (const WalkStep& step : window.steps) __builtin_prefetch(&member_counts_[step.row]);
  hasher_.hash_rows(window.table, window_hashes_);
  for (const LinearHash* hash = window_hashes_.data(); const WalkStep& step : window.steps) {
    const StateCount count = member_counts_[step.row];
    expected_members_.add_element({first_output_state_ + step.row, 0, *hash, count}, count != 0);
    output_hashes_[step.row] = *hash++;
  }
}

void EquivalenceCheck::check_members(const InputPiece& piece, const RowWindow<StateId>& window) {
  // The numbering check leaves only the distant and the unreachable states outside the piece.
  const auto get_output_row = [&](StateId output_state) {
    return std::min<std::size_t>(output_state - first_output_state_, member_counts_.size());
  };
  for (const WalkStep& step : window.steps)
    __builtin_prefetch(&output_hashes_[get_output_row(piece.output_states[step.row])]);
  hasher_.hash_rows(window.table, window_hashes_);
  for (const LinearHash* hash = window_hashes_.data(); const WalkStep& step : window.steps) {
    const StateId output_state = piece.output_states[step.row];
    const bool is_distant = output_state < first_output_state_;
    distant_members_.add_element({output_state, 0, *hash}, is_distant);
    // A product replaces an unpredictable branch.
    const auto& [left, right] = std::pair(hash++->sums, output_hashes_[get_output_row(output_state)].sums);
    const std::uint64_t difference = (left[0] ^ right[0]) | (left[1] ^ right[1]) | (left[2] ^ right[2]);
    if (difference * static_cast<std::uint64_t>(!is_distant) != 0 && output_state != kNoState) {
      fail_check("output state {} and its members have different rows, such as that of state {}",
                 output_state, piece.first_state + step.row);
    }
  }
}

void EquivalenceCheck::check_piece(const InputPiece& piece, std::span<const StateId> mapped_targets) {
  const RowWalk walk(piece.rows);
  Buffer<StateId> states;
  walk.visit_states(piece.rows.patch_targets, [&](const RowWindow<StateId>& window) {
    list_window_states(window, piece.first_state, states);
    sums_.checksum += checksum_table(states, window.table);
  });
  walk.visit_states(mapped_targets, [&](const RowWindow<StateId>& window) { check_members(piece, window); });
  sums_.distant_members += distant_members_.take_hash();
  sums_.expected_members += expected_members_.take_hash();
}

void EquivalenceCheck::check_totals(const Context& context, const Totals& totals) {
  // Every row has a term in the checksum, so this is also the coverage total of the input rows.
  if (totals.input.checksum != context.task.input_checksum) {
    fail_check("the stored input has checksum {:016x}, expected {:016x}", totals.input.checksum,
               context.task.input_checksum);
  }
  if (totals.input.distant_members != totals.input.expected_members)
    fail_check("an output state and its members in other chunks have different rows");
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
