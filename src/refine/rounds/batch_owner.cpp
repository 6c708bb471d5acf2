#include "refine/rounds/batch_owner.h"

#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

BlockId get_listed_block(Assignment assignment) {
  return can_split(assignment.size_class) ? assignment.get_block() : kNoBlock;
}

/// Returns, for each of `node_count` values of Key::order, 0, 1 or 2 if `keys` have no, one or several
/// distinct vetoed values.
Buffer<std::uint8_t> count_vetoed_subblocks(const Outbox<Key>& keys, std::size_t node_count,
                                            const StepValues& values) {
  Buffer<std::uint8_t> counts(node_count, 0);
  if (!values.has_vetoes()) return counts;
  Buffer<std::uint64_t> first_values(node_count);
  for (const Buffer<Key>& message : keys) {
    for (const Key& key : message) {
      const std::uint64_t value = values.get_value(key);
      if (!values.is_vetoed(value)) continue;
      if (counts[key.order] == 0) {
        counts[key.order] = 1;
        first_values[key.order] = value;
      }
      if (value != first_values[key.order]) counts[key.order] = 2;
    }
  }
  return counts;
}

}  // namespace

BatchOwner::BatchOwner(const RoundScope& scope)
    : scope_(scope),
      key_nodes_(scope.shard.rank_count),
      numbering_{scope.options.heavy_block_size},
      next_block_(scope.get_next_block()),
      replies_(scope.shard.rank_count) {}

void BatchOwner::for_each_holder(const Node& node, auto visit) const {
  if (node.last_holder == kNoLink) {
    const BlockId old_block = scope_.partition.get_layout().get_block(node.order);
    std::ranges::for_each(scope_.partition.get_block_table().get_holders(old_block), visit);
  }
  for (std::uint32_t link = node.last_holder; link != kNoLink; link = holders_[link].previous)
    visit(holders_[link].rank);
}

bool BatchOwner::split_blocks(StepKeys keys, const StepValues& values) {
  Outbox<Key> messages = find_nodes(std::move(keys));
  const Buffer<OrderedNode> touched_nodes = order_nodes(messages);
  const Buffer<std::uint8_t> vetoed_counts = count_vetoed_subblocks(messages, touched_nodes.size(), values);
  const KeyGroups groups = scope_.grouper.group_keys(std::move(messages));

  // The subblocks inherit the block of their node before its remainder may get a new one.
  const std::uint32_t first_node = narrow_cast(nodes_.size());
  for (const Subblock subblock : groups.subblocks) {
    const Node& parent = nodes_[touched_nodes[subblock.order].get_low()];
    nodes_.push_back({parent.order, parent.block, subblock.weighted_size, kNoLink, kNoLink});
  }
  numbering_ = {numbering_.heavy_block_size};
  Buffer<NumberingDecision> decisions(touched_nodes.size());
  bool has_conflict = false;
  for (std::size_t index = 0; index < decisions.size(); ++index) {
    const std::uint32_t node = touched_nodes[index].get_low();
    number_node(node, groups.tallies[index], decisions[index]);
    has_conflict |= vetoed_counts[index] + (nodes_[node].weighted_size == 0 ? 0 : 1) > 1;
  }
  const Buffer<Assignment> assignments = assign_subblocks(groups, decisions, numbering_.heavy_block_size);
  for (std::size_t index = 0; index < assignments.size(); ++index) {
    if (assignments[index].has_new_block())
      nodes_[first_node + index].block = get_listed_block(assignments[index]);
  }
  record_keys(groups, assignments, first_node);
  if (numbering_.new_block_count != 0) {
    numberings_.push_back(
        {step_, numbering_.split_block_count, numbering_.new_block_count, numbering_.renumbered_size});
  }
  next_block_ += numbering_.new_block_count;
  ++step_;
  return has_conflict;
}

