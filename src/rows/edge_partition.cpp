#include "rows/edge_partition.h"

#include <numeric>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// At most about 2^12 buckets: the rows of one bucket of a 1.5 TB edge list then take 128 MiB.
constexpr unsigned kBucketCountBits = 12;
static_assert(2 * std::numeric_limits<StateId>::digits - kBucketCountBits +
                  get_bit_width(kMaxSymbolCount - 1) <=
              8 * sizeof(DoubleId));

/// Packed records are accessed as overlapping words, which reach this far beyond the last one.
constexpr std::size_t kPaddingSize = sizeof(DoubleId);
constexpr std::size_t kUnpackBatchSize = 1024;

}  // namespace

EdgePartition::EdgePartition(const Part& part, std::size_t memory_bytes)
    : bucket_bits_(std::max<unsigned>(get_chunk_bits(part.shape),
                                      get_bit_width(part.range.row_count >> kBucketCountBits))),
      first_bucket_(part.range.first_state >> bucket_bits_),
      buckets_(get_bucket_index(part.range.get_end_state()) + 1) {
  format_.symbol_shift = get_bit_width(part.shape.state_count - 1);
  format_.row_shift = format_.symbol_shift + get_bit_width(part.shape.symbol_count - 1);
  format_.size = (format_.row_shift + bucket_bits_ + 7) / 8;
  // Only duplicates make a bucket exceed its transitions.
  bucket_capacity_ = 1 + std::min(memory_bytes / format_.size / buckets_.size(),
                                  std::size_t{part.shape.symbol_count} << bucket_bits_);
}

void EdgePartition::add_records(std::span<const EdgeRecord> records, Buffer<DoubleId>& scratch) {
  // A counting sort, so that each bucket is locked once.
  std::vector<std::uint32_t> offsets(buckets_.size());
  const unsigned bucket_bits = bucket_bits_;
  const StateId first_bucket = first_bucket_;
  const RecordFormat format = format_;
  for (const EdgeRecord& record : records) ++offsets[(record.source >> bucket_bits) - first_bucket];
  std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
  scratch.resize(records.size());
  DoubleId* sorted = scratch.data();
  for (const auto [source, symbol, target] : records) {
    const DoubleId row = source & ((StateId{1} << bucket_bits) - 1);
    sorted[offsets[(source >> bucket_bits) - first_bucket]++] =
        row << format.row_shift | DoubleId{symbol} << format.symbol_shift | StateId{target};
  }
  for (std::size_t index = 0, offset = 0; index < buckets_.size(); offset = offsets[index++])
    append_records(buckets_[index], {sorted + offset, sorted + offsets[index]});
}

void EdgePartition::append_records(Bucket& bucket, std::span<const DoubleId> records) {
  const std::size_t record_size = format_.size;
  while (!records.empty()) {
    const std::scoped_lock lock(bucket.mutex);
    const std::size_t old_count = bucket.records.size() / record_size;
    const std::size_t count = std::min(records.size(), bucket_capacity_ - old_count);
    bucket.records.reserve(bucket_capacity_ * record_size + kPaddingSize);
    std::byte* end = bucket.records.end();
    for (const DoubleId record : records.first(count)) {
      std::memcpy(end, &record, sizeof record);
      end += record_size;
    }
    bucket.records.resize((old_count + count) * record_size);
    records = records.subspan(count);
    if (old_count + count == bucket_capacity_) spill_bucket(bucket);
  }
}

void EdgePartition::spill_bucket(Bucket& bucket) {
  std::uint64_t offset = 0;
  {
    const std::scoped_lock lock(spill_mutex_);
    if (!spill_file_) spill_file_.emplace(create_scratch_file(std::filesystem::temp_directory_path()));
    offset = spill_size_;
    spill_size_ += bucket.records.size();
  }
  bucket.spill_blocks.push_back(write_spill_block(*spill_file_, offset, bucket.records));
  bucket.records.clear();
}

void EdgePartition::unpack_records(ByteSpan packed, StateId first_source,
                                   const std::function<void(std::span<const EdgeRecord>)>& visit) const {
  const RecordFormat format = format_;
  const auto get_mask = [](unsigned bit_count) { return (DoubleId{1} << bit_count) - 1; };
  const DoubleId row_mask = get_mask(bucket_bits_);
  std::array<EdgeRecord, kUnpackBatchSize> batch;
  while (!packed.empty()) {
    const std::size_t count = std::min(batch.size(), packed.size() / format.size);
    for (std::size_t index = 0; index < count; ++index) {
      DoubleId word = 0;
      std::memcpy(&word, &packed[index * format.size], sizeof word);
      batch[index] = {static_cast<StateId>(first_source + (word >> format.row_shift & row_mask)),
                      narrow_cast((word & get_mask(format.row_shift)) >> format.symbol_shift),
                      static_cast<StateId>(word & get_mask(format.symbol_shift))};
    }
    visit({batch.data(), count});
    packed = packed.subspan(count * format.size);
  }
}

void EdgePartition::drain_bucket(StateId source,
                                 const std::function<void(std::span<const EdgeRecord>)>& visit) {
  Bucket& bucket = buckets_[get_bucket_index(source)];
  const StateId first_source = source >> bucket_bits_ << bucket_bits_;
  Bytes packed = std::exchange(bucket.records, {});
  unpack_records(packed, first_source, visit);
  for (const SpillBlock& block : bucket.spill_blocks) {
    read_spill_block(*spill_file_, block, packed);
    unpack_records(packed, first_source, visit);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
