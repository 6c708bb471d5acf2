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
  seeds_.push_back(pack_pair(~0U, 0));
  queue_.resize(values.size() + 1);
  std::uint32_t* queue_end = queue_.data();
  const auto pass_to_neighbors = [&](std::uint32_t node, ClosureValue value) {
    const ClosureValue offer = pass_value(value);
    for (const std::uint32_t neighbor : adjacency.get_neighbors(node)) {
      const ClosureValue old_value = values[neighbor];
      values[neighbor] = std::max(old_value, offer);
      *queue_end = neighbor;
      queue_end += offer > old_value ? 1 : 0;
    }
  };
  const std::uint32_t* next = queue_.data();
  for (const std::uint64_t seed : seeds_) {
    const ClosureValue seed_value = ~get_high(seed);
    for (; next != queue_end && values[*next] >= std::max(seed_value, kLengthUnit); ++next)
      pass_to_neighbors(*next, values[*next]);
    if (seed_value < kLengthUnit) break;
    pass_to_neighbors(get_low(seed), seed_value);
  }
  seeds_.clear();
  return {queue_.data(), queue_end};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
