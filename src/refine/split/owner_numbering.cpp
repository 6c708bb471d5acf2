#include "refine/split/owner_numbering.h"

#include <numeric>

#include "refine/split/key_routes.h"
#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kMaxSpareSubblockCount = 4096;

/// The tallies of the spread blocks that this rank owns, from all ranks.
class SpreadTallies {
 public:
  SpreadTallies() = default;

  /// Collective.
  SpreadTallies(const SplitScope& scope, std::span<const StoredGroups> slices) {
    const Rank rank_count = scope.shard.rank_count;
    Outbox<Tally> outbox(rank_count);
    for (const StoredGroups& slice : slices) {
      for (const Tally& tally : slice.heavy_tallies)
        outbox[scope.block_table.get_layout().get_sort_key_owner(tally.sort_key)].push_back(tally);
    }
    const Outbox<Tally> messages = exchange_records(scope.shard.communicator, outbox).messages;
    for (Rank source = 0; source < rank_count; ++source) {
      NumberingDecision* decision = decisions_.emplace_back(messages[source].size()).data();
      for (const Tally& tally : messages[source])
        entries_.push_back({tally, get_receiver_range(tally.sort_key, source, rank_count), decision++});
    }
    // Stable, because the slices of one range arrive in ascending order.
    std::ranges::stable_sort(entries_, {},
                             [](const Entry& entry) { return SortKey(entry.tally.sort_key, entry.range); });
  }

  /// Calls `number_block(tallies, decisions)` for each remaining block before `end_sort_key`.
  void number_blocks(std::uint64_t end_sort_key, auto number_block) {
    while (next_entry_ < entries_.size() && entries_[next_entry_].tally.sort_key < end_sort_key) {
      const Entry* first = &entries_[next_entry_];
      Buffer<Tally> tallies;
      for (; next_entry_ < entries_.size() && entries_[next_entry_].tally.sort_key == first->tally.sort_key;
           ++next_entry_)
        tallies.push_back(entries_[next_entry_].tally);
      Buffer<NumberingDecision> decisions(tallies.size());
      number_block(tallies, decisions.data());
      for (const NumberingDecision& decision : decisions) *first++->decision = decision;
    }
  }

  /// Collective. Gives `slices` the decisions of the owners.
  void return_decisions(const SplitScope& scope, std::span<StoredGroups> slices, StateCount new_block_count) {
    const Delivery<NumberingDecision> delivery =
        exchange_records(scope.shard.communicator, decisions_, {.summary = {new_block_count}});
    Buffer<StateId> first_offsets(delivery.summaries.size());
    std::transform_exclusive_scan(delivery.summaries.begin(), delivery.summaries.end(), first_offsets.begin(),
                                  StateId{0}, std::plus<>(),
                                  [](const Summary& summary) { return to_id(summary[0]); });
    Buffer<std::size_t> cursors(first_offsets.size(), 0);
    for (StoredGroups& slice : slices) {
      for (const Tally& tally : slice.heavy_tallies) {
        const Rank owner = scope.block_table.get_layout().get_sort_key_owner(tally.sort_key);
        NumberingDecision decision = delivery.messages[owner][cursors[owner]++];
        decision.base += first_offsets[owner] - first_offsets[scope.shard.rank];
        slice.spread_decisions.push_back(decision);
      }
    }
  }

 private:
  struct Entry {
    Tally tally;
    Rank range;
    NumberingDecision* decision;  ///< In `decisions_`.
  };

  Buffer<Entry> entries_;  ///< Ascending by block order, then by fingerprint.
  std::size_t next_entry_ = 0;
  Outbox<NumberingDecision> decisions_;
};

}  // namespace

StoredGroups::StoredGroups(KeyGroups groups, SpillStore& store)
    : key_counts(std::move(groups.key_counts)),
      omitted_block_count(groups.omitted_block_count),
      heavy_indexes(std::move(groups.heavy_tallies)) {
  for (const std::uint32_t index : heavy_indexes) heavy_tallies.push_back(groups.tallies[index]);
  if (groups.subblocks.capacity() > kMaxSpareSubblockCount + groups.subblocks.size())
    groups.subblocks.shrink_to_fit();
  tallies = store.store_values(std::move(groups.tallies));
  subblocks = store.store_values(std::move(groups.subblocks));
  key_subblocks = store.store_values(std::move(groups.key_subblocks));
}

std::pair<KeyGroups, Buffer<Assignment>> StoredGroups::take_assignments(StateCount heavy_block_size) {
  KeyGroups groups{std::move(key_counts), key_subblocks.take_values(), subblocks.take_values(),
                   tallies.take_values()};
  groups.omitted_block_count = omitted_block_count;
  Buffer<NumberingDecision> all_decisions = decisions.take_values();
  for (std::size_t index = 0; index < spread_decisions.size(); ++index)
    all_decisions[heavy_indexes[index]] = spread_decisions[index];
  Buffer<Assignment> assignments = assign_subblocks(groups, all_decisions, heavy_block_size);
  return {std::move(groups), std::move(assignments)};
}

OwnerNumbering number_owned_blocks(const SplitScope& scope, std::span<StoredGroups> slices, bool is_spread) {
  const BlockLayout& layout = scope.block_table.get_layout();
  const std::span<StateId> sizes = scope.block_table.get_sizes();
  const Rank rank = scope.shard.rank;
  OwnerNumbering result{.numbering = {scope.options.heavy_block_size}};
  const auto number_block = [&](StateId& size, std::span<const Tally> tallies, NumberingDecision* decisions) {
    const Numbering::Outcome outcome = result.numbering.number_block(size, tallies, decisions);
    size = outcome.retained_size;
    if (!outcome.remainder_assignment.has_new_block()) return;
    result.remainder_moves.push_back(
        {{layout.get_block(tallies[0].sort_key), outcome.remainder_assignment}, outcome.remainder_size});
  };
  const auto number_spread_block = [&](std::span<const Tally> tallies, NumberingDecision* decisions) {
    number_block(sizes[layout.get_slot(tallies[0].sort_key, rank)], tallies, decisions);
  };
  SpreadTallies spread_tallies = is_spread ? SpreadTallies(scope, slices) : SpreadTallies();
  Buffer<Tally> storage;
  for (StoredGroups& slice : slices) {
    const std::span<const Tally> tallies = slice.tallies.view_values(storage);
    Buffer<NumberingDecision> decisions(tallies.size());
    // The slot of a spread block may be that of another owner. It is only prefetched.
    Buffer<std::uint32_t> slots(tallies.size() + kPrefetchDistance, 0);
    std::ranges::transform(tallies, slots.begin(), [&](const Tally& tally) {
      return std::min<std::size_t>(layout.get_slot(tally.sort_key, rank), sizes.size());
    });
    const std::uint32_t* next_spread = is_spread ? slice.heavy_indexes.begin() : slice.heavy_indexes.end();
    for (std::size_t index = 0; index < tallies.size(); ++index) {
      if (next_spread != slice.heavy_indexes.end() && *next_spread == index) {
        ++next_spread;
        decisions[index] = {};
        continue;
      }
      __builtin_prefetch(sizes.data() + slots[index + kPrefetchDistance], 1);
      spread_tallies.number_blocks(tallies[index].sort_key, number_spread_block);
      number_block(sizes[slots[index]], tallies.subspan(index, 1), &decisions[index]);
    }
    slice.decisions = scope.store.store_values(std::move(decisions));
  }
  spread_tallies.number_blocks(std::numeric_limits<std::uint64_t>::max(), number_spread_block);
  if (is_spread) spread_tallies.return_decisions(scope, slices, result.numbering.new_block_count);
  return result;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
