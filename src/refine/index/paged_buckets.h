#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <vector>

#include "base/scratch_file.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The sort key of a run. With 64-bit IDs, 64 bits would leave a partition too few of the targets.
using RunKey = DoubleId;
inline constexpr unsigned kRunKeyBits = 8 * sizeof(RunKey);

/// The values of one of PagedBuckets, in the order in which they were appended.
struct BucketContent {
  using Page = std::span<const RunKey>;

  std::size_t count_values() const;
  /// Throws ScratchError.
  void for_each_page(absl::FunctionRef<void(Page)> visit) const;

  std::vector<ScratchRecord> spilled_pages;
  std::vector<Page> pages;
};

/// Append-only lists of values whose sizes are not known in advance. Growing arrays would copy the
/// values and leave their old memory fragmented. Here a list is a sequence of small pages, which a group of
/// consecutive buckets takes from common slabs, so that a group's memory is released in large pieces.
class PagedBuckets {
 public:
  using Value = RunKey;

  /// `estimated_count` is for all buckets together, and affects only the page size.
  PagedBuckets(std::size_t bucket_count, std::size_t estimated_count);

  void append_value(std::size_t bucket, Value value) {
    Cursor& cursor = cursors_[bucket];
    if (cursor.next == cursor.end) [[unlikely]]
      add_page(bucket);
    __builtin_prefetch(cursor.next + 8, 1);
    *cursor.next++ = value;
  }

  std::size_t get_bucket_count() const { return contents_.size(); }
  std::size_t get_memory_bytes() const;

  /// Moves all values to `writer`. If it refuses any, no memory is released.
  void spill_values(ScratchWriter& writer);

  /// Must be called for each bucket in ascending order, and invalidates the content of the earlier ones.
  BucketContent take_content(std::size_t bucket);

 private:
  struct Cursor {
    Value* next = nullptr;
    Value* end = nullptr;
  };
  struct Group {
    std::vector<Buffer<Value>> slabs;
    std::size_t page_count = 0;
  };

  void add_page(std::size_t bucket);
  /// Shortens the last page of `bucket` to its values.
  void close_page(std::size_t bucket);

  std::size_t page_size_;
  std::size_t group_size_;
  std::vector<Cursor> cursors_;
  std::vector<BucketContent> contents_;  ///< By bucket.
  std::vector<Group> groups_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
