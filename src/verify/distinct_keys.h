#pragma once

#include <hwy/base.h>

#include "verify/context.h"

namespace dfamin::verify {

/// Tests whether uniformly distributed 128-bit keys, added on any rank, are pairwise distinct.
class DistinctKeys {
 public:
  using Key = hwy::uint128_t;

  /// Collective. Restores the keys of Progress::key_segments, and reserves memory for `key_count` keys.
  DistinctKeys(const Context& context, std::size_t key_count);

  void add_key(Key key) { keys_.push_back(key); }

  std::size_t get_unsaved_count() const { return keys_.size() - saved_count_; }

  /// Collective. Stores the unsaved keys, and appends their segments to Progress::key_segments.
  void save_keys();

  /// Collective. Exact, and equal on all ranks.
  bool has_duplicate() const;

 private:
  const Context& context_;
  Buffer<Key> keys_;
  std::size_t saved_count_ = 0;
};

}  // namespace dfamin::verify
