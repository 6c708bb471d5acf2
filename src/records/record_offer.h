#pragma once

#include "records/publication_messages.h"
#include "records/record_set.h"

namespace dfamin {

/// An offer takes no further job once it has this size, and neither do the steps of a request.
inline constexpr std::size_t kMaxOfferBytes = std::size_t{4} << 20;

/// Approximates the encoded size.
std::size_t estimate_size(const StoredJob& job);
std::size_t estimate_size(const RecordChange& change);

/// Merges all records of `offer`, and returns the IDs of the jobs that have changed.
std::vector<JobId> merge_offer(const RecordOffer& offer, RecordSet& records, RecordChanges& changes);

}  // namespace dfamin
