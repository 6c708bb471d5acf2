#include "job/scheduler/link_survey.h"

#include <mutex>
#include <set>

namespace dfamin {
namespace {

constexpr std::chrono::seconds kSurveyPingTimeout{4};
constexpr std::size_t kMinStalledLinkCount = 3;
constexpr std::size_t kNodesPerExclusion = 50;

struct Survey {
  std::mutex mutex;  ///< Guards all members.
  std::size_t pending_count = 0;
  std::set<NodeId> unreachable_nodes;
};

void ping_nodes(Transport& transport, const std::vector<NodeId>& node_ids, const Responder& responder) {
  const auto survey = std::make_shared<Survey>();
  survey->pending_count = node_ids.size();
  for (const NodeId node_id : node_ids) {
    transport.call_method(node_id, Lane::kControl, kPingMethod, {}, kSurveyPingTimeout,
                          [=](const CallResult& result) {
                            const std::lock_guard lock(survey->mutex);
                            if (result.error) survey->unreachable_nodes.insert(node_id);
                            if (--survey->pending_count == 0)
                              responder.send_reply(encode_message(survey->unreachable_nodes));
                          });
  }
}

/// Returns `far_end` and the nodes in the survey's `reply`, if there is one.
std::set<NodeId> collect_far_side(std::future<Bytes> reply, NodeId far_end) try {
  auto node_ids = decode_message<std::set<NodeId>>(reply.get());
  node_ids.insert(far_end);
  return node_ids;
} catch (const UnavailableError&) {
  return {far_end};
}

}  // namespace

void register_survey_handlers(Transport& transport) {
  transport.register_handler(kPingMethod, [](NodeId /*source*/, const Bytes& /*request*/,
                                             const Responder& responder) { responder.send_reply({}); });
  transport.register_handler(
      kSurveyMethod, [&transport](NodeId /*source*/, const Bytes& request, const Responder& responder) {
        ping_nodes(transport, decode_message<std::vector<NodeId>>(request), responder);
      });
}

std::vector<NodeId> find_smaller_side(Transport& transport, const std::vector<NodeId>& participants,
                                      NodeId suspect, NodeId other_end) {
  const auto start_survey = [&](NodeId node_id) {
    return transport.call_method(node_id, Lane::kControl, kSurveyMethod, encode_message(participants),
                                 2 * kSurveyPingTimeout);
  };
  std::future<Bytes> suspect_reply = start_survey(suspect);
  const std::set<NodeId> suspect_side = collect_far_side(start_survey(other_end), suspect);
  const std::set<NodeId> other_side = collect_far_side(std::move(suspect_reply), other_end);
  const std::set<NodeId>& smaller_side = other_side.size() < suspect_side.size() ? other_side : suspect_side;
  return {smaller_side.begin(), smaller_side.end()};
}

std::vector<NodeId> find_poorly_connected_nodes(const std::map<NodeId, WorkerReport>& reports) {
  std::map<NodeId, std::set<NodeId>> stalled_links;
  for (const auto& [node_id, report] : reports) {
    for (const NodeId peer : report.stalled_peers) {
      if (!reports.contains(peer)) continue;
      stalled_links[node_id].insert(peer);
      stalled_links[peer].insert(node_id);
    }
  }
  std::vector<NodeId> node_ids;
  while (node_ids.size() <= reports.size() / kNodesPerExclusion) {
    const auto worst =
        std::ranges::max_element(stalled_links, {}, [](const auto& entry) { return entry.second.size(); });
    if (worst == stalled_links.end() || worst->second.size() < kMinStalledLinkCount) return node_ids;
    node_ids.push_back(worst->first);
    for (const NodeId peer : std::exchange(worst->second, {})) stalled_links.at(peer).erase(worst->first);
  }
  return {};
}

}  // namespace dfamin
