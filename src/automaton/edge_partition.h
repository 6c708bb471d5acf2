#pragma once

#include <mutex>

#include "automaton/part_layouts.h"

namespace dfamin {

/// Groups the edge records of a part into buckets, which are aligned ranges of whole chunks of sources.
/// Records beyond `memory_bytes` are compressed into an unnamed temporary file.
class EdgePartition {
 public:
  EdgePartition(const Part& part, std::size_t memory_bytes);

  /// A bucket has 2^bucket_bits sources.
  unsigned get_bucket_bits() const { return bucket_bits_; }

  /// Thread-safe. Requires that every source is in the part.
  void add_records(std::span<const EdgeRecord> records, Buffer<EdgeRecord>& scratch);

  /// Passes the records of the bucket of `source` to `visit` in batches, and frees them. Different buckets
  /// may be drained concurrently, after all records are added.
  void drain_bucket(StateId source, const std::function<void(std::span<const EdgeRecord>)>& visit);

 private:
  struct Extent {
    std::uint64_t offset;
    std::size_t size;
  };

  struct Bucket {
    std::mutex mutex;  ///< Guards the other fields while records are added.
    Buffer<EdgeRecord> records;
    std::vector<Extent> spilled_extents;
  };

  std::size_t get_bucket_index(StateId source) const { return (source >> bucket_bits_) - first_bucket_; }
  void spill_bucket(Bucket& bucket);

  unsigned bucket_bits_;
  StateId first_bucket_;
  std::vector<Bucket> buckets_;
  std::size_t bucket_capacity_;

  std::mutex spill_mutex_;  ///< Guards `spill_size_` and the creation of `spill_file_`.
  std::optional<File> spill_file_;
  std::uint64_t spill_size_ = 0;
};

}  // namespace dfamin
