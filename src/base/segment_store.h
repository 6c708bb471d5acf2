// The engine's view of storage: immutable segments, in memory or erasure-coded over a cluster.
#pragma once

#include <array>
#include <cstdint>
#include <future>
#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"

namespace dfamin {

/// Everything that is needed to read a segment.
struct SegmentRef {
  std::array<std::uint64_t, 3> locator{};  ///< Meaningful only to the store that returned it.
  std::uint64_t size = 0;

  bool operator==(const SegmentRef&) const = default;
};

struct SegmentRange {
  SegmentRef segment;
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

/// Immutable bytes that stay valid while `owner` is held.
struct SharedBytes {
  std::shared_ptr<const void> owner;
  ByteSpan bytes;
};

inline SharedBytes share_bytes(Bytes bytes) {
  const auto owner = std::make_shared<const Bytes>(std::move(bytes));
  return {owner, *owner};
}

/// Decides when a segment is deleted. Also deleted is whatever an ended epoch wrote and no checkpoint names.
enum class Retention : std::uint8_t {
  kInput,       ///< Uploaded rows.
  kScratch,     ///< Logs and certificates, needed until the job ends.
  kResult,      ///< Output rows and the state map, needed until the job is deleted.
  kSave,        ///< The saved progress of a long step, needed until a later save is committed.
  kCheckpoint,  ///< The slices of a checkpoint, needed until a later one is committed.
};

/// The segments of one job. Thread-safe. Operations throw UnavailableError or AbortedError.
class SegmentStore {
 public:
  virtual ~SegmentStore() = default;

  /// Starts a write. The future is ready when the segment is durable, and its destructor does not block.
  /// Blocks while too many bytes are in flight.
  virtual std::future<SegmentRef> put_segment(Bytes content, Retention retention) = 0;

  /// Reads all `ranges` concurrently, and returns their checked bytes in the same order.
  virtual std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) = 0;

  /// Whether stored bytes cross a network, so that compressing them is worth the processor time.
  virtual bool is_remote() const = 0;
};

}  // namespace dfamin
