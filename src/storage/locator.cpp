#include "storage/locator.h"

#include <algorithm>
#include <numeric>

namespace dfamin::storage {
namespace {

// A random 10% of 400 nodes includes 7 given nodes with probability 6e-8, and 9 with probability 4e-10.
constexpr unsigned kMaxReplicaCount = 9;
constexpr unsigned kMaxReplicaQuorum = 7;

/// The slots of `stripe` by fragment index.
std::vector<unsigned> order_slots(const Stripe& stripe, const Locator& locator) {
  std::vector<unsigned> slots(stripe.slots.size());
  std::iota(slots.begin(), slots.end(), 0);
  const auto original = std::span(slots).first(stripe.width);
  std::rotate(original.begin(), original.begin() + locator.first_slot % stripe.width, original.end());
  std::stable_partition(original.begin(), original.end(),
                        [&](unsigned slot) { return (locator.preferred_slots >> slot & 1) != 0; });
  return slots;
}

/// Visits every slot once in `width` steps, about half a stripe apart, so that the data fragments of even a
/// few segments cover the stripe evenly.
unsigned select_first_slot(std::uint64_t sequence_number, unsigned width) {
  const unsigned step = sequence_number % width;
  return step / 2 + step % 2 * ((width + 1) / 2);
}

WritePlan plan_on_stripe(const Stripe& stripe, Locator locator, const WriteRequest& request) {
  for (unsigned slot = 0; slot < stripe.width; ++slot) {
    if (request.is_usable(stripe.slots[slot].back())) locator.preferred_slots |= 1U << slot;
  }
  const unsigned usable_count = std::popcount(locator.preferred_slots);
  unsigned tolerance = stripe.tolerance;
  if (request.cluster_size > stripe.width && request.cluster_size <= kMaxSmallClusterSize) {
    tolerance = std::min<unsigned>((request.cluster_size - 1) / 2, stripe.width - 1);
  }

  WritePlan plan;
  if (request.size <= kMaxReplicatedSize) {
    locator.data_count = 1;
    locator.fragment_count = std::min(stripe.width, kMaxReplicaCount);
    plan.quorum = std::min(tolerance + 1, kMaxReplicaQuorum);
  } else {
    const unsigned parity_count = compute_parity_count(stripe.width, tolerance);
    locator.data_count = std::max(usable_count, parity_count + 1) - parity_count;
    locator.fragment_count = std::min(stripe.width, locator.data_count + parity_count);
    plan.quorum = locator.data_count + tolerance;
  }
  // Any holder that recovers must be able to complete the quorum.
  if (usable_count < plan.quorum) locator.fragment_count = stripe.width;

  plan.usable_count = std::min<unsigned>(usable_count, locator.fragment_count);
  plan.segment = {std::bit_cast<decltype(SegmentRef::locator)>(locator), request.size};
  for (const unsigned slot : order_slots(stripe, locator)) plan.holders.push_back(stripe.slots[slot].back());
  plan.holders.resize(locator.fragment_count);
  return plan;
}

}  // namespace

std::uint64_t get_fragment_size(const SegmentRef& segment) {
  const unsigned data_count = get_locator(segment).data_count;
  if (data_count == 0) throw CorruptDataError("segment reference has data_count 0, expected at least 1");
  return (segment.size + data_count - 1) / data_count;
}

std::vector<FragmentHolders> locate_fragments(const PlacementLog& placement, const SegmentRef& segment) {
  const Locator locator = get_locator(segment);
  if (locator.placement_version > placement.get_version()) return {};
  const Stripe& stripe = placement.get_stripes(locator.placement_version).at(locator.stripe_index);
  const std::vector<unsigned> slots = order_slots(stripe, locator);
  std::vector<FragmentHolders> fragments;
  fragments.reserve(slots.size());
  for (std::uint32_t index = 0; index < slots.size(); ++index) {
    if (index < locator.fragment_count || index >= stripe.width || stripe.has_shared_holders) {
      fragments.push_back({index, stripe.slots[slots[index]]});
    }
  }
  return fragments;
}

WritePlan plan_write(const PlacementLog& placement, const WriteRequest& request) {
  const std::vector<Stripe>& stripes = placement.get_stripes(placement.get_version());
  Locator locator{.segment_id = request.segment_id,
                  .placement_version = placement.get_version(),
                  .retention = request.retention};
  WritePlan plan;
  for (std::size_t offset = 0; offset < stripes.size(); ++offset) {
    locator.stripe_index = (request.segment_id + offset) % stripes.size();
    const Stripe& stripe = stripes[locator.stripe_index];
    locator.first_slot = select_first_slot(request.segment_id / stripes.size(), stripe.width);
    plan = plan_on_stripe(stripe, locator, request);
    if (plan.is_feasible()) break;
  }
  return plan;
}

}  // namespace dfamin::storage
