#pragma once

#include "base/hash.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A PathLink whose `root` is the state of highest priority on the path, and `distance` that of its first
/// occurrence. So a state that is no root has the root of its parent, at a distance greater by 1, also on a
/// cycle.
struct RootLink {
  /// Exceeds the bit width of any in-degree.
  static constexpr std::uint8_t kMaxPriority = 33;

  bool is_final() const { return next == kNoState; }
  void append_path(const RootLink& suffix) {
    // A path on which a state occurs twice has passed all ancestors.
    next = suffix.root == root ? kNoState : StateId{suffix.next};
    if (suffix.get_order() > get_order()) {
      root = suffix.root;
      root_priority = suffix.root_priority;
      distance = length + suffix.distance;
    }
    length += suffix.length;
    if (next == kNoState) length = 0;  // Takes no bytes in a message.
  }
  void close_cycle() { next = kNoState; }
  std::pair<std::uint32_t, std::uint64_t> get_order() const { return {root_priority, mix_bits(root)}; }

  PackedId next;
  PackedId length;
  PackedId root;
  std::uint32_t root_priority;
  PackedId distance;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
