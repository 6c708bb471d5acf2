#include "refine/rounds/exchange_round.h"

#include "refine/rounds/key_routes.h"
#include "refine/rounds/mixed_exchange.h"
#include "refine/rounds/owner_numbering.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

enum KeyCounter { kKeyCount, kHeavyKeyCount, kTouchedCount };
enum AssignmentCounter { kNewBlockCount, kRenumberedSize, kSplitBlockCount, kPiggybackFlags };

/// A slice of this fraction of the keys takes about a byte a state, so smaller ones would save nothing.
constexpr std::uint32_t kMaxSliceCount = 64;

class ExchangeRound {
 public:
  ExchangeRound(const RoundScope& scope, RoundKeys keys)
      : scope_(scope),
        shard_(scope.shard),
        layout_(scope.partition.get_layout()),
        block_table_(scope.partition.get_block_table()),
        keys_(std::move(keys)) {}

  RoundResult split_blocks(const RoundPlan& plan, Piggyback& piggyback) && {
    send_keys(plan);
    OwnerNumbering numbering = number_owned_blocks(scope_, slices_, routing_.is_spread);
    for (std::size_t slice = 0; slice < slices_.size(); ++slice) {
      const KeyGroups groups = std::move(slices_[slice]);
      Buffer<Assignment> subblock_assignments = assign_subblocks(
          groups, std::exchange(numbering.decisions[slice], {}), scope_.options.heavy_block_size);
      subblock_assignments.reserve(subblock_assignments.size() + 1);
      subblock_assignments.push_back({0, SizeClass::kLight, 0});  // For the blocks that the groups omit.
      Outbox<Assignment> assignments = assign_keys(groups, subblock_assignments);
      if (slice == 0) {
        send_first_assignments(assignments, numbering, piggyback);
      } else {
        exchange_mixed_records(shard_, {}, assignments);
      }
      routes_->add_replies(std::move(assignments), first_blocks_);
      announce_subblocks(groups, subblock_assignments);
    }
    announce_remainders(numbering.remainder_moves);
    apply_assignments();
    return std::move(result_);
  }

 private:
  /// The ranks must agree on the routing before they send, so the plan predicts it. A rank that would
  /// overload an owner or an exchange withholds its keys, and all send again.
  void send_keys(const RoundPlan& plan) {
    const LocalCount heavy_key_count = count_heavy_keys(keys_, layout_, shard_.rank_count);
    const auto choose_routing = [&](LocalCount max_key_count, LocalCount max_heavy_key_count) {
      return KeyRouting{
          plan.spreads_heavy_keys || max_heavy_key_count > scope_.options.spread_key_count,
          std::min(max_key_count / (scope_.options.batch_record_count + 1) + 1, kMaxSliceCount)};
    };
    const KeyRouting predicted_routing = choose_routing(0, 0);
    Outbox<Key> messages(shard_.rank_count);
    if (!plan.counts_keys_first && choose_routing(keys_.key_count, heavy_key_count) == predicted_routing)
      messages = routes_.emplace(shard_, layout_, predicted_routing, keys_.key_pages, /*frees_pages=*/false)
                     .take_slice(0);

    RoundTotals& totals = result_.totals;
    totals.max_rank_touched_count = 0;
    totals.max_rank_key_count = 0;
    for (const Summary& summary :
         exchange_mixed_records(shard_, {keys_.key_count, heavy_key_count, keys_.touched_count}, messages)) {
      totals.max_rank_key_count = std::max(totals.max_rank_key_count, narrow_cast(summary[kKeyCount]));
      totals.heavy_key_count += summary[kHeavyKeyCount];
      totals.max_link_heavy_key_count =
          std::max(totals.max_link_heavy_key_count, narrow_cast(summary[kHeavyKeyCount]));
      totals.touched_count += summary[kTouchedCount];
      totals.max_rank_touched_count =
          std::max(totals.max_rank_touched_count, narrow_cast(summary[kTouchedCount]));
    }
    routing_ = choose_routing(totals.max_rank_key_count, totals.max_link_heavy_key_count);
    if (!plan.counts_keys_first && routing_ == predicted_routing) {
      keys_.key_pages.clear();
      return slices_.push_back(scope_.grouper.group_keys(std::move(messages), &block_table_));
    }
    messages.clear();
    routes_.emplace(shard_, layout_, routing_, keys_.key_pages, /*frees_pages=*/true);
    for (std::uint32_t slice = 0; slice < routing_.slice_count; ++slice) {
      messages = routes_->take_slice(slice);
      exchange_mixed_records(shard_, {}, messages);
      slices_.push_back(scope_.grouper.group_keys(std::move(messages), &block_table_));
    }
  }

