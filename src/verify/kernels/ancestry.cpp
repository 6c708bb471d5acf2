#include "verify/kernels/ancestry.h"

#include <numeric>

namespace dfamin::verify {
namespace {

struct OriginRequest {
  LocalIndex index;
  Birth birth_limit;
};

/// Returns the birth of each requested state, or kRootBirth if it is within its limit, and then the parents
/// of the others.
Buffer<std::uint32_t> answer_requests(std::span<const AncestorNode> nodes,
                                      std::span<const OriginRequest> requests) {
  Buffer<std::uint32_t> reply(2 * requests.size());
  StateId* end = reply.data() + requests.size();
  for (std::size_t index = 0; index < requests.size(); ++index) {
    __builtin_prefetch(
        &nodes[requests[std::min(index + 2 * kPrefetchDistance, requests.size() - 1)].index].birth);
    const AncestorNode node = nodes[requests[index].index];
    // A product replaces an unpredictable branch.
    const auto needs_parent = static_cast<std::uint32_t>(node.birth > requests[index].birth_limit);
    reply[index] = needs_parent * node.birth;
    *end = node.parent_index;
    end += needs_parent;
  }
  reply.resize(end - reply.data());
  return reply;
}

}  // namespace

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
  plan_ = nodes_.plan_lookup(std::exchange(states, {}));
  limits = plan_->find_minimums(limits);
  fetched_nodes_.clear();
  fetched_nodes_.reserve(2 * limits.size());  // Usually enough for all levels.
  fetch_level(*plan_, limits, /*distance=*/0);
  return {fetched_nodes_, plan_->get_request_indexes()};
}

/// Collective: two exchanges per level. Appends a node for each request of `plan` to `fetched_nodes_`, and
/// then their ancestors up to the `limits` of the requests.
void Ancestry::fetch_level(const LookupPlan& plan, std::span<const Birth> limits, std::uint32_t distance) {
  Communicator& communicator = context_.shard.communicator;
  Outbox<OriginRequest> outbox = plan.make_messages([&](LocalIndex index, std::uint32_t request) {
    return OriginRequest{index, limits[request]};
  });
  // A rank's reply has a birth for each request, and then the parents.
  std::vector<std::size_t> parent_offsets;
  for (const Buffer<OriginRequest>& message : outbox) parent_offsets.push_back(message.size());
  Delivery<OriginRequest> requests =
      exchange_records(communicator, outbox, {.summary = {limits.empty() ? 0U : 1U}});
  if (sum_summaries(requests.summaries, 0) == 0) return;
  Outbox<std::uint32_t> replies;
  for (Buffer<OriginRequest>& message : requests.messages)
    replies.push_back(answer_requests(nodes_.get_memory(), std::exchange(message, {})));
  replies = exchange_records(communicator, replies).messages;

  Buffer<AncestorNode>& nodes = fetched_nodes_;
  const std::uint32_t first_node = nodes.size();
  nodes.resize(first_node + limits.size());
  Buffer<std::uint32_t> children;
  Buffer<StateId> parents;
  Buffer<Birth> parent_limits;
  plan.for_each_request([&, births = plan.merge_replies(replies)](Rank owner, std::uint32_t request) {
    const std::uint32_t index = first_node + request;
    nodes[index] = {plan.get_requested_keys()[request], births[request], index};
    if (births[request] == kRootBirth) return;
    if (distance == kMaxLineageDepth) fail_check("the lineage has a depth above {}", kMaxLineageDepth);
    const StateId parent = replies[owner][parent_offsets[owner]++];
    if (births[request] == limits[request] + 1) {
      // The parent is older than its child, so it is within the limit.
      nodes[index].parent_index = nodes.size();
      nodes.push_back({parent, kRootBirth, nodes[index].parent_index});
    } else {
      children.push_back(index);
      parents.push_back(parent);
      parent_limits.push_back(limits[request]);
    }
  });
  replies.clear();
  const LookupPlan parent_plan = nodes_.plan_lookup(parents);
  for (std::size_t index = 0; index < children.size(); ++index)
    nodes[children[index]].parent_index = nodes.size() + parent_plan.get_request_indexes()[index];
  fetch_level(parent_plan, parent_plan.find_minimums(parent_limits), distance + 1);
}

}  // namespace dfamin::verify
