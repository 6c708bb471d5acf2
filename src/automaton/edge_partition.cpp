#include "automaton/edge_partition.h"

#include <numeric>

#include "base/record_codec.h"

namespace dfamin {
namespace {

/// At most about 2^12 buckets: the rows of one bucket of a 1.5 TB edge list then take 128 MiB.
constexpr unsigned kBucketCountBits = 12;

}  // namespace

EdgePartition::EdgePartition(const Part& part, std::size_t memory_bytes)
    : bucket_bits_(std::max<unsigned>(get_chunk_bits(part.shape),
                                      std::bit_width(part.range.row_count >> kBucketCountBits))),
      first_bucket_(part.range.first_state >> bucket_bits_),
      buckets_(get_bucket_index(part.range.get_end_state()) + 1),
      bucket_capacity_(memory_bytes / sizeof(EdgeRecord) / buckets_.size() + 1) {}

void EdgePartition::add_records(std::span<const EdgeRecord> records, Buffer<EdgeRecord>& scratch) {
  // A counting sort, so that each bucket is locked once.
  std::vector<std::size_t> offsets(buckets_.size());
  for (const EdgeRecord& record : records) ++offsets[get_bucket_index(record.source)];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), std::size_t{0});
  scratch.resize(records.size());
  for (const EdgeRecord& record : records) scratch[offsets[get_bucket_index(record.source)]++] = record;

  std::size_t offset = 0;
  for (std::size_t index = 0; index < buckets_.size(); ++index) {
    Bucket& bucket = buckets_[index];
    while (offset < offsets[index]) {
      const std::scoped_lock lock(bucket.mutex);
      const std::size_t count = std::min(offsets[index] - offset, bucket_capacity_ - bucket.records.size());
      bucket.records.append({&scratch[offset], count});
      offset += count;
      if (bucket.records.size() == bucket_capacity_) spill_bucket(bucket);
    }
  }
}

void EdgePartition::spill_bucket(Bucket& bucket) {
  const Bytes encoded = encode_records(bucket.records);
  bucket.records.clear();
  {
    const std::scoped_lock lock(spill_mutex_);
    if (!spill_file_) spill_file_.emplace(create_scratch_file(std::filesystem::temp_directory_path()));
    bucket.spilled_extents.push_back({spill_size_, encoded.size()});
    spill_size_ += encoded.size();
  }
  spill_file_->write_at(bucket.spilled_extents.back().offset, encoded);
}

void EdgePartition::drain_bucket(StateId source,
                                 const std::function<void(std::span<const EdgeRecord>)>& visit) {
  Bucket& bucket = buckets_[get_bucket_index(source)];
  Bytes encoded;
  for (const Extent& extent : bucket.spilled_extents) {
    encoded.resize(extent.size);
    encoded.resize(spill_file_->read_at(extent.offset, encoded));
    visit(decode_records(encoded).reinterpret_as<EdgeRecord>());
  }
  visit(std::exchange(bucket.records, {}));
}

}  // namespace dfamin
