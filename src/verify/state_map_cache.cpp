#include "verify/state_map_cache.h"

#include "shard/lookup.h"

namespace dfamin::verify {

StateMapCache::StateMapCache(const Context& context, std::span<const StateId> state_map)
    : group_bits_(std::min(context.shard.chunk_bits, 7U)),
      limits_(context, (context.shard.shape.state_count >> group_bits_) + 1, 0),
      codes_(context, context.shard.shape.state_count, 0) {
  const StateId group_size = StateId{1} << group_bits_;
  for (const Chunk& chunk : context.shard.chunks) {
    std::ranges::fill(codes_.select_range(chunk), std::uint8_t{0});
    for (StateId first = 0; first < chunk.state_count; first += group_size) {
      limits_.get_values()[(chunk.first_state + first) >> group_bits_] = find_output_limit(
          state_map.subspan(chunk.first_index + first, std::min(group_size, chunk.state_count - first)));
    }
  }
}

void StateMapCache::find_states(std::span<const StateId> states, std::span<StateId> output_states,
                                Buffer<std::uint32_t>& misses) const {
  constexpr std::size_t kDistance = 3 * kPrefetchDistance;
  const std::span<std::uint8_t> codes = codes_.get_values();
  const std::span<const StateId> limits = limits_.get_values();
  const unsigned group_bits = group_bits_;
  misses.resize(states.size());
  std::uint32_t* end = misses.data();
  for (std::size_t index = 0; index < states.size(); ++index) {
    if (index + kDistance < states.size()) prefetch_to_l2(&codes[states[index + kDistance]]);
    const StateId state = states[index];
    const std::uint8_t code = load_relaxed(codes[state]);
    output_states[index] = limits[state >> group_bits] - code;
    *end = index;
    end += static_cast<int>(code == 0);
  }
  misses.resize(end - misses.data());
}

}  // namespace dfamin::verify
