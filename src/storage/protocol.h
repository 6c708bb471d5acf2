// The calls between the storage services of a cluster. All use the bulk lane.
#pragma once

#include <chrono>
#include <string_view>

#include "base/clock.h"
#include "net/transport.h"

namespace dfamin::storage {

/// At 40 MB/s, a node's share of the network. A hedge starts only after the wait has cost as much as it will.
constexpr Clock::duration estimate_transfer_time(std::uint64_t size) {
  return std::chrono::nanoseconds(25 * size);
}

enum class WriteRefusal : std::uint8_t {
  kQueueFull,     ///< The disk makes progress, so the record may be sent again.
  kGroupDeleted,  ///< Final.
};

/// Part of the error of a kWriteFragment that does not fit.
inline constexpr std::string_view kDiskFullMessage = "disk is full";

/// Request: one fragment record. Reply: empty once the record is durable, or a WriteRefusal.
inline constexpr MethodId kWriteFragment = 100;
/// Request: consecutive FragmentRange values. Reply: for each, the byte 1 and the range, or the byte 0.
inline constexpr MethodId kReadFragments = 101;
/// See Inventory.
inline constexpr MethodId kCompareInventory = 102;
/// Tells the receiver that it has missed a write. Request and reply are empty.
inline constexpr MethodId kRequestRepair = 103;
/// Request: consecutive FragmentId values. Reply: a FragmentPresence for each.
inline constexpr MethodId kProbeFragments = 104;

/// Request: see LiveSegments. The reply is empty, and precedes the deletion.
inline constexpr MethodId kRetainSegments = 105;

}  // namespace dfamin::storage
