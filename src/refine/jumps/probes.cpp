#include "refine/jumps/probes.h"

#include <numeric>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Collective. Calls `visit(edges, run, target_block)` for the runs of the local `edges` into the `targets`
/// of any rank. How transitions form runs depends on the packing of the rows.
template <typename Visit>
void visit_runs(const JumpScope& scope, std::span<const LocalIndex> targets, Visit visit) {
  Outbox<Change> outbox(scope.shard.rank_count);
  for (bool has_more = true; has_more;) {
    for (std::size_t count = 0; !targets.empty() && count < scope.context.options.batch_record_count;
         targets = targets.subspan(1)) {
      const Change target{scope.shard.get_state(targets[0]),
                          scope.partition.get_state_block(targets[0]).block};
      scope.subscriptions.for_each_subscriber(targets[0], [&](Rank rank) {
        outbox[rank].push_back(target);
        ++count;
      });
    }
    const Delivery<Change> delivery =
        exchange_records(scope.shard.communicator, outbox, {.summary = {targets.empty() ? 0U : 1U}});
    for (const Buffer<Change>& message : delivery.messages) {
      for (const EdgeIndex& edges : scope.indexes)
        edges.for_each_run<Change>(
            message, [&](Change target, EdgeIndex::Run run) { visit(edges, run, target.block); });
    }
    has_more = sum_summaries(delivery.summaries, 0) != 0;
  }
}

/// Collective. Keeps a pseudo-random sample of the `states` of all ranks, which does not depend on their
/// distribution. Returns whether there were any.
bool sample_states(const Shard& shard, Buffer<LocalIndex>& states) {
  constexpr std::uint64_t kSampleSize = 1024;
  const auto count = all_reduce_value<std::uint64_t>(shard.communicator, states.size());
  const auto is_dropped = [&, salt = mix_bits(count)](LocalIndex index) {
    return mix_bits(shard.get_state(index) ^ salt) % count >= kSampleSize;
  };
  states.resize(std::remove_if(states.begin(), states.end(), is_dropped) - states.begin());
  return count != 0;
}

using KeyedCount = SortKey<StateId, StateCount>;

/// Collective. Sums the counts of the `pairs` of all ranks by their key. Returns the sums of the keys that
/// hash to this rank, in ascending order.
Buffer<KeyedCount> sum_by_key(const Shard& shard, Buffer<KeyedCount> pairs) {
  const auto combine_pairs = [&] {
    sort_keys(pairs);
    std::size_t count = 0;
    for (const KeyedCount pair : pairs) {
      if (count != 0 && pairs[count - 1].get_high() == pair.get_high()) {
        pairs[count - 1] = {pair.get_high(), pairs[count - 1].get_low() + pair.get_low()};
      } else {
        pairs[count++] = pair;
      }
    }
    pairs.resize(count);
  };
  combine_pairs();
  Outbox<KeyedCount> outbox(shard.rank_count);
  for (const KeyedCount pair : pairs) outbox[mix_bits(pair.get_high()) % outbox.size()].push_back(pair);
  pairs = concatenate_messages(exchange_records(shard.communicator, outbox).messages);
  combine_pairs();
  return pairs;
}

/// The greatest block of the targets of a state, and a hash of all.
using TargetSummary = SortKey<StateId, std::uint32_t>;
constexpr TargetSummary kNoSummary(0, 0);

