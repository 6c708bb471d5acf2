#include "verify/ancestry.h"

#include <numeric>

#include "base/record_codec.h"
#include "verify/failure_propagation.h"
#include "verify/request_plan.h"
#include "verify/row_sweep.h"

namespace dfamin::verify {
namespace {

struct AncestorRequest {
  std::uint32_t node_index;
  Birth birth_limit;
};

/// The `parent_index` of the result is `node_index` for the root, and otherwise the parent's state.
AncestorNode make_node(StateId state, Lineage lineage, std::uint32_t node_index) {
  if (lineage.parent == kNoState) return {state, kRootBirth, node_index};
  return {state, get_birth(lineage.birth_round), lineage.parent};
}

/// Sets the nodes of `range`, from `nodes[first_node]` on.
void make_nodes(const Chunk& range, std::span<const Lineage> lineage, std::uint32_t first_node,
                AncestorNode* nodes) {
  StateId state = range.first_state;
  for (const Lineage origin : lineage.subspan(range.first_index, range.state_count)) {
    nodes[first_node] = make_node(state++, origin, first_node);
    ++first_node;
  }
}

void write_words(std::span<const std::uint32_t> words, ByteWriter& writer) {
  writer.write_array(encode_records(std::as_bytes(words), 1));
}

Buffer<std::uint32_t> read_words(ByteReader& reader) {
  return decode_records(reader.read_array<Bytes>()).reinterpret_as<std::uint32_t>();
}

/// A reply lists nodes in breadth-first order: the requested ones, and then the parent of each listed node
/// whose birth is above its limit. It has the number of parents, the births of all nodes, with kRootBirth for
/// any within its limit, and the blocks of the parents.
Bytes write_reply(std::span<const AncestorNode> nodes, Buffer<AncestorRequest> queue) {
  const std::size_t request_count = queue.size();
  Buffer<Birth> births;
  Buffer<StateId> blocks;
  for (std::size_t level_begin = 0; level_begin < queue.size(); level_begin = births.size()) {
    const std::size_t level_end = queue.size();
    births.resize(level_end);
    blocks.resize(level_end);
    queue.resize(2 * level_end - level_begin);
    std::size_t queue_size = level_end;
    for (std::size_t index = level_begin; index < level_end; ++index) {
      __builtin_prefetch(&nodes[queue[std::min(index + 2 * kPrefetchDistance, queue_size - 1)].node_index]);
      const AncestorRequest request = queue[index];
      const AncestorNode& node = nodes[request.node_index];
      // A product replaces an unpredictable branch.
      const auto needs_parent = static_cast<std::uint32_t>(node.birth > request.birth_limit);
      births[index] = needs_parent * node.birth;
      blocks[index] = node.block;
      queue[queue_size] = {node.parent_index, request.birth_limit};
      queue_size += needs_parent;
    }
    queue.resize(queue_size);
  }
  ByteWriter writer;
  writer.write_value(static_cast<std::uint32_t>(blocks.size() - request_count));
  write_words(births, writer);
  write_words(std::span(blocks).subspan(request_count), writer);
  return writer.take_bytes();
}

std::size_t count_parents(std::span<const Bytes> replies) {
  std::size_t count = 0;
  for (const Bytes& reply : replies) {
    if (!reply.empty()) count += ByteReader(reply).read_value<std::uint32_t>();
  }
  return count;
}

/// Sets the nodes of the `runs` of the requested `states`, and appends their ancestors.
void read_reply(ByteSpan reply, std::span<const StateId> states, std::span<const RequestPlan::Run> runs,
                Buffer<AncestorNode>& nodes) {
  ByteReader reader(reply);
  const std::uint32_t first_parent = nodes.size();
  nodes.resize(first_parent + reader.read_value<std::uint32_t>());
  const Buffer<Birth> births = read_words(reader);
  const Buffer<StateId> blocks = read_words(reader);
  std::uint32_t next_parent = first_parent;
  const auto set_node = [&](std::uint32_t index, StateId block, Birth birth) {
    const auto has_parent = static_cast<std::uint32_t>(birth != kRootBirth);
    nodes[index] = {block, birth, index + has_parent * (next_parent - index)};
    next_parent += has_parent;
  };
  const Birth* birth = births.data();
  for (const RequestPlan::Run run : runs) {
    for (std::uint32_t index = run.begin; index < run.end; ++index) set_node(index, states[index], *birth++);
  }
  for (std::uint32_t index = 0; index < blocks.size(); ++index)
    set_node(first_parent + index, blocks[index], *birth++);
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
  const std::vector<Chunk>& ranges = context.numbering.get_ranges();
  if (context.is_shared) {
    nodes_ = make_output_array<AncestorNode>(context);
    for (const Chunk& range : ranges)
      make_nodes(range, lineage, range.first_state, nodes_.get_values().data());
    exchange_summaries(context.shard.communicator, {});
    origins_ = OriginTable::try_build(context, nodes_.get_values());
  } else {
    fetch_parents(lineage);
  }
  for (const Chunk& range : ranges) check_depths(range);
}

/// Appends the parents to the local nodes, level by level, and replaces each parent's state by its node
/// index.
void Ancestry::fetch_parents(std::span<const Lineage> lineage) {
  const Shard& shard = context_.shard;
  // The levels are joined at the end, because growing `nodes_` would copy it once per level.
  std::vector<Buffer<AncestorNode>> levels;
  std::uint32_t node_count = lineage.size();
  levels.emplace_back(node_count);
  for (const Chunk& range : context_.numbering.get_ranges())
    make_nodes(range, lineage, range.first_index, levels[0].data());
  while (true) {
    Buffer<StateId> parents;
    parents.reserve(levels.back().size());
    for (const AncestorNode& node : levels.back()) {
      if (node.birth != kRootBirth) parents.push_back(node.parent_index);
    }
    const RequestPlan plan = plan_output_requests(shard, context_.numbering, parents);
    const std::uint32_t* reply_index = plan.reply_indexes.data();
    for (AncestorNode& node : levels.back()) {
      if (node.birth != kRootBirth) node.parent_index = node_count + *reply_index++;
    }
    Outbox<LocalIndex> outbox = plan.make_requests();
    Delivery<LocalIndex> requests =
        exchange_records(shard.communicator, outbox, {.summary = {parents.empty() ? 0U : 1U}});
    if (sum_summaries(requests.summaries, 0) == 0) break;
    if (levels.size() > kMaxLineageDepth)
      fail_check("the lineage has a cycle or a depth above {}", kMaxLineageDepth);

    const Buffer<Lineage> replies = plan.exchange_replies<Lineage>(
        shard, std::move(requests), [&](std::span<const LocalIndex> indexes, Buffer<Lineage>& values) {
          gather_values(lineage, indexes, std::identity{}, values);
        });
    Buffer<AncestorNode>& level = levels.emplace_back(replies.size());
    for (std::size_t index = 0; index < replies.size(); ++index)
      level[index] = make_node(plan.states[index], replies[index], node_count++);
  }
  nodes_ = StateArray(concatenate_messages(Delivery<AncestorNode>{.messages = std::move(levels)}));
}

void Ancestry::check_depths(const Chunk& range) const {
  const std::span<const AncestorNode> nodes = nodes_.get_values();
  Buffer<std::uint32_t> ancestors(range.state_count);
  std::iota(ancestors.begin(), ancestors.end(), nodes_.get_first_index(range));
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
  const Shard& shard = context_.shard;
  if (context_.is_shared) return {nodes_.get_values(), output_states, origins_.get()};
  fetched_indexes_ = {};
  fetched_nodes_ = {};
  RequestPlan plan = plan_output_requests(shard, context_.numbering, output_states);
  Outbox<AncestorRequest> requests = plan.make_requests<AncestorRequest>(find_birth_limits());
  std::vector<Bytes> replies;
  for (Buffer<AncestorRequest>& message : exchange_records(shard.communicator, requests).messages)
    replies.push_back(message.empty() ? Bytes() : write_reply(nodes_.get_values(), std::move(message)));
  replies = shard.communicator.exchange_bytes(std::move(replies), 0, {}).messages;

  fetched_nodes_.reserve(plan.states.size() + count_parents(replies));
  fetched_nodes_.resize(plan.states.size());
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    if (!plan.runs[rank].empty())
      read_reply(std::exchange(replies[rank], {}), plan.states, plan.runs[rank], fetched_nodes_);
  }
  fetched_indexes_ = std::move(plan.reply_indexes);
  return {fetched_nodes_, fetched_indexes_};
}

}  // namespace dfamin::verify
