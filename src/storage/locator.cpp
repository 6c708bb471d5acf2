#include "storage/locator.h"

#include <algorithm>
#include <numeric>

#include "base/hash.h"

namespace dfamin::storage {
namespace {

/// A small segment has one data fragment per this many bytes, which saves messages.
constexpr std::uint64_t kTargetFragmentSize = 8 << 10;
/// In a small cluster, more copies cost little, and a write waits only for the fastest.
constexpr unsigned kMinFragmentCount = 9;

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

/// Returns `count` - `subtrahend`, but at least 1.
unsigned subtract_clamped(unsigned count, unsigned subtrahend) {
  return std::max(count, subtrahend + 1) - subtrahend;
}

/// Returns a bit for each slot that a write can use.
std::uint32_t find_usable_slots(const Stripe& stripe, const WriteRequest& request) {
  std::uint32_t slots = 0;
  for (unsigned slot = 0; slot < stripe.width; ++slot) {
    if (!stripe.avoided_slots.contains(slot) && request.is_usable(stripe.slots[slot].back()))
      slots |= 1U << slot;
  }
  return slots;
}

/// The part of count_required_holders that must store a fragment.
unsigned count_required_fragments(const PlacementLog& placement, const Stripe& stripe,
                                  const WriteRequest& request) {
  if (placement.get_stripes(placement.get_version()).size() == 1) return 0;
  const unsigned confirmed_count = std::ranges::count_if(
      std::span(stripe.slots).first(stripe.width),
      [&](const std::vector<NodeId>& holders) { return request.confirmed_outage.contains(holders.back()); });
  return std::max(count_required_holders(stripe), confirmed_count) - confirmed_count;
}

struct StripePlan : WritePlan {
  unsigned full_data_count = 0;  ///< What the segment would have if all holders were usable.
};

StripePlan plan_on_stripe(const PlacementLog& placement, const WriteRequest& request,
                          std::uint64_t stripe_number) {
  const std::vector<Stripe>& stripes = placement.get_stripes(placement.get_version());
  Locator locator{.segment_id = request.segment_id,
                  .placement_version = placement.get_version(),
                  .stripe_index = static_cast<std::uint32_t>(stripe_number % stripes.size()),
                  .epoch_number = request.epoch_number >> kEpochNumberBits == 0 ? request.epoch_number : 0,
                  .retention = request.retention};
  const Stripe& stripe = stripes[locator.stripe_index];
  locator.first_slot = select_first_slot(request.segment_id / stripes.size(), stripe.width);
  locator.preferred_slots = find_usable_slots(stripe, request);
  const unsigned usable_count = std::popcount(locator.preferred_slots);
  unsigned tolerance = stripe.tolerance;
  if (request.cluster_size > stripe.width &&
      request.cluster_size <= get_any_minority_limit(placement.get_layout(placement.get_version()))) {
    tolerance = std::min<unsigned>((request.cluster_size - 1) / 2, stripe.width - 1);
  }

  const unsigned min_parity_count = compute_parity_count(stripe.width, tolerance);
  const unsigned parity_count = count_written_parity(stripe, tolerance, stripes.size());
  StripePlan plan;
  plan.full_data_count =
      std::clamp<std::uint64_t>((request.size + kTargetFragmentSize - 1) / kTargetFragmentSize, 1,
                                subtract_clamped(stripe.width, parity_count));
  const unsigned data_count =
      std::min(plan.full_data_count, subtract_clamped(usable_count, min_parity_count));
  locator.data_count = data_count;
  plan.quorum = std::max(data_count + tolerance, count_required_fragments(placement, stripe, request));
  const unsigned max_fragment_count =
      std::max({data_count + parity_count, kMinFragmentCount, plan.quorum + min_parity_count - tolerance});
  locator.fragment_count =
      std::min(stripe.width, std::clamp(usable_count, data_count + min_parity_count, max_fragment_count));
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
  const Stripe* const found = placement.find_stripe(locator.placement_version, locator.stripe_index);
  if (found == nullptr) return {};
  const Stripe& stripe = *found;
  const std::vector<unsigned> slots = order_slots(stripe, locator);
  // A write during an outage has less parity, and so has a small segment of release 0.1.0. Repair adds it.
  const unsigned fragment_count =
      std::max<unsigned>(locator.fragment_count, locator.data_count + stripe.parity_count);
  std::vector<FragmentHolders> fragments;
  fragments.reserve(slots.size());
  for (std::uint32_t index = 0; index < slots.size(); ++index) {
    if (index < fragment_count || index >= stripe.width || stripe.has_shared_holders) {
      const auto absent = stripe.absent_holders.find(slots[index]);
      fragments.push_back({index, stripe.slots[slots[index]]});
      if (absent != stripe.absent_holders.end()) fragments.back().absent_holders = absent->second;
    }
  }
  return fragments;
}

std::vector<FragmentHolders> locate_sources(const PlacementLog& placement, const SegmentRef& segment) {
  std::vector<FragmentHolders> fragments = locate_fragments(placement, segment);
  const Locator locator = get_locator(segment);
  if (const Stripe* stripe = placement.find_stripe(locator.placement_version, locator.stripe_index)) {
    for (const auto& [index, holders] : stripe->released_slots)
      fragments.push_back({.fragment_index = index, .holders = holders, .is_released = true});
  }
  return fragments;
}

std::vector<NodeId> list_running_holders(const PlacementLog& placement,
                                         std::span<const FragmentHolders> fragments) {
  std::vector<NodeId> holders;
  for (const FragmentHolders& fragment : fragments) {
    if (placement.get_topology().contains(fragment.holders.back()))
      holders.push_back(fragment.holders.back());
  }
  return holders;
}

int count_surplus_holders(const PlacementLog& placement, const WriteRequest& request) {
  const std::vector<Stripe>& stripes = placement.get_stripes(placement.get_version());
  int surplus = kMaxStripeWidth;
  if (stripes.size() == 1) return surplus;  // Its quorum is more than a minority of the members.
  for (const Stripe& stripe : stripes) {
    surplus = std::min(surplus, std::popcount(find_usable_slots(stripe, request)) -
                                    static_cast<int>(count_required_fragments(placement, stripe, request)));
  }
  return surplus;
}

WritePlan plan_write(const PlacementLog& placement, const WriteRequest& request) {
  const std::size_t stripe_count = placement.get_stripes(placement.get_version()).size();
  // Fewer data fragments mean larger ones. A degraded stripe passes on a matching share of its segments to
  // random stripes, so that all holders receive equal bytes.
  std::uint64_t stripe_number = request.segment_id;
  for (std::size_t draw = 1; draw < stripe_count; ++draw) {
    StripePlan plan = plan_on_stripe(placement, request, stripe_number);
    stripe_number = mix_bits(stripe_number);
    if (plan.is_feasible() &&
        (stripe_number >> 32) % plan.full_data_count < get_locator(plan.segment).data_count)
      return plan;
  }
  WritePlan plan = plan_on_stripe(placement, request, stripe_number);
  for (std::size_t offset = 1; offset < stripe_count && !plan.is_feasible(); ++offset)
    plan = plan_on_stripe(placement, request, stripe_number % stripe_count + offset);
  return plan;
}

}  // namespace dfamin::storage