  /// This exchange also delivers the remainder moves, and the counts from which all ranks get the numbers.
  void send_first_assignments(Outbox<Assignment>& assignments, const OwnerNumbering& owned,
                              Piggyback& piggyback) {
    Outbox<RemainderMove> moves(shard_.rank_count);
    for (const auto& [move, size] : owned.remainder_moves) {
      for (const Rank holder : block_table_.get_holders(move.block)) moves[holder].push_back(move);
    }
    const Numbering& numbering = owned.numbering;
    const std::vector<Summary> summaries = exchange_mixed_records(
        shard_,
        {numbering.new_block_count, numbering.renumbered_size, numbering.split_block_count, piggyback.flags},
        assignments, moves, piggyback.messages);
    piggyback.record_delivery(summaries, kPiggybackFlags);
    RoundTotals& totals = result_.totals;
    for (Rank owner = 0; owner < shard_.rank_count; ++owner) {
      first_blocks_.push_back(scope_.get_next_block() + totals.new_block_count);
      totals.new_block_count += summaries[owner][kNewBlockCount];
      totals.renumbered_size += summaries[owner][kRenumberedSize];
      totals.split_block_count += summaries[owner][kSplitBlockCount];
      for (const RemainderMove& move : moves[owner])
        received_moves_.push_back({move.block, move.assignment.add_base(first_blocks_[owner])});
    }
  }

  /// Tells the owner of each new block that can split its size, and the ranks that sent its keys.
  void announce_subblocks(const KeyGroups& groups, std::span<const Assignment> assignments) {
    // These flags fit the cache better than the assignments.
    Buffer<bool> is_announced(assignments.size());
    std::ranges::transform(assignments, is_announced.begin(), [](Assignment assignment) {
      return select_value<StateId>(can_split(assignment.size_class), assignment.child_index, 0U) != 0;
    });
    Buffer<std::uint64_t> holders(groups.key_subblocks.size() + 1);
    std::uint64_t* end = holders.data();
    const auto add_holder = [&](std::uint32_t subblock, Rank holder) {
      *end = pack_pair(subblock, holder);
      end += static_cast<std::size_t>(is_announced[subblock]);
    };
    if (block_table_.lists_holders()) {
      groups.for_each_source([&](Rank source, std::span<const std::uint32_t> subblocks) {
        for (const std::uint32_t subblock : subblocks) add_holder(subblock, source);
      });
      sort_keys(std::span(holders.data(), end));
    } else {
      for (std::uint32_t subblock = 0; subblock < assignments.size(); ++subblock) add_holder(subblock, 0);
    }
    Outbox<BlockMemberCount>& outbox = result_.pending.member_counts.emplace_back(shard_.rank_count);
    std::uint32_t previous_subblock = UINT32_MAX;
    for (const std::uint64_t pair : std::span(holders.data(), end)) {
      const std::uint32_t subblock = get_high(pair);
      const bool is_first = std::exchange(previous_subblock, subblock) != subblock;
      block_table_.announce_members(get_new_block(assignments[subblock]), get_low(pair),
                                    select_value(is_first, groups.subblocks[subblock].weighted_size, 0U),
                                    outbox);
    }
  }

  /// The new block of a remainder inherits the holders of the old one.
  void announce_remainders(std::span<const SizedRemainderMove> moves) {
    for (auto [move, size] : moves) {
      if (!can_split(move.assignment.size_class)) continue;
      for (const Rank holder : block_table_.get_holders(move.block)) {
        block_table_.announce_members(get_new_block(move.assignment), holder, std::exchange(size, 0),
                                      result_.pending.member_counts.back());
      }
    }
  }

  /// For an `assignment` that this rank made.
  BlockId get_new_block(Assignment assignment) const {
    return assignment.add_base(first_blocks_[shard_.rank]).get_block();
  }

  void apply_assignments() {
    const auto record_changes = scope_.make_change_recorder(result_.pending);
    scope_.partition.move_remainders(received_moves_, keys_.state_pages, record_changes);
    for (Buffer<TouchedState>& states : keys_.state_pages) {
      scope_.partition.apply_assignments(states, routes_->take_page_assignments(), record_changes);
      states = {};
    }
  }

  const RoundScope& scope_;
  const Shard& shard_;
  const BlockLayout& layout_;
  BlockTable& block_table_;
  RoundKeys keys_;
  KeyRouting routing_;
  std::optional<KeyRoutes> routes_;
  std::vector<KeyGroups> slices_;  ///< The keys that this rank received.
  Buffer<StateId> first_blocks_;   ///< The first new block of each owner.
  Buffer<RemainderMove> received_moves_;
  RoundResult result_;
};

}  // namespace

RoundResult run_exchange_round(const RoundScope& scope, RoundKeys keys, const RoundPlan& plan,
                               Piggyback& piggyback) {
  return ExchangeRound(scope, std::move(keys)).split_blocks(plan, piggyback);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
