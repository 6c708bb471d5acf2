#pragma once

#include "refine/rounds/fingerprints.h"
#include "refine/rounds/rank_partition.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The keys of one rank in one round, in pages, so that a wide round can free them one by one. Most equal
/// keys of a page are combined; their receiver combines the rest.
struct RoundKeys {
  std::vector<Buffer<Key>> key_pages;
  std::vector<Buffer<TouchedState>> state_pages;  ///< Each refers to the keys of the same page.
  LocalCount key_count = 0;
  LocalCount touched_count = 0;
};

class KeyCollector {
 public:
  KeyCollector(const RankPartition& partition, const RefineOptions& options);

  /// Requires at most Fingerprints::kMaxBatchSize `states`.
  void add_states(std::span<const StateFingerprint> states);

  /// Returns the keys since the last call.
  RoundKeys take_keys();

  /// Returns the keys of the states that `fingerprints` has touched, and resets it.
  RoundKeys drain_keys(Fingerprints& fingerprints);

 private:
  void close_page();

  const RankPartition& partition_;
  std::size_t max_page_key_count_;
  std::size_t max_page_state_count_;
  std::size_t previous_page_state_count_ = 0;
  KeyCombiner combiner_;
  Buffer<TouchedState> touched_states_;  ///< Of the open page.
  RoundKeys keys_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
