#include "refine/index/external_sort.h"

#include <queue>

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Sorted values in a scratch file.
struct SortedSlice {
  ScratchRecord record;
  ScratchWindow window;
  std::size_t offset = 0;  ///< Of the next value, in bytes.
};

void merge_slices(std::span<SortedSlice> slices, absl::FunctionRef<void(RunKey)> visit) {
  using Head = std::pair<RunKey, SortedSlice*>;
  std::priority_queue<Head, std::vector<Head>, std::greater<>> heads;
  const auto push_next_value = [&](SortedSlice& slice) {
    if (slice.offset == slice.record.get_size()) return;
    RunKey value = 0;
    const std::size_t first = std::exchange(slice.offset, slice.offset + sizeof value);
    std::memcpy(&value, slice.window.read_range(slice.record, first, slice.offset), sizeof value);
    heads.emplace(value, &slice);
  };
  std::ranges::for_each(slices, push_next_value);
  while (!heads.empty()) {
    const Head head = heads.top();
    heads.pop();
    visit(head.first);
    push_next_value(*head.second);
  }
}

}  // namespace

bool visit_sorted_values(const BucketContent& content, std::size_t max_value_count, ScratchSpace* space,
                         absl::FunctionRef<void(RunKey)> visit) {
  ScratchWriter writer(space, "runs");
  std::vector<SortedSlice> slices;
  Buffer<RunKey> values;
  values.reserve(max_value_count);
  const auto write_slice = [&] {
    sort_keys(values);
    if (std::optional<ScratchRecord> record = writer.append_record(std::as_bytes(std::span(values))))
      slices.push_back({*std::move(record)});
    values.clear();
  };
  content.for_each_page([&](BucketContent::Page page) {
    for (const RunKey value : page) {
      values.push_back(value);
      if (values.size() >= max_value_count) write_slice();
    }
  });
  if (!values.empty()) write_slice();
  if (!writer.accepts_records()) return false;
  values = {};
  merge_slices(slices, visit);
  return true;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
