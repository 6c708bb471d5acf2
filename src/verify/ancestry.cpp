#include "verify/ancestry.h"

#include <numeric>

#include "base/record_codec.h"
#include "verify/failure_propagation.h"
#include "verify/request_plan.h"
#include "verify/row_sweep.h"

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

/// Appends a node for each of `plan.states`, whose `parent_index` is the parent's state unless it appears as
/// a root. Returns the indexes of the nodes that have a parent.
Buffer<std::uint32_t> append_replies(const RequestPlan& plan, const Outbox<std::uint32_t>& replies,
                                     Buffer<AncestorNode>& nodes) {
  const std::uint32_t first_node = nodes.size();
  nodes.resize(first_node + plan.states.size());
  Buffer<std::uint32_t> children(plan.states.size());
  std::uint32_t* end = children.data();
  for (Rank rank = 0; rank < replies.size(); ++rank) {
    const std::uint32_t* word = replies[rank].data();
    const std::uint32_t* child = end;
    for (const RequestPlan::Run run : plan.runs[rank]) {
      for (std::uint32_t index = run.begin; index < run.end; ++index) {
        const Birth birth = *word++;
        nodes[first_node + index] = {plan.states[index], birth, first_node + index};
        *end = first_node + index;
        end += static_cast<int>(birth != kRootBirth);
      }
    }
    while (child != end) nodes[*child++].parent_index = *word++;
  }
  children.resize(end - children.data());
  return children;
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

Buffer<Lineage> read_lineage(const Context& context) {
  const StateId state_count = context.numbering.get_shape().state_count;
  const std::vector<PieceLocation> pieces =
      context.numbering.locate_pieces(context.shard, context.task.quotient.lineage);
  PieceReader reader(context.shard.store, pieces);
  Buffer<Lineage> lineage;
  lineage.reserve(context.numbering.get_representatives().size());
  std::uint32_t local_root_count = 0;
  for (const PieceLocation& piece : pieces) {
    const Buffer<Lineage> records = reader.read_records<Lineage>();
    for (StateId row = 0; row < piece.row_count; ++row) {
      if (records[row].parent == kNoState) {
        ++local_root_count;
      } else if (records[row].parent >= state_count || records[row].birth_round > kMaxRound) {
        fail_check("output state {} has parent {} and birth_round {}, expected at most {} and {}",
                   piece.first_state + row, records[row].parent, records[row].birth_round, state_count - 1,
                   kMaxRound);
      }
    }
    lineage.append(records);
  }
  const std::uint64_t root_count =
      sum_summaries(exchange_summaries(context.shard.communicator, {local_root_count}), 0);
  if (root_count != 1) fail_check("the lineage has {} roots, expected 1", root_count);
  return lineage;
}

Ancestry::Ancestry(const Context& context, std::span<const Lineage> lineage)
    : context_(context), nodes_(make_output_array<AncestorNode>(context)) {
  const std::vector<Chunk>& ranges = context.numbering.get_ranges();
  for (const Chunk& range : ranges) {
    const std::span<AncestorNode> nodes = nodes_.select_range(range);
    for (StateId row = 0; row < nodes.size(); ++row) {
      const StateId state = range.first_state + row;
      const Lineage origin = lineage[range.first_index.add_offset(row)];
      nodes[row] = origin.parent == kNoState
                       ? AncestorNode{state, kRootBirth, state}
                       : AncestorNode{state, get_birth(origin.birth_round), origin.parent};
    }
  }
  if (!context.is_shared) return;
  exchange_summaries(context.shard.communicator, {});
  origins_ = OriginTable::try_build(context, nodes_.get_values());
  for (const Chunk& range : ranges) check_depths(range);
}

void Ancestry::check_depths(const Chunk& range) const {
  const std::span<const AncestorNode> nodes = nodes_.get_values();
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
  if (context_.is_shared) return {nodes_.get_values(), output_states, origins_.get()};
  fetched_indexes_ = {};
  fetched_nodes_.clear();
  fetched_indexes_ = fetch_nodes(output_states, find_birth_limits(), /*distance=*/0);
  return {fetched_nodes_, fetched_indexes_};
}

/// Collective. Appends `states` and their ancestors up to the `limits` to `fetched_nodes_`, and returns the
/// index of each of `states` among the new nodes. Each level takes two exchanges.
Buffer<std::uint32_t> Ancestry::fetch_nodes(std::span<const StateId> states, Buffer<Birth> limits,
                                            std::uint32_t distance) {
  Communicator& communicator = context_.shard.communicator;
  RequestPlan plan = plan_output_requests(context_.shard, context_.numbering, states);
  limits = plan.find_minimums(limits);
  Outbox<OriginRequest> outbox = plan.make_requests<OriginRequest>(limits);
  Delivery<OriginRequest> requests =
      exchange_records(communicator, outbox, {.summary = {states.empty() ? 0U : 1U}});
  if (sum_summaries(requests.summaries, 0) == 0) return {};
  if (distance > kMaxLineageDepth) fail_check("the lineage has a depth above {}", kMaxLineageDepth);

  Outbox<std::uint32_t> replies;
  for (Buffer<OriginRequest>& message : requests.messages)
    replies.push_back(answer_requests(nodes_.get_values(), std::exchange(message, {})));
  Buffer<AncestorNode>& nodes = fetched_nodes_;
  const std::uint32_t first_node = nodes.size();
  nodes.reserve(2 * plan.states.size());  // In the first level, usually enough for all levels.
  Buffer<std::uint32_t> children;
  Buffer<StateId> parents;
  Buffer<Birth> parent_limits;
  for (const std::uint32_t child :
       append_replies(plan, exchange_records(communicator, replies).messages, nodes)) {
    const Birth limit = limits[child - first_node];
    const std::uint32_t next_node = nodes.size();
    const StateId parent = std::exchange(nodes[child].parent_index, next_node);
    if (nodes[child].birth == limit + 1) {
      // The parent is older than its child, so it is within the limit.
      nodes.push_back({parent, kRootBirth, next_node});
    } else {
      children.push_back(child);
      parents.push_back(parent);
      parent_limits.push_back(limit);
    }
  }
  const std::uint32_t first_parent = nodes.size();
  const Buffer<std::uint32_t> offsets = fetch_nodes(parents, std::move(parent_limits), distance + 1);
  for (std::size_t index = 0; index < children.size(); ++index)
    nodes[children[index]].parent_index = first_parent + offsets[index];
  return std::move(plan.reply_indexes);
}

}  // namespace dfamin::verify
