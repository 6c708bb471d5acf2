#pragma once

#include "refine/block_layout.h"
#include "refine/partition.h"
#include "refine/rounds/fingerprints.h"
#include "refine/rounds/key_combiner.h"

namespace dfamin {

/// The keys of one rank in one round. Most equal keys are combined; their receiver combines the rest.
struct RoundKeys {
  /// Replaces the keys with those of the states that `fingerprints` has touched, and resets it.
  void collect_keys(Fingerprints& fingerprints, std::span<const BlockMembership> members,
                    const BlockLayout& layout);

  const Buffer<Key>& get_keys() const { return combiner_.get_keys(); }

  Buffer<Key> take_keys() { return combiner_.take_keys(); }

  Buffer<TouchedState> touched_states;

 private:
  KeyCombiner combiner_;
};

}  // namespace dfamin
