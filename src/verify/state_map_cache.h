#pragma once

#include "verify/state_array.h"

namespace dfamin::verify {

/// Caches the output state of an input state in one byte, which suffices for representatives because they
/// ascend. With random targets, it stays in the processor's cache where the state map does not. Requires
/// Context::is_shared.
class StateMapCache {
 public:
  /// Collective. Empty, and usable after the next exchange.
  StateMapCache(const Context& context, std::span<const StateId> state_map);

  /// Sets the `output_states` of the cached `states`, and `misses` to the indexes of the others.
  void find_states(std::span<const StateId> states, std::span<StateId> output_states,
                   Buffer<std::uint32_t>& misses) const;

  /// May have no effect.
  void insert_state(StateId state, StateId output_state) const {
    const StateId code = limits_.get_values()[state >> group_bits_] - output_state;
    if (code <= UINT8_MAX) store_relaxed<std::uint8_t>(codes_.get_values()[state], code);
  }

 private:
  unsigned group_bits_;             ///< A group is an aligned range of states within a chunk.
  StateArray<StateId> limits_;      ///< By group: one more than its largest output state.
  StateArray<std::uint8_t> codes_;  ///< By state: the limit less the output state, or 0 if it is not cached.
};

}  // namespace dfamin::verify
