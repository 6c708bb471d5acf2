#include "refine/index/paged_buckets.h"

#include <bit>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kValuesPerLine = 64 / sizeof(RunKey);
constexpr std::size_t kGroupCount = 16;
constexpr std::size_t kPagesPerBucket = 32;
constexpr std::size_t kMinPageSize = 64;
constexpr std::size_t kMaxPageSize = 1024;
/// A new slab holds the pages of its group so far, divided by this.
constexpr std::size_t kSlabGrowthDivisor = 6;

}  // namespace

std::size_t BucketContent::count_values() const {
  std::size_t count = 0;
  for (const ScratchRecord& record : spilled_pages) count += record.get_size() / sizeof(Page::value_type);
  for (const Page page : pages) count += page.size();
  return count;
}

void BucketContent::for_each_page(absl::FunctionRef<void(Page)> visit) const {
  for (const ScratchRecord& record : spilled_pages) visit(record.read_bytes().reinterpret_as<RunKey>());
  for (std::size_t index = 0; index < pages.size(); ++index) {
    const Page next_page = index + 1 < pages.size() ? pages[index + 1] : Page();
    for (std::size_t offset = 0; offset < std::min(next_page.size(), kMinPageSize); offset += kValuesPerLine)
      __builtin_prefetch(&next_page[offset]);
    visit(pages[index]);
  }
}

PagedBuckets::PagedBuckets(std::size_t bucket_count, std::size_t estimated_count)
    : page_size_(std::clamp(std::bit_floor(estimated_count / bucket_count / kPagesPerBucket), kMinPageSize,
                            kMaxPageSize)),
      group_size_(bucket_count / kGroupCount + 1),
      cursors_(bucket_count),
      contents_(bucket_count),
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
  contents_[bucket].pages.emplace_back(cursors_[bucket].next, page_size_);
}

void PagedBuckets::close_page(std::size_t bucket) {
  const Value* end = std::exchange(cursors_[bucket], {}).next;
  std::vector<BucketContent::Page>& pages = contents_[bucket].pages;
  if (end != nullptr) pages.back() = {pages.back().data(), end};
}

std::size_t PagedBuckets::get_memory_bytes() const {
  std::size_t page_count = 0;
  for (const Group& group : groups_) page_count += group.page_count;
  return page_count * page_size_ * sizeof(Value);
}

void PagedBuckets::spill_values(ScratchWriter& writer) {
  constexpr std::size_t kMaxRecordBytes = 256 << 10;
  if (!writer.accepts_records()) return;
  Bytes bytes;
  for (std::size_t bucket = 0; bucket < contents_.size(); ++bucket) {
    close_page(bucket);
    auto& [spilled_pages, pages] = contents_[bucket];
    while (!pages.empty()) {
      auto end = pages.begin();
      for (bytes.clear(); end != pages.end() && bytes.size() < kMaxRecordBytes; ++end)
        bytes.append(std::as_bytes(*end));
      std::optional<ScratchRecord> record = writer.append_record(bytes);
      if (!record) return;
      spilled_pages.push_back(std::move(*record));
      pages.erase(pages.begin(), end);
    }
  }
  groups_ = std::vector<Group>(kGroupCount);
}

BucketContent PagedBuckets::take_content(std::size_t bucket) {
  if (bucket >= group_size_) groups_[bucket / group_size_ - 1].slabs.clear();
  close_page(bucket);
  return std::move(contents_[bucket]);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
