#include "verify/checks/equivalence.h"

#include "rows/row_set.h"
#include "verify/kernels/row_hashes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// Returns the rows whose element of `values` passes `is_selected`, which is unpredictable.
Buffer<RowOffset> select_rows(std::span<const StateId> values, auto is_selected) {
  Buffer<RowOffset> rows(values.size());
  std::size_t count = 0;
  for (RowOffset row = 0; row < values.size(); ++row) {
    rows[count] = row;
    count += static_cast<std::size_t>(is_selected(values[row]));
  }
  rows.resize(count);
  return rows;
}

}  // namespace

void EquivalenceCheck::add_output_rows(const RowWalk& walk) {
  hash_rows(walk, walk.get_rows().patch_targets, hasher_.get_linear_hasher(), output_hashes_);
  MultisetBuilder members(hasher_);
  for (const RowOffset row : select_rows(member_counts_, [](StateCount count) { return count != 0; }))
    members.add_element({first_output_state_ + row, 0, output_hashes_[row], member_counts_[row]});
  sums_.expected_members += members.take_hash();
}

void EquivalenceCheck::check_members(const InputPiece& piece, std::span<const LinearHash> hashes) {
  const std::span<const StateId> output_states = piece.output_states;
  // The numbering check leaves only the distant and the unreachable states outside the piece.
  for (const RowOffset row : select_rows(output_states, [&](StateId state) {
         return state - first_output_state_ < kNoState - first_output_state_;
       })) {
    const std::size_t output_row = output_states[row] - first_output_state_;
    if (output_row >= output_hashes_.size() || hashes[row] != output_hashes_[output_row]) {
      fail_check("output state {} and its members have different rows, such as that of state {}",
                 output_states[row], piece.first_state + row);
    }
  }
  MultisetBuilder distant_members(hasher_);
  for (const RowOffset row :
       select_rows(output_states, [&](StateId state) { return state < first_output_state_; }))
    distant_members.add_element({output_states[row], 0, hashes[row]});
  sums_.distant_members += distant_members.take_hash();
}

void EquivalenceCheck::check_piece(const InputPiece& piece, std::span<const StateId> mapped_targets) {
  Buffer<LinearHash> hashes(piece.rows.get_row_count());
  sums_.checksum += hash_and_checksum_rows(RowWalk(piece.rows), list_states(piece.first_state, hashes.size()),
                                           mapped_targets, hasher_.get_linear_hasher(), hashes);
  check_members(piece, hashes);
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
