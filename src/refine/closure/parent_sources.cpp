#include "refine/closure/parent_sources.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/sort.h"
#include "refine/bitmap.h"
#include "refine/split/sections.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

struct BlockRadius {
  PackedId block;
  std::uint32_t radius;
};

/// The least radius of each of some blocks.
class MinimumRadii {
 public:
  void add_radius(StateId block, Radius radius) {
    const auto [entry, is_new] = radii_.try_emplace(block, radius);
    entry->second = std::min(entry->second, radius);
    if (is_new) filter_.set_bit(hash_to_slot(block, kFilterBits));
  }

  /// Collective: one exchange if no rank has more than `announcement_limit` blocks, and otherwise two. Adds
  /// the radii of all other ranks.
  void share_radii(const Shard& shard, std::size_t announcement_limit) {
    const bool is_routed = radii_.size() > announcement_limit;
    Outbox<BlockRadius> outbox(shard.rank_count);
    if (is_routed) {
      for (const BlockRadius& record : list_records())
        outbox[mix_bits(record.block) % shard.rank_count].push_back(record);
    }
    const Delivery<BlockRadius> delivery = exchange_records(
        shard.communicator, outbox,
        {.summary = {is_routed ? 1U : 0U}, .announcement = is_routed ? Bytes() : encode_announcement()});
    add_announcements(delivery.announcements);
    if (sum_summaries(delivery.summaries, 0) == 0) return;

    MinimumRadii received;
    for (const Buffer<BlockRadius>& message : delivery.messages) received.add_records(message);
    add_announcements(
        exchange_records(shard.communicator, outbox, {.announcement = received.encode_announcement()})
            .announcements);
  }

  /// Calls `visit(index, radius)` for the local members of the blocks.
  void for_each_member(const SweepStates& states, auto visit) const {
    for (LocalIndex index{}; index < states.blocks.size(); ++index) {
      const StateId block = states.blocks[index];
      if (!filter_.test_bit(hash_to_slot(block, kFilterBits))) continue;
      if (const auto entry = radii_.find(block); entry != radii_.end()) visit(index, entry->second);
    }
  }

 private:
  static constexpr unsigned kFilterBits = 22;

  /// By ascending block.
  Buffer<BlockRadius> list_records() const {
    Buffer<SortKey<StateId, std::uint32_t>> keys;
    for (const auto& [block, radius] : radii_) keys.push_back({block, radius});
    sort_keys(keys);
    Buffer<BlockRadius> records;
    for (const auto key : keys) records.push_back({key.get_high(), key.get_low()});
    return records;
  }

  Bytes encode_announcement() const {
    Bytes announcement;
    if (!radii_.empty()) append_section(announcement, list_records());
    return announcement;
  }

  void add_records(std::span<const BlockRadius> records) {
    for (const auto [block, radius] : records) add_radius(block, narrow_cast<Radius>(radius));
  }

  void add_announcements(std::span<const Bytes> announcements) {
    Buffer<BlockRadius> records;
    for (const Bytes& announcement : announcements) {
      ByteReader reader(announcement);
      read_section(reader, records);
      add_records(records);
    }
  }

  Bitmap filter_{std::size_t{1} << kFilterBits};
  boost::unordered_flat_map<StateId, Radius> radii_;
};

}  // namespace

void add_parent_sources(const Shard& shard, std::span<const Radius> radii, std::size_t announcement_limit,
                        SweepStates& states) {
  shard.report_step({"finding parent sources"});
  MinimumRadii parents;
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    if (states.child_indexes[index] != 0) parents.add_radius(states.parent_blocks[index], 0);
  }
  parents.share_radii(shard, announcement_limit);
  MinimumRadii minimums;
  parents.for_each_member(
      states, [&](LocalIndex index, Radius) { minimums.add_radius(states.blocks[index], radii[index]); });
  minimums.share_radii(shard, announcement_limit);
  minimums.for_each_member(states, [&](LocalIndex index, Radius radius) {
    states.source_radii[index] = radius;
    states.flags[index] &= ~kIsDuplicate;
  });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
