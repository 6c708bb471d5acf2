// Routing parameters from a model of the network. All members compute equal values, in integer arithmetic.
// Costs are the bytes that a node can send in the same time. The constants and their measurements are in
// journal/exchange-routing.md.
#pragma once

#include <cstddef>
#include <cstdint>

#include "collective/network_meter.h"

namespace dfamin {

/// Larger payloads always go direct, where they are flow-controlled and do not delay a routed step.
inline constexpr std::size_t kMaxDirectThreshold = 64 << 10;

/// Returns the cost of one hop of a route, in KiB. Never 0.
std::uint16_t estimate_step_cost(const NetworkEstimate& network);

/// Returns the size from which a broadcast is scattered and all-gathered. That sends the message twice, where
/// a tree sends it once per child on each level.
std::size_t choose_scatter_threshold(std::uint32_t node_count, std::uint16_t step_cost_kib);

/// Returns the radix of the fastest routed exchange in which each node originates `routed_size` bytes.
std::uint32_t choose_radix(std::uint32_t node_count, std::size_t routed_size, std::uint16_t step_cost_kib);

/// Returns the payload size from which a message of its own costs less than forwarding with `radix`.
std::size_t choose_direct_threshold(std::uint32_t node_count, std::uint32_t radix);

/// The same for an exchange through the tree in which this node has `payload_count` payloads. Limits the load
/// on the root if the exchange is less sparse than its caller expected.
std::size_t choose_tree_direct_threshold(std::size_t payload_count);

/// Returns the fan-out of the balanced tree that a small message traverses fastest.
std::uint32_t choose_fan_out(std::uint32_t node_count, std::uint16_t step_cost_kib);

/// Whether a sparse exchange is faster through the tree than routed.
bool prefers_tree_exchange(std::uint32_t node_count);

}  // namespace dfamin
