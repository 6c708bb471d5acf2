#include "refine/split/block_split.h"

#include "refine/split/mixed_exchange.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

enum KeyCounter { kKeyCount, kHeavyKeyCount, kTouchedCount };
enum AssignmentCounter { kNewBlockCount, kRenumberedSize, kSplitBlockCount, kPiggybackFlags };

/// A slice of this fraction of the keys takes about a byte a state, so smaller ones would save nothing.
constexpr std::uint32_t kMaxSliceCount = 64;

/// The most states, and so keys, of one rank.
std::uint64_t get_max_key_count(const Shard& shard) {
  return std::uint64_t{shard.placement.get_max_owned_count()} << shard.chunk_bits;
}

}  // namespace

SplitPlan choose_split_plan(const Shard& shard, const RefineOptions& options, const RoundTotals& totals) {
  const std::uint64_t limit = options.spread_key_count;
  return {
      .spreads_heavy_keys = totals.max_link_heavy_key_count > limit ||
                            totals.heavy_key_count > limit * std::max<Rank>(shard.rank_count / 64, 6),
      .counts_keys_first = std::min<std::uint64_t>({totals.max_rank_key_count, totals.max_rank_touched_count,
                                                    get_max_key_count(shard)}) > options.batch_record_count};
}

BlockSplit::BlockSplit(const SplitScope& scope, RoundKeys keys, SplitPlan plan, BlockId next_block,
                       Outbox<BlockMemberCount> member_counts, Piggyback& piggyback)
    : scope_(scope), keys_(std::move(keys)), member_counts_(std::move(member_counts)) {
  member_counts_.resize(scope.shard.rank_count);
  send_keys(plan);
  const OwnerNumbering numbering =
      number_owned_blocks(scope_, slices_, routing_.is_spread && totals_.heavy_key_count != 0);
  for (std::uint32_t slice = 0; slice < slices_.size(); ++slice) {
    auto [groups, subblock_assignments] = slices_[slice].take_assignments(scope_.options.heavy_block_size);
    Outbox<Assignment> assignments = assign_keys(groups, subblock_assignments);
    if (slice == 0) {
      send_first_assignments(assignments, numbering, next_block, piggyback);
    } else {
      exchange_mixed_records(scope_.shard, {}, assignments, member_counts_);
      enter_member_counts();
    }
    routes_->add_replies(slice, std::move(assignments), first_blocks_);
    announce_subblocks(groups, subblock_assignments);
  }
  announce_remainders(numbering.remainder_moves);
}

/// The ranks must agree on the routing before they send, so the plan predicts it. A rank that would overload
/// an owner or an exchange withholds its keys, and all send again.
void BlockSplit::send_keys(SplitPlan plan) {
  const Shard& shard = scope_.shard;
  const auto choose_routing = [&](LocalCount max_key_count, LocalCount max_heavy_key_count) {
    return KeyRouting{plan.spreads_heavy_keys || max_heavy_key_count > scope_.options.spread_key_count,
                      std::min(max_key_count / (scope_.options.batch_record_count + 1) + 1, kMaxSliceCount)};
  };
  const KeyRouting predicted_routing = choose_routing(0, 0);
  Outbox<Key> messages(shard.rank_count);
  if (!plan.counts_keys_first &&
      choose_routing(keys_.key_count, keys_.max_heavy_key_count) == predicted_routing) {
    const bool is_routing_certain =
        shard.rank_count == 1 ||
        (plan.spreads_heavy_keys && get_max_key_count(shard) <= scope_.options.batch_record_count);
    messages = routes_.emplace(scope_, predicted_routing, keys_.pages, is_routing_certain).take_slice(0);
  }

  totals_.max_rank_touched_count = 0;
  totals_.max_rank_key_count = 0;
  for (const Summary& summary :
       exchange_mixed_records(shard, {keys_.key_count, keys_.max_heavy_key_count, keys_.touched_count},
                              messages, member_counts_)) {
    totals_.max_rank_key_count = std::max(totals_.max_rank_key_count, narrow_cast(summary[kKeyCount]));
    totals_.heavy_key_count += summary[kHeavyKeyCount];
    totals_.max_link_heavy_key_count =
        std::max(totals_.max_link_heavy_key_count, narrow_cast(summary[kHeavyKeyCount]));
    totals_.touched_count += summary[kTouchedCount];
    totals_.max_rank_touched_count =
        std::max(totals_.max_rank_touched_count, narrow_cast(summary[kTouchedCount]));
  }
  enter_member_counts();
  const auto receive_slice = [&] {
    slices_.emplace_back(scope_.grouper.group_keys(std::move(messages), &scope_.block_table), scope_.store);
  };
  routing_ = choose_routing(totals_.max_rank_key_count, totals_.max_link_heavy_key_count);
  if (!plan.counts_keys_first && routing_ == predicted_routing) {
    for (KeyPage& page : keys_.pages) page.keys = {};
    return receive_slice();
  }
  messages.clear();
  routes_.emplace(scope_, routing_, keys_.pages, /*frees_keys=*/true);
  for (std::uint32_t slice = 0; slice < routing_.slice_count; ++slice) {
    messages = routes_->take_slice(slice);
    exchange_mixed_records(shard, {}, messages);
    receive_slice();
  }
}

