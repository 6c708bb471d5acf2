// Fetches many fragment ranges at once: batches them by holder, bounds the calls in flight, and hedges.
#pragma once

#include <span>
#include <vector>

#include "storage/fragment_record.h"
#include "storage/placement_tracker.h"
#include "storage/read_history.h"
#include "storage/session.h"

namespace dfamin::storage {

/// The size at which a call is full, and the limit of one range.
inline constexpr std::uint64_t kReadBatchSize = 1 << 20;

/// Every healthy holder has replied, and their fragments do not suffice.
class InsufficientFragmentsError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

enum class ReadMode {
  kPersistent,  ///< Tries every holder repeatedly, until nothing has arrived for the operation timeout.
  kSinglePass,  ///< Tries each healthy holder once. May throw InsufficientFragmentsError.
};

struct ReadContext {
  const StorageOptions& options;
  Transport& transport;
  PlacementTracker& tracker;
  ReadHistory& history;
  std::atomic<std::uint64_t>& reconstruction_bytes;  ///< Of all reads of the node.
  std::atomic<std::uint64_t>& bytes_in_flight;       ///< Likewise.
};

/// Returns the bytes of `ranges` in the same order. Decodes on the calling thread.
std::vector<SharedBytes> read_fragment_ranges(const ReadContext& context, Session& session,
                                              std::span<const FragmentRange> ranges, ReadMode mode);

}  // namespace dfamin::storage
