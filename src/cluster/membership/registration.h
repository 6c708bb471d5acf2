#pragma once

#include <atomic>

#include "base/clock.h"
#include "base/observable.h"
#include "cluster/membership/cluster_view.h"
#include "net/transport.h"

namespace dfamin {

/// Marks `node_ids` as NodeInfo::registering in a rebuilt `etcd`, which has their records.
void expect_registrations(EtcdClient& etcd, const NodeConfig& config, const std::set<NodeId>& node_ids);

/// A node's lease and the keys that make it a live member. One thread calls renew_or_register; the const
/// methods are thread-safe.
class Registration {
 public:
  Registration(const NodeConfig& config, EtcdClient& etcd, const Observable<ClusterView>& views,
               Transport& transport);

  std::uint64_t get_incarnation() const { return node_.incarnation; }
  /// 0 while the node is not registered.
  LeaseId get_lease() const { return lease_; }
  bool is_connected() const { return Clock::now() < lease_deadline_.load(); }
  /// Leaves time for renewals through three different members.
  std::chrono::milliseconds get_renewal_interval() const {
    return std::chrono::milliseconds(config_.failure_timeout) / 4;
  }

  /// Renews the lease if that is due, or registers with a new one if it has expired. Throws UnavailableError.
  void renew_or_register();
  /// See Membership::set_withdrawn. Thread-safe.
  void set_withdrawn(bool is_withdrawn) { is_withdrawn_ = is_withdrawn; }

 private:
  bool is_turn_to_register(const ClusterView& view);
  bool has_turn_after_rebuild(const ClusterView& view, Clock::time_point now);
  bool may_hide_rollback(const ClusterView& view);
  void register_node();

  const NodeConfig& config_;
  EtcdClient& etcd_;
  const Observable<ClusterView>& views_;
  Transport& transport_;
  const NodeInfo node_;
  std::vector<NodeId> logged_node_ids_;  // Those for which the registration last waited.
  std::optional<Clock::time_point> turn_time_;
  Clock::time_point rebuild_turn_time_ = Clock::time_point::max();
  Revision registration_revision_ = 0;
  std::atomic<bool> is_withdrawn_ = false;
  std::atomic<LeaseId> lease_ = 0;
  std::atomic<Clock::time_point> lease_deadline_{};
};

/// What the background tasks of a node's membership share.
struct MembershipContext {
  const NodeConfig& config;
  EtcdClient& etcd;
  const Observable<ClusterView>& views;
  const Registration& registration;
};

}  // namespace dfamin
