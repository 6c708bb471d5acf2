#include "refine/paths/path_hash.h"

#include "refine/paths/follow_paths.h"
#include "refine/spilled_arrays.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

namespace {

/// Collective. Makes the `links` of the `nodes` final.
void follow_node_paths(const TargetNodes& nodes, const PathLimits& limits, Buffer<HashLink>& links) {
  // Up to this load, the nodes often lead to few others without a contraction.
  constexpr std::uint64_t kMaxDirectLoad = 3;
  const NodeLayout& layout = nodes.get_layout();
  if (nodes.get_load() <= 1) return follow_few_paths(layout, limits, links);
  if (nodes.get_load() <= kMaxDirectLoad) {
    if (try_follow_target_paths(layout, limits, links)) return;
  } else if (is_true_on_any_rank(layout.get_shard().communicator, limits.is_memory_short)) {
    return follow_paths_in_place(layout, limits, links, [] {});
  }
  follow_paths(layout, limits, links);
}

Buffer<std::uint64_t> list_sums(std::span<const HashLink> links) {
  Buffer<std::uint64_t> sums(links.size());
  std::ranges::transform(links, sums.begin(), [](const HashLink& link) -> std::uint64_t { return link.sum; });
  return sums;
}

Bitmap find_active_states(std::span<const std::uint8_t> flags) {
  Bitmap is_active(flags.size());
  for (std::size_t first = 0; first < flags.size(); first += Bitmap::kWordBits) {
    std::uint64_t word = 0;
#pragma GCC unroll 4
    for (std::size_t index = std::min(first + Bitmap::kWordBits, flags.size()); index-- > first;)
      word = 2 * word + static_cast<std::uint64_t>((flags[index] & kIsAlone) == 0);
    is_active.get_word(first / Bitmap::kWordBits) = word;
  }
  return is_active;
}

/// Moves the last `member_count` of `values` to the indexes of the set bits of `is_member`, in ascending
/// order, and sets the other elements to 0.
void spread_to_members(const Bitmap& is_member, std::size_t member_count, std::span<std::uint64_t> values) {
  const std::uint64_t* next_value = values.last(member_count).data();
  for (std::size_t first = 0; first < values.size(); first += Bitmap::kWordBits) {
    std::array<std::uint64_t, Bitmap::kWordBits> group{};
    for_each_bit(is_member.get_word(first / Bitmap::kWordBits), 0,
                 [&](std::size_t offset) { group[offset] = *next_value++; });
    std::copy_n(group.data(), std::min(group.size(), values.size() - first), &values[first]);
  }
}

}  // namespace

/// Returns the targets of the active states of `chunk`. They are valid until the next call.
std::span<const Slot> PathHash::find_targets(const Chunk& chunk, std::size_t lane) const {
  const std::size_t first = chunk.first_index;
  const std::size_t count = count_active_before(first + chunk.state_count) - count_active_before(first);
  if (count == 0) return {};
  const Buffer<Slot>& cache = cached_targets_[lanes_[lane].symbol];
  if (!cache.empty()) return std::span(cache).subspan(count_active_before(first), count);
  const std::span<const Slot> targets = graph_.find_targets(chunk, lanes_[lane].symbol);
  if (count == targets.size()) return targets;
  chunk_targets_.resize(count);
  Slot* end = chunk_targets_.data();
  active_states_.get_bitmap().for_each_set_bit(first, first + chunk.state_count,
                                               [&](std::size_t index) { *end++ = targets[index - first]; });
  return chunk_targets_;
}

void PathHash::cache_targets() {
  constexpr std::uint64_t kAmpleBytesPerState = 48 + 12 * sizeof(StateId);
  // More would exceed the peak of the split, and so touch fresh pages.
  constexpr std::uint64_t kMaxCachedBytesPerState = 6 * sizeof(Slot);
  const std::uint64_t symbol_bytes = sizeof(Slot) * active_states_.get_member_count();
  struct NewCache {
    std::size_t lane;
    Buffer<Slot> targets;
  };
  std::vector<NewCache> caches;
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    const std::uint64_t cached_bytes = caches.size() * symbol_bytes;
    if (cached_bytes + symbol_bytes > kMaxCachedBytesPerState * shard_.local_state_count ||
        shard_.memory.get_spare_bytes(graph_.get_memory_bytes() + cached_bytes +
                                      kAmpleBytesPerState * shard_.local_state_count) == 0)
      break;
    const auto has_symbol = [&](const NewCache& cache) {
      return lanes_[cache.lane].symbol == lanes_[lane].symbol;
    };
    if (std::ranges::any_of(caches, has_symbol)) continue;
    caches.emplace_back(NewCache{lane}).targets.reserve(active_states_.get_member_count());
  }
  // In this order, the rows of a chunk come from main memory only once.
  for (const Chunk& chunk : shard_.chunks) {
    for (NewCache& cache : caches) cache.targets.append(find_targets(chunk, cache.lane));
  }
  for (NewCache& cache : caches) cached_targets_[lanes_[cache.lane].symbol] = std::move(cache.targets);
}

