#include "job/transfer/input_identity.h"

#include <fmt/core.h>

#include <variant>

#include "api/job_service.h"
#include "automaton/digest.h"
#include "base/ordered_pipeline.h"
#include "job/records/job_table.h"
#include "rows/dispatch.h"

namespace dfamin {
namespace {

constexpr unsigned kHashThreadCount = 4;

}  // namespace

RowSums& RowSums::operator+=(const RowSums& other) {
  checksum += other.checksum;
  digest += other.digest;
  hash += other.hash;
  return *this;
}

RowSums hash_stored_segment(SegmentStore& store, const SegmentRef& segment, const Shape& shape,
                            const RowHashKey& key, DigestFormula formula) {
  const SegmentRange range{segment, 0, segment.size};
  const ValidSegment valid = get_row_operations(shape).validate_input_segment(
      store.read_ranges({&range, 1})[0].bytes, shape, key, formula);
  return {valid.summary.checksum, valid.digest, valid.hash};
}

void save_part_hash(EtcdClient& etcd, const Job& job, const RowSums& sums, PartRecord& part) {
  if (sums.checksum != part.checksum) {
    throw CorruptDataError(
        fmt::format("part at state {}: stored rows have checksum {:016x}, expected {:016x}",
                    part.range.first_state, sums.checksum, part.checksum));
  }
  part.is_hashed = true;
  part.digest = sums.digest;
  part.hash = sums.hash;
  const JobKeys keys(job.name);
  etcd.commit_transaction({{keys.compare_exists(job)},
                           {make_put(keys.get_part_key(part.range.get_end_state()), encode_record(part))}});
}

RowHashKey load_hash_key(EtcdClient& etcd, const Job& job) {
  if (job.record.hash_key != RowHashKey{}) return job.record.hash_key;
  const JobKeys keys(job.name);
  const RowHashKey new_key = generate_row_hash_key();
  const TransactionResult result =
      etcd.commit_transaction({{keys.compare_exists(job), compare_create_revision(keys.hash_key, 0)},
                               {make_put(keys.hash_key, encode_record({{"key", new_key}}))},
                               {make_get(keys.record), make_get(keys.hash_key)}});
  if (result.succeeded) return new_key;
  if (result.entries[0].empty() || decode_job(result.entries[0][0]).id != job.id)
    throw JobNotFoundError(fmt::format("job {} with ID {} was deleted", job.name, job.id));
  if (result.entries[1].empty())
    throw UnavailableError(fmt::format("job {} was restored meanwhile", job.name));
  return decode_record(result.entries[1][0].value).at("key");
}

void hash_stored_parts(const NodeContext& node, const Job& job, std::span<PartRecord> parts) {
  if (std::ranges::all_of(parts, &PartRecord::is_hashed)) return;
  if (job.record.has_ended()) {
    throw InvalidInputError(
        fmt::format("job {} ended without a hash of its input, because release 0.1.0 stored that input, so "
                    "no input can be "
                    "compared with it; download its result, use another name or delete the job",
                    job.name));
  }
  const RowHashKey key = load_hash_key(node.etcd, job);
  const auto store = node.storage.open_store(job.id);
  using HashedPart = std::pair<PartRecord*, RowSums>;
  OrderedPipeline<std::monostate, HashedPart> pipeline(kHashThreadCount, [&](const HashedPart& result) {
    save_part_hash(node.etcd, job, result.second, *result.first);
  });
  for (PartRecord& part : parts) {
    if (part.is_hashed) continue;
    pipeline.submit_task([&](std::monostate& /*scratch*/) {
      RowSums sums;
      for (const DatasetSegment& segment : read_part_segments(*store, {&part, 1}))
        sums +=
            hash_stored_segment(*store, segment.segment, part.range.shape, key, job.record.digest_formula);
      return HashedPart(&part, sums);
    });
  }
  pipeline.drain_results();
}

std::uint64_t sum_input_digest(std::span<const PartRecord> parts) {
  std::uint64_t digest = parts[0].range.is_shard() ? 0 : digest_shape(parts[0].range.shape);
  for (const PartRecord& part : parts) digest += part.digest;
  return digest;
}

}  // namespace dfamin
