// Which nodes share a stripe. Part of the stored format, like stripe.h.
#pragma once

#include <span>
#include <vector>

#include "net/transport.h"

namespace dfamin::storage {

/// The nodes of each stripe. The sizes differ by at most 1.
using StripePartition = std::vector<std::vector<NodeId>>;

/// Assigns `nodes` to the stripes round-robin.
StripePartition partition_round_robin(std::span<const NodeId> nodes, std::size_t stripe_count);

/// Cuts two orders of the same nodes into blocks of `stripe_count`, and gives no stripe two nodes of one
/// block. So any range of either order has at most one node of a stripe more than with round-robin in that
/// order.
StripePartition partition_by_two_orders(std::span<const NodeId> first_order,
                                        std::span<const NodeId> second_order, std::size_t stripe_count);

}  // namespace dfamin::storage
