// The general form of the steps "split" and "number" of an index round: one exchange for the keys, and one
// for the assignments. A wide round takes both once per slice (key_routes.h), and spills what it holds
// between them.
#pragma once

#include "refine/split/key_routes.h"
#include "refine/split/owner_numbering.h"
#include "refine/split/piggyback.h"
#include "refine/split/round_totals.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Equal on all ranks. Changes no block number.
struct SplitPlan {
  /// The fingerprint range of heavy blocks is divided among all ranks. An overloaded owner also causes that.
  bool spreads_heavy_keys = false;
  /// The keys probably exceed one exchange, so the ranks count them before they send any.
  bool counts_keys_first = false;
};

/// Plans a split from the `totals` of the one before.
SplitPlan choose_split_plan(const Shard& shard, const RefineOptions& options, const RoundTotals& totals);

class BlockSplit {
 public:
  /// Receives the touched states of a page, which it may overwrite, and the assignments of their keys.
  using PageVisitor = absl::FunctionRef<void(std::span<TouchedState>, std::span<const Assignment>)>;

  /// Collective. Sends `keys` to the owners of their blocks, who number new blocks from `next_block`.
  /// Delivers `piggyback`, and before that `member_counts`, which may have no messages.
  BlockSplit(const SplitScope& scope, RoundKeys keys, SplitPlan plan, BlockId next_block,
             Outbox<BlockMemberCount> member_counts, Piggyback& piggyback);

  const RoundTotals& get_totals() const { return totals_; }
  /// The keys have only their touched states, until apply_assignments.
  const RoundKeys& get_keys() const { return keys_; }
  /// Those that may affect states of this rank.
  std::span<const RemainderMove> get_remainder_moves() const { return received_moves_; }

  /// Calls `visit` with each page in the order of the collection, and frees it.
  void apply_assignments(PageVisitor visit);

  /// Returns what the owners of the new blocks must enter in their tables before they split again.
  Outbox<BlockMemberCount> take_member_counts() { return std::move(member_counts_); }

 private:
  void send_keys(SplitPlan plan);
  void send_first_assignments(Outbox<Assignment>& assignments, const OwnerNumbering& owned,
                              BlockId next_block, Piggyback& piggyback);
  void enter_member_counts();
  void announce_subblocks(const KeyGroups& groups, std::span<const Assignment> assignments);
  void announce_remainders(std::span<const SizedRemainderMove> moves);
  /// For an `assignment` that this rank made.
  BlockId get_new_block(Assignment assignment) const {
    return assignment.add_base(first_blocks_[scope_.shard.rank]).get_block();
  }

  const SplitScope& scope_;
  RoundKeys keys_;
  Outbox<BlockMemberCount> member_counts_;  ///< They travel in the next exchange.
  RoundTotals totals_;
  KeyRouting routing_;
  std::optional<KeyRoutes> routes_;
  std::vector<StoredGroups> slices_;  ///< The keys that this rank received.
  Buffer<StateId> first_blocks_;      ///< The first new block of each owner.
  Buffer<RemainderMove> received_moves_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
