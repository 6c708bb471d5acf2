#include "storage/slot_reassignment.h"

#include <xxhash.h>

#include <algorithm>
#include <optional>
#include <tuple>

#include "storage/loss_model.h"

namespace dfamin::storage {
namespace {

/// Gives each slot to the first of its absent holders that runs again.
void return_slots(Stripe& stripe, const Roster& roster) {
  for (auto& [slot, nodes] : stripe.absent_holders) {
    const auto returned =
        std::ranges::find_if(nodes, [&](NodeId node) { return roster.topology.contains(node); });
    if (returned != nodes.end()) stripe.set_holder(slot, *returned);
    nodes.erase(returned, nodes.end());
    std::erase_if(nodes, [&](NodeId node) { return !roster.is_absent(node); });
  }
  std::erase_if(stripe.absent_holders, [](const auto& entry) { return entry.second.empty(); });
}

void evacuate_stripes(std::vector<Stripe>& stripes, const Roster& roster, StripeLayout layout) {
  for (Stripe& stripe : stripes) {
    for (unsigned slot = 0; slot < stripe.slots.size(); ++slot) {
      if (const NodeId holder = stripe.slots[slot].back(); roster.is_absent(holder))
        stripe.absent_holders[slot].push_back(holder);
    }
  }
  // Parity for a further minority beside those that are down could take many times the space of the data.
  adapt_stripes(stripes, roster.topology,
                roster.suspended_nodes.empty() ? layout : StripeLayout::kByLossModel, roster.suspended_nodes);
}

/// Finds running holders for the slots that have none.
class SubstituteSelector {
 public:
  SubstituteSelector(std::vector<Stripe>& stripes, const Roster& roster, std::uint32_t version,
                     StripeLayout layout)
      : stripes_(stripes), roster_(roster), version_(version), layout_(layout) {
    for (const Stripe& stripe : stripes) {
      for (const NodeId holder : stripe.list_holders()) ++slot_counts_[holder];
    }
  }

  void fill_vacant_slots() {
    std::vector<Stripe*> open_stripes;
    for (Stripe& stripe : stripes_) {
      move_slots_of_removed_nodes(stripe);
      if (list_live_holders(stripe).size() < stripe.slots.size()) open_stripes.push_back(&stripe);
    }
    // The stripe with the least margin chooses first.
    while (!open_stripes.empty()) {
      const auto stripe =
          std::ranges::min_element(open_stripes, {}, [&](const Stripe* other) { return get_margin(*other); });
      if (!replace_one_holder(**stripe)) open_stripes.erase(stripe);
    }
  }

 private:
  std::vector<NodeId> list_live_holders(const Stripe& stripe) const {
    std::vector<NodeId> holders = stripe.list_holders();
    std::erase_if(holders, [&](NodeId node) { return !roster_.topology.contains(node); });
    return holders;
  }

  int get_margin(const Stripe& stripe) const {
    return static_cast<int>(list_live_holders(stripe).size()) -
           static_cast<int>(count_data_fragments(stripe, stripes_.size()));
  }

  /// Whether a node that has a slot in another stripe takes one of `stripe` too.
  bool needs_second_slot(const Stripe& stripe) const {
    // The disks of a minority cannot take the fragments of all others.
    if (roster_.topology.size() <= roster_.suspended_nodes.size()) return false;
    return get_margin(stripe) < static_cast<int>(stripe.width / 3);
  }

  /// The running holders that every segment of `stripe` can lose, unless it has a copy on each of them.
  int get_guaranteed_margin(const Stripe& stripe) const {
    const int avoided_count = std::ranges::count_if(stripe.avoided_slots, [&](unsigned slot) {
      return !roster_.topology.contains(stripe.slots[slot].back());
    });
    // Assumes one data fragment fewer for each avoided slot, which a write does not always choose.
    if (layout_ < StripeLayout::kByWorstLoss) return get_margin(stripe) + avoided_count;
    const int spare_count = count_spare_slots(stripe);
    const int vacant_count = stripe.slots.size() - list_live_holders(stripe).size();
    const int added_count = stripe.slots.size() - stripe.width;
    // A segment has all its parity in any slots, but its quorum was in those that its write has not avoided.
    return std::max(spare_count, std::min<int>(spare_count, added_count + stripe.tolerance) + avoided_count) -
           vacant_count;
  }

  /// Whether a tolerated loss would break `stripe`, although no member is left to wait for.
  bool depends_on_retired_nodes(const Stripe& stripe) const {
    if (!roster_.suspended_nodes.empty()) return false;
    const std::vector<NodeId> holders = list_live_holders(stripe);
    const unsigned lost_count =
        LossModel(roster_.topology, {}, layout_).find_worst_loss(holders).fragment_count;
    return std::cmp_less(get_guaranteed_margin(stripe), lost_count) || holders.size() == lost_count;
  }

