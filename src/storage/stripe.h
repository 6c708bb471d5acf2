// Groups of nodes that hold the fragments of a segment.
//
// Every node derives the stripes from the placement log, so the results of these functions are part of the
// stored format: a change needs a new format version.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

#include "net/transport.h"

namespace dfamin::storage {

inline constexpr unsigned kMaxStripeWidth = 31;
/// The erasure code has no more fragments.
inline constexpr unsigned kMaxSlotCount = 256;
/// In every layout, clusters of up to this many nodes tolerate the loss of any minority.
inline constexpr unsigned kMaxSmallClusterSize = 10;

/// Hashes of a node's zone and host names.
struct FailureDomains {
  std::uint32_t zone = 0;
  std::uint32_t host = 0;

  bool operator==(const FailureDomains&) const = default;
};

using Topology = std::map<NodeId, FailureDomains>;

/// How nodes are grouped into stripes.
enum class StripeLayout : std::uint8_t {
  /// Spread over zones and hosts. Only the placement versions of release 0.1.0 have it.
  kByDomain,
  /// Also spread over the hosts file, whose adjacent lines tend to share a rack. A host's position in that
  /// file is that of its lowest node ID.
  kByDomainAndPosition,
  /// Also has as many slots as it takes to survive each loss of the LossModel.
  kByLossModel,
  /// Likewise with larger losses, but an outage adds no slots. See slot_reassignment.h.
  kByMargin,
  /// Likewise, but the stripes are spread over zones and positions at once, the tolerance and the parity are
  /// never below the worst loss, and slots that have become unnecessary are released.
  kByWorstLoss,
};

inline constexpr StripeLayout kCurrentLayout = StripeLayout::kByWorstLoss;

/// Returns the most members of a cluster that tolerates the loss of any minority.
constexpr unsigned get_any_minority_limit(StripeLayout layout) {
  return layout >= StripeLayout::kByMargin ? kMaxStripeWidth : kMaxSmallClusterSize;
}

struct Stripe {
  /// For each slot, the nodes that have held it; the last is its current holder. A slot stores at most one
  /// fragment of a segment. Slots beyond `width` were added to restore the tolerance, and only repair
  /// fills them.
  std::vector<std::vector<NodeId>> slots;
  unsigned width = 0;
  /// An acknowledged segment stays readable without this many of the original holders.
  unsigned tolerance = 0;
  /// A segment has at least this many parity fragments in the original slots once repair has finished.
  unsigned parity_count = 0;
  /// Some node holds several slots, because the cluster has shrunk below `width`.
  bool has_shared_holders = false;
  /// Their holders were suspended when the version began, so its writes treat them as unusable.
  std::set<unsigned> avoided_slots;
  /// By slot, the absent nodes that it has been taken from and returns to. The first has precedence.
  std::map<unsigned, std::vector<NodeId>> absent_holders;
  /// Added slots that are no longer needed, by their index from `slots.size()` on. Their fragments are read
  /// until they are freed, but not rebuilt.
  std::map<unsigned, std::vector<NodeId>> released_slots;

  /// The current holder of each slot.
  std::vector<NodeId> list_holders() const;
  void set_holder(unsigned slot, NodeId node);
  bool operator==(const Stripe&) const = default;
};

/// The least parity on the usable holders of a write: `tolerance` fragments for durability, and the remainder
/// so that it need not wait for its slowest holders.
unsigned compute_parity_count(unsigned width, unsigned tolerance);

/// The parity of a write with `tolerance` while all holders run, in a version with `stripe_count` stripes.
unsigned count_written_parity(const Stripe& stripe, unsigned tolerance, std::size_t stripe_count);
/// Of a large segment that is written while all holders run.
unsigned count_data_fragments(const Stripe& stripe, std::size_t stripe_count);

/// The slots that any segment of `stripe` can lose once it has all its fragments.
unsigned count_spare_slots(const Stripe& stripe);

/// Partitions the nodes into stripes of near-equal width, each spread evenly. Any run of consecutive slots is
/// spread over zones and hosts too. `suspended_nodes` are the members that get no slot because they are down.
std::vector<Stripe> build_stripes(const Topology& topology, StripeLayout layout,
                                  const Topology& suspended_nodes = {});

/// Adapts `stripes` to a changed, non-empty `topology`, moving few slots. From kByDomainAndPosition on, a
/// stripe that would not survive the loss of a third of the cluster is spread again. Unless
/// `replaces_absent_holders`, a stripe is unchanged while one of its holders is outside `topology`.
void adapt_stripes(std::vector<Stripe>& stripes, const Topology& topology, StripeLayout layout,
                   const Topology& suspended_nodes, bool replaces_absent_holders = true);

}  // namespace dfamin::storage
