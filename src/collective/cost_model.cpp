#include "collective/cost_model.h"

#include <algorithm>
#include <limits>

namespace dfamin {
namespace {

/// Messages and bytes both cost processor time, so this ratio varies little between networks.
constexpr std::uint64_t kMessageCost = 16 << 10;
/// The cost of a step on a network without latency: waking threads, and waiting for the slowest sender.
constexpr std::uint64_t kMinStepCost = 3 * kMessageCost;
/// A level of a tree delays an operation as much as this many children of one node do, or else as much as a
/// step does.
constexpr std::uint32_t kMinChildrenPerLevelCost = 32;
constexpr std::uint32_t kChildCostKib = 6;
constexpr std::uint32_t kMinTreeExchangeNodeCount = 5;
constexpr std::size_t kMaxTreeSizePerNode = 1 << 20;

struct BruckShape {
  std::uint64_t step_count = 0;
  std::uint64_t message_count = 0;
  std::uint64_t hop_count = 0;  ///< Summed over all destinations.
};

BruckShape compute_shape(std::uint64_t node_count, std::uint64_t radix) {
  BruckShape shape;
  for (std::uint64_t stride = 1; stride < node_count; stride *= radix) {
    const std::uint64_t period = stride * radix;
    const std::uint64_t zero_digit_count =
        node_count / period * stride + std::min(node_count % period, stride);
    ++shape.step_count;
    shape.message_count += (std::min(period, node_count) - 1) / stride;
    shape.hop_count += node_count - zero_digit_count;
  }
  return shape;
}

std::uint64_t compute_bruck_cost(std::uint32_t node_count, std::uint32_t radix, std::size_t routed_size,
                                 std::uint16_t step_cost_kib) {
  const BruckShape shape = compute_shape(node_count, radix);
  return (shape.step_count * step_cost_kib << 10) + shape.message_count * kMessageCost +
         routed_size * shape.hop_count / node_count;
}

std::uint32_t compute_tree_depth(std::uint32_t node_count, std::uint32_t fan_out) {
  std::uint32_t depth = 0;
  for (std::uint64_t capacity = 1; capacity < node_count; capacity = capacity * fan_out + 1) ++depth;
  return depth;
}

}  // namespace

std::uint16_t estimate_step_cost(const NetworkEstimate& network) {
  const double cost = kMinStepCost + network.round_trip_seconds / 2 * network.bytes_per_second;
  return static_cast<std::uint16_t>(std::min<double>(cost / 1024, std::numeric_limits<std::uint16_t>::max()));
}

std::size_t choose_scatter_threshold(std::uint32_t node_count, std::uint16_t step_cost_kib) {
  constexpr std::uint32_t kScatterCopyCount = 2;
  constexpr std::uint32_t kAllGatherSlowdown = 2;  // Measured, against the model.
  const std::uint32_t fan_out = choose_fan_out(node_count, step_cost_kib);
  const std::uint32_t tree_copy_count = fan_out * compute_tree_depth(node_count, fan_out);
  if (tree_copy_count <= kScatterCopyCount) return std::numeric_limits<std::size_t>::max();
  return kAllGatherSlowdown *
         compute_bruck_cost(node_count, choose_radix(node_count, 0, step_cost_kib), 0, step_cost_kib) /
         (tree_copy_count - kScatterCopyCount);
}

std::uint32_t choose_radix(std::uint32_t node_count, std::size_t routed_size, std::uint16_t step_cost_kib) {
  const auto compute_cost = [&](std::uint32_t radix) {
    return compute_bruck_cost(node_count, radix, routed_size, step_cost_kib);
  };
  // Between the square root and `node_count`, a higher radix saves no step.
  std::uint32_t best_radix = std::max(node_count, 2U);
  for (std::uint32_t radix = 2; (radix - 1) * (radix - 1) < node_count; ++radix) {
    if (compute_cost(radix) < compute_cost(best_radix)) best_radix = radix;
  }
  return best_radix;
}

std::size_t choose_direct_threshold(std::uint32_t node_count, std::uint32_t radix) {
  const std::uint64_t peer_count = node_count - 1;
  const std::uint64_t forward_count = compute_shape(node_count, radix).hop_count - peer_count;
  if (forward_count == 0) return kMaxDirectThreshold;
  return std::min(kMessageCost * peer_count / forward_count, kMaxDirectThreshold);
}

std::size_t choose_tree_direct_threshold(std::size_t payload_count) {
  return std::min(kMaxTreeSizePerNode / std::max<std::size_t>(payload_count, 1), kMaxDirectThreshold);
}

std::uint32_t choose_fan_out(std::uint32_t node_count, std::uint16_t step_cost_kib) {
  const std::uint32_t level_cost = std::max(kMinChildrenPerLevelCost, step_cost_kib / kChildCostKib);
  const auto compute_cost = [&](std::uint32_t fan_out) {
    return compute_tree_depth(node_count, fan_out) * (level_cost + fan_out);
  };
  std::uint32_t best_fan_out = 2;
  for (std::uint32_t fan_out = 3; fan_out < node_count; ++fan_out) {
    if (compute_cost(fan_out) < compute_cost(best_fan_out)) best_fan_out = fan_out;
  }
  return best_fan_out;
}

bool prefers_tree_exchange(std::uint32_t node_count) { return node_count >= kMinTreeExchangeNodeCount; }

}  // namespace dfamin
