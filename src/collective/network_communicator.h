// Communicators whose ranks are spread over the nodes of a cluster.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "collective/communicator.h"
#include "collective/network_meter.h"
#include "net/transport.h"

namespace dfamin {

/// Identifies one group. Never reused within a cluster, not even by a restarted node. Need not be ordered.
using EpochId = std::uint64_t;

/// The ranks of a group are numbered consecutively in the order of its members.
struct GroupMember {
  NodeId node = 0;
  Rank rank_count = 1;

  bool operator==(const GroupMember&) const = default;
};

/// Overrides of the routing cost model, for tests and benchmarks. Equal on all members. They never change
/// results. See journal/exchange-routing.md.
struct RoutingOptions {
  std::optional<std::uint32_t> radix;           ///< Of the routed exchange; at least 2.
  std::optional<std::size_t> direct_threshold;  ///< Node-to-node payloads of this size or more go direct.
  std::optional<std::size_t>
      scatter_threshold;                 ///< Broadcasts of this size or more scatter, then all-gather.
  std::optional<std::uint32_t> fan_out;  ///< Of the tree; at least 1.
  /// How long a one-sided call may wait for announced ones, for each node that gets a small request. The node
  /// mostly computes those meanwhile, so this is a few times the processor time of a request and its reply.
  std::chrono::microseconds call_delay_per_node{3000};
};

struct GroupProgress {
  /// Network operations that this node has started. All members count alike, so in a stalled group a node
  /// with the lowest count and no `awaited_nodes` is the one that is still computing.
  std::uint64_t operation_count = 0;
  /// Message bytes to other nodes, forwarded ones included.
  std::uint64_t bytes_sent = 0;
  /// Total time in which all local ranks were waiting for other nodes, `current_wait_time` included.
  std::chrono::nanoseconds total_wait_time{0};
  /// The nodes whose message the current step of the current operation lacks. They may in turn be waiting for
  /// others. Empty while a local rank is computing.
  std::vector<NodeId> awaited_nodes;
  /// How long the current step has been waiting for `awaited_nodes`.
  std::chrono::nanoseconds current_wait_time{0};
  /// The nodes for which the current operation has a message that it cannot send yet. If A awaits B, and B
  /// has a higher `operation_count`, or an equal one and A is not listed here, the message is on the link B
  /// to A.
  std::vector<NodeId> unsent_nodes;
  NetworkEstimate network;  ///< Only the first member measures the round trip.
};

class EpochTable;

/// This node's ranks in a group. Thread-safe. After a lost connection, messages are retransmitted and
/// deduplicated. Operations have no timeout: the owner watches get_progress and calls abort.
class NetworkGroup {
 public:
  /// Ends the epoch on this node. Requires that no thread is using a communicator. Messages already sent are
  /// still delivered, but no longer retransmitted: keep the group until all members have finished.
  virtual ~NetworkGroup() = default;

  virtual Rank get_local_rank_count() const = 0;

  /// Returns the communicator of this node's rank number `local_index`, from 0, for use by one thread.
  virtual Communicator& get_communicator(Rank local_index) = 0;

  /// Makes all blocked and future operations of the local ranks throw AbortedError with `reason`. Other nodes
  /// are not notified. A malformed message aborts the group with a reason that names its sender.
  virtual void abort(const std::string& reason) = 0;

  virtual GroupProgress get_progress() const = 0;
};

/// Creates groups and dispatches their messages. One per transport, created at start-up so that it receives
/// early messages. Thread-safe. `transport` outlives it, and it outlives its groups, which may run
/// concurrently.
class GroupRegistry {
 public:
  explicit GroupRegistry(Transport& transport);
  ~GroupRegistry();
  GroupRegistry(const GroupRegistry&) = delete;
  GroupRegistry& operator=(const GroupRegistry&) = delete;

  /// Does not block. Messages of `epoch` that arrived earlier are delivered. `members` is equal on all nodes
  /// and includes this one; the transport has their addresses. Throws AbortedError if `epoch` was already
  /// used here, or was discarded because another epoch began when its messages were ten minutes old.
  std::unique_ptr<NetworkGroup> create_group(EpochId epoch, const std::vector<GroupMember>& members,
                                             const RoutingOptions& options = {});

 private:
  Transport& transport_;
  std::unique_ptr<EpochTable> epochs_;
};

}  // namespace dfamin
