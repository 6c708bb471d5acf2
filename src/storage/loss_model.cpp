#include "storage/loss_model.h"

#include <xxhash.h>

#include <algorithm>

namespace dfamin::storage {

FailureDomains make_failure_domains(const std::string& zone, const std::string& host) {
  return {XXH32(zone.data(), zone.size(), 0), XXH32(host.data(), host.size(), 0)};
}

std::vector<NodeId> list_nodes_by_position(const Topology& topology) {
  boost::unordered_flat_map<std::uint32_t, NodeId> first_node_by_host;
  std::vector<std::pair<NodeId, NodeId>> keys;
  for (const auto& [node, domains] : topology)
    keys.emplace_back(first_node_by_host.try_emplace(domains.host, node).first->second, node);
  std::ranges::sort(keys);
  std::vector<NodeId> nodes(keys.size());
  std::ranges::transform(keys, nodes.begin(), [](const auto& key) { return key.second; });
  return nodes;
}

std::size_t count_tolerated_losses(std::size_t member_count) {
  return member_count <= kMaxSmallClusterSize ? (member_count - 1) / 2 : (member_count + 2) / 3;
}

LossModel::LossModel(const Topology& topology, const Topology& suspended_nodes, StripeLayout layout)
    : layout_(layout) {
  for (const Topology* nodes : {&topology, &suspended_nodes}) members_.insert(nodes->begin(), nodes->end());
  nodes_by_position_ = list_nodes_by_position(members_);
  for (const NodeId node : nodes_by_position_) positions_.emplace(node, positions_.size());
  for (const auto& [node, domains] : members_) nodes_by_zone_[domains.zone].push_back(node);
}

LossModel::Loss LossModel::find_worst_loss(const std::vector<NodeId>& holders) const {
  Loss loss = find_worst_immediate_loss(holders);
  if (layout_ < StripeLayout::kByMargin || members_.size() <= get_any_minority_limit(layout_)) return loss;
  return std::ranges::max(loss, find_worst_range(holders, (members_.size() - 1) / 2), {},
                          &Loss::fragment_count);
}

LossModel::Loss LossModel::find_worst_immediate_loss(const std::vector<NodeId>& holders) const {
  if (members_.size() <= get_any_minority_limit(layout_)) return find_worst_minority(holders);
  return std::ranges::max(find_worst_range(holders, count_tolerated_losses(members_.size())),
                          find_worst_zone(holders), {}, &Loss::fragment_count);
}

bool LossModel::survives_each_loss(const std::vector<NodeId>& holders, unsigned data_count) const {
  return holders.size() - find_worst_loss(holders).fragment_count >= data_count;
}

LossModel::Loss LossModel::find_worst_minority(const std::vector<NodeId>& holders) const {
  const auto count_fragments = [&](NodeId node) { return std::ranges::count(holders, node); };
  Loss loss{nodes_by_position_};
  std::ranges::stable_sort(loss.nodes, std::greater(), count_fragments);
  loss.nodes.resize(members_.empty() ? 0 : (members_.size() - 1) / 2);
  for (const NodeId node : loss.nodes) loss.fragment_count += count_fragments(node);
  return loss;
}

LossModel::Loss LossModel::find_worst_range(const std::vector<NodeId>& holders,
                                            std::size_t node_count) const {
  std::vector<std::size_t> positions(holders.size());
  std::ranges::transform(holders, positions.begin(), [&](NodeId node) { return positions_.at(node); });
  std::ranges::sort(positions);
  std::size_t begin = 0;
  unsigned worst_count = 0;
  for (auto first = positions.begin(); first != positions.end(); ++first) {
    const unsigned count = std::lower_bound(first, positions.end(), *first + node_count) - first;
    if (count > worst_count) begin = std::min(*first, members_.size() - node_count);
    worst_count = std::max(worst_count, count);
  }
  const auto range = std::span(nodes_by_position_).subspan(begin, node_count);
  return {{range.begin(), range.end()}, worst_count};
}

LossModel::Loss LossModel::find_worst_zone(const std::vector<NodeId>& holders) const {
  std::map<std::uint32_t, unsigned> counts;
  for (const NodeId holder : holders) ++counts[members_.at(holder).zone];
  Loss worst;
  for (const auto& [zone, count] : counts) {
    const std::vector<NodeId>& nodes = nodes_by_zone_.at(zone);
    if (count > worst.fragment_count && nodes.size() <= (2 * members_.size() + 4) / 5) worst = {nodes, count};
  }
  return worst;
}

}  // namespace dfamin::storage
