#pragma once

#include "refine/block_layout.h"
#include "refine/split/fingerprint.h"
#include "refine/split/key_combiner.h"
#include "refine/split/spill_store.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A state with a nonzero fingerprint.
struct TouchedState {
  Position position;
  std::uint32_t key_index;
};

struct KeyPage {
  StoredBuffer<Key> keys;
  StoredBuffer<TouchedState> states;  ///< They refer to `keys`.
};

/// The keys of one rank in one round, in pages, so that a wide round can spill and free them one by one. Most
/// equal keys of a page are combined; their receiver combines the rest.
struct RoundKeys {
  /// Calls `visit(states)` with the touched states of each page.
  void for_each_state_page(auto visit) const {
    Buffer<TouchedState> storage;
    for (const KeyPage& page : pages) visit(page.states.view_values(storage));
  }

  std::vector<KeyPage> pages;
  LocalCount key_count = 0;
  LocalCount touched_count = 0;
  LocalCount max_heavy_key_count = 0;  ///< The most heavy keys that have one owner. 0 on a single rank.
};

/// What a key says of one state, beside its fingerprint.
struct KeyMember {
  BlockId block;
  bool is_heavy;
  StateCount weighted_size;
};

class KeyCollector {
 public:
  /// `layout` and `store` outlive the collector.
  KeyCollector(const Shard& shard, const RefineOptions& options, const BlockLayout& layout,
               SpillStore& store);

  /// Requires at most StateFingerprint::kMaxBatchSize `states`. `get_member(position)` returns a KeyMember.
  void add_states(std::span<const StateFingerprint> states, auto get_member) {
    std::array<Key, StateFingerprint::kMaxBatchSize> keys;
    const unsigned dropped_bit_count = 32 - tail_bits_;
    for (std::size_t index = 0; index < states.size(); ++index) {
      // Writes the fields one by one. GCC would assemble a whole key in a vector.
      const KeyMember member = get_member(states[index].position);
      const std::uint64_t leading_words = std::rotl(states[index].high, 32);
      Key& key = keys[index];
      key.sort_key = member.block;  // Most keys are duplicates, so only close_page computes the sort key.
      std::memcpy(key.fingerprint.data(), &leading_words, sizeof leading_words);
      key.tail = select_value(member.is_heavy, states[index].low >> dropped_bit_count | 1, 0U);
      key.weighted_size = member.weighted_size;
    }
    add_keys(states, keys.data());
  }

  /// Returns the keys since the last call.
  RoundKeys take_keys();

 private:
  void add_keys(std::span<const StateFingerprint> states, const Key* keys);
  void close_page();

  const BlockLayout& layout_;
  SpillStore& store_;
  unsigned tail_bits_;
  std::size_t max_page_key_count_;
  std::size_t max_page_state_count_;
  std::size_t previous_page_state_count_ = 0;
  KeyCombiner combiner_;
  Buffer<TouchedState> touched_states_;  ///< Of the open page.
  Buffer<LocalCount> heavy_key_counts_;  ///< By owner.
  RoundKeys keys_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
