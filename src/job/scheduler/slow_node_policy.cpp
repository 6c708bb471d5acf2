#include "job/scheduler/slow_node_policy.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace dfamin {
namespace {

/// For the probes, the new epoch and its connections, and reading the states of the excluded nodes.
constexpr double kRestartSeconds = 2;
/// The part of a recovery's time that a first slow node may cost. It is below 1 because slowness usually
/// lasts.
constexpr double kToleratedDelayFraction = 0.5;
/// The estimate of the time left may be wrong, so it keeps a node for at most this many limits of its delay.
constexpr double kMaxOverdueFactor = 8;
/// An exclusion is recent for this many times the duration of a recovery.
constexpr double kRecentRecoveryCount = 64;
/// However cheap the recovery, a shorter slowness is no reason to expect more.
constexpr double kMinSlowSeconds = 4;
constexpr double kMinSlowPollCount = 2.5;
/// A node's own waits include the processor time that it is denied within an exchange, which can hide its
/// delay.
constexpr double kMinChargedWaitFraction = 0.125;

/// The shares in a job are about twice those during its upload.
constexpr double kOutlierFactor = 1.2;

double get_weight(Slowness slowness) {
  if (slowness == Slowness::kNone) return -1;
  return slowness == Slowness::kCertain ? 1 : 0.5;
}

/// Of the nodes that do not look slow, the one that waits least would delay the job next.
double find_least_waiting_fraction(const EpochSample& sample) {
  double least_fraction = sample.waiting_fraction;
  for (const auto& [node_id, fraction] : sample.node_waiting_fractions) {
    if (sample.nodes.at(node_id) == Slowness::kNone) least_fraction = std::min(least_fraction, fraction);
  }
  return least_fraction;
}

/// Among many nodes, some other one is late in each exchange, so most of the median's waits would remain.
double estimate_delay_fraction(const EpochSample& sample, NodeId node_id, double least_waiting_fraction) {
  const auto own_fraction = sample.node_waiting_fractions.find(node_id);
  if (sample.nodes.size() < kNodesPerOutlier || own_fraction == sample.node_waiting_fractions.end())
    return sample.waiting_fraction;
  return std::max(kMinChargedWaitFraction * sample.waiting_fraction,
                  least_waiting_fraction - own_fraction->second);
}

}  // namespace

std::vector<NodeId> find_steal_outliers(const std::map<NodeId, WorkerReport>& probes) {
  std::vector<std::pair<double, NodeId>> received_shares;
  for (const auto& [node_id, report] : probes) {
    if (report.steal_share) received_shares.emplace_back(1 - *report.steal_share, node_id);
  }
  std::ranges::sort(received_shares);
  std::vector<NodeId> node_ids;
  for (const auto& [share, node_id] :
       std::span(received_shares).first(received_shares.size() / kNodesPerOutlier)) {
    if (share * kOutlierFactor < received_shares[received_shares.size() / 2].first)
      node_ids.push_back(node_id);
  }
  return node_ids;
}

std::vector<NodeId> SlowNodePolicy::select_slow_nodes(const EpochSample& sample) {
  epoch_seconds_ += sample.seconds;
  const double least_waiting_fraction = find_least_waiting_fraction(sample);
  double saved_share = 0;  // Of the time, if all slow nodes were excluded.
  for (const auto& [node_id, slowness] : sample.nodes) {
    if (slowness != Slowness::kNone)
      saved_share = std::max(saved_share, estimate_delay_fraction(sample, node_id, least_waiting_fraction));
  }
  uncommitted_seconds_ += (1 - saved_share) * sample.seconds;
  if (std::exchange(commit_count_, sample.commit_count) != sample.commit_count)
    longest_commit_seconds_ = std::max(longest_commit_seconds_, std::exchange(uncommitted_seconds_, 0));

  const double slow_limit = std::max(kMinSlowSeconds, kMinSlowPollCount * poll_interval_seconds_);
  const bool is_too_late = sample.age.ends_before_payoff(saved_share, estimate_recovery_seconds());
  const double delay_limit = compute_delay_limit() * (is_too_late ? kMaxOverdueFactor : 1);
  bool is_due = false;
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, slowness] : sample.nodes) {
    Account& account = accounts_[node_id];
    const double seconds = get_weight(slowness) * sample.seconds;
    account.slow_seconds = std::clamp(account.slow_seconds + seconds, 0.0, 2 * slow_limit);
    const double delay_fraction = estimate_delay_fraction(sample, node_id, least_waiting_fraction);
    account.delay_seconds = std::max(0.0, account.delay_seconds + seconds * delay_fraction);
    if (slowness == Slowness::kNone) continue;
    is_due |= account.slow_seconds > slow_limit && account.delay_seconds >= delay_limit;
    // The nodes of one machine become slow together, and need only one recovery.
    if (account.slow_seconds >= slow_limit / 2) node_ids.push_back(node_id);
  }
  return is_due ? node_ids : std::vector<NodeId>();
}

double SlowNodePolicy::estimate_recovery_seconds() const {
  return kRestartSeconds + longest_commit_seconds_ + uncommitted_seconds_;
}

double SlowNodePolicy::compute_delay_limit() const {
  const double recovery_seconds = estimate_recovery_seconds();
  const auto recent_count = std::ranges::count_if(exclusion_ages_, [&](double age) {
    return age + epoch_seconds_ < kRecentRecoveryCount * recovery_seconds;
  });
  return std::ldexp(kToleratedDelayFraction * recovery_seconds, static_cast<int>(recent_count));
}

}  // namespace dfamin
