#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/clock.h"
#include "collective/cost_model.h"
#include "collective/network_communicator.h"
#include "collective/reliable_sender.h"
#include "collective/routed_operation.h"

namespace dfamin {

/// Runs this node's side of a group's operations, one at a time. Thread-safe. The thread that delivers a
/// message also forwards whatever depends on it, so a hop costs no thread switch. Callbacks run with no lock
/// held.
class Router {
 public:
  using CompletionCallback = std::function<void(OperationResult result)>;
  using FailureCallback = std::function<void(const std::string& reason)>;

  /// `nodes` lists the members. It includes this node. Throws std::invalid_argument if it has duplicates.
  Router(Transport& transport, EpochId epoch, std::vector<NodeId> nodes, const RoutingOptions& options,
         FailureCallback on_failure);

  /// Opens the connections of the routes in the background. Those of direct messages open on first use.
  void connect_peers();

  /// Requires that the previous operation is complete. `on_complete` may run before this call returns.
  void start_operation(Pattern pattern, OperationInput input, CompletionCallback on_complete);

  void receive_message(NodeId source, std::uint64_t sequence, Bytes message);
  void retransmit_messages(NodeId peer) { sender_->retransmit_messages(peer); }

  /// Abandons the current operation, drops unsent messages, and ignores all later operations and messages.
  void abort();

  /// Returns the size from which a broadcast is scattered.
  std::size_t get_scatter_threshold() const;

  GroupProgress get_progress() const;

 private:
  struct EarlyMessage {
    NodeId source;
    Bytes message;
  };

  void choose_routes_locked();
  const RoutePlan& get_plan_locked(Pattern pattern);
  std::size_t choose_direct_threshold_locked(Pattern pattern, const OperationInput& input) const;
  void deliver_message_locked(NodeId source, Bytes message);
  OperationResult finish_operation_locked();

  /// Runs `update` under the lock, then sends the ready messages and completes the operation if possible.
  /// Any exception fails the group.
  template <typename Update>
  void advance_operation(const Update& update);

  Transport& transport_;
  const EpochId epoch_;
  const std::vector<NodeId> nodes_;
  const std::unordered_map<NodeId, MemberIndex> member_indexes_;
  const MemberIndex self_;
  const RoutingOptions options_;
  const FailureCallback on_failure_;
  const std::shared_ptr<ReliableSender> sender_;

  mutable std::mutex mutex_;  ///< Guards all members below.
  bool is_closed_ = false;
  std::map<std::pair<Pattern, std::uint32_t>, RoutePlan> plans_;  ///< By pattern, and radix or fan-out.
  std::size_t mean_routed_size_ = 0;                      ///< A moving average that is equal on all members.
  std::uint16_t step_cost_kib_ = estimate_step_cost({});  ///< Member 0 measures it. Equal on all members.
  std::uint32_t radix_ = 0;
  std::uint32_t fan_out_ = 0;
  std::uint64_t sequence_ = 0;                ///< Of the current operation, or else of the next.
  std::uint64_t last_gathered_sequence_ = 0;  ///< The last operation in which node 0 heard from all nodes.
  std::uint64_t confirmed_sequence_ = 0;  ///< All members are known to have completed the earlier operations.
  Pattern pattern_ = Pattern::kBruck;
  std::optional<RoutedOperation> operation_;
  CompletionCallback on_complete_;
  std::multimap<std::uint64_t, EarlyMessage> early_messages_;  ///< By sequence.
  Clock::time_point operation_start_time_;
  Clock::time_point step_start_time_;
  Clock::duration total_wait_time_{0};
};

}  // namespace dfamin
