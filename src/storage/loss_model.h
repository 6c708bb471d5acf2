#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "storage/stripe.h"

namespace dfamin::storage {

FailureDomains make_failure_domains(const std::string& zone, const std::string& host);

/// The order of the hosts file, in which a host has the position of its lowest node ID.
std::vector<NodeId> list_nodes_by_position(const Topology& topology);

/// The size of a minority of up to kMaxSmallClusterSize members, or else of a third. Requires `member_count`
/// > 0.
std::size_t count_tolerated_losses(std::size_t member_count);

/// The sets of nodes whose loss a cluster tolerates: any minority of up to get_any_minority_limit members,
/// and otherwise any adjacent third, or any zone with up to two fifths of the members, both rounded up. From
/// kByMargin on, a segment that has all its fragments also survives any adjacent minority. Stripes are
/// derived from it, so it is part of the stored format.
class LossModel {
 public:
  struct Loss {
    std::vector<NodeId> nodes;
    unsigned fragment_count = 0;
  };

  /// The members are the nodes of both arguments.
  LossModel(const Topology& topology, const Topology& suspended_nodes, StripeLayout layout);

  /// Returns a tolerated loss that takes the most fragments. `holders` has one member for each fragment.
  Loss find_worst_loss(const std::vector<NodeId>& holders) const;
  /// Likewise among the losses that a write must survive from its acknowledgment on.
  Loss find_worst_immediate_loss(const std::vector<NodeId>& holders) const;
  /// Whether each tolerated loss leaves `data_count` of the fragments.
  bool survives_each_loss(const std::vector<NodeId>& holders, unsigned data_count) const;

  std::size_t get_member_count() const { return members_.size(); }

 private:
  Loss find_worst_minority(const std::vector<NodeId>& holders) const;
  Loss find_worst_range(const std::vector<NodeId>& holders, std::size_t node_count) const;
  Loss find_worst_zone(const std::vector<NodeId>& holders) const;

  StripeLayout layout_;
  Topology members_;
  std::vector<NodeId> nodes_by_position_;
  boost::unordered_flat_map<NodeId, std::size_t> positions_;
  std::map<std::uint32_t, std::vector<NodeId>> nodes_by_zone_;
};

}  // namespace dfamin::storage
