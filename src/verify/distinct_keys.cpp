#include "verify/distinct_keys.h"

#include <hwy/contrib/sort/vqsort.h>

#include "verify/failure_propagation.h"
#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

using Key = DistinctKeys::Key;

constexpr std::size_t kKeysPerSegment = (8 << 20) / sizeof(Key);

/// Sorts `values` and removes repetitions. Returns whether there were any.
template <typename Value>
bool remove_duplicates(const hwy::Sorter& sort, Buffer<Value>& values) {
  sort(values.data(), values.size(), hwy::SortAscending());
  const std::size_t old_size = values.size();
  values.resize(std::unique(values.begin(), values.end(), std::not_fn(std::less{})) - values.begin());
  return values.size() != old_size;
}

/// Sends `project(key)` to the rank that the upper half of the key selects. Returns whether two equal values
/// have the same destination.
template <typename Project>
bool has_equal_projections(const Shard& shard, std::span<const Key> keys, Project project) {
  using Value = decltype(project(Key{}));
  const hwy::Sorter sort;
  Outbox<Value> outbox(shard.rank_count);
  for (Buffer<Value>& message : outbox) message.reserve(keys.size() / shard.rank_count * 9 / 8);
  for (const Key& key : keys) outbox[Uint128{key.hi} * shard.rank_count >> 64].push_back(project(key));
  bool has_equal = false;
  if (shard.store.is_remote()) {
    // The leading bits of sorted values compress, and a frequent value cannot flood its destination.
    for (Buffer<Value>& message : outbox) has_equal |= remove_duplicates(sort, message);
  }
  Buffer<Value> values = concatenate_messages(exchange_records(shard.communicator, outbox));
  has_equal |= remove_duplicates(sort, values);
  return is_true_on_any_rank(shard.communicator, has_equal);
}

}  // namespace

DistinctKeys::DistinctKeys(const Shard& shard, std::vector<SegmentRef>& segments)
    : shard_(shard), segments_(segments) {
  Outbox<SegmentRange> outbox(shard.rank_count);
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const SegmentRef& segment = segments[index];
    outbox[index % shard.rank_count].push_back({segment, 0, segment.size});
  }
  for (const SharedBytes& saved :
       shard.store.read_ranges(exchange_records(shard.communicator, outbox).messages[0])) {
    keys_.append(Bytes(saved.bytes).reinterpret_as<Key>());
  }
  saved_count_ = keys_.size();
}

void DistinctKeys::save_keys() {
  std::vector<std::future<SegmentRef>> writes;
  while (saved_count_ < keys_.size()) {
    const auto keys = std::span(keys_).subspan(saved_count_, std::min(kKeysPerSegment, get_unsaved_count()));
    writes.push_back(shard_.store.put_segment(Bytes(std::as_bytes(keys)), Retention::kScratch));
    saved_count_ += keys.size();
  }
  Buffer<SegmentRef> segments;
  for (std::future<SegmentRef>& write : writes) segments.push_back(write.get());
  std::ranges::copy(gather_records<SegmentRef>(shard_.communicator, segments), std::back_inserter(segments_));
}

bool DistinctKeys::has_duplicate() const {
  // The lower halves almost always suffice to prove that the keys are distinct.
  return has_equal_projections(shard_, keys_, [](Key key) { return key.lo; }) &&
         has_equal_projections(shard_, keys_, [](Key key) { return key; });
}

}  // namespace dfamin::verify
