#pragma once

#include "base/sparse_codec.h"
#include "refine/bitmap.h"
#include "refine/sweep/delta_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// For each chunk of a rank, the *pages* of consecutive slots that contain its targets. They let a sweep skip
/// most chunks if few values are nonzero.
class TargetPages {
 public:
  explicit TargetPages(Slot slot_count) : is_listed_(slot_count / kPageSize + 1) {}

  /// Adds `targets` to the current chunk.
  void add_targets(std::span<const Slot> targets);
  /// Ends the current chunk, which has `row_count` rows.
  void finish_chunk(std::uint32_t row_count);

  /// Returns a bit for each chunk, which is clear only if all its targets have the value 0.
  template <typename Value>
  Bitmap find_affected_chunks(std::span<const Value> values) const {
    Bitmap has_value(values.size() / kPageSize + 1);
    for (std::size_t first = 0; first < values.size(); first += kPageSize) {
      const std::size_t end = std::min(first + kPageSize, values.size());
      if (values[first] != 0 || !are_zeros(first, end, [=](std::size_t slot) { return values[slot]; }))
        has_value.set_bit(first / kPageSize);
    }
    return find_readers(has_value);
  }

  std::uint64_t get_memory_bytes() const;

 private:
  static constexpr std::size_t kPageSize = 256;

  Bitmap find_readers(const Bitmap& pages) const;

  /// By chunk. Empty if its targets are so scattered that it counts as reading all pages.
  std::vector<Buffer<std::uint32_t>> chunk_pages_;
  Buffer<std::uint32_t> current_pages_;
  Bitmap is_listed_;  ///< In `current_pages_`.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
