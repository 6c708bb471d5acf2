#include "refine/closure/propagation.h"

#include <numeric>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

Adjacency AdjacencyBuilder::sort_edges(std::uint32_t node_count, std::span<const NodeEdge> edges) {
  offsets_.assign(node_count + 1, 0);
  for (const NodeEdge& edge : edges) ++offsets_[edge.node];
  std::inclusive_scan(offsets_.begin(), offsets_.end(), offsets_.begin());
  neighbors_.resize(edges.size());
  for (const NodeEdge& edge : edges) neighbors_[--offsets_[edge.node]] = edge.neighbor;
  return {offsets_, neighbors_};
}

Adjacency AdjacencyBuilder::reverse_edges(const Adjacency& adjacency) {
  // Marks the first edge of each node, and then counts the marks: a loop for each node would be mispredicted.
  edges_.assign(adjacency.neighbors.size() + 1, {0, 0});
  for (const std::uint32_t offset : adjacency.offsets.subspan(1)) ++edges_[offset].neighbor;
  edges_.resize(adjacency.neighbors.size());
  std::uint32_t node = 0;
  for (std::size_t edge = 0; edge < edges_.size(); ++edge)
    edges_[edge] = {adjacency.neighbors[edge], node += edges_[edge].neighbor};
  return sort_edges(narrow_cast(adjacency.offsets.size() - 1), edges_);
}

// Nodes pass their values on in descending order, so the first offer that raises a node is its greatest, and
// the queue descends too.
std::span<const std::uint32_t> Propagator::propagate_values(const Adjacency& adjacency,
                                                            std::span<ClosureValue> values) {
  sort_keys(std::span(seeds_));
  constexpr std::size_t kPrefetchDistance = 6;
  for (std::size_t count = 0; count < 2 * kPrefetchDistance; ++count) add_seed(0, 0);
  queue_.resize(values.size() + 1);
  // Plain pointers, because a store to `values` could alias the members of a span.
  const std::uint32_t* const offsets = adjacency.offsets.data();
  const std::uint32_t* const neighbors = adjacency.neighbors.data();
  ClosureValue* const node_values = values.data();
  std::uint32_t* queue_end = queue_.data();
  const auto make_offer = [&](std::uint32_t neighbor, ClosureValue offer) {
    const ClosureValue old_value = node_values[neighbor];
    node_values[neighbor] = std::max(old_value, offer);
    *queue_end = neighbor;
    queue_end += offer > old_value ? 1 : 0;
    __builtin_prefetch(&offsets[neighbor]);
  };
  // Most nodes have at most one neighbor, and take no branch: one without any offers 0 to some other node.
  const std::uint32_t last_edge = narrow_cast(std::max<std::size_t>(adjacency.neighbors.size(), 1) - 1);
  const auto pass_to_neighbors = [&](std::uint32_t node, ClosureValue value) {
    const std::uint32_t first = offsets[node];
    const std::uint32_t end = offsets[node + 1];
    const ClosureValue offer = value - kLengthUnit;
    make_offer(neighbors[std::min(first, last_edge)], select_value(first != end, offer, 0U));
    for (std::uint32_t edge = first + 1; edge < end; ++edge) make_offer(neighbors[edge], offer);
  };
  const std::uint32_t* next = queue_.data();
  for (const std::uint64_t* seed = seeds_.data(); !adjacency.neighbors.empty(); ++seed) {
    const ClosureValue seed_value = ~get_high(*seed);
    for (; next != queue_end && node_values[*next] >= std::max(seed_value, kLengthUnit); ++next) {
      __builtin_prefetch(
          &neighbors[offsets[*std::min<const std::uint32_t*>(next + kPrefetchDistance, queue_end - 1)]]);
      pass_to_neighbors(*next, node_values[*next]);
    }
    if (seed_value < kLengthUnit) break;
    __builtin_prefetch(&offsets[get_low(seed[2 * kPrefetchDistance])]);
    __builtin_prefetch(&neighbors[offsets[get_low(seed[kPrefetchDistance])]]);
    pass_to_neighbors(get_low(*seed), seed_value);
  }
  seeds_.clear();
  return {queue_.data(), queue_end};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
