#include "storage/live_segments.h"

#include <xxhash.h>

#include <algorithm>

#include "base/serialization.h"
#include "base/trailing_bytes.h"

namespace dfamin::storage {
namespace {

std::uint64_t get_stripe_key(const Locator& locator) {
  return std::uint64_t{locator.placement_version} << 32 | locator.stripe_index;
}

std::uint32_t hash_reference(const SegmentRef& segment) { return XXH3_64bits(&segment, sizeof segment); }

}  // namespace

LiveSegments::LiveSegments(ByteSpan encoded) {
  ByteReader reader(encoded);
  header_ = reader.read_value<Header>();
  omitted_stripes_ = reader.read_array<std::vector<std::uint64_t>>();
  entries_ = reader.read_array<std::vector<Entry>>();
  reject_trailing_bytes(reader, "list of live segments");
  std::ranges::sort(entries_, {}, &Entry::segment_id);
}

bool LiveSegments::is_garbage(const SegmentRef& segment) const {
  const Locator locator = get_locator(segment);
  if (locator.epoch_number == 0 || locator.epoch_number > header_.epoch_number ||
      std::ranges::binary_search(omitted_stripes_, get_stripe_key(locator)))
    return false;
  // A write returns only one of its attempts.
  const auto first = std::ranges::lower_bound(entries_, locator.segment_id, {}, &Entry::segment_id);
  const auto end = std::ranges::upper_bound(entries_, locator.segment_id, {}, &Entry::segment_id);
  if (first != end)
    return std::ranges::count(first, end, hash_reference(segment), &Entry::reference_hash) == 0;
  if (locator.epoch_number < header_.epoch_number) return true;
  if (locator.retention == Retention::kSave) return get_save_number(segment) <= header_.latest_save_number;
  // One node writes the checkpoints of an epoch, with consecutive IDs that may wrap around.
  return locator.retention == Retention::kCheckpoint &&
         std::ranges::any_of(entries_, [&](const Entry& entry) {
           return entry.epoch_number == locator.epoch_number &&
                  static_cast<std::int64_t>(entry.segment_id - locator.segment_id) > 0;
         });
}

LiveSegmentsEncoder::LiveSegmentsEncoder(const NamedSegments& named, Retention retention,
                                         const PlacementLog& placement)
    : header_{named.job_id, static_cast<std::uint64_t>(retention), named.epoch_number,
              named.latest_save_number} {
  for (const SegmentRef& segment : named.segments) {
    const Locator locator = get_locator(segment);
    if (locator.retention != retention) continue;
    StripeEntries& stripe = stripes_[get_stripe_key(locator)];
    const Stripe* const located =
        placement.get_job_log(named.job_id).find_stripe(locator.placement_version, locator.stripe_index);
    if (stripe.entries.empty() && located != nullptr) {
      for (const auto& holders : located->slots) stripe.holders.insert(holders.begin(), holders.end());
    }
    stripe.entries.push_back({locator.segment_id, locator.epoch_number, hash_reference(segment)});
  }
}

Bytes LiveSegmentsEncoder::encode_for_node(NodeId node) const {
  // The latest checkpoint outdates those of all stripes.
  const bool needs_all_stripes = static_cast<Retention>(header_.retention) == Retention::kCheckpoint;
  std::vector<std::uint64_t> omitted_stripes;
  std::vector<LiveSegments::Entry> entries;
  for (const auto& [key, stripe] : stripes_) {
    if (needs_all_stripes || stripe.holders.contains(node)) {
      entries.insert(entries.end(), stripe.entries.begin(), stripe.entries.end());
    } else {
      omitted_stripes.push_back(key);
    }
  }
  ByteWriter writer;
  writer.write_value(header_);
  writer.write_array(omitted_stripes);
  writer.write_array(entries);
  return writer.take_bytes();
}

}  // namespace dfamin::storage
