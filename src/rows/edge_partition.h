#pragma once

#include <mutex>

#include "rows/layout_readers.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Groups the edge records of a part into buckets, which are aligned ranges of whole chunks of sources. A
/// record is kept in the fewest bytes that hold its row in the bucket, its symbol and its target. Records
/// beyond `memory_bytes` go to an unnamed temporary file, with checksums.
class EdgePartition {
 public:
  EdgePartition(const Part& part, std::size_t memory_bytes);

  /// A bucket has 2^bucket_bits sources.
  unsigned get_bucket_bits() const { return bucket_bits_; }

  /// Thread-safe. Requires valid records.
  void add_records(std::span<const EdgeRecord> records, Buffer<DoubleId>& scratch);

  /// Passes the records of the bucket of `source` to `visit` in batches, and frees them. Different buckets
  /// may be drained concurrently, after all records are added.
  void drain_bucket(StateId source, const std::function<void(std::span<const EdgeRecord>)>& visit);

 private:
  struct Bucket {
    std::mutex mutex;                      ///< Guards the other fields while records are added.
    Bytes records;                         ///< Has the capacity for all of them and for the padding, or none.
    std::vector<SpillBlock> spill_blocks;  ///< Each of `bucket_capacity_` records.
  };

  /// The bits of a packed record, from the lowest: target, symbol, row.
  struct RecordFormat {
    unsigned symbol_shift;
    unsigned row_shift;
    std::size_t size;  ///< In bytes.
  };

  std::size_t get_bucket_index(StateNumber source) const { return (source >> bucket_bits_) - first_bucket_; }
  void append_records(Bucket& bucket, std::span<const DoubleId> records);
  void spill_bucket(Bucket& bucket);
  void unpack_records(ByteSpan packed, StateId first_source,
                      const std::function<void(std::span<const EdgeRecord>)>& visit) const;

  unsigned bucket_bits_;
  StateId first_bucket_;
  RecordFormat format_;
  std::vector<Bucket> buckets_;
  std::size_t bucket_capacity_;

  std::mutex spill_mutex_;  ///< Guards `spill_size_` and the creation of `spill_file_`.
  std::optional<File> spill_file_;
  std::uint64_t spill_size_ = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
