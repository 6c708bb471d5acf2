#include "verify/kernels/ancestry.h"

#include <numeric>

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
void prefetch_ancestors(std::span<const AncestorNode> nodes, std::span<std::uint32_t> indexes,
                        std::size_t level_count) {
  for (const std::uint32_t index : indexes) __builtin_prefetch(&nodes[index]);
  for (std::size_t level = 1; level < level_count; ++level) {
    for (std::uint32_t& index : indexes) {
      index = nodes[index].parent_index;
      __builtin_prefetch(&nodes[index]);
    }
  }
}

Ancestry::Ancestry(const Context& context, std::span<const Lineage> lineage)
    : lookup_(context.shard, context.layout, context.layout.get_ranges(), lineage) {
  if (!shares_arrays(context.shard)) return;
  shared_nodes_.emplace(context);
  for (const Chunk& range : context.layout.get_ranges()) {
    const Lineage* origin = lineage.data() + range.first_index;
    StateId state = range.first_state;
    for (AncestorNode& node : shared_nodes_->select_range(range)) {
      node = origin->parent == kNoState
                 ? AncestorNode{state, kRootBirth, narrow_cast(state)}
                 : AncestorNode{state, get_birth(origin->birth_round), narrow_cast(origin->parent)};
      ++origin;
      ++state;
    }
  }
  shared_nodes_->synchronize_ranks();
  for (const Chunk& range : context.layout.get_ranges()) check_depths(range);
}

void Ancestry::check_depths(const Chunk& range) const {
  const std::span<const AncestorNode> nodes = shared_nodes_->get_memory();
  Buffer<std::uint32_t> ancestors(range.state_count);
  std::iota(ancestors.begin(), ancestors.end(), narrow_cast(range.first_state));
  for (std::uint32_t distance = 0; !ancestors.empty(); ++distance) {
    if (distance > kMaxLineageDepth) {
      fail_check("one of the output states {} to {} has a lineage depth above {}", range.first_state,
                 range.first_state + range.state_count - 1, kMaxLineageDepth);
    }
    std::size_t count = 0;
    for (const std::uint32_t index : ancestors) {
      // Births descend, so the birth of an ancestor bounds the remaining depth.
      const AncestorNode node = nodes[index];
      ancestors[count] = node.parent_index;
      count += static_cast<std::size_t>(node.birth > kMaxLineageDepth - distance);
    }
    ancestors.resize(count);
  }
}

AncestorForest Ancestry::fetch_ancestors(const StateList& output_states,
                                         const std::function<Buffer<Birth>()>& find_birth_limits) {
  if (shared_nodes_)
    return {shared_nodes_->get_memory(), view_as_indexes(output_states.states, shared_indexes_)};
  const LookupPlan& plan = lookup_.get_plan(output_states);
  const Buffer<Birth> limits = find_request_arguments(plan, find_birth_limits());
  fetched_nodes_ = {};
  fetched_nodes_.reserve(2 * limits.size());  // Usually enough for all levels.
  fetch_level(plan, limits, /*distance=*/0);
  return {fetched_nodes_, plan.get_request_indexes()};
}

/// Appends a node for each request to `fetched_nodes_`, and then their ancestors up to their `limits`.
void Ancestry::fetch_level(const LookupPlan& plan, std::span<const Birth> limits, std::uint32_t distance) {
  if (limits.empty()) return;
  Buffer<Origin> origins = lookup_.fetch_selected_replies(plan, limits);

  Buffer<AncestorNode>& nodes = fetched_nodes_;
  const std::uint32_t first_node = narrow_cast(nodes.size());
  nodes.resize(first_node + limits.size());
  Buffer<std::uint32_t> children;
  Buffer<StateId> parents;
  Buffer<Birth> parent_limits;
  for (std::uint32_t request = 0; request < origins.size(); ++request) {
    const auto [birth, parent] = origins[request];
    const std::uint32_t index = first_node + request;
    nodes[index] = {plan.get_requested_keys()[request], birth, index};
    if (birth == kRootBirth) continue;
    if (distance == kMaxLineageDepth) fail_check("the lineage has a depth above {}", kMaxLineageDepth);
    if (birth == limits[request] + 1) {
      // The parent is older than its child, so it is within the limit.
      nodes[index].parent_index = narrow_cast(nodes.size());
      nodes.push_back({parent, kRootBirth, nodes[index].parent_index});
    } else {
      children.push_back(index);
      parents.push_back(parent);
      parent_limits.push_back(limits[request]);
    }
  }

  origins = {};
  const LookupPlan parent_plan = lookup_.plan_lookup(std::exchange(parents, {}));
  parent_limits = find_request_arguments(parent_plan, parent_limits);
  for (std::size_t index = 0; index < children.size(); ++index)
    nodes[children[index]].parent_index =
        narrow_cast(nodes.size() + parent_plan.get_request_indexes()[index]);
  fetch_level(parent_plan, parent_limits, distance + 1);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
