#include "verify/kernels/ancestry.h"

#include <numeric>

namespace dfamin::verify {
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
    : context_(context), nodes_(context) {
  for (const Chunk& range : context.layout.get_ranges()) {
    const Lineage* origin = lineage.data() + range.first_index;
    StateId state = range.first_state;
    for (AncestorNode& node : nodes_.select_range(range)) {
      node = origin->parent == kNoState ? AncestorNode{state, kRootBirth, state}
                                        : AncestorNode{state, get_birth(origin->birth_round), origin->parent};
      ++origin;
      ++state;
    }
  }
  if (!nodes_.is_shared()) return;
  nodes_.synchronize_ranks();
  for (const Chunk& range : context.layout.get_ranges()) check_depths(range);
}

void Ancestry::check_depths(const Chunk& range) const {
  const std::span<const AncestorNode> nodes = nodes_.get_memory();
  Buffer<std::uint32_t> ancestors(range.state_count);
  std::iota(ancestors.begin(), ancestors.end(), range.first_state);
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

AncestorForest Ancestry::fetch_ancestors(std::span<const StateId> output_states,
                                         const std::function<Buffer<Birth>()>& find_birth_limits) {
  if (nodes_.is_shared()) return {nodes_.get_memory(), output_states};
  plan_.reset();
  Buffer<Birth> limits = find_birth_limits();
  Buffer<StateId> states(output_states.size());
  // State 0 stands for all states without a limit.
  std::ranges::transform(output_states, limits, states.begin(),
                         [](StateId state, Birth limit) { return limit == kNoBirthLimit ? 0 : state; });
  plan_ = nodes_.plan_lookup(states);
  limits = check_plan(*plan_, std::exchange(states, {}), limits);
  fetched_nodes_.clear();
  fetched_nodes_.reserve(2 * limits.size());  // Usually enough for all levels.
  fetch_level(*plan_, limits, /*distance=*/0);
  return {fetched_nodes_, plan_->get_request_indexes()};
}

/// Collective: four exchanges per level. Appends a node for each request of `plan` to `fetched_nodes_`, and
/// then their ancestors up to the `limits` of the requests.
void Ancestry::fetch_level(const LookupPlan& plan, std::span<const Birth> limits, std::uint32_t distance) {
  if (!is_true_on_any_rank(context_.shard.communicator, !limits.empty())) return;
  struct Origin {
    Birth birth;
    StateId parent;
  };
  const Buffer<Origin> origins = fetch_checked_replies(
      context_.shard, nodes_, context_.layout.get_ranges(), plan, limits, [](AncestorNode node, Birth limit) {
        return node.birth > limit ? Origin{node.birth, node.parent_index} : Origin{kRootBirth, 0};
      });

  Buffer<AncestorNode>& nodes = fetched_nodes_;
  const std::uint32_t first_node = nodes.size();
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
      nodes[index].parent_index = nodes.size();
      nodes.push_back({parent, kRootBirth, nodes[index].parent_index});
    } else {
      children.push_back(index);
      parents.push_back(parent);
      parent_limits.push_back(limits[request]);
    }
  }

  const LookupPlan parent_plan = nodes_.plan_lookup(parents);
  for (std::size_t index = 0; index < children.size(); ++index)
    nodes[children[index]].parent_index = nodes.size() + parent_plan.get_request_indexes()[index];
  fetch_level(parent_plan, check_plan(parent_plan, parents, parent_limits), distance + 1);
}

}  // namespace dfamin::verify
