#pragma once

#include "automaton/dataset.h"
#include "collective/collectives.h"
#include "shard/rank_environment.h"
#include "shardfile/shard_file.h"

namespace dfamin::grouping {

/// One rank's part in the grouping. Of the placement, it uses only the shares.
struct Context : RankEnvironment {
  ShardShape shape;
  std::uint64_t batch_bytes = 0;
  Rank rank = communicator.get_rank();
  Rank rank_count = communicator.get_rank_count();
};

/// The numbers that the ranks give to their items in rank order.
struct NumberRange {
  std::uint64_t first = 0;        ///< Of this rank.
  std::uint64_t total_count = 0;  ///< Of all ranks.
};

/// Collective.
inline NumberRange allocate_numbers(const Context& context, std::uint64_t count) {
  const std::vector<Summary> counts = exchange_summaries(context.communicator, {count});
  return {sum_summaries(std::span(counts).first(context.rank), 0), sum_summaries(counts, 0)};
}

/// Returns the index, in a sorted sample of `sample_size` items, of the first item of `rank`.
inline std::size_t get_splitter_index(const Context& context, Rank rank, std::size_t sample_size) {
  return context.placement.get_shares().get_first_value(rank, 32) * sample_size >> 32;
}

/// Collective. Returns the `segments` of all ranks on rank 0.
inline Dataset gather_segments(const Context& context, const Dataset& segments) {
  const Buffer<DatasetSegment> gathered = gather_records<DatasetSegment>(context.communicator, segments);
  return {gathered.begin(), gathered.end()};
}

}  // namespace dfamin::grouping
