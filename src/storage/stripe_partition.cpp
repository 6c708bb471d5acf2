#include "storage/stripe_partition.h"

#include <algorithm>
#include <array>
#include <map>
#include <optional>

namespace dfamin::storage {

StripePartition partition_round_robin(std::span<const NodeId> nodes, std::size_t stripe_count) {
  StripePartition partition(stripe_count);
  for (std::size_t index = 0; index < nodes.size(); ++index)
    partition[index % stripe_count].push_back(nodes[index]);
  return partition;
}

// This is Koenig's edge coloring of a bipartite multigraph: the blocks are the vertices, each node is an edge
// between its two blocks, and the stripes are the colors.
StripePartition partition_by_two_orders(std::span<const NodeId> first_order,
                                        std::span<const NodeId> second_order, std::size_t stripe_count) {
  using Block = std::vector<std::optional<NodeId>>;  // The node of each stripe.
  const std::size_t block_count = (first_order.size() + stripe_count - 1) / stripe_count;
  std::array<std::vector<Block>, 2> blocks;
  blocks.fill(std::vector(block_count, Block(stripe_count)));
  std::map<NodeId, std::array<Block*, 2>> blocks_by_node;
  for (std::size_t index = 0; index < first_order.size(); ++index) {
    blocks_by_node[first_order[index]][0] = &blocks[0][index / stripe_count];
    blocks_by_node[second_order[index]][1] = &blocks[1][index / stripe_count];
  }
  const auto find_free_stripe = [](const Block& block) {
    return std::ranges::find(block, std::optional<NodeId>()) - block.begin();
  };
  for (const NodeId node : first_order) {
    const auto [first_block, second_block] = blocks_by_node.at(node);
    const auto stripe = find_free_stripe(*first_block);
    const auto other_stripe = find_free_stripe(*second_block);
    // Exchanges both stripes along their alternating path, which cannot reach `first_block`.
    Block* block = second_block;
    for (std::size_t side = 1;; side = 1 - side) {
      const std::optional<NodeId> next_node = (*block)[side == 1 ? stripe : other_stripe];
      std::swap((*block)[stripe], (*block)[other_stripe]);
      if (!next_node) break;
      block = blocks_by_node.at(*next_node)[1 - side];
    }
    (*first_block)[stripe] = (*second_block)[stripe] = node;
  }
  StripePartition partition(stripe_count);
  for (const Block& block : blocks[0]) {
    for (std::size_t stripe = 0; stripe < stripe_count; ++stripe) {
      if (const std::optional<NodeId> node = block[stripe]) partition[stripe].push_back(*node);
    }
  }
  return partition;
}

}  // namespace dfamin::storage
