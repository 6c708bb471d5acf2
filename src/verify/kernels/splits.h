// A *split* is a parent with all its children of one round. Each of these states stands for one *subblock*.
#pragma once

#include "verify/context.h"

namespace dfamin::verify {

/// The subblock of one output state in one split.
struct Subblock {
  /// Each child adds a keyed hash of two words, and the parent subtracts its own once per child. So the sum
  /// over all subblocks is 0 if each child has the words of its parent.
  Uint128 get_balance_term(std::uint64_t seed, std::uint64_t first_word, std::uint64_t second_word) const {
    const Uint128 hash = hash_to_64_bits(seed, join_words(parent, round), first_word, second_word);
    return hash * (static_cast<std::int64_t>(child_count == 0) - child_count);
  }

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
};

struct SplitCount {
  StateId parent;
  std::uint32_t round;
  std::uint32_t child_count;

  std::uint64_t get_key() const { return std::uint64_t{parent} << 32 | round; }
};

/// Sets `subblocks` to those of the states from `first_state` on, which have `lineage` and are the parents of
/// `splits`.
void list_subblocks(StateId first_state, std::span<const Lineage> lineage, std::span<const SplitCount> splits,
                    SubblockList& subblocks);

/// The splits whose parents are local.
class Splits {
 public:
  /// Collective. `lineage` is that of the local states.
  Splits(const Context& context, Buffer<Lineage> lineage);

  /// Includes an unused index for the birth of the root.
  std::size_t get_subblock_count() const { return lineage_.size() + splits_.size(); }

  std::span<const Lineage> get_lineage() const { return lineage_; }

  // Each `range` is one of OutputLayout::get_ranges.

  std::span<const Lineage> select_lineage(const Chunk& range) const {
    return get_lineage().subspan(range.first_index, range.state_count);
  }
  /// Returns the splits whose parents are in `range`.
  std::span<const SplitCount> select_splits(const Chunk& range) const;
  /// Returns the index of the first subblock of `range`, below get_subblock_count().
  std::size_t get_first_subblock(const Chunk& range) const {
    return range.first_index + (select_splits(range).data() - splits_.data());
  }

 private:
  Buffer<Lineage> lineage_;
  Buffer<SplitCount> splits_;  ///< Ascending by parent, then by round.
};

}  // namespace dfamin::verify
