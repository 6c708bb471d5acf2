#include "refine/keys.h"

namespace dfamin {

void RoundKeys::collect_keys(Fingerprints& fingerprints, std::span<const Member> members,
                             const BlockLayout& layout) {
  first_serial_ += keys.size();
  keys.clear();
  touched_states.clear();
  fingerprints.drain_states(
      [&](std::span<const StateFingerprint> states) { add_states(states, members, layout); });
}

// Whether a key is new is unpredictable, so neither loop has a branch, and the cache misses of the first
// overlap.
void RoundKeys::add_states(std::span<const StateFingerprint> states, std::span<const Member> members,
                           const BlockLayout& layout) {
  blocks_and_low_words_.resize(states.size());
  std::ranges::transform(states, blocks_and_low_words_.begin(), [&](const StateFingerprint& state) {
    const Member& member = members[state.position];
    const auto is_heavy = static_cast<std::uint32_t>(member.size_class == SizeClass::kHeavy);
    return pack_pair(member.block, (state.low >> kDroppedBitCount | 1) * is_heavy);
  });

  std::uint64_t key_count = keys.size();
  keys.resize(key_count + states.size());
  touched_states.resize(touched_states.size() + states.size());
  TouchedState* touched = touched_states.end() - states.size();
  const std::uint64_t first_serial = first_serial_;
  for (std::size_t index = 0; index < states.size(); ++index) {
    const std::uint64_t high = states[index].high;
    const std::uint64_t rest = blocks_and_low_words_[index];
    keys[key_count] = {layout.get_order(get_high(rest)), {get_high(high), get_low(high), get_low(rest)}, 0};
    CacheEntry& cached = cache_[hash_to_slot(high + get_high(rest), kCacheBits)];
    const std::uint64_t cached_index = cached.serial - first_serial;
    const std::uint64_t is_new =
        static_cast<std::uint64_t>(((cached.high ^ high) | (cached.rest ^ rest)) != 0) |
        static_cast<std::uint64_t>(cached_index >= key_count);
    const std::uint64_t key_index = cached_index + ((key_count - cached_index) & -is_new);
    cached = {high, rest, first_serial + key_index};
    key_count += is_new;
    ++keys[key_index].count;
    touched[index] = {states[index].position, static_cast<std::uint32_t>(key_index)};
  }
  keys.resize(key_count);
}

}  // namespace dfamin
