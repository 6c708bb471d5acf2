// A *split* is a parent with all its children of one round. Each of these states stands for one *subblock*.
#pragma once

#include <absl/functional/function_ref.h>

#include "rows/lineage.h"
#include "verify/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Has all bits of both, and ascends with them.
constexpr DoubleId get_split_key(StateId parent, std::uint32_t round) {
  return DoubleId{parent} << 32 | round;
}

/// The subblock of one output state in one split.
struct Subblock {
  /// Each child adds a keyed hash of two words, and the parent subtracts its own once per child. So the sum
  /// over all subblocks is 0 if each child has the words of its parent.
  Uint128 get_balance_term(std::uint64_t seed, std::uint64_t first_word, std::uint64_t second_word) const {
    const Uint128 hash = hash_to_64_bits(seed, get_split_key(parent, round), first_word, second_word);
    return hash * (static_cast<std::int64_t>(child_count == 0) - static_cast<std::int64_t>(child_count));
  }

  std::uint32_t row;  ///< Of the state, in its piece.
  std::uint32_t round;
  StateId parent;
  StateCount child_count;  ///< Of the split if the state is the parent, and 0 if it is a child.
};

/// The subblocks of the states of a piece: one for a state's birth, and one per round in which it has
/// children.
struct SubblockList {
  Buffer<std::uint32_t> offsets;  ///< Row i has the subblocks [offsets[i], offsets[i + 1]).
  Buffer<Subblock> list;          ///< Ascending by row, then by round.
};

struct SplitCount {
  PackedId parent;
  std::uint32_t round;
  PackedId child_count;

  DoubleId get_key() const { return get_split_key(parent, round); }
};

/// Some subblocks of the states of one output piece.
struct SplitPart {
  std::size_t get_subblock_count() const { return lineage.size() + splits.size(); }

  StateNumber first_state;
  StateNumber state_count;
  std::span<const Lineage> lineage;    ///< Of the states, or empty if their births are in another part.
  std::span<const SplitCount> splits;  ///< Their parents are among the states.
  std::size_t first_subblock = 0;      ///< Below Splits::get_subblock_count.
};

/// Sets `subblocks` to those of `part`.
void list_subblocks(const SplitPart& part, SubblockList& subblocks);

/// The subblocks of one rank. It has the births of its states, and their splits unless they are hot
/// (hot_parents.h). The splits of hot parents are *detached*: any rank may have them.
class Splits {
 public:
  /// Collective. `lineage` is that of the local states.
  Splits(const Context& context, Buffer<Lineage> lineage);

  /// Includes an unused index for the birth of the root.
  std::size_t get_subblock_count() const {
    return lineage_.size() + splits_.size() + detached_splits_.size();
  }

  std::span<const Lineage> get_lineage() const { return lineage_; }

  // Each `range` is one of OutputLayout::get_ranges.

  std::span<const Lineage> select_lineage(const Chunk& range) const {
    return get_lineage().subspan(range.first_index, range.state_count);
  }

  /// Returns the subblocks of `range` that are not detached.
  SplitPart select_part(const Chunk& range) const;

  /// Visits the detached splits, in parts of bounded size, each with the output piece of its parents.
  void for_each_detached_part(absl::FunctionRef<void(const SplitPart&, const PieceLocation&)> visit) const;

  /// Collective. Calls `visit(part, values)` for parts that have each subblock of this rank once. `values` is
  /// what `select_values(range)` returns for the states of the part on their owner.
  template <Serializable Value>
  void for_each_part(auto select_values, auto visit) const {
    for (const Chunk& range : context_.layout.get_ranges()) {
      if (range.state_count != 0) visit(select_part(range), std::span<const Value>(select_values(range)));
    }
    const Rank rank_count = context_.shard.rank_count;
    for (Rank first_holder = 0; first_holder < requested_ranges_.size();
         first_holder += kHoldersPerExchange) {
      Outbox<Value> messages(rank_count);
      for (Rank holder = first_holder; holder < std::min(first_holder + kHoldersPerExchange, rank_count);
           ++holder) {
        for (const Chunk& range : requested_ranges_[holder]) messages[holder].append(select_values(range));
      }
      messages = exchange_records(context_.shard.communicator, messages).messages;
      if (context_.shard.rank - first_holder >= kHoldersPerExchange) continue;
      for (Rank owner = 0; owner < rank_count; ++owner) {
        std::span<const Value> values = messages[owner];
        for (const PieceLocation& piece : parent_pieces_[owner]) {
          for (const SplitPart& part : list_detached_parts(piece)) visit(part, values.first(piece.row_count));
          values = values.subspan(piece.row_count);
        }
      }
    }
  }

 private:
  /// Bounds the copies of one range that its owner sends at once.
  static constexpr Rank kHoldersPerExchange = 32;

  /// Collective. Sets `requested_ranges_` and `parent_pieces_`.
  void request_parent_pieces();

  std::vector<SplitPart> list_detached_parts(const PieceLocation& piece) const;

  const Context& context_;
  Buffer<Lineage> lineage_;
  // Both ascend by parent, then by round.
  Buffer<SplitCount> splits_;
  Buffer<SplitCount> detached_splits_;
  // Both are empty if no rank has detached splits.
  Outbox<Chunk> requested_ranges_;  ///< By rank, the local ranges of which it has detached splits.
  Outbox<PieceLocation>
      parent_pieces_;  ///< By owner, the output pieces of the parents of `detached_splits_`.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