/// Collective. Returns a share of the number of distinct pairs of a block and a summary with `hash_mask`
/// applied, among the states that have a summary. Blocks of one member are left out if they are known to be
/// such.
std::uint64_t count_distinct_summaries(const JumpScope& scope, std::span<const TargetSummary> summaries,
                                       std::uint32_t hash_mask, std::size_t slice_count) {
  using Key = std::array<StateId, 3>;
  const auto sort_distinct = [](Buffer<Key>& keys) {
    std::ranges::sort(keys);
    keys.resize(std::unique(keys.begin(), keys.end()) - keys.begin());
  };
  std::uint64_t count = 0;
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    Outbox<Key> outbox(scope.shard.rank_count);
    for (LocalIndex index{}; index < summaries.size(); ++index) {
      if (summaries[index] == kNoSummary) continue;
      const StateBlock member = scope.partition.get_state_block(index);
      const TargetSummary summary(summaries[index].get_high(), summaries[index].get_low() & hash_mask);
      const std::uint64_t hash =
          mix_bits(mix_bits(fold_pair(summary.get_high(), summary.get_low())) + member.block);
      if (!can_split(member.size_class) || get_low(hash) % slice_count != slice) continue;
      outbox[scope.shard.placement.get_shares().find_owner(get_high(hash), 32)].push_back(
          {member.block, summary.get_high(), summary.get_low()});
    }
    std::ranges::for_each(outbox, sort_distinct);
    Buffer<Key> keys = concatenate_messages(exchange_records(scope.shard.communicator, outbox).messages);
    sort_distinct(keys);
    count += keys.size();
  }
  return count;
}

}  // namespace

std::uint64_t count_slow_states(const JumpScope& scope, std::uint64_t min_round_count) {
  // The block table has weights, which a few hot states dominate, so a sample of the members is counted here.
  constexpr std::uint32_t kSampleSpacing = 16;
  Buffer<KeyedCount> members;
  Buffer<KeyedCount> departures;
  for (LocalIndex index{}; index < scope.shard.local_state_count; ++index) {
    const StateBlock member = scope.partition.get_state_block(index);
    if (member.size_class != SizeClass::kLeaf && mix_bits(scope.shard.get_state(index)) % kSampleSpacing == 0)
      members.push_back({member.block, 1});
    if (scope.is_newest(member.block)) departures.push_back({member.parent_block, 1});
  }
  members = sum_by_key(scope.shard, std::move(members));
  std::uint64_t state_count = 0;
  for (const KeyedCount pair : sum_by_key(scope.shard, std::move(departures))) {
    const KeyedCount* block = std::ranges::lower_bound(members, KeyedCount(pair.get_high(), 0));
    if (block == members.end() || block->get_high() != pair.get_high()) continue;
    const std::uint64_t size = std::uint64_t{block->get_low()} * kSampleSpacing;
    if (size >= min_round_count * pair.get_low()) state_count += size;
  }
  return all_reduce_value(scope.shard.communicator, state_count);
}

std::uint64_t count_lost_blocks(const JumpScope& scope) {
  Buffer<TargetSummary> summaries(scope.shard.local_state_count, kNoSummary);
  visit_runs(scope, scope.list_newest_members(),
             [&](const EdgeIndex& edges, EdgeIndex::Run run, BlockId block) {
               std::uint32_t hash = 0;
               const SymbolSet symbols = edges.get_symbol_sets()[run.symbol_set];
               for_each_bit(symbols.mask, symbols.first_symbol,
                            [&](std::size_t symbol) { hash += get_low(mix_bits(fold_pair(block, symbol))); });
               for (std::uint32_t position = run.first; position < run.end; ++position) {
                 TargetSummary& summary = summaries[scope.get_source(edges, position)];
                 summary = {std::max<StateId>(summary.get_high(), block), summary.get_low() + hash};
               }
             });

  // Blocks of one member have one key each, so it makes no difference whether they are known to be such.
  constexpr std::size_t kMaxSliceCount = 8;
  const std::size_t key_count = summaries.size() - std::ranges::count(summaries, kNoSummary);
  const std::size_t slice_count =
      std::min(all_reduce_value(scope.shard.communicator, key_count, std::ranges::max) /
                       scope.context.options.batch_record_count +
                   1,
               kMaxSliceCount);
  std::uint64_t lost_count = count_distinct_summaries(scope, summaries, UINT32_MAX, slice_count);
  lost_count -= count_distinct_summaries(scope, summaries, 0, slice_count);  // Modulo 2^64.
  return all_reduce_value(scope.shard.communicator, lost_count);
}

