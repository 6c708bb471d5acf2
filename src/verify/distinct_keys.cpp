#include "verify/distinct_keys.h"

#include <hwy/contrib/sort/vqsort.h>

#include "verify/failure_propagation.h"
#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

using Key = DistinctKeys::Key;

constexpr std::size_t kKeysPerSegment = (8 << 20) / sizeof(Key);

/// Sends `project(key)` to the rank that the upper half of the key selects. Returns whether any rank
/// received two equal values.
template <typename Project>
bool has_equal_projections(const Shard& shard, std::span<const Key> keys, Project project) {
  using Value = decltype(project(Key{}));
  const hwy::Sorter sort;
  Outbox<Value> outbox(shard.rank_count);
  for (Buffer<Value>& message : outbox) message.reserve(keys.size() / shard.rank_count * 9 / 8);
  for (const Key& key : keys) outbox[Uint128{key.hi} * shard.rank_count >> 64].push_back(project(key));
  if (shard.store.is_remote()) {
    // The leading bits of sorted values compress.
    for (Buffer<Value>& message : outbox) sort(message.data(), message.size(), hwy::SortAscending());
  }
  Buffer<Value> values = concatenate_messages(exchange_records(shard.communicator, outbox));
  sort(values.data(), values.size(), hwy::SortAscending());
  const bool has_equal =
      std::adjacent_find(values.begin(), values.end(), std::not_fn(std::less{})) != values.end();
  return sum_summaries(exchange_summaries(shard.communicator, {has_equal ? 1U : 0U}), 0) != 0;
}

}  // namespace

DistinctKeys::DistinctKeys(const Context& context, std::size_t key_count) : context_(context) {
  const Shard& shard = context.shard;
  keys_.reserve(key_count);
  Outbox<SegmentRange> outbox(shard.rank_count);
  for (std::size_t index = 0; index < context.progress.key_segments.size(); ++index) {
    const SegmentRef& segment = context.progress.key_segments[index];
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
    writes.push_back(context_.shard.store.put_segment(Bytes(std::as_bytes(keys)), Retention::kScratch));
    saved_count_ += keys.size();
  }
  Buffer<SegmentRef> segments;
  for (std::future<SegmentRef>& write : writes) segments.push_back(write.get());
  std::ranges::copy(gather_records<SegmentRef>(context_.shard.communicator, segments),
                    std::back_inserter(context_.progress.key_segments));
}

bool DistinctKeys::has_duplicate() const {
  // The lower halves almost always suffice to prove that the keys are distinct.
  return has_equal_projections(context_.shard, keys_, [](Key key) { return key.lo; }) &&
         has_equal_projections(context_.shard, keys_, [](Key key) { return key; });
}

}  // namespace dfamin::verify
