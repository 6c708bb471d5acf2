#pragma once

#include <functional>
#include <mutex>
#include <set>

#include "base/clock.h"
#include "storage/call_scope.h"

namespace dfamin::storage {

/// Tells a writer that an outage has struck other nodes, and that it is not itself in a cut-off minority. One
/// stripe cannot show that, because either side may have half of it. Thread-safe.
class MajorityProbe {
 public:
  /// `on_confirmation` runs after each successful probe, without a lock of this class.
  MajorityProbe(Transport& transport, std::chrono::milliseconds timeout,
                std::function<void()> on_confirmation)
      : on_confirmation_(std::move(on_confirmation)), calls_(transport, timeout) {}

  /// Calls `usable_nodes`, unless a recent probe is still pending. The probe confirms the outage of
  /// `unusable_nodes` once more than half of both has replied. The caller must hold no lock that
  /// `on_confirmation` takes.
  void start_probe(const std::set<NodeId>& usable_nodes, std::set<NodeId> unusable_nodes);

  /// Returns those `unusable_nodes` of the last successful probe that are still unusable, or none if it is
  /// older than `max_age`. Revokes the confirmation if too few of its `usable_nodes` are still usable.
  std::set<NodeId> get_confirmed_outage(Clock::duration max_age,
                                        const std::function<bool(NodeId)>& is_usable);

 private:
  struct Sides {
    std::set<NodeId> usable_nodes;
    std::set<NodeId> unusable_nodes;

    std::size_t get_majority_size() const { return (usable_nodes.size() + unusable_nodes.size()) / 2 + 1; }
  };

  const std::function<void()> on_confirmation_;
  std::mutex mutex_;  ///< Guards this group of members.
  Clock::time_point next_probe_time_{};
  Clock::time_point confirmation_time_{};
  Sides confirmed_sides_;

  CallScope calls_;
};

}  // namespace dfamin::storage
