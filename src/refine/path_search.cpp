#include "refine/path_search.h"

#include "refine/paths.h"

namespace dfamin {
namespace {

std::uint32_t choose_symbol(const RefineContext& context, const SearchState& search, std::uint32_t attempt) {
  constexpr std::size_t kSampleSize = 8;
  const Shard& shard = context.shard;
  const std::uint32_t symbol_count = shard.shape.symbol_count;
  Buffer<StateId> targets;
  for (const LocalIndex index :
       search.get_frontier().first(std::min(kSampleSize, search.get_frontier().size()))) {
    const Chunk& chunk = shard.chunks[index >> shard.chunk_bits];
    targets.append(context.input.unpack_chunk(chunk).get_row(index - chunk.first_index));
  }
  const Buffer<std::uint32_t> depths = look_up_states<std::uint32_t>(shard, search.depths, targets);
  Buffer<std::uint32_t> votes;
  for (std::size_t index = 0; index < depths.size(); ++index) {
    if (depths[index] == kUnvisitedDepth) votes.push_back(index % symbol_count);
  }
  // The low bits break ties differently in each attempt.
  Buffer<std::uint64_t> scores(symbol_count);
  for (std::uint64_t symbol = 0; symbol < symbol_count; ++symbol)
    scores[symbol] = mix_bits(symbol << 32 | attempt) >> 32;
  for (const std::uint32_t symbol : gather_records<std::uint32_t>(shard.communicator, votes)) {
    scores[symbol] += std::uint64_t{1} << 32;
  }
  const auto best = static_cast<std::uint32_t>(std::ranges::max_element(scores) - scores.begin());
  return broadcast_records(shard.communicator, Buffer<std::uint32_t>{best})[0];
}

/// Returns an unvisited successor, or kNoState, for each state.
Buffer<StateId> choose_successors(const RefineContext& context, const ForwardEdges& edges,
                                  std::uint32_t attempt, const SearchState& search) {
  if (attempt % 2 == 1) {
    Buffer<std::uint32_t> costs(search.depths.size());
    std::ranges::transform(search.depths, costs.begin(), [](std::uint32_t depth) {
      return depth == kUnvisitedDepth ? ForwardEdges::kDegreeCost : ForwardEdges::kProhibitiveCost;
    });
    return edges.choose_successors(std::move(costs));
  }
  const std::uint32_t symbol = choose_symbol(context, search, attempt);
  Buffer<StateId> successors(search.depths.size());
  for (LocalIndex index = 0; index < successors.size(); ++index)
    successors[index] = edges.get_targets(index)[0];
  for_each_row(
      context, context.shard.chunks, [&](LocalIndex index) { return edges.get_targets(index).size() > 1; },
      [&](LocalIndex index, std::span<const StateId> row) { successors[index] = row[symbol]; });
  const Buffer<std::uint32_t> depths =
      look_up_states<std::uint32_t>(context.shard, search.depths, successors);
  for (LocalIndex index = 0; index < successors.size(); ++index) {
    if (depths[index] != kUnvisitedDepth) successors[index] = kNoState;
  }
  return successors;
}

/// Removes one edge of each cycle from `successors`, and returns the contracted links of the rest.
Buffer<Link> contract_acyclic_paths(const Shard& shard, Buffer<StateId>& successors) {
  Buffer<Link> links(successors.size(), kEndlessLink);
  Buffer<LocalIndex> cycle_leaders;
  do {
    for (const LocalIndex index : cycle_leaders) successors[index] = kNoState;
    for (LocalIndex index = 0; index < successors.size(); ++index) {
      // Only an endless link can contain a removed edge.
      if (links[index].next != kNoState || links[index].length != kInfiniteLength) continue;
      if (successors[index] == shard.get_state(index)) successors[index] = kNoState;
      links[index] = {successors[index], successors[index] == kNoState ? 0U : 1U};
    }
    cycle_leaders = contract_paths(shard, links, 1);
  } while (all_reduce_value(shard.communicator, cycle_leaders.size()) != 0);
  return links;
}

}  // namespace

void visit_long_paths(const RefineContext& context, const ForwardEdges& edges, std::uint32_t attempt,
                      SearchState& search) {
  const Shard& shard = context.shard;
  Buffer<StateId> successors = choose_successors(context, edges, attempt, search);
  Buffer<Link> links = contract_acyclic_paths(shard, successors);
  Buffer<StateId> shortcuts(links.size());
  std::ranges::transform(links, shortcuts.begin(), &Link::next);
  resolve_paths(shard, links, 1);

  // Along a path the distance to its end falls by 1, so the depth rises by 1.
  std::uint32_t max_length = 0;
  for (const LocalIndex index : search.get_frontier()) max_length = std::max(max_length, links[index].length);
  std::uint32_t end_depth = all_reduce_value(shard.communicator, max_length, std::ranges::max);
  end_depth += all_reduce_value(shard.communicator, search.max_depth, std::ranges::max);

  Outbox<LocalIndex> outbox(shard.rank_count);
  std::size_t followed_count = search.expanded_count;
  for (bool has_more = true; has_more;) {
    const auto has_work = static_cast<std::uint32_t>(followed_count < search.queue.size());
    for (; followed_count < search.queue.size(); ++followed_count) {
      const LocalIndex index = search.queue[followed_count];
      const StateId shortcut = shortcuts[index] == successors[index] ? kNoState : shortcuts[index];
      for (const StateId target : {successors[index], shortcut}) {
        if (target == kNoState) continue;
        const StateLocation owner = shard.placement.locate_state(target);
        outbox[owner.rank].push_back(owner.index);
      }
    }
    const Delivery<LocalIndex> delivery =
        exchange_records(shard.communicator, outbox, {.summary = {has_work}});
    for (const Buffer<LocalIndex>& message : delivery.messages) {
      for (const LocalIndex index : message) search.visit_state(index, end_depth - links[index].length);
    }
    has_more = sum_summaries(delivery.summaries, 0) != 0;
  }
}

}  // namespace dfamin
