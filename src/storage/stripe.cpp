#include "storage/stripe.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <tuple>

namespace dfamin::storage {
namespace {

using Counts = absl::flat_hash_map<std::uint32_t, unsigned>;

unsigned get_count(const Counts& counts, std::uint32_t key) {
  const auto entry = counts.find(key);
  return entry == counts.end() ? 0 : entry->second;
}

unsigned sum_largest_counts(const Counts& counts, std::size_t key_count) {
  std::vector<unsigned> values;
  for (const auto& entry : counts) values.push_back(entry.second);
  std::ranges::sort(values, std::greater());
  values.resize(key_count);
  return std::reduce(values.begin(), values.end());
}

/// The slots of one stripe by holder, omitting holders that have left.
struct SlotCounts {
  Counts by_node;
  Counts by_zone;
  Counts by_host;
};

SlotCounts count_slots(const Stripe& stripe, const Topology& topology) {
  SlotCounts counts;
  for (const std::vector<NodeId>& holders : stripe.slots) {
    const auto holder = topology.find(holders.back());
    if (holder == topology.end()) continue;
    ++counts.by_node[holder->first];
    ++counts.by_zone[holder->second.zone];
    ++counts.by_host[holder->second.host];
  }
  return counts;
}

/// Reorders `nodes` so that those of one domain are evenly spaced and keep their relative order.
void interleave_nodes(std::vector<NodeId>& nodes, const Topology& topology,
                      std::uint32_t FailureDomains::*domain) {
  Counts domain_sizes;
  Counts index_in_domain;
  for (const NodeId node : nodes) index_in_domain[node] = domain_sizes[topology.at(node).*domain]++;
  std::ranges::sort(nodes, {}, [&](NodeId node) {
    const std::uint32_t key = topology.at(node).*domain;
    return std::pair(((2 * index_in_domain.at(node) + 1) << 16) / domain_sizes.at(key), key);
  });
}

unsigned compute_tolerance(const Stripe& stripe, const Topology& topology) {
  const unsigned minority = (stripe.width - 1) / 2;
  if (stripe.width <= kMaxSmallClusterSize) return minority;
  const SlotCounts counts = count_slots(stripe, topology);
  return std::min(minority, std::max({(stripe.width + 2) / 3,
                                      sum_largest_counts(counts.by_zone, counts.by_zone.size() / 3),
                                      sum_largest_counts(counts.by_host, counts.by_host.size() / 3)}));
}

class StripeAdapter {
 public:
  StripeAdapter(const std::vector<Stripe>& stripes, const Topology& topology) : topology_(topology) {
    for (const Stripe& stripe : stripes) {
      for (const std::vector<NodeId>& holders : stripe.slots) ++total_slot_counts_[holders.back()];
    }
  }

  void adapt_stripe(Stripe& stripe) {
    for (std::vector<NodeId>& holders : stripe.slots) {
      if (!topology_.contains(holders.back())) assign_slot(holders, select_holder(stripe));
    }
    if (has_shared_holders(stripe)) balance_slots(stripe);
    while (!tolerates_minority(stripe)) {
      const NodeId holder = select_holder(stripe);
      assign_slot(stripe.slots.emplace_back(), holder);
    }
    stripe.has_shared_holders = has_shared_holders(stripe);
  }

 private:
  bool has_shared_holders(const Stripe& stripe) const {
    return count_slots(stripe, topology_).by_node.size() < stripe.slots.size();
  }

  bool tolerates_minority(const Stripe& stripe) const {
    const unsigned parity_count = compute_parity_count(stripe.width, stripe.tolerance);
    const unsigned max_data_count = std::max(1U, stripe.width - parity_count);
    const auto lost_node_count = std::min<std::size_t>(topology_.size() / 2, (kMaxSmallClusterSize - 1) / 2);
    const unsigned lost_slot_count =
        sum_largest_counts(count_slots(stripe, topology_).by_node, lost_node_count);
    return stripe.slots.size() - lost_slot_count >= max_data_count;
  }

  /// Returns the node whose failure is least correlated with those of the stripe's holders.
  NodeId select_holder(const Stripe& stripe) const {
    const SlotCounts counts = count_slots(stripe, topology_);
    const auto get_load = [&](const Topology::value_type& node) {
      return std::tuple(get_count(counts.by_node, node.first), get_count(counts.by_zone, node.second.zone),
                        get_count(counts.by_host, node.second.host),
                        get_count(total_slot_counts_, node.first));
    };
    return std::ranges::min_element(topology_, {}, get_load)->first;
  }

  void balance_slots(Stripe& stripe) {
    for (std::vector<NodeId>& holders : stripe.slots) {
      const Counts counts = count_slots(stripe, topology_).by_node;
      const NodeId candidate = select_holder(stripe);
      if (counts.at(holders.back()) > get_count(counts, candidate) + 1) assign_slot(holders, candidate);
    }
  }

  void assign_slot(std::vector<NodeId>& holders, NodeId node) {
    if (!holders.empty()) --total_slot_counts_[holders.back()];
    std::erase(holders, node);
    holders.push_back(node);
    ++total_slot_counts_[node];
  }

  const Topology& topology_;
  Counts total_slot_counts_;
};

}  // namespace

unsigned compute_parity_count(unsigned width, unsigned tolerance) {
  return std::max(tolerance + 1, width / 2);
}

std::vector<Stripe> build_stripes(const Topology& topology) {
  std::vector<NodeId> nodes;
  for (const auto& node : topology) nodes.push_back(node.first);
  std::ranges::stable_sort(
      nodes, {}, [&](NodeId node) { return std::pair(topology.at(node).zone, topology.at(node).host); });

  std::vector<Stripe> stripes((nodes.size() + kMaxStripeWidth - 1) / kMaxStripeWidth);
  for (std::size_t stripe_index = 0; stripe_index < stripes.size(); ++stripe_index) {
    std::vector<NodeId> holders;
    for (std::size_t index = stripe_index; index < nodes.size(); index += stripes.size()) {
      holders.push_back(nodes[index]);
    }
    interleave_nodes(holders, topology, &FailureDomains::host);
    interleave_nodes(holders, topology, &FailureDomains::zone);
    Stripe& stripe = stripes[stripe_index];
    for (const NodeId holder : holders) stripe.slots.push_back({holder});
    stripe.width = holders.size();
    stripe.tolerance = compute_tolerance(stripe, topology);
  }
  return stripes;
}

void adapt_stripes(std::vector<Stripe>& stripes, const Topology& topology) {
  StripeAdapter adapter(stripes, topology);
  for (Stripe& stripe : stripes) adapter.adapt_stripe(stripe);
}

}  // namespace dfamin::storage
