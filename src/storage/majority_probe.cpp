#include "storage/majority_probe.h"

#include "storage/protocol.h"

namespace dfamin::storage {
namespace {

/// Between the starts of two probes, unless the first has succeeded.
constexpr Clock::duration kRetryInterval = std::chrono::seconds(1);

}  // namespace

void MajorityProbe::start_probe(const std::set<NodeId>& usable_nodes, std::set<NodeId> unusable_nodes) {
  struct Probe {
    std::size_t missing_reply_count = 0;
    std::set<NodeId> unusable_nodes;
  };
  const std::size_t required_count = (usable_nodes.size() + unusable_nodes.size()) / 2 + 1;
  {
    const std::scoped_lock lock(mutex_);
    if (usable_nodes.size() < required_count || Clock::now() < next_probe_time_) return;
    next_probe_time_ = Clock::now() + kRetryInterval;
  }
  const auto probe = std::make_shared<Probe>(Probe{required_count, std::move(unusable_nodes)});
  for (const NodeId node : usable_nodes) {
    calls_.call_method(node, kProbeSpace, {}, [this, probe](const CallResult& result) {
      if (result.error || probe->missing_reply_count == 0 || --probe->missing_reply_count > 0) return;
      {
        const std::scoped_lock lock(mutex_);
        confirmed_outage_ = std::move(probe->unusable_nodes);
        next_probe_time_ = confirmation_time_ = Clock::now();
      }
      on_confirmation_();
    });
  }
}

std::set<NodeId> MajorityProbe::get_confirmed_outage(Clock::duration max_age) const {
  const std::scoped_lock lock(mutex_);
  return Clock::now() - confirmation_time_ <= max_age ? confirmed_outage_ : std::set<NodeId>();
}

}  // namespace dfamin::storage
