#include "verify/checks/equivalence.h"

#include "rows/row_set.h"
#include "verify/kernels/row_hashes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

void EquivalenceCheck::add_output_rows(const RowWalk& walk) {
  hash_rows(walk, walk.get_rows().patch_targets, hasher_.get_linear_hasher(), output_hashes_);
  MultisetBuilder members(hasher_);
  for (RowOffset row = 0; row < member_counts_.size(); ++row)
    members.add_element({first_output_state_ + row, 0, output_hashes_[row], member_counts_[row]},
                        member_counts_[row] != 0);
  sums_.expected_members += members.take_hash();
}

void EquivalenceCheck::check_members(const InputPiece& piece, std::span<const LinearHash> hashes) {
  MultisetBuilder distant_members(hasher_);
  for (RowOffset row = 0; row < hashes.size(); ++row) {
    const StateId output_state = piece.output_states[row];
    const bool is_distant = output_state < first_output_state_;
    distant_members.add_element({output_state, 0, hashes[row]}, is_distant);
    // The numbering check leaves only the distant and the unreachable states outside the piece.
    const auto& left = hashes[row].sums;
    const auto& right =
        output_hashes_[std::min<std::size_t>(output_state - first_output_state_, member_counts_.size())].sums;
    const std::uint64_t difference = (left[0] ^ right[0]) | (left[1] ^ right[1]) | (left[2] ^ right[2]);
    // A product replaces an unpredictable branch.
    if (difference * static_cast<std::uint64_t>(!is_distant) != 0 && output_state != kNoState) {
      fail_check("output state {} and its members have different rows, such as that of state {}",
                 output_state, piece.first_state + row);
    }
  }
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
