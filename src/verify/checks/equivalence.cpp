#include "verify/checks/equivalence.h"

#include "rows/row_digest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

LinearHash EquivalenceCheck::hash_row(const RowWindow<StateId>& window, std::size_t index) const {
  const LinearHasher& hasher = hasher_.get_linear_hasher();
  return hasher.hash_label(window.steps[index].label) + hasher.hash_targets(window.get_targets(index));
}

void EquivalenceCheck::add_output_rows(const RowWindow<StateId>& window) {
  for (const WalkStep& step : window.steps) {
    __builtin_prefetch(&member_counts_[step.row]);
    __builtin_prefetch(&output_hashes_[step.row], /*rw=*/1);
  }
  for (std::size_t index = 0; index < window.steps.size(); ++index) {
    const std::uint32_t row = window.steps[index].row;
    const LinearHash hash = output_hashes_[row] = hash_row(window, index);
    if (member_counts_[row] != 0)
      sums_.expected_members +=
          hasher_.hash_element(first_output_state_ + row, 0, hash) * member_counts_[row];
  }
}

void EquivalenceCheck::check_members(const InputPiece& piece, const RowWindow<StateId>& window) {
  for (const WalkStep& step : window.steps) {
    const std::size_t output_row = piece.output_states[step.row] - first_output_state_;
    __builtin_prefetch(output_hashes_.data() + std::min(output_row, output_hashes_.size()));
  }
  for (std::size_t index = 0; index < window.steps.size(); ++index) {
    const StateId output_state = piece.output_states[window.steps[index].row];
    if (output_state == kNoState) continue;
    const LinearHash hash = hash_row(window, index);
    if (output_state < first_output_state_) {
      sums_.distant_members += hasher_.hash_element(output_state, 0, hash);
    } else if (hash != output_hashes_[output_state - first_output_state_]) {
      fail_check("output state {} and its members have different rows, such as that of state {}",
                 output_state, piece.first_state + window.steps[index].row);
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
