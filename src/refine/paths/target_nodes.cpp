#include "refine/paths/target_nodes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

static_assert(kMaxRankCount <= UINT16_MAX);

TargetNodes::TargetNodes(const Shard& shard, const PathLimits& limits, TargetRequests requests,
                         std::size_t lane_size, std::uint32_t lane_count)
    : shard_(shard), lane_size_(lane_size), owners_(std::move(requests.owners)) {
  enum Counter { kNodeCount, kLoad, kRequestLoad, kRequestCount };
  Outbox<TargetRequests::Target> messages = exchange_records(shard.communicator, requests.messages).messages;
  Bitmap is_node(lane_count * lane_size);
  for (const Buffer<TargetRequests::Target>& message : messages) {
    for (const auto [lane, index] : message) is_node.set_bit(lane * lane_size + index);
    received_offsets_.push_back(received_offsets_.back() + message.size());
  }
  nodes_ = RankedBitmap(std::move(is_node), lane_count * lane_size);
  received_nodes_.reserve(received_offsets_.back());
  Outbox<LocalIndex> outbox(shard.rank_count);
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    for (const auto [lane, index] : std::exchange(messages[rank], {}))
      received_nodes_.push_back(LocalIndex(nodes_.get_rank(lane * lane_size + index)));
    outbox[rank].append(get_received_nodes(rank));
  }

  Delivery<LocalIndex> delivery = exchange_records(
      shard.communicator, outbox,
      {.summary = {get_node_count(), requests.is_withheld ? 2 : limits.compute_load(get_node_count()),
                   limits.compute_load(get_node_count() + std::max(owners_.size(), received_nodes_.size())),
                   owners_.size()}});
  load_ = find_max_summary(delivery.summaries, kLoad);
  request_load_ = find_max_summary(delivery.summaries, kRequestLoad);
  total_request_count_ = sum_summaries(delivery.summaries, kRequestCount);
  std::vector<StateId> first_nodes{0};
  for (const Summary& summary : delivery.summaries)
    first_nodes.push_back(to_id(first_nodes.back() + summary[kNodeCount]));
  const Buffer<LocalIndex> indexes = merge_replies(std::exchange(delivery.messages, {}));
  requested_nodes_.resize(indexes.size());
  for (std::size_t request = 0; request < indexes.size(); ++request)
    requested_nodes_[request] = first_nodes[owners_[request]] + indexes[request];
  layout_.emplace(shard, std::move(first_nodes));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
