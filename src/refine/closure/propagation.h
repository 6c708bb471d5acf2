// Passes values along the edges of one region. Closures run backward, and radii forward.
#pragma once

#include "base/sort.h"
#include "refine/closure/closure_value.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct Adjacency {
  std::span<const std::uint32_t> get_neighbors(std::uint32_t node) const {
    return {neighbors.data() + offsets[node], neighbors.data() + offsets[node + 1]};
  }

  std::span<const std::uint32_t> offsets;  ///< By node, and then the size of `neighbors`.
  std::span<const std::uint32_t> neighbors;
};

struct NodeEdge {
  std::uint32_t node;
  std::uint32_t neighbor;
};

/// The arrays behind an Adjacency, which is valid until the next call.
class AdjacencyBuilder {
 public:
  Adjacency sort_edges(std::uint32_t node_count, std::span<const NodeEdge> edges);
  Adjacency reverse_edges(const Adjacency& adjacency);

 private:
  Buffer<NodeEdge> edges_;
  Buffer<std::uint32_t> offsets_;
  Buffer<std::uint32_t> neighbors_;
};

/// Reuses its buffers from region to region.
class Propagator {
 public:
  /// Makes `node` pass `value` on in the next call of propagate_values.
  void add_seed(std::uint32_t node, ClosureValue value) { seeds_.push_back(pack_pair(~value, node)); }

  /// Raises the `values` of the neighbors of each seed to pass_value of its value, and so on from those. A
  /// node whose value is UINT32_MAX stays as it is. Returns the nodes that it raised, each of them once. They
  /// are valid until the next call.
  std::span<const std::uint32_t> propagate_values(const Adjacency& adjacency, std::span<ClosureValue> values);

 private:
  Buffer<std::uint64_t> seeds_;
  Buffer<std::uint32_t> queue_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
