#include "verify/ancestry.h"

#include "verify/failure_propagation.h"
#include "verify/request_plan.h"
#include "verify/row_sweep.h"

namespace dfamin::verify {
namespace {

/// One state in the reply that lists a state's ancestors. The list ends at a `parent_block` of 0.
struct AncestorLink {
  Birth birth;
  StateId parent_block;
};

/// Returns the state that each request of `plan` names. `plan` was made for `states`.
Buffer<StateId> list_requested_states(const RequestPlan& plan, std::span<const StateId> states) {
  Buffer<StateId> requested_states(plan.request_count);
  for (std::size_t index = 0; index < states.size(); ++index)
    requested_states[plan.reply_indexes[index]] = states[index];
  return requested_states;
}

/// The result has the parent's state as its `parent_index`.
AncestorNode make_node(StateId state, Lineage lineage) {
  if (lineage.parent == kNoState) return {0, kRootBirth, 0};
  return {state + 1, get_birth(lineage.birth_round), lineage.parent};
}

}  // namespace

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

Ancestry::Ancestry(const Context& context, std::span<const Lineage> lineage) : context_(context) {
  nodes_.reserve(lineage.size());
  for (const Chunk& range : context.numbering.get_ranges()) {
    for (StateId row = 0; row < range.state_count; ++row) {
      nodes_.push_back(make_node(range.first_state + row, lineage[range.first_index + row]));
    }
  }
  // With one rank, a state is its own local index.
  if (context.shard.rank_count > 1) fetch_parents(lineage);
  check_births(lineage.size());
}

/// Appends the parents of the nodes, level by level, and replaces each parent's state by its node index.
void Ancestry::fetch_parents(std::span<const Lineage> lineage) {
  const Shard& shard = context_.shard;
  std::size_t level_begin = 0;
  for (std::uint32_t depth = 0;; ++depth) {
    const std::span<AncestorNode> level = std::span(nodes_).subspan(level_begin);
    level_begin = nodes_.size();
    Buffer<StateId> parents;
    for (const AncestorNode& node : level) {
      if (node.birth != kRootBirth) parents.push_back(node.parent_index);
    }
    if (sum_summaries(exchange_summaries(shard.communicator, {parents.empty() ? 0U : 1U}), 0) == 0) return;
    if (depth == kMaxLineageDepth)
      fail_check("the lineage has a cycle or a depth above {}", kMaxLineageDepth);

    RequestPlan plan = plan_output_requests(shard, context_.numbering, parents);
    const std::uint32_t* reply_index = plan.reply_indexes.data();
    for (AncestorNode& node : level) {
      if (node.birth != kRootBirth) node.parent_index = level_begin + *reply_index++;
    }
    const Buffer<StateId> states = list_requested_states(plan, parents);
    const Buffer<Lineage> replies = fetch_values(shard, plan, lineage);
    for (std::size_t index = 0; index < states.size(); ++index)
      nodes_.push_back(make_node(states[index], replies[index]));
  }
}

void Ancestry::check_births(std::size_t local_count) const {
  for (const AncestorNode& node : std::span(nodes_).first(local_count)) {
    if (node.birth == kRootBirth) continue;
    const AncestorNode* ancestor = &nodes_[node.parent_index];
    if (ancestor->birth >= node.birth) {
      fail_check("in the lineage, output state {} is not younger than its parent {}", node.block - 1,
                 ancestor->block - 1);
    }
    // Births descend, so the birth of an ancestor bounds the remaining depth.
    for (std::uint32_t depth = 1; ancestor->birth > kMaxLineageDepth - depth; ++depth) {
      if (depth == kMaxLineageDepth)
        fail_check("output state {} has a lineage depth above {}", node.block - 1, kMaxLineageDepth);
      ancestor = &nodes_[ancestor->parent_index];
    }
  }
}

AncestorForest Ancestry::fetch_ancestors(std::span<const StateId> output_states) {
  if (context_.shard.rank_count == 1) return {nodes_, output_states};
  RequestPlan plan = plan_output_requests(context_.shard, context_.numbering, output_states);
  const auto answer = [&](std::span<const LocalIndex> indexes, Buffer<AncestorLink>& links) {
    links.reserve(3 * indexes.size());
    for (std::size_t request = 0; request < indexes.size(); ++request) {
      if (request + kPrefetchDistance < indexes.size())
        __builtin_prefetch(&nodes_[indexes[request + kPrefetchDistance]]);
      const AncestorNode* node = &nodes_[indexes[request]];
      if (node->birth == kRootBirth) links.push_back({kRootBirth, 0});
      for (; node->birth != kRootBirth; node = &nodes_[node->parent_index]) {
        links.push_back({node->birth, nodes_[node->parent_index].block});
      }
    }
  };
  const auto links = exchange_requests<AncestorLink>(context_.shard, plan.requests, answer);

  // Each link becomes the node with its index, and the root follows them.
  const std::uint32_t root_index = links.size();
  fetched_nodes_.resize(links.size() + 1);
  fetched_nodes_[root_index] = {0, kRootBirth, 0};
  Buffer<std::uint32_t> first_nodes = list_requested_states(plan, output_states);
  std::uint32_t index = 0;
  for (std::uint32_t& first_node : first_nodes) {
    StateId block = links[index].birth == kRootBirth ? 0 : first_node + 1;
    first_node = index;
    do {
      const AncestorLink link = links[index];
      fetched_nodes_[index] = {block, link.birth, link.parent_block == 0 ? root_index : index + 1};
      block = link.parent_block;
      ++index;
    } while (block != 0);
  }
  gather_values<std::uint32_t>(first_nodes, plan.reply_indexes, std::identity{}, fetched_indexes_);
  return {fetched_nodes_, fetched_indexes_};
}

}  // namespace dfamin::verify
