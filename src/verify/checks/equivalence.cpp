#include "verify/checks/equivalence.h"

namespace dfamin::verify {
namespace {

/// `other` is the row of the same output state, or of another of its members.
void check_equal_rows(MemberRow row, std::span<const std::uint32_t> other) {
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

EquivalenceCheck::EquivalenceCheck(const Context& context, std::span<const StateId> state_map,
                                   OutputReader& output)
    : context_(context),
      state_map_(state_map),
      output_(output),
      member_table_(context, state_map, check_equal_rows) {}

void EquivalenceCheck::check_piece(const RowPiece& piece, std::span<const StateId> mapped_targets) {
  // These are the output states whose representatives are in the chunk of `piece`.
  const OutputPiece& output = read_output_rows(piece.range.first_state + 1);
  distant_members_.clear();
  for (const MemberRow& member :
       mapped_rows_.expand_rows({piece.rows, piece.select_rows(state_map_), mapped_targets}, output)) {
    if (member.output_state >= output.range.first_state) {
      check_equal_rows(member, {output.get_row(member.output_state), 1 + piece.rows.symbol_count});
    } else {
      distant_members_.push_back(member);
    }
  }
  member_table_.add_members(distant_members_);
}

void EquivalenceCheck::finish_range(StateId end_state) {
  read_output_rows(end_state);
  member_table_.exchange_members();
}

std::size_t EquivalenceCheck::estimate_bytes(const RowPiece& piece) const {
  const Chunk& own_range = context_.layout.get_ranges()[piece.range.first_index >> context_.shard.chunk_bits];
  const std::size_t distant_count =
      std::ranges::count_if(piece.select_rows(state_map_),
                            [&](StateId output_state) { return output_state < own_range.first_state; });
  return distant_count * piece.rows.symbol_count * sizeof(StateId);
}

const OutputPiece& EquivalenceCheck::read_output_rows(StateId end_state) {
  return output_.read_until(end_state,
                            [&](const OutputPiece& piece) { member_table_.add_output_rows(piece); });
}

}  // namespace dfamin::verify