/// Returns all `keys` by source, with the index of their node as Key::order.
Outbox<Key> BatchOwner::find_nodes(StepKeys keys) {
  BlockTable& block_table = scope_.partition.get_block_table();
  const std::size_t first_root = nodes_.size();
  for (Rank source = 0; source < key_nodes_.size(); ++source) {
    for (Key& key : keys.first_keys[source]) {
      const auto [entry, is_new] = root_nodes_.try_emplace(key.order, nodes_.size());
      if (is_new)
        nodes_.push_back(
            {key.order, scope_.partition.get_layout().get_block(key.order), 0, kNoLink, kNoLink});
      key.order = entry->second;
    }
    for (Key& key : keys.linked_keys[source]) key.order = key_nodes_[source][key.order];
    keys.first_keys[source].append(std::exchange(keys.linked_keys[source], {}));
  }
  // In a loop of their own, the cache misses overlap.
  for (Node& root : std::span(nodes_).subspan(first_root))
    root.weighted_size = block_table.get_size(root.block);
  return std::move(keys.first_keys);
}

/// Returns the nodes of `keys` as ascending (order, node) pairs, and sets Key::order to the index of the
/// pair. The nodes of one old block are created in the same sequence on any number of ranks.
Buffer<BatchOwner::OrderedNode> BatchOwner::order_nodes(Outbox<Key>& keys) {
  Buffer<OrderedNode> pairs;
  for (const Buffer<Key>& message : keys) {
    for (const Key& key : message) {
      Node& node = nodes_[key.order];
      if (std::exchange(node.step_order, 0) == kNoLink) pairs.push_back({node.order, narrow_cast(key.order)});
    }
  }
  sort_keys(pairs);
  for (std::uint32_t index = 0; index < pairs.size(); ++index)
    nodes_[pairs[index].get_low()].step_order = index;
  for (Buffer<Key>& message : keys) {
    for (Key& key : message) key.order = nodes_[key.order].step_order;
  }
  for (const OrderedNode pair : pairs) nodes_[pair.get_low()].step_order = kNoLink;
  return pairs;
}

void BatchOwner::number_node(std::uint32_t node_index, const Tally& tally, NumberingDecision& decision) {
  Node& node = nodes_[node_index];
  const Numbering::Outcome outcome = numbering_.number_block(node.weighted_size, {&tally, 1}, &decision);
  decision.base += next_block_;
  node.weighted_size = outcome.remainder_size;
  if (!outcome.remainder_assignment.has_new_block()) return;
  const StepRemainderMove move{step_, {node.block, outcome.remainder_assignment.add_base(next_block_)}};
  for_each_holder(node, [&](Rank holder) { replies_.moves[holder].push_back(move); });
  node.block = get_listed_block(move.move.assignment);
}

void BatchOwner::record_keys(const KeyGroups& groups, std::span<const Assignment> assignments,
                             std::uint32_t first_node) {
  groups.for_each_source([&](Rank source, std::span<const std::uint32_t> subblocks) {
    for (const std::uint32_t subblock : subblocks) {
      replies_.assignments[source].push_back(assignments[subblock]);
      key_nodes_[source].push_back(first_node + subblock);
      Node& node = nodes_[first_node + subblock];
      if (node.block == kNoBlock ||
          (node.last_holder != kNoLink && holders_[node.last_holder].rank == source))
        continue;
      holders_.push_back({source, std::exchange(node.last_holder, holders_.size())});
    }
  });
}

BatchReplies BatchOwner::take_replies() {
  std::ranges::fill(replies_.numberings, std::exchange(numberings_, {}));
  return std::exchange(replies_, BatchReplies(scope_.shard.rank_count));
}

Outbox<BlockMemberCount> BatchOwner::announce_blocks(absl::FunctionRef<BlockId(BlockId)> resolve_block) {
  BlockTable& block_table = scope_.partition.get_block_table();
  Outbox<BlockMemberCount> outbox(scope_.shard.rank_count);
  for (const Node& node : nodes_) {
    if (node.weighted_size == 0 || node.block == kNoBlock) continue;
    if (node.block < scope_.get_next_block()) {
      block_table.get_size(node.block) = node.weighted_size;
      continue;
    }
    const BlockId block = resolve_block(node.block);
    StateCount size = node.weighted_size;
    for_each_holder(node, [&](Rank holder) {
      block_table.announce_members(block, holder, std::exchange(size, 0), outbox);
    });
  }
  return outbox;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