PathHash::PathHash(const Shard& shard, const SweepGraph& graph, SweepStates& states,
                   std::vector<PathLane> lanes)
    : shard_(shard),
      graph_(graph),
      states_(states),
      lanes_(std::move(lanes)),
      active_states_(find_active_states(std::span(states.flags).first(shard.local_state_count)),
                     shard.local_state_count),
      cached_targets_(shard.shape.symbol_count) {
  cache_targets();
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    Bitmap is_target(graph.get_slot_count());
    // Most targets are marked already, and a store would delay the next load of its word.
    for (const Chunk& chunk : shard.chunks) {
      for (const Slot target : find_targets(chunk, lane)) {
        if (!is_target.test_bit(target)) is_target.set_bit(target);
      }
    }
    lane_requests_.push_back({count_requests(), RankedBitmap(std::move(is_target), graph.get_slot_count())});
  }
  if (lanes_.size() > 1 && has_too_many_nodes()) {
    lanes_ = {{lanes_[0].symbol, 0}};
    lane_requests_.resize(1);
  }
}

std::size_t PathHash::count_requests() const {
  if (lane_requests_.empty()) return 0;
  return lane_requests_.back().first_request + lane_requests_.back().slots.get_member_count();
}

/// Collective. The requests bound the nodes, but only the nodes are a function of the input.
bool PathHash::has_too_many_nodes() const {
  const auto exceeds_states = [&](std::uint64_t local_count) {
    return sum_summaries(exchange_summaries(shard_.communicator, {local_count}), 0) >
           shard_.shape.state_count;
  };
  if (!exceeds_states(count_requests())) return false;
  static_assert(kMaxLaneCount <= 32);
  Buffer<std::uint32_t> lane_masks(graph_.get_slot_count(), 0);
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    lane_requests_[lane].slots.for_each_member(
        [&](std::size_t slot) { lane_masks[slot] |= 1U << lanes_[lane].next_lane; });
  }
  graph_.get_ghosts().reduce_values<std::uint32_t>(lane_masks, std::bit_or{});
  std::uint64_t node_count = 0;
  for (const std::uint32_t mask : std::span(lane_masks).first(shard_.local_state_count))
    node_count += std::popcount(mask);
  return exceeds_states(node_count);
}

TargetRequests PathHash::request_targets() const {
  TargetRequests requests(shard_.rank_count);
  requests.owners.reserve(count_requests());
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    lane_requests_[lane].slots.for_each_member([&](std::size_t slot) {
      const StateId state = graph_.get_ghosts().get_state(narrow_cast(slot));
      requests.add_request(shard_.placement.locate_state(state), lanes_[lane].next_lane);
    });
  }
  return requests;
}

Buffer<HashLink> PathHash::make_links(const TargetNodes& nodes,
                                      std::span<const StateId> requested_nodes) const {
  Buffer<HashLink> links;
  links.reserve(nodes.get_node_count());
  for (std::uint32_t lane = 0; lane < lanes_.size(); ++lane) {
    for (const Chunk& chunk : shard_.chunks) {
      std::span<const Slot> targets;
      const std::size_t first_active = count_active_before(chunk.first_index);
      nodes.for_each_node(
          lane, chunk.first_index, chunk.first_index + chunk.state_count, [&](LocalIndex index) {
            const StateId addend = states_.child_indexes[index];
            if (states_.is_alone(index)) return links.push_back(HashLink::make_final(addend));
            if (targets.empty()) targets = find_targets(chunk, lane);
            const std::size_t request =
                lane_requests_[lane].get_request(targets[count_active_before(index) - first_active]);
            links.push_back(HashLink::make_step(addend, requested_nodes[request]));
          });
    }
  }
  return links;
}

/// Collective. Gives each request a link too. So the requests serve as the first subscriptions, and no
/// exchange has to answer them in the end.
PathHash::Values PathHash::solve_requests(TargetNodes& nodes, const PathLimits& limits) const {
  const Buffer<StateId> requested_nodes = nodes.take_requested_nodes();
  Buffer<HashLink> links = make_links(nodes, requested_nodes);
  links.reserve(links.size() + requested_nodes.size());
  for (const StateId node : requested_nodes) links.push_back(HashLink::make_empty(node));
  follow_few_paths(nodes.get_layout(), limits, links, &nodes);
  return {list_sums(std::span(links).first(nodes.get_node_count())),
          list_sums(std::span(links).last(requested_nodes.size()))};
}

