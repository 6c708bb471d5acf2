#pragma once

#include <boost/asio/thread_pool.hpp>

#include "base/periodic_task.h"
#include "cluster/membership/membership.h"
#include "cluster/provisioning/rebuild_messages.h"
#include "node/discarded_database.h"
#include "node/rebuild_trigger.h"
#include "records/rebuild.h"

namespace dfamin {

/// Answers the queries of any node's Rebuild from this node's store, and runs the rebuilds that are requested
/// of this node, or that its RebuildTrigger or its DiscardedDatabase needs. A rebuild ends with
/// Membership::needs_restart on all nodes.
class RebuildService {
 public:
  RebuildService(const NodeConfig& config, Transport& transport, Membership& membership, RecordStore& store,
                 RebuildFailures& failures);
  ~RebuildService();

  /// Starts the rebuild unless one runs or has fulfilled `request`. Returns the error with which `request`
  /// has failed, if any. Does not block. Thread-safe.
  std::optional<RebuildError> request_rebuild(const RebuildRequest& request);

 private:
  template <typename... Request>
  void serve_store_calls(MethodId method, auto compute_reply);
  bool has_current_publication() const;
  RebuildStatus get_status();
  std::vector<NodeAddress> list_stored_addresses(const std::set<NodeId>& excluded_nodes);

  void request_isolation_if_needed();
  void request_rescue_if_needed();
  void run_requested_rebuild();
  bool is_fulfilled(const RebuildRequest& request) const;
  void run_rebuild(const RebuildRequest& request);
  std::set<NodeId> find_nodes(const RebuildRequest& request);
  void run_attempt(const RebuildRequest& request, const RebuildOptions& options);
  void run_step(const RebuildRequest& request, Rebuild& rebuild);

  const NodeConfig& config_;
  Transport& transport_;
  Membership& membership_;
  RecordStore& store_;
  DiscardedDatabase discarded_database_;   // Only `rebuild_task_` uses it.
  Clock::time_point next_isolation_time_;  // Likewise.
  bool has_requested_promises_ = false;    // Likewise. For the present request.
  RebuildTrigger trigger_;
  std::stop_source stop_source_;
  std::mutex mutex_;  // Guards the next two members.
  std::optional<RebuildRequest> request_;
  std::map<std::uint64_t, RebuildError> errors_;  // By the ID of the request.
  boost::asio::thread_pool store_thread_{1};
  PeriodicTask rebuild_task_;
};

}  // namespace dfamin
