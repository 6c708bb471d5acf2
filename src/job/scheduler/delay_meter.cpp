#include "job/scheduler/delay_meter.h"

#include <algorithm>
#include <utility>

namespace dfamin {
namespace {

/// Equal workers differ by less. One at half speed has a delay of up to half of the time.
constexpr double kToleratedDelayFraction = 0.15;
constexpr double kMinRecentSeconds = 1.5;
constexpr double kMaxRecentSeconds = 3;

}  // namespace

void DelayMeter::record_interval(double seconds, const std::map<NodeId, double>& waiting_fractions) {
  std::vector<double> fractions;
  fractions.reserve(waiting_fractions.size());
  for (const auto& [node_id, fraction] : waiting_fractions) fractions.push_back(fraction);
  // The upper median, because a slow node may be one of only two.
  const auto median = fractions.begin() + std::ssize(fractions) / 2;
  std::ranges::nth_element(fractions, median);
  for (const auto& [node_id, fraction] : waiting_fractions) {
    Account& account = accounts_[node_id];
    const double delay_seconds = (*median - fraction) * seconds;
    account.recent_seconds = std::clamp(
        account.recent_seconds + delay_seconds - kToleratedDelayFraction * seconds, 0.0, kMaxRecentSeconds);
    account.pending_seconds = account.recent_seconds > 0 ? account.pending_seconds + delay_seconds : 0;
    if (is_delaying(node_id)) account.reported_seconds += std::exchange(account.pending_seconds, 0);
  }
}

bool DelayMeter::is_delaying(NodeId node_id) const {
  const auto account = accounts_.find(node_id);
  return account != accounts_.end() && account->second.recent_seconds > kMinRecentSeconds;
}

std::vector<NodeDelay> DelayMeter::list_delays() const {
  std::vector<NodeDelay> delays;
  for (const auto& [node_id, account] : accounts_) {
    if (account.reported_seconds > 0) delays.push_back({node_id, account.reported_seconds});
  }
  return delays;
}

}  // namespace dfamin
