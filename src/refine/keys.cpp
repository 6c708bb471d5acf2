#include "refine/keys.h"

namespace dfamin {

void RoundKeys::collect_keys(Fingerprints& fingerprints, const Partition& partition,
                             const BlockLayout& layout) {
  keys.clear();
  touched_states.clear();
  const auto add_state = [&](LocalIndex index, Uint128 fingerprint) {
    const Member& member = partition[index];
    const auto high = static_cast<std::uint64_t>(fingerprint >> 64);
    const std::uint32_t low =
        member.size_class == SizeClass::kHeavy ? get_high(static_cast<std::uint64_t>(fingerprint)) | 1 : 0;
    const Key key{layout.get_order(member.block), {get_high(high), get_low(high), low}, 1};
    const std::uint32_t tag = get_high(high) + key.order;
    CacheEntry& cached = cache_[hash_to_slot(high + key.order, kCacheBits)];
    if (cached.tag == tag && cached.key_index < keys.size() &&
        std::memcmp(&keys[cached.key_index], &key, offsetof(Key, count)) == 0) {
      ++keys[cached.key_index].count;
    } else {
      cached = {tag, static_cast<std::uint32_t>(keys.size())};
      keys.push_back(key);
    }
    touched_states.push_back({index, cached.key_index});
  };

  // States pass through a queue, so that their members are prefetched.
  constexpr std::size_t kQueueSize = 64;
  std::array<LocalIndex, kQueueSize> queued_indexes;
  std::array<Uint128, kQueueSize> queued_fingerprints;
  std::size_t queued_count = 0;
  const auto flush_queue = [&] {
    for (std::size_t item = 0; item < queued_count; ++item)
      add_state(queued_indexes[item], queued_fingerprints[item]);
    queued_count = 0;
  };
  fingerprints.drain_states([&](LocalIndex index, Uint128 fingerprint) {
    __builtin_prefetch(&partition[index]);
    queued_indexes[queued_count] = index;
    queued_fingerprints[queued_count] = fingerprint;
    if (++queued_count == kQueueSize) flush_queue();
  });
  flush_queue();
}

}  // namespace dfamin