/// Collective. Like solve_requests, with a link for each node only.
PathHash::Values PathHash::solve_nodes(TargetNodes& nodes, const PathLimits& limits, bool spills) const {
  Values values;
  nodes.run_with_spilled_requests(spills, [&] {
    Buffer<HashLink> links = make_links(nodes, nodes.take_requested_nodes());
    const auto compute_values = [&] {
      follow_node_paths(nodes, limits, links);
      values.by_node = list_sums(links);
      links = {};
    };
    run_with_spilled_arrays(shard_, spills, compute_values, states_.child_indexes);
  });
  values.by_request = nodes.deliver_values<std::uint64_t>(values.by_node);
  return values;
}

/// Collective. Returns the value of each request.
Buffer<std::uint64_t> PathHash::fetch_values(const PathLimits& limits, bool spills,
                                             ValueVisitor visit_value) const {
  std::optional<TargetNodes> nodes;
  Values values;
  const auto solve_equation = [&] {
    nodes.emplace(shard_, limits, request_targets(), shard_.local_state_count, narrow_cast(lanes_.size()));
    values =
        nodes->get_request_load() <= 1 ? solve_requests(*nodes, limits) : solve_nodes(*nodes, limits, spills);
  };
  run_with_spilled_arrays(shard_, spills, solve_equation, states_.blocks);
  const auto visit_values = [&] {
    const std::uint64_t* value = values.by_node.data();
    for (std::uint32_t lane = 0; lane < lanes_.size(); ++lane) {
      nodes->for_each_node(lane, 0, shard_.local_state_count,
                           [&](LocalIndex index) { visit_value(lane, index, *value++); });
    }
    values.by_node = {};
  };
  run_with_spilled_arrays(shard_, spills, visit_values, values.by_request);
  return std::move(values.by_request);
}

Buffer<std::uint64_t> PathHash::compute_terms(const PathLimits& limits, ValueVisitor visit_value) const {
  const bool spills = limits.is_memory_short && count_requests() > limits.max_doubled_count;
  if (!spills) return sum_lanes(fetch_values(limits, spills, visit_value));
  // No step reads the child indexes of the ghosts.
  Buffer<ChildIndex> slot_child_indexes(
      std::span<const ChildIndex>(states_.child_indexes).first(shard_.local_state_count));
  slot_child_indexes.swap(states_.child_indexes);
  Buffer<std::uint64_t> terms;
  const auto compute_spilled_terms = [&] {
    Buffer<std::uint64_t> values = fetch_values(limits, spills, visit_value);
    states_.child_indexes = {};
    terms = sum_lanes(std::move(values));
  };
  run_with_spilled_arrays(shard_, spills, compute_spilled_terms, slot_child_indexes);
  slot_child_indexes.swap(states_.child_indexes);
  return terms;
}

/// `values` has the value of each request.
Buffer<std::uint64_t> PathHash::sum_lanes(Buffer<std::uint64_t> values) const {
  Buffer<std::uint64_t> terms(shard_.local_state_count);
  // The last elements first collect the terms of the active states.
  const std::span active_terms = std::span(terms).last(active_states_.get_member_count());
  std::ranges::fill(active_terms, 0);
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    const LaneRequests& requests = lane_requests_[lane];
    const std::span lane_values =
        std::span(values).subspan(requests.first_request, requests.slots.get_member_count());
    if (std::ranges::all_of(lane_values, std::logical_not{})) continue;
    // A bijection for each lane, which keeps 0.
    const std::uint64_t key = mix_bits(lane);
    for (std::uint64_t& value : lane_values) value = mix_bits(key + value) - mix_bits(key);
    // In a narrow round few targets have a value, and the others then cost neither a rank nor a store.
    Bitmap has_value(graph_.get_slot_count());
    const std::uint64_t* value = lane_values.data();
    requests.slots.for_each_member([&](std::size_t slot) {
      if (*value++ != 0) has_value.set_bit(slot);
    });
    std::uint64_t* term = active_terms.data();
    for (const Chunk& chunk : shard_.chunks) {
      for (const Slot target : find_targets(chunk, lane)) {
        if (has_value.test_bit(target)) *term += values[requests.get_request(target)];
        ++term;
      }
    }
  }
  spread_to_members(active_states_.get_bitmap(), active_terms.size(), terms);
  return terms;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
