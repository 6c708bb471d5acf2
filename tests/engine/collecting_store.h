#pragma once

#include <gtest/gtest.h>

#include <set>

#include "base/memory_store.h"
#include "engine/engine.h"

namespace dfamin {

/// Fails the test if the engine reads or names a segment that a cluster could have deleted. Thread-safe.
class CollectingStore final : public SegmentStore {
 public:
  explicit CollectingStore(bool is_remote) : store_(is_remote) {}

  /// Deletes all segments but the input and those that `checkpoint` names.
  void begin_epoch(const Checkpoint& checkpoint) {
    const Indexes log_indexes = get_indexes(list_log_segments(*this, checkpoint));
    const std::scoped_lock lock(mutex_);
    named_indexes_ = get_indexes(list_data_segments(checkpoint));
    for (const std::uint64_t index : deletable_indexes_) {
      if (!named_indexes_.contains(index) && !log_indexes.contains(index)) deleted_indexes_.insert(index);
    }
  }

  /// Deletes the segments that only the previous checkpoint names.
  void record_commit(const Checkpoint& checkpoint) {
    const std::scoped_lock lock(mutex_);
    for (const std::uint64_t index :
         std::exchange(named_indexes_, get_indexes(list_data_segments(checkpoint)))) {
      if (!named_indexes_.contains(index) && deletable_indexes_.contains(index))
        deleted_indexes_.insert(index);
    }
    for (const std::uint64_t index : named_indexes_)
      EXPECT_FALSE(deleted_indexes_.contains(index)) << "a checkpoint names the deleted segment " << index;
  }

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    const SegmentRef segment = store_.put_segment(std::move(content), retention).get();
    const std::scoped_lock lock(mutex_);
    if (retention != Retention::kInput) deletable_indexes_.insert(segment.locator[0]);
    std::promise<SegmentRef> promise;
    promise.set_value(segment);
    return promise.get_future();
  }

  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    const std::scoped_lock lock(mutex_);
    for (const SegmentRange& range : ranges)
      EXPECT_FALSE(deleted_indexes_.contains(range.segment.locator[0])) << "a deleted segment is read";
    return store_.read_ranges(ranges);
  }

  bool is_remote() const override { return store_.is_remote(); }

 private:
  using Indexes = std::set<std::uint64_t>;

  static Indexes get_indexes(const std::vector<SegmentRef>& segments) {
    Indexes indexes;
    for (const SegmentRef& segment : segments) indexes.insert(segment.locator[0]);
    return indexes;
  }

  MemoryStore store_;
  std::mutex mutex_;  ///< Guards the members below.
  Indexes deletable_indexes_;
  Indexes named_indexes_;
  Indexes deleted_indexes_;
};

}  // namespace dfamin
