#include "storage/stripe.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <numeric>
#include <optional>
#include <span>
#include <tuple>

#include "storage/loss_model.h"
#include "storage/stripe_partition.h"

namespace dfamin::storage {
namespace {

/// A job needs all stripes, so the risk from random losses grows with their number. The extra parity lowers
/// the probability of a stall without a random 30% of 400 nodes from 8% to under 1%. See
/// journal/adjacent-losses.md.
constexpr std::size_t kMinStripeCountForExtraParity = 8;
constexpr unsigned kExtraParityCount = 2;
/// From kByMargin on, a segment's data fragments are at most this share of its stripe, rounded up.
constexpr unsigned kMaxDataPercent = 45;

using Counts = boost::unordered_flat_map<std::uint32_t, unsigned>;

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

  void add_holder(NodeId node, const FailureDomains& domains) {
    ++by_node[node];
    ++by_zone[domains.zone];
    ++by_host[domains.host];
  }

  /// The most slots in a third of the stripe's zones, or of its hosts.
  unsigned count_worst_domain_third() const {
    return std::max(sum_largest_counts(by_zone, by_zone.size() / 3),
                    sum_largest_counts(by_host, by_host.size() / 3));
  }
};

SlotCounts count_slots(const Stripe& stripe, const Topology& topology) {
  SlotCounts counts;
  for (const std::vector<NodeId>& holders : stripe.slots) {
    const auto holder = topology.find(holders.back());
    if (holder != topology.end()) counts.add_holder(holder->first, holder->second);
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

/// The order of the nodes in the hosts file.
class NodePositions {
 public:
  explicit NodePositions(const Topology& topology) : topology_(topology) {
    Counts first_node_by_zone;
    Counts zone_keys;
    for (const auto& [node, domains] : topology)
      zone_keys[node] = first_node_by_zone.try_emplace(domains.zone, node).first->second;
    nodes_by_zone_ = list_nodes_by_position(topology);
    for (const NodeId node : nodes_by_zone_) positions_.emplace(node, positions_.size());
    std::ranges::stable_sort(nodes_by_zone_, {}, [&](NodeId node) { return zone_keys.at(node); });
  }

  /// Evenly spaced elements are spread over zones, hosts and positions.
  const std::vector<NodeId>& get_nodes_by_zone() const { return nodes_by_zone_; }

  /// The most `holders` in an adjacent third of the nodes, a third of their zones or a third of their hosts.
  unsigned count_worst_third(const std::vector<NodeId>& holders) const {
    std::vector<unsigned> positions;
    SlotCounts counts;
    for (const NodeId holder : holders) {
      positions.push_back(positions_.at(holder));
      counts.add_holder(holder, topology_.at(holder));
    }
    std::ranges::sort(positions);
    const unsigned third_size = (positions_.size() + 2) / 3;
    unsigned count = counts.count_worst_domain_third();
    for (auto first = positions.begin(); first != positions.end(); ++first)
      count =
          std::max<unsigned>(count, std::lower_bound(first, positions.end(), *first + third_size) - first);
    return count;
  }

 private:
  const Topology& topology_;
  Counts positions_;
  std::vector<NodeId> nodes_by_zone_;
};

void append_holder(std::vector<NodeId>& holders, NodeId node) {
  std::erase(holders, node);
  holders.push_back(node);
}

/// `worst_third_count` slots may fail together.
unsigned compute_tolerance(unsigned width, unsigned worst_third_count) {
  const unsigned minority = (width - 1) / 2;
  if (width <= kMaxSmallClusterSize) return minority;
  return std::min(minority, std::max((width + 2) / 3, worst_third_count));
}

/// Round-robin in the order of the zones can give a stripe adjacent nodes, if the zones alternate. It is
/// otherwise the most even partition.
StripePartition select_partition(const StripePartition& round_robin, const Topology& topology,
                                 const NodePositions& positions) {
  const LossModel loss_model(topology, {}, StripeLayout::kByWorstLoss);
  const auto sum_worst_losses = [&](const StripePartition& partition) {
    unsigned sum = 0;
    for (const std::vector<NodeId>& holders : partition) {
      sum += loss_model.find_worst_immediate_loss(holders).fragment_count +
             loss_model.find_worst_loss(holders).fragment_count;
    }
    return sum;
  };
  const StripePartition balanced = partition_by_two_orders(list_nodes_by_position(topology),
                                                           positions.get_nodes_by_zone(), round_robin.size());
  return sum_worst_losses(balanced) < sum_worst_losses(round_robin) ? balanced : round_robin;
}

class StripeAdapter {
 public:
  StripeAdapter(const std::vector<Stripe>& stripes, const Topology& topology, StripeLayout layout,
                const Topology& suspended_nodes)
      : topology_(topology), layout_(layout) {
    for (const Stripe& stripe : stripes) {
      for (const std::vector<NodeId>& holders : stripe.slots) ++total_slot_counts_[holders.back()];
    }
    if (layout != StripeLayout::kByDomain && topology.size() > kMaxSmallClusterSize)
      positions_.emplace(topology);
    if (layout >= StripeLayout::kByLossModel) loss_model_.emplace(topology, suspended_nodes, layout);
  }

  /// Prefers parity that is written with a segment to slots that only repair fills.
  void fit_new_stripe(Stripe& stripe) {
    const std::vector<NodeId> holders = stripe.list_holders();
    // Earlier layouts have these limits, which can be below the worst loss.
    const bool has_limits = layout_ < StripeLayout::kByWorstLoss;
    if (loss_model_) {
      const unsigned max_tolerance = has_limits && loss_model_->get_member_count() > kMaxSmallClusterSize
                                         ? (stripe.width - 1) / 2
                                         : stripe.width - 1;
      const unsigned lost_count = loss_model_->find_worst_immediate_loss(holders).fragment_count;
      stripe.tolerance = std::clamp(lost_count, stripe.tolerance, max_tolerance);
    }
    stripe.parity_count = compute_parity_count(stripe.width, stripe.tolerance);
    if (loss_model_ && layout_ >= StripeLayout::kByMargin) {
      const unsigned lost_count = loss_model_->find_worst_loss(holders).fragment_count;
      stripe.parity_count = std::max({stripe.parity_count, stripe.width * (100 - kMaxDataPercent) / 100,
                                      has_limits ? std::min(lost_count, stripe.width * 2 / 3) : lost_count});
    }
    add_parity_slots(stripe);
  }

  void adapt_stripe(Stripe& stripe) {
    for (std::vector<NodeId>& holders : stripe.slots) {
      if (!topology_.contains(holders.back())) assign_slot(holders, select_holder(stripe));
    }
    if (has_shared_holders(stripe)) balance_slots(stripe);
    while (!tolerates_minority(stripe) && stripe.slots.size() < kMaxSlotCount)
      add_slot(stripe, select_holder(stripe));
    if (positions_) spread_slots(stripe);
    if (layout_ >= StripeLayout::kByWorstLoss) release_parity_slots(stripe);
    add_parity_slots(stripe);
  }

 private:
  void add_slot(Stripe& stripe, NodeId holder) {
    auto released = stripe.released_slots.extract(stripe.slots.size());
    append_holder(stripe.slots.emplace_back(released ? std::move(released.mapped()) : std::vector<NodeId>()),
                  holder);
    ++total_slot_counts_[holder];
  }

  /// Only the last slot can go, because the index of a slot is that of its fragments.
  void release_parity_slots(Stripe& stripe) {
    while (loss_model_ && stripe.slots.size() > stripe.width) {
      Stripe reduced = stripe;
      reduced.slots.pop_back();
      if (!tolerates_minority(reduced) ||
          loss_model_->find_worst_loss(reduced.list_holders()).fragment_count > count_spare_slots(reduced))
        break;
      --total_slot_counts_[stripe.slots.back().back()];
      reduced.absent_holders.erase(reduced.slots.size());
      reduced.released_slots[reduced.slots.size()] = std::move(stripe.slots.back());
      stripe = std::move(reduced);
    }
  }

  /// A slot outside the worst loss adds one to the slots that survive it, and takes none from another loss.
  void add_parity_slots(Stripe& stripe) {
    while (loss_model_) {
      const LossModel::Loss loss = loss_model_->find_worst_loss(stripe.list_holders());
      if (loss.fragment_count <= count_spare_slots(stripe) || stripe.slots.size() >= kMaxSlotCount) break;
      Topology survivors = topology_;
      for (const NodeId node : loss.nodes) survivors.erase(node);
      if (survivors.empty()) break;
      add_slot(stripe, select_holder(stripe, survivors));
    }
    stripe.has_shared_holders = has_shared_holders(stripe);
  }

  bool has_shared_holders(const Stripe& stripe) const {
    return count_slots(stripe, topology_).by_node.size() < stripe.slots.size();
  }

  bool tolerates_minority(const Stripe& stripe) const {
    const auto lost_node_count = std::min<std::size_t>(topology_.size() / 2, (kMaxSmallClusterSize - 1) / 2);
    const unsigned lost_slot_count =
        sum_largest_counts(count_slots(stripe, topology_).by_node, lost_node_count);
    return lost_slot_count <= count_spare_slots(stripe);
  }

  NodeId select_holder(const Stripe& stripe) const { return select_holder(stripe, topology_); }

  /// Returns the candidate whose failure is least correlated with those of the stripe's holders.
  NodeId select_holder(const Stripe& stripe, const Topology& candidates) const {
    const SlotCounts counts = count_slots(stripe, topology_);
    const auto get_load = [&](const Topology::value_type& node) {
      return std::tuple(get_count(counts.by_node, node.first), get_count(counts.by_zone, node.second.zone),
                        get_count(counts.by_host, node.second.host),
                        get_count(total_slot_counts_, node.first));
    };
    return std::ranges::min_element(candidates, {}, get_load)->first;
  }

  void balance_slots(Stripe& stripe) {
    for (std::vector<NodeId>& holders : stripe.slots) {
      const Counts counts = count_slots(stripe, topology_).by_node;
      const NodeId candidate = select_holder(stripe);
      if (counts.at(holders.back()) > get_count(counts, candidate) + 1) assign_slot(holders, candidate);
    }
  }

  void spread_slots(Stripe& stripe) {
    const std::vector<NodeId> holders = stripe.list_holders();
    const unsigned worst_third_count = positions_->count_worst_third(holders);
    if (worst_third_count <= count_spare_slots(stripe)) return;
    const std::vector<NodeId> spread_holders = spread_holders_evenly(holders);
    if (positions_->count_worst_third(spread_holders) >= worst_third_count) return;
    for (std::size_t slot = 0; slot < holders.size(); ++slot)
      assign_slot(stripe.slots[slot], spread_holders[slot]);
  }

  /// Cuts the nodes into one interval per slot. An interval keeps one of its holders, or else its least
  /// loaded node takes a slot that another interval has in excess.
  std::vector<NodeId> spread_holders_evenly(std::vector<NodeId> holders) const {
    const std::span nodes(positions_->get_nodes_by_zone());
    std::vector<std::size_t> excess_slots(holders.size());
    std::iota(excess_slots.begin(), excess_slots.end(), 0);
    std::vector<NodeId> new_holders;
    for (std::size_t index = 0; index < holders.size(); ++index) {
      const std::size_t begin = index * nodes.size() / holders.size();
      const std::size_t end = std::max(begin + 1, (index + 1) * nodes.size() / holders.size());
      const auto interval = nodes.subspan(begin, end - begin);
      const auto kept_slot = std::ranges::find_if(
          excess_slots, [&](std::size_t slot) { return std::ranges::count(interval, holders[slot]) > 0; });
      if (kept_slot != excess_slots.end()) {
        excess_slots.erase(kept_slot);
      } else {
        new_holders.push_back(
            std::ranges::min(interval, {}, [&](NodeId node) { return get_count(total_slot_counts_, node); }));
      }
    }
    for (std::size_t index = 0; index < new_holders.size(); ++index)
      holders[excess_slots[index]] = new_holders[index];
    return holders;
  }

  void assign_slot(std::vector<NodeId>& holders, NodeId node) {
    --total_slot_counts_[holders.back()];
    append_holder(holders, node);
    ++total_slot_counts_[node];
  }

  const Topology& topology_;
  const StripeLayout layout_;
  Counts total_slot_counts_;
  std::optional<NodePositions> positions_;  ///< Set if stripes must survive an adjacent third.
  std::optional<LossModel> loss_model_;
};

}  // namespace

std::vector<NodeId> Stripe::list_holders() const {
  std::vector<NodeId> holders(slots.size());
  std::ranges::transform(slots, holders.begin(), [](const auto& slot) { return slot.back(); });
  return holders;
}

void Stripe::set_holder(unsigned slot, NodeId node) { append_holder(slots[slot], node); }

unsigned compute_parity_count(unsigned width, unsigned tolerance) {
  return std::max(tolerance + 1, width / 2);
}

unsigned count_written_parity(const Stripe& stripe, unsigned tolerance, std::size_t stripe_count) {
  const unsigned extra_count = stripe_count >= kMinStripeCountForExtraParity ? kExtraParityCount : 0;
  return std::max(stripe.parity_count, compute_parity_count(stripe.width, tolerance) + extra_count);
}

unsigned count_data_fragments(const Stripe& stripe, std::size_t stripe_count) {
  const unsigned parity_count = count_written_parity(stripe, stripe.tolerance, stripe_count);
  return std::max(stripe.width, parity_count + 1) - parity_count;
}

unsigned count_spare_slots(const Stripe& stripe) {
  return stripe.slots.size() - count_data_fragments(stripe, /*stripe_count=*/1);
}

std::vector<Stripe> build_stripes(const Topology& topology, StripeLayout layout,
                                  const Topology& suspended_nodes) {
  const NodePositions positions(topology);
  std::vector<NodeId> nodes = positions.get_nodes_by_zone();
  if (layout == StripeLayout::kByDomain) {
    std::ranges::sort(nodes, {}, [&](NodeId node) {
      return std::tuple(topology.at(node).zone, topology.at(node).host, node);
    });
  }

  std::vector<Stripe> stripes((nodes.size() + kMaxStripeWidth - 1) / kMaxStripeWidth);
  StripePartition partition = partition_round_robin(nodes, stripes.size());
  if (layout >= StripeLayout::kByWorstLoss && stripes.size() > 1)
    partition = select_partition(partition, topology, positions);
  for (std::size_t stripe_index = 0; stripe_index < stripes.size(); ++stripe_index) {
    std::vector<NodeId>& holders = partition[stripe_index];
    interleave_nodes(holders, topology, &FailureDomains::host);
    interleave_nodes(holders, topology, &FailureDomains::zone);
    Stripe& stripe = stripes[stripe_index];
    for (const NodeId holder : holders) stripe.slots.push_back({holder});
    stripe.width = holders.size();
    stripe.tolerance =
        compute_tolerance(stripe.width, layout == StripeLayout::kByDomain
                                            ? count_slots(stripe, topology).count_worst_domain_third()
                                            : positions.count_worst_third(holders));
  }
  StripeAdapter adapter(stripes, topology, layout, suspended_nodes);
  for (Stripe& stripe : stripes) adapter.fit_new_stripe(stripe);
  return stripes;
}

void adapt_stripes(std::vector<Stripe>& stripes, const Topology& topology, StripeLayout layout,
                   const Topology& suspended_nodes, bool replaces_absent_holders) {
  StripeAdapter adapter(stripes, topology, layout, suspended_nodes);
  const auto has_live_holder = [&](const auto& slot) { return topology.contains(slot.back()); };
  for (Stripe& stripe : stripes) {
    if (replaces_absent_holders || std::ranges::all_of(stripe.slots, has_live_holder))
      adapter.adapt_stripe(stripe);
  }
}

}  // namespace dfamin::storage
