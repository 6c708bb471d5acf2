#pragma once

#include <algorithm>

#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A sequence of states or local indexes, at 2 bytes each. A *run* is the consecutive elements of one chunk.
template <typename Index>
class ChunkedList {
 public:
  struct Run {
    Index base;         ///< The first index of the chunk.
    std::uint32_t end;  ///< The position after the last element.
  };

  std::uint32_t get_size() const { return runs_.empty() ? 0 : runs_.back().end; }
  std::span<const Run> get_runs() const { return runs_; }
  std::uint32_t get_run_start(std::size_t run) const { return run == 0 ? 0 : runs_[run - 1].end; }
  /// Returns the offset of each element from the base of its run.
  std::span<const std::uint16_t> get_offsets() const { return offsets_; }
  std::uint64_t get_memory_bytes() const { return offsets_.capacity() * 2 + runs_.capacity() * sizeof(Run); }

  void reserve_elements(std::size_t count) { offsets_.reserve(count); }
  void shrink_to_fit() {
    offsets_.shrink_to_fit();
    runs_.shrink_to_fit();
  }

  void append_element(Index base, std::uint16_t offset) {
    if (runs_.empty() || runs_.back().base != base) runs_.push_back({base, get_size()});
    offsets_.push_back(offset);
    ++runs_.back().end;
  }

  /// Calls `visit(base, run_first, run_end)` for the part of each run within the positions [`first`, `end`).
  void for_each_run(std::uint32_t first, std::uint32_t end, auto visit) const {
    for (const Run* run = std::ranges::upper_bound(runs_, first, {}, &Run::end); first < end; ++run) {
      const std::uint32_t run_end = std::min(run->end, end);
      visit(run->base, std::exchange(first, run_end), run_end);
    }
  }

 private:
  static_assert(kMaxChunkBits <= 16);

  Buffer<std::uint16_t> offsets_;
  Buffer<Run> runs_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
