#pragma once

#include "storage/read_task.h"

namespace dfamin::storage {

/// Reads from the cluster, and keeps what the reads of a node learn about its holders. Thread-safe.
class FragmentReader {
 public:
  FragmentReader(const StorageOptions& options, Transport& transport, PlacementTracker& tracker)
      : context_{options, transport, tracker, history_, reconstruction_bytes_, bytes_in_flight_} {}

  std::vector<SharedBytes> read_ranges(Session& session, std::uint64_t job_id,
                                       std::span<const SegmentRange> ranges);

  /// Copies or reconstructs the payload of a data or parity fragment, in ReadMode::kSinglePass.
  SharedBytes recover_fragment(Session& session, const FragmentId& fragment);

 private:
  ReadHistory history_;
  std::atomic<std::uint64_t> reconstruction_bytes_ = 0;
  std::atomic<std::uint64_t> bytes_in_flight_ = 0;
  const ReadContext context_;
};

}  // namespace dfamin::storage
