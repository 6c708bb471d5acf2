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

}  // namespace

/// Calls `visit(index, target)` for each state without kIsAlone.
void PathHash::for_each_active_target(std::size_t lane, auto visit) const {
  for (const Chunk& chunk : shard_.chunks) {
    if (!has_active_state(chunk)) continue;
    const std::size_t first = chunk.first_index;
    is_active_.for_each_set_bit(first, first + chunk.state_count,
                                [=, targets = find_targets(chunk, lane).data()](std::size_t index) {
                                  visit(LocalIndex(index), targets[index - first]);
                                });
  }
}

bool PathHash::has_active_state(const Chunk& chunk) const {
  const std::uint8_t* flags = &states_.flags[chunk.first_index];
  return !are_zeros(0, chunk.state_count, [=](std::size_t row) { return ~flags[row] & kIsAlone; });
}

/// Requires a chunk with a state without kIsAlone.
std::span<const Slot> PathHash::find_targets(const Chunk& chunk, std::size_t lane) const {
  const Buffer<Slot>& targets = cached_targets_[lanes_[lane].symbol];
  if (targets.empty()) return graph_.find_targets(chunk, lanes_[lane].symbol);
  return std::span(targets).subspan(chunk.first_index, chunk.state_count);
}

void PathHash::cache_targets() {
  constexpr std::uint64_t kAmpleBytesPerState = 48 + 12 * sizeof(StateId);
  // More would exceed the peak of the split, and so touch fresh pages.
  constexpr std::uint64_t kMaxCachedBytesPerState = 6 * sizeof(Slot);
  std::uint64_t cached_bytes_per_state = 0;
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    if (cached_bytes_per_state == kMaxCachedBytesPerState ||
        shard_.memory.get_spare_bytes(graph_.get_memory_bytes() +
                                      (kAmpleBytesPerState + cached_bytes_per_state) *
                                          shard_.local_state_count) == 0)
      return;
    if (!cached_targets_[lanes_[lane].symbol].empty()) continue;
    Buffer<Slot> targets(shard_.local_state_count);
    for (const Chunk& chunk : shard_.chunks) {
      if (has_active_state(chunk)) std::ranges::copy(find_targets(chunk, lane), &targets[chunk.first_index]);
    }
    cached_targets_[lanes_[lane].symbol] = std::move(targets);
    cached_bytes_per_state += sizeof(Slot);
  }
}

PathHash::PathHash(const Shard& shard, const SweepGraph& graph, SweepStates& states,
                   std::vector<PathLane> lanes)
    : shard_(shard),
      graph_(graph),
      states_(states),
      lanes_(std::move(lanes)),
      is_active_(find_active_states(std::span(states.flags).first(shard.local_state_count))),
      cached_targets_(shard.shape.symbol_count) {
  cache_targets();
  for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
    Bitmap is_target(graph.get_slot_count());
    // Most targets are marked already, and a store would delay the next load of its word.
    for_each_active_target(lane, [&](LocalIndex, Slot target) {
      if (!is_target.test_bit(target)) is_target.set_bit(target);
    });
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

Buffer<HashLink> PathHash::make_links(TargetNodes& nodes) const {
  const Buffer<StateId> requested_nodes = nodes.take_requested_nodes();
  Buffer<HashLink> links;
  links.reserve(nodes.get_node_count());
  for (std::uint32_t lane = 0; lane < lanes_.size(); ++lane) {
    for (const Chunk& chunk : shard_.chunks) {
      std::span<const Slot> targets;
      nodes.for_each_node(
          lane, chunk.first_index, chunk.first_index + chunk.state_count, [&](LocalIndex index) {
            const StateId addend = states_.child_indexes[index];
            if (states_.is_alone(index)) return links.push_back(HashLink::make_final(addend));
            if (targets.empty()) targets = find_targets(chunk, lane);
            const std::size_t request = lane_requests_[lane].get_request(targets[index - chunk.first_index]);
            links.push_back(HashLink::make_step(addend, requested_nodes[request]));
          });
    }
  }
  return links;
}

/// Collective. Returns the value of each of the `nodes` of this rank.
Buffer<std::uint64_t> PathHash::solve_nodes(TargetNodes& nodes, const PathLimits& limits, bool spills) const {
  Buffer<HashLink> links = make_links(nodes);
  Buffer<std::uint64_t> values;
  const auto compute_values = [&] {
    follow_node_paths(nodes, limits, links);
    values.reserve(links.size());
    for (const HashLink& link : links) values.push_back(link.sum);
    links = {};
  };
  run_with_spilled_arrays(shard_, spills, compute_values, states_.child_indexes);
  return values;
}

/// Collective. Returns the value of each request.
Buffer<std::uint64_t> PathHash::fetch_values(const PathLimits& limits, bool spills,
                                             ValueVisitor visit_value) const {
  std::optional<TargetNodes> nodes;
  Buffer<std::uint64_t> node_values;
  Buffer<std::uint64_t> results;
  const auto solve_requests = [&] {
    nodes.emplace(shard_, limits, request_targets(), shard_.local_state_count, narrow_cast(lanes_.size()));
    nodes->run_with_spilled_requests(spills, [&] { node_values = solve_nodes(*nodes, limits, spills); });
    results = nodes->deliver_values<std::uint64_t>(node_values);
  };
  run_with_spilled_arrays(shard_, spills, solve_requests, states_.blocks);
  const auto visit_values = [&] {
    const std::uint64_t* value = node_values.data();
    for (std::uint32_t lane = 0; lane < lanes_.size(); ++lane) {
      nodes->for_each_node(lane, 0, shard_.local_state_count,
                           [&](LocalIndex index) { visit_value(lane, index, *value++); });
    }
    node_values = {};
  };
  run_with_spilled_arrays(shard_, spills, visit_values, results);
  return results;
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
  Buffer<std::uint64_t> terms(shard_.local_state_count, 0);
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
    for_each_active_target(lane, [&](LocalIndex index, Slot target) {
      if (has_value.test_bit(target)) terms[index] += values[requests.get_request(target)];
    });
  }
  return terms;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