  /// Returns false if no slot moves.
  bool replace_one_holder(Stripe& stripe) {
    const std::vector<NodeId> holders = stripe.list_holders();
    // A retired node is not expected back, so it goes first, and its slots may fill a disk.
    auto vacant =
        std::ranges::find_if(holders, [&](NodeId node) { return roster_.retired_nodes.contains(node); });
    const bool is_retired = vacant != holders.end();
    if (!is_retired)
      vacant = std::ranges::find_if(holders, [&](NodeId node) { return roster_.is_absent(node); });
    if (vacant == holders.end()) return false;

    const bool allows_any_node = depends_on_retired_nodes(stripe);
    const bool allows_second_slot = needs_second_slot(stripe);
    const std::optional<NodeId> substitute =
        select_holder(stripe, vacant - holders.begin(), [&](NodeId node) {
          return (allows_any_node || slot_counts_[node] == 0 ||
                  (allows_second_slot && std::ranges::count(holders, node) == 0)) &&
                 (is_retired || !roster_.full_nodes.contains(node));
        });
    if (!substitute) return false;
    // After a removal, a node can have several slots. Leaving one behind would shrink the stripe for good.
    for (unsigned slot = 0; slot < holders.size(); ++slot) {
      if (holders[slot] != *vacant) continue;
      stripe.absent_holders[slot].push_back(*vacant);
      move_slot(stripe, slot, *substitute);
    }
    return true;
  }

  void move_slots_of_removed_nodes(Stripe& stripe) {
    for (unsigned slot = 0; slot < stripe.slots.size(); ++slot) {
      const NodeId holder = stripe.slots[slot].back();
      if (!roster_.topology.contains(holder) && !roster_.is_absent(holder))
        move_slot(stripe, slot, select_holder(stripe, slot, [](NodeId) { return true; }).value());
    }
  }

  /// Returns the least loaded of the running nodes for which `is_eligible` holds.
  std::optional<NodeId> select_holder(const Stripe& stripe, std::size_t slot, const auto& is_eligible) {
    const std::vector<NodeId> holders = list_live_holders(stripe);
    std::map<std::uint32_t, unsigned> zone_counts;
    std::map<std::uint32_t, unsigned> host_counts;
    for (const NodeId holder : holders) {
      ++zone_counts[roster_.topology.at(holder).zone];
      ++host_counts[roster_.topology.at(holder).host];
    }
    const auto get_load = [&](const Topology::value_type& entry) {
      const auto& [node, domains] = entry;
      // A former holder may still have the fragments. The hash spreads the slots of different versions.
      return std::pair(
          std::tuple(std::ranges::count(holders, node), slot_counts_[node], roster_.full_nodes.contains(node),
                     std::ranges::count(stripe.slots[slot], node) == 0, zone_counts[domains.zone],
                     host_counts[domains.host], XXH32(&node, sizeof node, version_)),
          node);
    };
    std::optional<decltype(get_load(*roster_.topology.begin()))> min_load;
    for (const auto& entry : roster_.topology) {
      if (!is_eligible(entry.first)) continue;
      if (const auto load = get_load(entry); !min_load || load < *min_load) min_load = load;
    }
    if (!min_load) return std::nullopt;
    return min_load->second;
  }

  void move_slot(Stripe& stripe, unsigned slot, NodeId node) {
    stripe.set_holder(slot, node);
    ++slot_counts_[node];
  }

  std::vector<Stripe>& stripes_;
  const Roster& roster_;
  const std::uint32_t version_;
  const StripeLayout layout_;
  boost::unordered_flat_map<NodeId, unsigned> slot_counts_;  ///< Valid for the nodes that run.
};

}  // namespace

std::vector<Stripe> build_member_stripes(const Roster& roster, StripeLayout layout) {
  std::vector<Stripe> stripes = build_stripes(roster.list_members(), layout);
  for (Stripe& stripe : stripes) {
    for (unsigned slot = 0; slot < stripe.width; ++slot) {
      if (roster.is_absent(stripe.slots[slot].back())) stripe.avoided_slots.insert(slot);
    }
  }
  return stripes;
}

void reassign_slots(std::vector<Stripe>& stripes, const Roster& roster, std::uint32_t version,
                    StripeLayout layout) {
  for (Stripe& stripe : stripes) return_slots(stripe, roster);
  if (roster.is_evacuation) return evacuate_stripes(stripes, roster, layout);
  SubstituteSelector(stripes, roster, version, layout).fill_vacant_slots();
  // A larger cluster tolerates larger losses. Adapting to that during an outage would add parity for the
  // outage.
  if (roster.suspended_nodes.empty())
    adapt_stripes(stripes, roster.topology, layout, {}, /*replaces_absent_holders=*/false);
  for (Stripe& stripe : stripes) {
    const std::vector<NodeId> holders = stripe.list_holders();
    stripe.has_shared_holders = std::set(holders.begin(), holders.end()).size() < holders.size();
  }
}

}  // namespace dfamin::storage
