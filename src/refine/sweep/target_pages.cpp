#include "refine/sweep/target_pages.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

void TargetPages::add_targets(std::span<const Slot> targets) {
  for (const Slot target : targets) {
    const std::uint32_t page = narrow_cast(target / kPageSize);
    if (is_listed_.test_bit(page)) continue;
    is_listed_.set_bit(page);
    current_pages_.push_back(page);
  }
}

void TargetPages::finish_chunk(std::uint32_t row_count) {
  constexpr std::uint32_t kRowsPerPage = 4;  // Bounds the lists by a byte a state.
  for (const std::uint32_t page : current_pages_) is_listed_.clear_bit(page);
  if (current_pages_.size() > row_count / kRowsPerPage) current_pages_.clear();
  chunk_pages_.push_back(current_pages_);
  current_pages_.clear();
}

std::uint64_t TargetPages::get_memory_bytes() const {
  std::uint64_t byte_count = 0;
  for (const Buffer<std::uint32_t>& pages : chunk_pages_) byte_count += std::span(pages).size_bytes();
  return byte_count;
}

Bitmap TargetPages::find_readers(const Bitmap& pages) const {
  Bitmap is_reader(chunk_pages_.size());
  for (std::size_t chunk = 0; chunk < chunk_pages_.size(); ++chunk) {
    const Buffer<std::uint32_t>& list = chunk_pages_[chunk];
    if (list.empty() ||
        std::any_of(list.begin(), list.end(), [&](std::uint32_t page) { return pages.test_bit(page); }))
      is_reader.set_bit(chunk);
  }
  return is_reader;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
