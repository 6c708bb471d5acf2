// The choice of a segment's code and holders, and its encoding in a SegmentRef.
#pragma once

#include <bit>
#include <functional>
#include <span>
#include <vector>

#include "base/segment_store.h"
#include "storage/placement_log.h"

namespace dfamin::storage {

/// A message costs as much as this payload.
inline constexpr std::uint64_t kMessageCostBytes = 20 << 10;
/// The cost of a segment of up to this size is mostly that of its messages.
inline constexpr std::uint64_t kMaxSmallSegmentSize = 32 << 10;

/// With Retention::kSave, the bits of a `segment_id` from this one on are the number of its save.
inline constexpr unsigned kSaveNumberShift = 40;
inline constexpr unsigned kEpochNumberBits = 24;

/// The content of SegmentRef::locator. Fragments 0, 1, ... belong to the slots in `preferred_slots`, in
/// cyclic order from `first_slot`, and then to the other slots in the same order.
struct Locator {
  std::uint64_t segment_id = 0;
  std::uint32_t placement_version = 0;
  std::uint32_t stripe_index : 32 - kEpochNumberBits = 0;
  /// Of the writer. 0 if the segment is deleted only with its group, like all that a release before 0.4.0
  /// wrote.
  std::uint32_t epoch_number : kEpochNumberBits = 0;
  std::uint32_t preferred_slots = 0;  ///< A bit mask of the slots whose holders were usable at the write.
  std::uint8_t first_slot = 0;
  std::uint8_t data_count = 0;      ///< Any `data_count` fragments determine the segment.
  std::uint8_t fragment_count = 0;  ///< Data and parity.
  Retention retention = Retention::kInput;
};

inline Locator get_locator(const SegmentRef& segment) { return std::bit_cast<Locator>(segment.locator); }

/// Data fragment `i` is the segment's bytes from `i` times this size, padded with zeros.
/// Throws CorruptDataError if `segment` is not a reference of this store.
std::uint64_t get_fragment_size(const SegmentRef& segment);

struct FragmentHolders {
  std::uint32_t fragment_index = 0;
  std::span<const NodeId> holders;         ///< As in Stripe::slots. Points into the placement log.
  std::span<const NodeId> absent_holders;  ///< Likewise for Stripe::absent_holders.
  bool is_released = false;                ///< See Stripe::released_slots.
};

/// Lists the fragments of `segment` that full redundancy requires, by ascending index. The result is empty
/// if `placement` lacks the stripe of the segment.
std::vector<FragmentHolders> locate_fragments(const PlacementLog& placement, const SegmentRef& segment);
/// Likewise, followed by the released fragments, which may still be stored.
std::vector<FragmentHolders> locate_sources(const PlacementLog& placement, const SegmentRef& segment);
/// Returns the holder of each of `fragments` that is in the topology of `placement`.
std::vector<NodeId> list_running_holders(const PlacementLog& placement,
                                         std::span<const FragmentHolders> fragments);

struct WriteRequest {
  /// Consecutive IDs rotate over the stripes and their slots, which balances stored and served bytes.
  std::uint64_t segment_id = 0;
  std::uint64_t size = 0;
  Retention retention = Retention::kInput;
  std::size_t cluster_size = 0;  ///< The members, including those that the placement log lacks so far.
  std::function<bool(NodeId)> is_usable;
  std::uint32_t epoch_number = 0;
  /// Unusable nodes that a MajorityProbe has confirmed. They count towards count_required_holders.
  std::set<NodeId> confirmed_outage;
};

/// In a cluster of several stripes, a write needs this many holders of `stripe`. That is more than a
/// tolerated loss has, and more than any minority has of every stripe.
inline unsigned count_required_holders(const Stripe& stripe) { return stripe.parity_count + 1; }

/// Returns the least number of holders that a stripe has beyond count_required_holders. While it is negative,
/// the writer may be in a cut-off minority, and must not write to any stripe.
int count_surplus_holders(const PlacementLog& placement, const WriteRequest& request);

struct WritePlan {
  SegmentRef segment;
  std::vector<NodeId> holders;  ///< By fragment index.
  unsigned usable_count = 0;    ///< The length of the prefix of `holders` that is usable.
  unsigned quorum = 0;          ///< The durable fragments that an acknowledgment requires.

  /// An infeasible plan replicates the segment on every slot, and succeeds if enough holders recover.
  bool is_feasible() const { return usable_count >= quorum; }
};

/// A small segment and a degraded write have fewer data fragments and the same parity, so all segments of a
/// stripe tolerate as many further losses while enough holders remain. Requires a non-empty `placement`.
WritePlan plan_write(const PlacementLog& placement, const WriteRequest& request);

}  // namespace dfamin::storage
