#pragma once

#include "automaton/dataset.h"
#include "shard/rank_environment.h"

namespace dfamin {

/// Collective. Divides rank 0's `dataset` among the ranks by bytes, and returns the segments of this one.
Buffer<DatasetSegment> assign_segments(const RankEnvironment& environment, const Dataset& dataset);

/// Collective. Each rank reads its assigned segments whole, as the
/// step `step_name`, and passes their pieces to `visit`.
void scan_segments(const RankEnvironment& environment, const Dataset& dataset, std::string_view step_name,
                   std::uint64_t batch_bytes, const std::function<void(const Piece&)>& visit);

}  // namespace dfamin
