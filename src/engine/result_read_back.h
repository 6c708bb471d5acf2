// Reads from storage all that a download will need, and compares it with what the verifier has accepted.
#pragma once

#include "engine/result_index.h"
#include "shard/rank_environment.h"

namespace dfamin {

/// Reads `ranges` in about `batch_bytes` of memory. The store checks their bytes. Not collective.
void read_back_ranges(SegmentStore& store, std::vector<SegmentRange> ranges, std::size_t batch_bytes);

/// Collective. Reads the pieces of `datasets`, and on rank 0 their `indexes`. Throws the errors of the store.
/// Rank 0 throws CorruptDataError unless each index lists exactly those pieces, without a gap, and
/// VerificationError unless they have the digest of their dataset.
void read_back_result(const RankEnvironment& environment, std::span<const VerifiedDataset> datasets,
                      std::span<const Dataset* const> indexes, std::size_t batch_bytes);

}  // namespace dfamin
