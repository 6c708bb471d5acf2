#pragma once

#include <algorithm>

#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A sequence of states or local indexes. It consists of *runs*: a long range of consecutive indexes, which
/// takes no memory for its elements, or elements of one chunk, at 2 bytes each.
template <typename Index>
class IndexList {
 public:
  struct Run {
    Index base;                ///< The first index of the chunk. Of a range: an element minus its position.
    std::uint32_t end;         ///< The position after the last element.
    std::uint32_t offset_lag;  ///< The position of an element minus that of its offset, or kRange.
  };

  explicit IndexList(unsigned chunk_bits) : offset_mask_((1U << chunk_bits) - 1) {}

  std::uint32_t get_size() const { return runs_.empty() ? 0 : runs_.back().end; }
  std::span<const Run> get_runs() const { return runs_; }
  std::uint64_t get_memory_bytes() const { return offsets_.capacity() * 2 + runs_.capacity() * sizeof(Run); }

  /// Requires that `position` is in `run`.
  Index get_element(const Run& run, std::uint32_t position) const {
    return run.base + (run.offset_lag == kRange ? position : offsets_[position - run.offset_lag]);
  }

  /// Calls `visit(run_first, run_end, get_element)` for the part of each run within the positions
  /// [`first`, `end`). `get_element` takes a position.
  void for_each_run(std::uint32_t first, std::uint32_t end, auto visit) const {
    for (const Run* run = std::ranges::upper_bound(runs_, first, {}, &Run::end); first < end; ++run) {
      const std::uint32_t run_first = std::exchange(first, std::min(run->end, end));
      const Index base = run->base;
      if (run->offset_lag == kRange) {
        visit(run_first, first,
              [offset = std::size_t{Index(base + run_first)} - run_first](std::size_t position) {
                return offset + position;
              });
      } else {
        visit(run_first, first,
              [=, offsets = offsets_.data(), lag = run->offset_lag](std::size_t position) -> Index {
                return base + offsets[position - lag];
              });
      }
    }
  }

  /// Appends the `count` indexes from `first` on.
  void append_range(Index first, std::uint32_t count) {
    const std::uint32_t size = get_size();
    if (count >= kMinRangeSize) return runs_.push_back({first - size, size + count, kRange});
    for (Index index = first; index < first + count; ++index) {
      const Index base = index & ~Index{offset_mask_};
      if (runs_.empty() || runs_.back().base != base || runs_.back().offset_lag == kRange)
        runs_.push_back({base, get_size(), get_size() - narrow_cast(offsets_.size())});
      offsets_.push_back(index & offset_mask_);
      ++runs_.back().end;
    }
  }

  void shrink_to_fit() {
    offsets_.shrink_to_fit();
    runs_.shrink_to_fit();
  }

 private:
  static_assert(kMaxChunkBits <= 16);
  static constexpr std::uint32_t kRange = UINT32_MAX;
  static constexpr std::uint32_t kMinRangeSize = 32;

  std::uint32_t offset_mask_;
  Buffer<std::uint16_t> offsets_;
  Buffer<Run> runs_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
