// A *split* is a parent with all its children of one round. These states are its *parts*.
#pragma once

#include "verify/context.h"

namespace dfamin::verify {

/// The part that one output state has in one split.
struct SplitPart {
  std::uint32_t row;  ///< Of the state, in its piece.
  std::uint32_t round;
  StateId parent;
  std::uint32_t child_count;  ///< Of the split if the state is the parent, and 0 if it is a child.
};

/// The parts of the states of a piece: one for a state's birth, and one per round in which it has children.
struct PieceParts {
  Buffer<std::uint32_t> offsets;  ///< Row i has the parts [offsets[i], offsets[i + 1]).
  Buffer<SplitPart> list;         ///< Ascending by row, then by round.
  std::size_t first_index = 0;    ///< Of `list`, among all parts of the rank.
};

struct SplitCount {
  StateId parent;  ///< The local index in a message to the parent's owner, and otherwise the state.
  std::uint32_t round;
  std::uint32_t child_count;

  std::uint64_t get_key() const { return std::uint64_t{parent} << 32 | round; }
};

/// The splits whose parents are local.
class Splits {
 public:
  /// Collective. Checks that every parent is older than its children. `lineage` is that of read_lineage.
  Splits(const Context& context, Buffer<Lineage> lineage);

  /// Includes an unused index for the birth of the root.
  std::size_t get_part_count() const { return lineage_.size() + splits_.size(); }

  /// `range` is one of Numbering::get_ranges.
  void list_parts(const Chunk& range, PieceParts& parts) const;

 private:
  std::span<const SplitCount> select_splits(const Chunk& range) const;

  Buffer<Lineage> lineage_;
  Buffer<SplitCount> splits_;  ///< Ascending by the parent's local index, then by round.
};

}  // namespace dfamin::verify
