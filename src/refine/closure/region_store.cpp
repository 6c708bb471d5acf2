#include "refine/closure/region_store.h"

#include "base/record_codec.h"
#include "shard/shard_io.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

Regions load_regions(const RefineContext& context, const SweepGraph& graph) {
  const StoredRegions& stored = context.checkpoint.regions;
  context.shard.report_step({"reading regions"});
  return {context.shard, graph, context.options.regions,
          decode_records(stored.weights).reinterpret_as<std::uint32_t>(),
          read_column<RegionRecord>(context.shard, stored.states)};
}

RegionWriter::RegionWriter(const RefineContext& context, const Regions& regions)
    : context_(context),
      encoded_weights_(encode_records(regions.get_region_weights())),
      writer_(context.shard.store, Retention::kScratch) {
  context.shard.report_step({"storing regions"});
  const Buffer<RegionRecord> records = regions.list_records();
  append_column(context.shard, std::as_bytes(std::span(records)), sizeof(RegionRecord), writer_);
}

void RegionWriter::finish_writing() {
  context_.shard.report_step({"storing regions"});
  StoredRegions stored{std::move(encoded_weights_)};
  collect_segments(context_.shard, writer_, stored.states);
  context_.checkpoint.regions = std::move(stored);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
