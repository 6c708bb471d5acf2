#include "verify/checks/equivalence.h"

#include "rows/row_digest.h"
#include "verify/kernels/expanded_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// `other` is the row of the same output state, or of another of its members.
void check_equal_rows(MemberRow row, std::span<const StateId> other) {
  if (std::memcmp(row.words, other.data(), other.size_bytes()) == 0) return;
  const auto [left, right] = std::mismatch(other.begin(), other.end(), row.words);
  const auto [lower, upper] = std::minmax(*left, *right);
  if (right == row.words)
    fail_check("output state {} and its members have the different labels {} and {}", row.output_state, lower,
               upper);
  fail_check("on symbol {}, output state {} and its members lead to the different output states {} and {}",
             right - row.words - 1, row.output_state, lower, upper);
}

}  // namespace

EquivalenceCheck::EquivalenceCheck(const Context& context, Buffer<VerifiedPiece>& verified_pieces)
    : progress_(context.progress),
      verified_pieces_(verified_pieces),
      output_shape_(context.layout.get_shape()),
      digest_formula_(context.shard.profile.digest_formula),
      hasher_(progress_.get_multiset_key()) {}

void EquivalenceCheck::expand_output_piece(const TaskPiece& piece) {
  output_.packed = piece.rows;
  expand_table(*piece.rows, piece.rows->patch_targets, output_.table);
  verified_pieces_.push_back({piece.location, digest_table(output_shape_, piece.location.first_state,
                                                           output_.table, digest_formula_)});
  progress_.totals.output_digest += verified_pieces_.back().digest;
}

void EquivalenceCheck::begin_task(const PieceTask& task) {
  output_.range = task.get_column<Chunk>(kOutputRangeColumn)[0];
  if (output_.range.state_count == 0) return;
  expand_output_piece(task.pieces.back());
  StateId state = output_.range.first_state;
  for (const StateCount count : task.get_column<StateId>(kMemberCountColumn)) {
    if (count != 0)
      hasher_.add_table_row(state, output_.get_row(state), count, progress_.totals.rows.expected_members);
    progress_.totals.rows.member_count_balance -= count;
    ++state;
  }
}

void EquivalenceCheck::check_piece(const RowPiece& piece, std::span<const StateId> mapped_targets) {
  if (piece.first_state == piece.task.first_state) begin_task(piece.task);
  const MappedPiece mapped{piece.rows, piece.select_rows<StateId>(kStateMapColumn), mapped_targets};
  for (const MemberRow& member : mapped_rows_.expand_rows(mapped, output_)) {
    if (member.output_state >= output_.range.first_state) {
      check_equal_rows(member, {output_.get_row(member.output_state), 1 + piece.rows.symbol_count});
    } else {
      hasher_.add_table_row(member.output_state, member.words, /*count=*/1,
                            progress_.totals.rows.distant_members);
      ++progress_.totals.rows.member_count_balance;
    }
  }
}

void EquivalenceCheck::check_distant_members(const Totals& totals) {
  if (totals.rows.member_count_balance != 0 || totals.rows.distant_members != totals.rows.expected_members)
    fail_check("an output state and its members in other chunks have different rows");
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