bool has_small_blocks(const JumpScope& scope, StateCount size_limit) {
  constexpr std::uint64_t kLargeShare = 8;
  const auto are_few_large = [&](std::span<const StateId> sizes, StateCount min_size) {
    const auto count_sizes = [&](StateCount limit) -> std::uint64_t {
      return std::ranges::count_if(sizes, [&](StateId size) { return size >= limit; });
    };
    const std::vector<Summary> counts =
        exchange_summaries(scope.shard.communicator, {count_sizes(size_limit), count_sizes(min_size)});
    return sum_summaries(counts, 0) * kLargeShare < sum_summaries(counts, 1);
  };
  Buffer<LocalIndex> members = scope.list_newest_members();
  sample_states(scope.shard, members);
  Buffer<StateId> parents;
  for (const LocalIndex index : members)
    parents.push_back(scope.partition.get_state_block(index).parent_block);
  return are_few_large(scope.look_up_block_values(scope.get_block_sizes(), parents), 1) &&
         are_few_large(scope.look_up_blocks<StateId>(scope.get_block_sizes(), 1), 2);
}

PathProbe::PathProbe(const JumpScope& scope, std::span<const std::uint32_t> block_sizes,
                     StateCount min_block_size)
    : scope_(scope), is_open_(block_sizes.size()), newest_members_(scope.list_newest_members()) {
  for (LocalIndex index{}; index < block_sizes.size(); ++index) {
    if (block_sizes[index] >= min_block_size &&
        !scope.is_newest(scope.partition.get_state_block(index).block))
      is_open_.set_bit(index);
  }
  sample_states(scope.shard, newest_members_);
  newest_members_.shrink_to_fit();
}

Buffer<std::uint32_t> PathProbe::rank_symbols(std::span<const std::uint32_t> failed_symbols) const {
  Buffer<StateCount> symbol_counts(scope_.shard.shape.symbol_count, 0);
  visit_runs(scope_, newest_members_, [&](const EdgeIndex& edges, EdgeIndex::Run run, BlockId) {
    std::uint32_t count = 0;
    for (std::uint32_t position = run.first; position < run.end; ++position)
      count += is_open_.test_bit(scope_.get_source(edges, position)) ? 1 : 0;
    const SymbolSet symbols = edges.get_symbol_sets()[run.symbol_set];
    for_each_bit(symbols.mask, symbols.first_symbol,
                 [&](std::size_t symbol) { symbol_counts[symbol] += count; });
  });
  Buffer<KeyedCount> counts;
  for (const StateCount count : symbol_counts) counts.push_back({to_id(counts.size()), count});
  for (const KeyedCount pair :
       all_gather_records<KeyedCount>(scope_.shard.communicator, sum_by_key(scope_.shard, std::move(counts))))
    symbol_counts[pair.get_high()] = pair.get_low();

  const auto get_priority = [&](std::uint32_t symbol) {
    // Ties go to another symbol in each round.
    return std::tuple(symbol_counts[symbol] != 0, std::ranges::count(failed_symbols, symbol) == 0,
                      symbol_counts[symbol], symbol ^ get_low(mix_bits(scope_.first_newest_block)));
  };
  Buffer<std::uint32_t> ranking(symbol_counts.size());
  std::iota(ranking.begin(), ranking.end(), 0);
  std::ranges::sort(ranking, std::greater{}, get_priority);
  return ranking;
}

bool PathProbe::has_path(std::uint32_t symbol, std::uint32_t length) const {
  Buffer<LocalIndex> frontier{std::span<const LocalIndex>(newest_members_)};
  const auto extend_paths = [&](const EdgeIndex& edges, EdgeIndex::Run run, BlockId) {
    const SymbolSet symbols = edges.get_symbol_sets()[run.symbol_set];
    const std::uint64_t bit = symbol - symbols.first_symbol;
    if (bit >= kSymbolsPerMask || (symbols.mask >> bit & 1) == 0) return;
    for (std::uint32_t position = run.first; position < run.end; ++position) {
      if (const LocalIndex source = scope_.get_source(edges, position); is_open_.test_bit(source))
        frontier.push_back(source);
    }
  };
  for (std::uint32_t level = 0; level < length; ++level) {
    visit_runs(scope_, std::exchange(frontier, {}), extend_paths);
    if (!sample_states(scope_.shard, frontier)) return false;
  }
  return true;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
