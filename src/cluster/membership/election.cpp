#include "cluster/membership/election.h"

#include <spdlog/spdlog.h>

#include <bit>

#include "cluster/membership/eviction.h"
#include "cluster/membership/records.h"

namespace dfamin {
namespace {

constexpr std::chrono::milliseconds kTurnDuration{300};
/// From this size on, an etcd member and the coordinator's polls together slow a two-core machine.
constexpr std::size_t kMinNodeCountForHandover = 64;
constexpr std::chrono::minutes kHandoverInterval{10};

/// Nodes without an etcd member go first: they have less to do, and their failure does not disturb etcd.
std::pair<bool, NodeId> get_campaign_order(const ClusterView& view, NodeId node_id) {
  return {view.nodes.at(node_id).voter, node_id};
}

}  // namespace

std::optional<NodeId> find_successor(const ClusterView& view) {
  std::vector<NodeId> candidates = view.get_healthy_node_ids();
  std::erase_if(candidates, [&](NodeId node_id) { return view.is_coordinator(node_id); });
  if (candidates.empty()) return std::nullopt;
  return std::ranges::min(candidates, {}, std::bind_front(get_campaign_order, std::cref(view)));
}

void Election::advance_election() {
  const NodeId node_id = context_.config.address.id;
  const auto view = context_.views.get_value();
  const LeaseId lease = context_.registration.get_lease();
  // A voter wins when the cluster starts, because the voters register first.
  if (view->is_coordinator(node_id) && view->nodes.at(node_id).voter &&
      Clock::now() >= hold_off_deadline_.load() &&
      view->get_healthy_node_ids().size() >= kMinNodeCountForHandover) {
    request_resignation(kHandoverInterval);
  }
  const bool must_resign = view->is_coordinator(node_id) &&
                           (view->coordinator->fencing_token == resigned_term_ || !view->is_healthy(node_id));
  // A node that was paused during an upgrade may win an election with its stale view.
  if (must_resign || (view->coordinator && view->is_healthy(node_id) &&
                      view->nodes.at(view->coordinator->node_id).standby)) {
    end_term(context_.etcd, *view->coordinator);
  }
  if (view->coordinator || !view->is_healthy(node_id) || lease == 0 || view->revision < known_term_) {
    vacancy_start_time_.reset();
    return;
  }
  if (!vacancy_start_time_) vacancy_start_time_ = Clock::now();
  if (Clock::now() < *vacancy_start_time_ + get_campaign_delay(*view)) return;
  vacancy_start_time_.reset();
  const TransactionResult result =
      context_.etcd.commit_transaction({{compare_create_revision(kCoordinatorKey, 0)},
                                        {make_put(kCoordinatorKey, std::to_string(node_id), lease)},
                                        {make_get(kCoordinatorKey)}});
  known_term_ = result.succeeded ? result.revision : result.entries.at(0).at(0).create_revision;
  if (result.succeeded)
    spdlog::info("node {} is the coordinator: fencing_token={}", node_id, result.revision);
}

void Election::request_resignation(std::chrono::milliseconds hold_off) {
  hold_off_deadline_ = Clock::now() + hold_off;
  if (const auto view = context_.views.get_value(); view->coordinator)
    resigned_term_ = view->coordinator->fencing_token;
}

/// Each turn admits twice as many candidates as the previous one, in case many nodes have just failed.
Clock::duration Election::get_campaign_delay(const ClusterView& view) const {
  const auto get_order = std::bind_front(get_campaign_order, std::cref(view));
  const std::vector<NodeId> candidates = view.get_healthy_node_ids();
  if (Clock::now() < hold_off_deadline_.load())
    return (std::bit_width(candidates.size()) + 2) * kTurnDuration;
  const std::size_t rank = std::ranges::count_if(
      candidates, [&](NodeId node_id) { return get_order(node_id) < get_order(context_.config.address.id); });
  return std::bit_width(rank) * kTurnDuration;
}

}  // namespace dfamin
