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

/// A reply has at least this many links written without a branch. Most states have fewer ancestors.
constexpr std::size_t kUnrolledLinkCount = 4;

/// Unless it is the root, the new node has the parent's state as its `parent_index`.
void append_node(StateId state, Lineage lineage, Buffer<AncestorNode>& nodes) {
  nodes.push_back(lineage.parent == kNoState
                      ? AncestorNode{0, kRootBirth, static_cast<std::uint32_t>(nodes.size())}
                      : AncestorNode{state + 1, get_birth(lineage.birth_round), lineage.parent});
}

void list_ancestors(std::span<const AncestorNode> nodes, std::span<const LocalIndex> indexes,
                    Buffer<AncestorLink>& links) {
  std::array<std::uint32_t, 256> window{};
  links.reserve(kUnrolledLinkCount * indexes.size());
  for (std::size_t request = 0; request < indexes.size(); ++request) {
    if (request % window.size() == 0) {
      const std::size_t count = std::min(window.size(), indexes.size() - request);
      std::copy_n(&indexes[request], count, window.begin());
      prefetch_ancestors(nodes, {window.data(), count}, kUnrolledLinkCount);
    }
    const std::size_t first_link = links.size();
    links.resize(first_link + kUnrolledLinkCount);
    std::size_t link_count = 0;
    AncestorNode node = nodes[indexes[request]];
    for (std::size_t level = 0; level < kUnrolledLinkCount; ++level) {
      const AncestorNode child = std::exchange(node, nodes[node.parent_index]);
      links[first_link + level] = {child.birth, node.block};
      link_count += static_cast<std::size_t>(child.birth != kRootBirth);
    }
    links.resize(first_link + std::max<std::size_t>(link_count, 1));
    for (; node.birth != kRootBirth; node = nodes[node.parent_index])
      links.push_back({node.birth, nodes[node.parent_index].block});
  }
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

Ancestry::Ancestry(const Context& context, std::span<const Lineage> lineage) : context_(context) {
  nodes_.reserve(lineage.size());
  for (const Chunk& range : context.numbering.get_ranges()) {
    for (StateId row = 0; row < range.state_count; ++row) {
      append_node(range.first_state + row, lineage[range.first_index + row], nodes_);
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
    if (!is_true_on_any_rank(shard.communicator, !parents.empty())) return;
    if (depth == kMaxLineageDepth)
      fail_check("the lineage has a cycle or a depth above {}", kMaxLineageDepth);

    RequestPlan plan = plan_output_requests(shard, context_.numbering, parents);
    const std::uint32_t* reply_index = plan.reply_indexes.data();
    for (AncestorNode& node : level) {
      if (node.birth != kRootBirth) node.parent_index = level_begin + *reply_index++;
    }
    const Buffer<Lineage> replies = fetch_values(shard, plan, lineage);
    nodes_.reserve(nodes_.size() + replies.size());
    for (std::size_t index = 0; index < replies.size(); ++index) {
      append_node(plan.requested_states[index], replies[index], nodes_);
    }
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
    list_ancestors(nodes_, indexes, links);
  };
  const auto links = exchange_requests<AncestorLink>(context_.shard, plan.requests, answer);

  // Each link becomes the node with its index, and the root follows them.
  const std::uint32_t root_index = links.size();
  fetched_nodes_.resize(links.size() + 1);
  fetched_nodes_[root_index] = {0, kRootBirth, root_index};
  Buffer<std::uint32_t> first_nodes(plan.requested_states.size() + 1);
  first_nodes[0] = 0;
  StateId parent_block = 0;
  for (std::uint32_t index = 0, request = 0; index < root_index; ++index) {
    // Products replace branches, because the lengths of the lists are unpredictable.
    const AncestorLink link = links[index];
    const std::uint32_t is_first = parent_block == 0 && link.birth != kRootBirth;
    const std::uint32_t is_last = link.parent_block == 0;
    fetched_nodes_[index] = {parent_block + is_first * (plan.requested_states[request] + 1), link.birth,
                             std::max(index + 1, is_last * root_index)};
    parent_block = link.parent_block;
    first_nodes[request + 1] = index + 1;
    request += is_last;
  }
  gather_values<std::uint32_t>(first_nodes, plan.reply_indexes, std::identity{}, fetched_indexes_);
  return {fetched_nodes_, fetched_indexes_};
}

}  // namespace dfamin::verify
