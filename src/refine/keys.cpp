// Whether a key is new is unpredictable, so the main loops of this file do not branch on it.
#include "refine/keys.h"

#include "shard/lookup.h"

namespace dfamin {
namespace {

constexpr unsigned kMinTableBits = 10;
constexpr unsigned kMaxTableBits = 21;
/// Leaves 15 bits of the last word, which encode_records sends as two bytes.
constexpr unsigned kDroppedBitCount = 17;

}  // namespace

void RoundKeys::collect_keys(Fingerprints& fingerprints, std::span<const Member> members,
                             const BlockLayout& layout) {
  previous_key_count_ = keys.size();
  keys.clear();
  touched_states.clear();
  // Pages that are never written cost nothing, whereas growing leaves the old copies behind.
  keys.reserve(members.size());
  touched_states.reserve(members.size());
  fingerprints.drain_states([&](std::span<const StateFingerprint> batch) {
    if (batch.empty()) return;
    touched_states.resize(touched_states.size() + batch.size());
    const std::span<TouchedState> touched = std::span(touched_states).last(batch.size());
    combine_adjacent_states(batch, members, touched);
    hash_candidates(layout);
    insert_candidates();
    for (TouchedState& state : touched) state.key_index = slots_[state.key_index];
  });
}

/// Fills `candidates_`, with the block as `order` and the end of the run of states as `count`, and `touched`,
/// with indexes into `candidates_`.
void RoundKeys::combine_adjacent_states(std::span<const StateFingerprint> states,
                                        std::span<const Member> members, std::span<TouchedState> touched) {
  for (const StateFingerprint& state : states) __builtin_prefetch(&members[state.position]);
  candidates_.resize(states.size());
  Key* candidates = candidates_.data();
  std::uint32_t count = 0;
  std::uint64_t previous_high = 0;
  std::uint64_t previous_rest = pack_pair(kNoBlock, 0);
  for (std::uint32_t index = 0; index < states.size(); ++index) {
    const StateFingerprint state = states[index];
    const Member& member = members[state.position];
    const auto is_heavy = static_cast<std::uint32_t>(member.size_class == SizeClass::kHeavy);
    const std::uint64_t rest = pack_pair(member.block, (state.low >> kDroppedBitCount | 1) * is_heavy);
    count += static_cast<std::uint32_t>(((state.high ^ previous_high) | (rest ^ previous_rest)) != 0);
    candidates[count - 1] = {
        get_high(rest), {get_high(state.high), get_low(state.high), get_low(rest)}, index + 1};
    touched[index] = {state.position, count - 1};
    previous_high = state.high;
    previous_rest = rest;
  }
  candidates_.resize(count);
}

/// Completes `candidates_` and fills `slots_`.
void RoundKeys::hash_candidates(const BlockLayout& layout) {
  // A narrow round uses a prefix of the table, which stays in the cache.
  const unsigned table_bits = std::clamp<unsigned>(
      std::bit_width(std::max(previous_key_count_, keys.size())) + 1, kMinTableBits, kMaxTableBits);
  if (key_table_.size() >> table_bits == 0) key_table_.assign(std::size_t{1} << table_bits, 0);
  slots_.resize(candidates_.size());
  std::uint32_t* slot = slots_.data();
  StateId run_start = 0;
  for (Key& key : candidates_) {
    *slot = hash_to_slot(pack_pair(key.fingerprint[0], key.order), table_bits);
    __builtin_prefetch(&key_table_[*slot++], 1);
    key.order = layout.get_order(key.order);
    key.count -= std::exchange(run_start, key.count);
  }
}

/// First compares the candidates with the keys of earlier batches, where no comparison waits for another.
/// The rest are mostly distinct.
void RoundKeys::insert_candidates() {
  const std::uint32_t old_count = keys.size();
  keys.resize(old_count + candidates_.size());
  Key* all_keys = keys.data();
  all_keys[old_count] = {.fingerprint = {0, 0, 2}};  // Equal to no candidate, and the target of stale slots.
  std::array<std::uint32_t, Fingerprints::kMaxBatchSize> found;
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    const std::uint32_t entry = key_table_[slots_[index]];
    found[index] = select_value(entry < old_count, entry, old_count);
    __builtin_prefetch(&all_keys[found[index]], 1);
  }
  std::array<std::uint32_t, Fingerprints::kMaxBatchSize> misses;
  std::size_t miss_count = 0;
  for (std::uint32_t index = 0; index < slots_.size(); ++index) {
    const bool is_hit = all_keys[found[index]].has_same_part(candidates_[index]);
    all_keys[found[index]].count += select_value(is_hit, candidates_[index].count, 0U);
    misses[miss_count] = index;
    miss_count += static_cast<std::size_t>(!is_hit);
  }
  std::uint32_t key_count = old_count;
  for (const std::uint32_t index : std::span(misses).first(miss_count)) {
    std::uint32_t& entry = key_table_[slots_[index]];
    if (entry - old_count < key_count - old_count && all_keys[entry].has_same_part(candidates_[index])) {
      all_keys[entry].count += candidates_[index].count;
    } else {
      entry = key_count++;
      all_keys[entry] = candidates_[index];
    }
    found[index] = entry;
  }
  std::copy_n(found.begin(), slots_.size(), slots_.begin());
  keys.resize(key_count);
}

}  // namespace dfamin
