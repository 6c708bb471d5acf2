#include "job/worker/result_storage.h"

#include "engine/engine.h"
#include "engine/result_index_writer.h"
#include "engine/result_read_back.h"
#include "job/records/manifests.h"
#include "job/records/symbol_store.h"
#include "job/worker/batch_bytes.h"

namespace dfamin {
namespace {

std::vector<SegmentRange> split_into_ranges(const SegmentRef& segment) {
  constexpr std::uint64_t kRangeSize = 1 << 20;
  std::vector<SegmentRange> ranges;
  for (std::uint64_t offset = 0; offset < segment.size; offset += kRangeSize)
    ranges.push_back({segment, offset, std::min(kRangeSize, segment.size - offset)});
  return ranges;
}

}  // namespace

SegmentRef store_result(const RankEnvironment& environment, EtcdClient& etcd, const Job& job,
                        const Checkpoint& result, std::span<const VerifiedDataset> tables) {
  const JobSpecification& input = job.record.specification;
  const bool is_root = environment.communicator.get_rank() == 0;
  if (is_root) require_verified_input(result, input.shape, input.input_checksum);
  const Shape& shape = result.quotient.output.shape;
  std::vector<VerifiedDataset> datasets{
      {shape.state_count, result.digest - digest_shape(shape), result.row_pieces},
      {input.shape.state_count, result.state_map_digest, result.state_map_pieces}};
  datasets.insert(datasets.end(), tables.begin(), tables.end());
  std::vector<Dataset> indexes = write_result_indexes(environment, datasets);

  const std::uint64_t batch_bytes = get_batch_bytes(job.record);
  SegmentRef segment;
  ResultManifest manifest;
  if (is_root) {
    indexes.resize(manifest.get_indexes().size());
    segment = write_result_manifest(environment.store,
                                    {result.digest, indexes[0], indexes[1], indexes[2], indexes[3]});
  }
  environment.report_step({"reading back the result"});
  if (is_root) {
    manifest = read_result_manifest(environment.store, segment);
    require_digest("the result manifest", manifest.digest, result.digest);
    if (job.record.may_have_metadata_segments())
      read_back_ranges(environment.store, split_into_ranges(read_symbol_segment(etcd, job.name)),
                       batch_bytes);
  }
  read_back_result(environment, datasets, manifest.get_indexes(), batch_bytes);
  return segment;
}

}  // namespace dfamin
