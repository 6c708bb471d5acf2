// The calls between the storage services of a cluster. All use the bulk lane.
#pragma once

#include <chrono>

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
/// The request is empty. Reply: one byte if the node has space for the slot of a suspended node, or none.
inline constexpr MethodId kProbeSpace = 106;
/// Request: the digest of a placement log, and an array of FragmentId. Reply: those that the receiver is
/// assigned by that log, and has synced and verified.
inline constexpr MethodId kConfirmFragments = 107;
/// Request: consecutive FragmentId values, whose segments are of failed writes. The reply is empty, and
/// follows the deletion.
inline constexpr MethodId kDiscardSegments = 108;
/// Like kWriteFragment, for consecutive records of one group that no job waits for. The receiver
/// does not count as busy because of them.
inline constexpr MethodId kWriteInBackground = 109;

// The requests of the next three are consecutive FragmentId values.
/// They name segments. Reply: a WideProbeReply.
inline constexpr MethodId kProbeWideCopies = 110;
/// They name segments. Reply: for each wide fragment of those that the receiver has, its ID and its payload.
inline constexpr MethodId kReadWideCopies = 111;
/// They name wide fragments of the receiver, which deletes those of other codes. Fails if it lacks one.
inline constexpr MethodId kPruneWideCopies = 112;
/// WideCopyRequest to WideCopyReply.
inline constexpr MethodId kWriteWideCopies = 113;

}  // namespace dfamin::storage
