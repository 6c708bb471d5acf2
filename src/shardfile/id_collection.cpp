#include "shardfile/id_collection.h"

#include <array>
#include <atomic>
#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>

#include "base/sort.h"
#include "shardfile/record_stream.h"

namespace dfamin {
namespace {

constexpr unsigned kPartitionBits = 6;
constexpr std::size_t kPartitionCount = std::size_t{1} << kPartitionBits;

std::size_t get_partition(UserId id) { return mix_bits(id) >> (64 - kPartitionBits); }

/// A set of IDs, with a lock for each hash partition.
class SharedIdSet {
 public:
  /// Requires that all `ids` are in `partition_index`. Returns false, and adds none, if `may_block` is false
  /// and another thread has the lock.
  bool insert_ids(std::size_t partition_index, std::span<const UserId> ids, bool may_block) {
    Partition& partition = partitions_[partition_index];
    std::unique_lock lock(partition.mutex, std::try_to_lock);
    if (!lock && !may_block) return false;
    if (!lock) lock.lock();
    const std::size_t previous_size = partition.ids.size();
    partition.ids.insert(ids.begin(), ids.end());
    if (partition.ids.size() != previous_size) size_ += partition.ids.size() - previous_size;
    return true;
  }

  std::uint64_t get_size() const { return size_; }

  Buffer<UserId> take_sorted_ids() {
    Buffer<UserId> ids;
    ids.reserve(size_);
    for (Partition& partition : partitions_) {
      for (const UserId id : std::exchange(partition.ids, {})) ids.push_back(id);
    }
    sort_keys(ids);
    return ids;
  }

 private:
  struct alignas(64) Partition {
    std::mutex mutex;
    boost::unordered_flat_set<UserId> ids;
  };

  std::array<Partition, kPartitionCount> partitions_;
  std::atomic<std::uint64_t> size_ = 0;
};

/// One thread's access to the set. A cache of recent IDs keeps frequent ones away from the locks.
class IdInserter {
 public:
  /// Requires that `set` has `known_id`.
  IdInserter(SharedIdSet& set, UserId known_id) : set_(set), recent_ids_(1 << kCacheBits, known_id) {}

  void insert_block(const RecordBlock& block) {
    new_ids_.resize(block.matches.size() + 2 * block.transitions.size());
    UserId* end = new_ids_.data();
    const auto add_id = [&](UserId id) {
      *end = id;
      end += std::exchange(recent_ids_[hash_to_slot(id, kCacheBits)], id) != id ? 1 : 0;
    };
    for (const MatchRecord& record : block.matches) add_id(record.state_id);
    for (const TransitionRecord& record : block.transitions) {
      add_id(record.source_id);
      add_id(record.target_id);
    }
    for (const UserId id : std::span(new_ids_.data(), end)) batches_[get_partition(id)].push_back(id);
    for (const bool may_block : {false, true}) {
      for (std::size_t partition = 0; partition < kPartitionCount; ++partition) {
        Buffer<UserId>& batch = batches_[partition];
        if (!batch.empty() && set_.insert_ids(partition, batch, may_block)) batch.clear();
      }
    }
  }

 private:
  static constexpr unsigned kCacheBits = 14;

  SharedIdSet& set_;
  Buffer<UserId> recent_ids_;
  Buffer<UserId> new_ids_;
  std::array<Buffer<UserId>, kPartitionCount> batches_;
};

}  // namespace

CollectedIds collect_ids(std::span<const ShardFile> shards, unsigned thread_count,
                         const std::function<void(std::uint64_t)>& check_id_count) {
  const UserId start_id = shards[0].header.shape.start_id;
  SharedIdSet set;
  set.insert_ids(get_partition(start_id), {&start_id, 1}, /*may_block=*/true);
  const std::uint64_t digest = scan_records(shards, {thread_count, /*needs_digest=*/true}, [&] {
    return [&, inserter = IdInserter(set, start_id)](const RecordBlock& block) mutable {
      inserter.insert_block(block);
      check_id_count(set.get_size());
    };
  });
  check_id_count(set.get_size());
  return {set.take_sorted_ids(), digest};
}

}  // namespace dfamin
