#include "storage/majority_probe.h"

#include <algorithm>

#include "storage/protocol.h"

namespace dfamin::storage {
namespace {

/// Between the starts of two probes, unless the first has succeeded.
constexpr Clock::duration kRetryInterval = std::chrono::seconds(1);

}  // namespace

void MajorityProbe::start_probe(const std::set<NodeId>& usable_nodes, std::set<NodeId> unusable_nodes) {
  struct Probe {
    std::size_t missing_reply_count = 0;
    Sides sides;
  };
  Sides sides{usable_nodes, std::move(unusable_nodes)};
  const std::size_t required_count = sides.get_majority_size();
  {
    const std::scoped_lock lock(mutex_);
    if (usable_nodes.size() < required_count || Clock::now() < next_probe_time_) return;
    next_probe_time_ = Clock::now() + kRetryInterval;
  }
  const auto probe = std::make_shared<Probe>(Probe{required_count, std::move(sides)});
  for (const NodeId node : usable_nodes) {
    calls_.call_method(node, kProbeSpace, {}, [this, probe](const CallResult& result) {
      if (result.error || probe->missing_reply_count == 0 || --probe->missing_reply_count > 0) return;
      {
        const std::scoped_lock lock(mutex_);
        confirmed_sides_ = std::move(probe->sides);
        next_probe_time_ = confirmation_time_ = Clock::now();
      }
      on_confirmation_();
    });
  }
}

std::set<NodeId> MajorityProbe::get_confirmed_outage(Clock::duration max_age,
                                                     const std::function<bool(NodeId)>& is_usable) {
  const std::scoped_lock lock(mutex_);
  if (Clock::now() - confirmation_time_ > max_age) return {};
  const std::size_t usable_count = std::ranges::count_if(confirmed_sides_.usable_nodes, is_usable);
  // A failed node counts as usable again after a backoff, which must not revive the confirmation.
  if (usable_count < confirmed_sides_.get_majority_size()) confirmed_sides_ = {};
  std::set<NodeId> outage = confirmed_sides_.unusable_nodes;
  std::erase_if(outage, is_usable);
  return outage;
}

}  // namespace dfamin::storage
