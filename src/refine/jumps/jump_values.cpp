#include "refine/jumps/jump_values.h"

#include "refine/index/forward_edges.h"
#include "refine/jumps/paths.h"

namespace dfamin {
namespace {

constexpr int kMaxGuessCount = 4;

struct Distance {
  std::uint32_t length;
  std::uint32_t tag;

  std::uint64_t get_sort_key() const { return pack_pair(length, tag); }
};

/// Sets the value of each active state to that of its path along `successors`.
void follow_successors(const Shard& shard, std::span<const StateId> successors, std::uint32_t multiplier,
                       Buffer<JumpRecord>& records) {
  Buffer<Link> links(records.size(), kEndlessLink);
  for (LocalIndex index{}; index < records.size(); ++index) {
    const JumpRecord& record = records[index];
    if (record.role == JumpRecord::kTerminal) links[index] = {kNoState, 0, record.tag};
    if (record.is_active() && successors[index] != kNoState)
      links[index] = {successors[index], 1, record.block};
  }
  contract_paths(shard, links, multiplier);
  resolve_paths(shard, links, multiplier);
  for (LocalIndex index{}; index < records.size(); ++index) {
    if (!records[index].is_active()) continue;
    records[index].length = links[index].length;
    records[index].tag = links[index].tag;
  }
}

/// Gives each state that has a better target than its successor that target. Returns the lowest length that
/// such a state can reach: by induction on the length, all shorter distances are exact.
std::uint32_t improve_successors(const Shard& shard, const ForwardEdges& edges,
                                 std::span<const JumpRecord> records, Buffer<StateId>& successors) {
  Buffer<Distance> distances(records.size());
  std::ranges::transform(records, distances.begin(), [](const JumpRecord& record) {
    return Distance{record.role == JumpRecord::kExcluded ? kInfiniteLength : record.length, record.tag};
  });
  Buffer<Distance> best_distances = distances;
  std::uint32_t cutoff = kInfiniteLength;
  edges.for_each_edge_value<Distance>(distances, [&](LocalIndex index, StateId target, Distance distance) {
    if (distance.length++ == kInfiniteLength ||
        distance.get_sort_key() >= best_distances[index].get_sort_key())
      return;
    best_distances[index] = distance;
    successors[index] = target;
    cutoff = std::min(cutoff, distance.length);
  });
  return all_reduce_value(shard.communicator, cutoff, std::ranges::min);
}

/// Returns the local members of the blocks from `first_block` on.
Buffer<LocalIndex> list_members(const Partition& partition, BlockId first_block) {
  Buffer<LocalIndex> members;
  for (LocalIndex index{}; index < partition.size(); ++index) {
    if (partition[index].block != kNoBlock && partition[index].block >= first_block) members.push_back(index);
  }
  return members;
}

/// Returns the witness symbol of each active block, or kTerminal if it has none.
Buffer<std::uint32_t> choose_witnesses(const Shard& shard, const JumpScope& scope) {
  Buffer<std::uint32_t> witnesses(scope.active_block_count, JumpRecord::kTerminal);
  scope.predecessors.visit_transitions(list_members(scope.partition, scope.first_witnessed_block),
                                       [&](LocalIndex source, StateId, const SymbolSet& symbols) {
                                         if (!scope.is_active(source)) return;
                                         std::uint32_t& witness = witnesses[scope.active_indexes[source]];
                                         witness = std::min<std::uint32_t>(
                                             witness, symbols.first_symbol + std::countr_zero(symbols.mask));
                                       });
  Buffer<std::uint64_t> proposals;
  for (std::uint32_t index = 0; index < witnesses.size(); ++index) {
    if (witnesses[index] != JumpRecord::kTerminal) proposals.push_back(pack_pair(index, witnesses[index]));
  }
  for (const std::uint64_t proposal : gather_records<std::uint64_t>(shard.communicator, proposals)) {
    witnesses[get_high(proposal)] = std::min(witnesses[get_high(proposal)], get_low(proposal));
  }
  return broadcast_records(shard.communicator, std::move(witnesses));
}

/// Whether a witness path of `state_count` states ends in a newest block. Searching backward costs about as
/// much as that many rounds, whereas measuring all paths takes several passes over the active states.
bool has_witness_path(const JumpScope& scope, std::span<const std::uint32_t> witnesses,
                      std::uint32_t state_count) {
  Buffer<LocalIndex> frontier = list_members(scope.partition, scope.first_newest_block);
  const auto extend_path = [&](LocalIndex source, StateId, const SymbolSet& symbols) {
    if (!scope.is_active(source)) return;
    const std::uint64_t bit = witnesses[scope.active_indexes[source]] - symbols.first_symbol;
    if (bit < kSymbolsPerMask && (symbols.mask >> bit & 1) != 0) frontier.push_back(source);
  };
  for (std::uint32_t level = 0; level < state_count; ++level) {
    if (!scope.predecessors.visit_transitions(std::exchange(frontier, {}), extend_path)) return false;
  }
  return true;
}

}  // namespace

// Guesses a shortest path for each state, and measures it. Only what the check proves exact is kept, so a bad
// guess costs time but cannot separate equivalent states.
JumpValues compute_distances(const RefineContext& context, const JumpScope& scope) {
  JumpValues values{Buffer<JumpRecord>(scope.partition.size(), JumpRecord{})};
  Buffer<std::uint32_t> costs(scope.partition.size(), ForwardEdges::kProhibitiveCost);
  for (LocalIndex index{}; index < costs.size(); ++index) {
    const BlockId block = scope.partition[index].block;
    if (scope.is_active(index)) {
      values.records[index].role = 0;
      costs[index] = ForwardEdges::kDegreeCost;
    } else if (block != kNoBlock && block >= scope.first_newest_block) {
      values.records[index] = {.role = JumpRecord::kTerminal, .tag = block - scope.first_newest_block};
      costs[index] = std::min(values.records[index].tag, ForwardEdges::kDegreeCost - 1);
    }
  }
  const ForwardEdges edges(context, [&](LocalIndex index) { return scope.is_active(index); });
  Buffer<StateId> successors = edges.choose_successors(std::move(costs));
  std::uint32_t previous_cutoff = 0;
  for (int guess = 0; guess < kMaxGuessCount; ++guess) {
    follow_successors(context.shard, successors, 1, values.records);
    values.cutoff = improve_successors(context.shard, edges, values.records, successors);
    if (values.cutoff == kInfiniteLength || values.cutoff / 4 < previous_cutoff) break;
    previous_cutoff = values.cutoff;
  }
  for (JumpRecord& record : values.records) {
    if (record.length >= values.cutoff) record = {.role = record.role, .length = kInfiniteLength};
  }
  return values;
}

std::uint64_t count_newest_targets(const Shard& shard, const JumpScope& scope) {
  Buffer<std::uint64_t> edges;
  scope.predecessors.visit_transitions(list_members(scope.partition, scope.first_newest_block),
                                       [&](LocalIndex source, StateId target, const SymbolSet&) {
                                         if (scope.is_active(source))
                                           edges.push_back(pack_pair(source, target));
                                       });
  sort_keys(edges);
  edges.resize(std::unique(edges.begin(), edges.end()) - edges.begin());
  const std::uint64_t edge_count = all_reduce_value(shard.communicator, edges.size());
  const auto has_same_source = [](std::uint64_t left, std::uint64_t right) {
    return get_high(left) == get_high(right);
  };
  edges.resize(std::unique(edges.begin(), edges.end(), has_same_source) - edges.begin());
  return edge_count / std::max<std::uint64_t>(all_reduce_value(shard.communicator, edges.size()), 1);
}

JumpValues compute_witness_paths(const RefineContext& context, const JumpScope& scope,
                                 std::uint32_t min_length) {
  const Buffer<std::uint32_t> witnesses = choose_witnesses(context.shard, scope);
  if (!has_witness_path(scope, witnesses, min_length)) return {};
  JumpValues values{Buffer<JumpRecord>(scope.partition.size())};
  for (LocalIndex index{}; index < scope.partition.size(); ++index) {
    const BlockId block = scope.partition[index].block;
    const std::uint32_t role =
        scope.is_active(index) ? witnesses[scope.active_indexes[index]] : JumpRecord::kTerminal;
    values.records[index] = role == JumpRecord::kTerminal ? JumpRecord{.role = role, .tag = block}
                                                          : JumpRecord{.role = role, .block = block};
  }
  Buffer<StateId> successors(scope.partition.size(), kNoState);
  for_each_row(
      context, context.shard.chunks, [&](LocalIndex index) { return values.records[index].is_active(); },
      [&](LocalIndex index, std::span<const StateId> row) {
        successors[index] = row[values.records[index].role];
      });
  follow_successors(context.shard, successors, kWitnessMultiplier, values.records);
  return values;
}

}  // namespace dfamin
