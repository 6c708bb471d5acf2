// A *split* is a parent with all its children of one round. Each of these states stands for one *subblock*.
#pragma once

#include "verify/context.h"

namespace dfamin::verify {

/// The subblock of one output state in one split.
struct Subblock {
  std::uint32_t row;  ///< Of the state, in its piece.
  std::uint32_t round;
  StateId parent;
  std::uint32_t child_count;  ///< Of the split if the state is the parent, and 0 if it is a child.
};

/// The subblocks of the states of a piece: one for a state's birth, and one per round in which it has
/// children.
struct SubblockList {
  Buffer<std::uint32_t> offsets;  ///< Row i has the subblocks [offsets[i], offsets[i + 1]).
  Buffer<Subblock> list;          ///< Ascending by row, then by round.
  std::size_t first_index = 0;    ///< Of `list`, among all subblocks of the rank.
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
  /// Collective. `lineage` is that of the local states.
  Splits(const Context& context, Buffer<Lineage> lineage);

  /// Includes an unused index for the birth of the root.
  std::size_t get_subblock_count() const { return lineage_.size() + splits_.size(); }

  std::span<const Lineage> get_lineage() const { return lineage_; }

  /// Returns the splits whose parents are in `range`, which is one of OutputLayout::get_ranges.
  std::span<const SplitCount> select_splits(const Chunk& range) const;

  void list_subblocks(const Chunk& range, SubblockList& subblocks) const;

 private:
  Buffer<Lineage> lineage_;
  Buffer<SplitCount> splits_;  ///< Ascending by the parent's local index, then by round.
};

}  // namespace dfamin::verify
