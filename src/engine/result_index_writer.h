#pragma once

#include "engine/result_index.h"
#include "shard/rank_environment.h"

namespace dfamin {

/// Collective. Stores an index of the pieces of all ranks for each of `datasets`, and returns those on rank
/// 0.
std::vector<Dataset> write_result_indexes(const RankEnvironment& environment,
                                          std::span<const VerifiedDataset> datasets);

}  // namespace dfamin
