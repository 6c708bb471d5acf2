#include "refine/rounds/keys.h"

#include "shard/lookup.h"

namespace dfamin {
namespace {

constexpr std::size_t kBatchSize = KeyCombiner::kMaxBatchSize;
static_assert(Fingerprints::kMaxBatchSize <= kBatchSize);
/// Leaves 15 bits of the last word, which encode_records sends as two bytes.
constexpr unsigned kDroppedBitCount = 17;

/// Writes one of `keys` for each run of `states` with equal keys, and returns their count. Fills `touched`
/// with indexes into `keys`. The end of a run is unpredictable, so no branch depends on it.
std::size_t combine_adjacent_states(std::span<const StateFingerprint> states,
                                    std::span<const BlockMembership> members, const BlockLayout& layout,
                                    Key* keys, std::span<TouchedState> touched) {
  for (const StateFingerprint& state : states) prefetch_to_l2(&members[state.position]);
  std::array<std::uint32_t, kBatchSize + 1> run_starts;
  std::array<StateId, kBatchSize + 1> weight_sums;  // Before each run.
  StateId weight_sum = 0;
  std::uint32_t count = 0;
  std::uint64_t previous_high = 0;
  std::uint64_t previous_rest = pack_pair(kNoBlock, 0);
  for (std::uint32_t index = 0; index < states.size(); ++index) {
    const StateFingerprint& state = states[index];
    const std::uint64_t rest = pack_pair(members[state.position].block, state.low);
    run_starts[count] = index;
    weight_sums[count] = weight_sum;
    weight_sum += members[state.position].weight;
    count += static_cast<std::uint32_t>(((state.high ^ previous_high) | (rest ^ previous_rest)) != 0);
    touched[index] = {state.position, count - 1};
    previous_high = state.high;
    previous_rest = rest;
  }
  weight_sums[count] = weight_sum;

  for (std::uint32_t run = 0; run < count; ++run) {
    const StateFingerprint& state = states[run_starts[run]];
    const BlockMembership& member = members[state.position];
    const auto is_heavy = static_cast<std::uint32_t>(member.size_class == SizeClass::kHeavy);
    keys[run] = {layout.get_order(member.block),
                 {get_high(state.high), get_low(state.high), (state.low >> kDroppedBitCount | 1) * is_heavy},
                 weight_sums[run + 1] - weight_sums[run]};
  }
  return count;
}

}  // namespace

void RoundKeys::collect_keys(Fingerprints& fingerprints, std::span<const BlockMembership> members,
                             const BlockLayout& layout) {
  combiner_.clear_keys(members.size());
  touched_states.clear();
  touched_states.reserve(members.size());
  fingerprints.drain_states([&](std::span<const StateFingerprint> batch) {
    if (batch.empty()) return;
    touched_states.resize(touched_states.size() + batch.size());
    const std::span<TouchedState> touched = std::span(touched_states).last(batch.size());
    std::array<Key, kBatchSize> keys;
    std::array<std::uint32_t, kBatchSize> key_indexes;
    combiner_.add_keys({keys.data(), combine_adjacent_states(batch, members, layout, keys.data(), touched)},
                       key_indexes.data());
    for (TouchedState& state : touched) state.key_index = key_indexes[state.key_index];
  });
}

}  // namespace dfamin
