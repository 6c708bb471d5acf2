#pragma once

#include "refine/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Skip pointers toward the root of a search tree. A state whose depth is a multiple of 2^k points to its
/// ancestors at the distances 4, 8, ..., 2^k. With them, a value reaches all ancestors of a state in a
/// logarithmic number of steps. Building them takes one lookup per active state.
class SkipPointers {
 public:
  /// Collective. Each of `parents` is kNoState or one level shallower than its child. Pointers pass only
  /// through the states whose element of `parameters` is not JumpRecord::kFixed. All three are by LocalIndex.
  SkipPointers(const RefineContext& context, std::span<const StateId> parents,
               std::span<const SearchDepth> depths, std::span<const std::uint32_t> parameters);

  /// Calls `visit(ancestor, distance)` for the pointers of a state along which a value of `length` keeps at
  /// least the parameter of each state before the ancestor.
  template <typename Visit>
  void for_each_pointer(LocalIndex index, std::uint32_t length, Visit visit) const {
    std::uint32_t distance = kMinDistance;
    for (std::size_t slot = offsets_[index]; slot < offsets_[index + 1]; ++slot, distance *= 2) {
      if (skip_pointers_[slot].ancestor == kNoState ||
          length < std::max(skip_pointers_[slot].threshold, distance))
        return;
      visit(skip_pointers_[slot].ancestor, distance);
    }
  }

 private:
  static constexpr int kMinLevel = 2;
  static constexpr std::uint32_t kMinDistance = 1U << kMinLevel;

  struct SkipPointer {
    PackedId ancestor = kNoState;
    std::uint32_t threshold = 0;  ///< The least length that gets through.
  };

  Buffer<std::uint32_t> offsets_;
  Buffer<SkipPointer> skip_pointers_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
