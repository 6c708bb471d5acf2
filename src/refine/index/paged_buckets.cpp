#include "refine/index/paged_buckets.h"

#include <bit>

namespace dfamin {
namespace {

constexpr std::size_t kGroupCount = 16;
constexpr std::size_t kPagesPerBucket = 32;
constexpr std::size_t kMinPageSize = 64;
constexpr std::size_t kMaxPageSize = 1024;
/// A new slab holds the pages of its group so far, divided by this.
constexpr std::size_t kSlabGrowthDivisor = 6;

}  // namespace

PagedBuckets::PagedBuckets(std::size_t bucket_count, std::size_t estimated_count)
    : page_size_(std::clamp(std::bit_floor(estimated_count / bucket_count / kPagesPerBucket), kMinPageSize,
                            kMaxPageSize)),
      group_size_(bucket_count / kGroupCount + 1),
      cursors_(bucket_count),
      pages_(bucket_count),
      groups_(kGroupCount) {}

void PagedBuckets::add_page(std::size_t bucket) {
  Group& group = groups_[bucket / group_size_];
  if (group.slabs.empty() || group.slabs.back().size() == group.slabs.back().capacity())
    group.slabs.emplace_back().reserve(std::bit_floor(group.page_count / kSlabGrowthDivisor + 4) *
                                       page_size_);
  ++group.page_count;
  Buffer<Value>& slab = group.slabs.back();
  slab.resize(slab.size() + page_size_);
  cursors_[bucket] = {slab.end() - page_size_, slab.end()};
  pages_[bucket].emplace_back(cursors_[bucket].next, page_size_);
}

std::vector<PagedBuckets::Page> PagedBuckets::take_pages(std::size_t bucket) {
  if (bucket >= group_size_) groups_[bucket / group_size_ - 1].slabs.clear();
  std::vector<Page> pages = std::move(pages_[bucket]);
  if (!pages.empty()) pages.back() = {pages.back().data(), cursors_[bucket].next};
  return pages;
}

}  // namespace dfamin
