#pragma once

#include <cstdint>
#include <vector>

#include "base/buffer.h"

namespace dfamin {

/// Append-only lists of 64-bit values whose sizes are not known in advance. Growing arrays would copy the
/// values and leave their old memory fragmented. Here a list is a sequence of small pages, which a group of
/// consecutive buckets takes from common slabs, so that a group's memory is released in large pieces.
class PagedBuckets {
 public:
  using Value = std::uint64_t;
  using Page = std::span<const Value>;

  /// `estimated_count` is for all buckets together, and affects only the page size.
  PagedBuckets(std::size_t bucket_count, std::size_t estimated_count);

  void append_value(std::size_t bucket, Value value) {
    Cursor& cursor = cursors_[bucket];
    if (cursor.next == cursor.end) [[unlikely]]
      add_page(bucket);
    __builtin_prefetch(cursor.next + 8, 1);
    *cursor.next++ = value;
  }

  /// Returns the values of `bucket`. Must be called for each bucket in ascending order, and invalidates the
  /// pages of the earlier ones.
  std::vector<Page> take_pages(std::size_t bucket);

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

  std::size_t page_size_;
  std::size_t group_size_;
  std::vector<Cursor> cursors_;
  std::vector<std::vector<Page>> pages_;  ///< By bucket.
  std::vector<Group> groups_;
};

}  // namespace dfamin
