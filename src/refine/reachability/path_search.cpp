#include "refine/reachability/path_search.h"

#include "refine/jumps/paths.h"
#include "refine/sort.h"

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
  for (LocalIndex index{}; index < successors.size(); ++index)
    successors[index] = edges.get_targets(index)[0];
  for_each_row(
      context, context.shard.chunks, [&](LocalIndex index) { return edges.get_targets(index).size() > 1; },
      [&](LocalIndex index, std::span<const StateId> row) { successors[index] = row[symbol]; });
  const Buffer<std::uint32_t> depths =
      look_up_states<std::uint32_t>(context.shard, search.depths, successors);
  for (LocalIndex index{}; index < successors.size(); ++index) {
    if (depths[index] != kUnvisitedDepth) successors[index] = kNoState;
  }
  return successors;
}

struct Arrival {
  LocalIndex index;
  std::uint32_t depth;
};

/// Follows the successor and the link of each of `sources`.
void send_arrivals(const Shard& shard, std::span<const LocalIndex> sources,
                   std::span<const StateId> successors, std::span<const Link> links,
                   std::span<const std::uint32_t> depths, Outbox<Arrival>& outbox) {
  const auto send_arrival = [&](StateId target, std::uint64_t depth) {
    if (target == kNoState || depth >= kUnvisitedDepth) return;
    const StateLocation owner = shard.placement.locate_state(target);
    outbox[owner.rank].push_back({owner.index, static_cast<std::uint32_t>(depth)});
  };
  for (std::size_t offset = 0; offset < sources.size(); ++offset) {
    const LocalIndex later_index = sources[std::min(offset + kPrefetchDistance, sources.size() - 1)];
    __builtin_prefetch(&successors[later_index]);
    __builtin_prefetch(&links[later_index]);
    const LocalIndex index = sources[offset];
    const std::uint64_t depth = depths[index];
    send_arrival(successors[index], depth + 1);
    if (links[index].next != successors[index]) send_arrival(links[index].next, depth + links[index].length);
  }
}

/// Gives each state its lowest depth so far, and returns those whose depth fell, in ascending order.
Buffer<LocalIndex> apply_arrivals(std::span<const Buffer<Arrival>> messages, SearchState& search) {
  Buffer<LocalIndex> changed_states;
  for (const Buffer<Arrival>& arrivals : messages) {
    for (std::size_t offset = 0; offset < arrivals.size(); ++offset) {
      __builtin_prefetch(
          &search.depths[arrivals[std::min(offset + kPrefetchDistance, arrivals.size() - 1)].index]);
      const auto [index, depth] = arrivals[offset];
      if (depth >= search.depths[index]) continue;
      search.visit_state(index, depth);
      search.depths[index] = depth;
      changed_states.push_back(index);
    }
  }
  sort_distinct_keys(changed_states);
  return changed_states;
}

}  // namespace

// A state may be visited over a link before its predecessor. The final depths are shortest distances along
// the paths, so that predecessor ends with a lower one.
void visit_long_paths(const RefineContext& context, const ForwardEdges& edges, std::uint32_t attempt,
                      SearchState& search) {
  const Shard& shard = context.shard;
  const Buffer<StateId> successors = choose_successors(context, edges, attempt, search);
  Buffer<Link> links(successors.size());
  std::ranges::transform(successors, links.begin(), [](StateId successor) { return Link{successor, 1}; });
  contract_paths(shard, links, 1);

  Outbox<Arrival> outbox(shard.rank_count);
  for (Buffer<LocalIndex> sources(search.get_frontier());;) {
    send_arrivals(shard, sources, successors, links, search.depths, outbox);
    const Delivery<Arrival> delivery =
        exchange_records(shard.communicator, outbox, {.summary = {sources.empty() ? 0U : 1U}});
    if (sum_summaries(delivery.summaries, 0) == 0) break;
    sources = apply_arrivals(delivery.messages, search);
  }
  search.max_depth = 0;
  for (const std::uint32_t depth : search.depths)
    search.max_depth = std::max(search.max_depth, depth == kUnvisitedDepth ? 0 : depth);
}

}  // namespace dfamin
