#include "shard/segment_scan.h"

#include "collective/collectives.h"

namespace dfamin {

Buffer<DatasetSegment> assign_segments(const RankEnvironment& environment, const Dataset& dataset) {
  Outbox<DatasetSegment> outbox(environment.communicator.get_rank_count());
  if (environment.communicator.get_rank() == 0) {
    std::uint64_t total_bytes = 1;
    for (const DatasetSegment& entry : dataset) total_bytes += entry.segment.size;
    for (std::uint64_t offset = 0; const DatasetSegment& entry : dataset) {
      const auto position =
          static_cast<std::uint64_t>((Uint128{offset + entry.segment.size / 2} << 32) / total_bytes);
      outbox[environment.placement.get_shares().find_owner(position, 32)].push_back(entry);
      offset += entry.segment.size;
    }
  }
  return std::move(exchange_records(environment.communicator, outbox).messages[0]);
}

void scan_segments(const RankEnvironment& environment, const Dataset& dataset, std::string_view step_name,
                   std::uint64_t batch_bytes, const std::function<void(const Piece&)>& visit) {
  constexpr std::uint64_t kMaxReadBytes = 16 << 20;
  const Buffer<DatasetSegment> segments = assign_segments(environment, dataset);
  for (std::size_t index = 0; index < segments.size();) {
    environment.report_step({step_name, index, segments.size()});
    std::vector<SegmentRange> ranges;
    for (std::uint64_t size = 0; index < segments.size() && size <= std::min(batch_bytes, kMaxReadBytes);
         ++index)
      size +=
          ranges.emplace_back(SegmentRange{segments[index].segment, 0, segments[index].segment.size}).size;
    for (const SharedBytes& content : environment.store.read_ranges(ranges))
      std::ranges::for_each(parse_segment(content), visit);
  }
  environment.report_step({step_name, 1, 1});
}

}  // namespace dfamin