/// This exchange also delivers the remainder moves, and the counts from which all ranks get the numbers.
void BlockSplit::send_first_assignments(Outbox<Assignment>& assignments, const OwnerNumbering& owned,
                                        BlockId next_block, Piggyback& piggyback) {
  const Shard& shard = scope_.shard;
  Outbox<RemainderMove> moves(shard.rank_count);
  for (const auto& [move, size] : owned.remainder_moves) {
    for (const Rank holder : scope_.block_table.get_holders(move.block)) moves[holder].push_back(move);
  }
  const Numbering& numbering = owned.numbering;
  const std::vector<Summary> summaries = exchange_mixed_records(
      shard,
      {numbering.new_block_count, numbering.renumbered_size, numbering.split_block_count, piggyback.flags},
      assignments, moves, piggyback.messages);
  piggyback.is_delivered = true;
  for (Rank owner = 0; owner < shard.rank_count; ++owner) {
    first_blocks_.push_back(next_block + totals_.new_block_count);
    totals_.new_block_count += summaries[owner][kNewBlockCount];
    totals_.renumbered_size += summaries[owner][kRenumberedSize];
    totals_.split_block_count += summaries[owner][kSplitBlockCount];
    piggyback.flags |= get_low_bits(summaries[owner][kPiggybackFlags]);
    for (const RemainderMove& move : moves[owner])
      received_moves_.push_back({move.block, move.assignment.add_base(first_blocks_[owner])});
  }
}

/// Requires that an exchange has just delivered `member_counts_`.
void BlockSplit::enter_member_counts() {
  for (Buffer<BlockMemberCount>& message : member_counts_) {
    if (!message.empty()) scope_.block_table.add_blocks(std::exchange(message, {}));
  }
}

/// Tells the owner of each new block that can split its size, and the ranks that sent its keys.
void BlockSplit::announce_subblocks(const KeyGroups& groups, std::span<const Assignment> assignments) {
  const BlockTable& block_table = scope_.block_table;
  // These flags fit the cache better than the assignments.
  Buffer<bool> is_announced(assignments.size());
  std::ranges::transform(assignments, is_announced.begin(), [](Assignment assignment) {
    return select_value<StateId>(can_split(assignment.size_class), assignment.child_index, 0U) != 0;
  });
  Buffer<std::uint64_t> holders(block_table.lists_holders() ? groups.key_subblocks.size() + 1
                                                            : assignments.size());
  std::uint64_t* end = holders.data();
  const auto add_holder = [&](std::uint32_t subblock, Rank holder) {
    *end = pack_pair(subblock, holder);
    end += static_cast<std::size_t>(is_announced[subblock]);
  };
  if (block_table.lists_holders()) {
    groups.for_each_source([&](Rank source, std::span<const std::uint32_t> subblocks) {
      for (const std::uint32_t subblock : subblocks) add_holder(subblock, source);
    });
    sort_keys(std::span(holders.data(), end));
  } else {
    for (std::uint32_t subblock = 0; subblock < assignments.size(); ++subblock) add_holder(subblock, 0);
  }
  std::uint32_t previous_subblock = UINT32_MAX;
  for (const std::uint64_t pair : std::span(holders.data(), end)) {
    const std::uint32_t subblock = get_high(pair);
    const bool is_first = std::exchange(previous_subblock, subblock) != subblock;
    block_table.announce_members(get_new_block(assignments[subblock]), get_low(pair),
                                 select_value(is_first, groups.subblocks[subblock].weighted_size, 0U),
                                 member_counts_);
  }
}

/// The new block of a remainder inherits the holders of the old one.
void BlockSplit::announce_remainders(std::span<const SizedRemainderMove> moves) {
  for (auto [move, size] : moves) {
    if (!can_split(move.assignment.size_class)) continue;
    for (const Rank holder : scope_.block_table.get_holders(move.block)) {
      scope_.block_table.announce_members(get_new_block(move.assignment), holder, std::exchange(size, 0),
                                          member_counts_);
    }
  }
}

void BlockSplit::apply_assignments(PageVisitor visit) {
  for (std::size_t page = 0; page < keys_.pages.size(); ++page) {
    Buffer<TouchedState> states = keys_.pages[page].states.take_values();
    visit(states, routes_->take_assignments(page));
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
