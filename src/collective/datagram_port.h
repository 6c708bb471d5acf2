// Unreliable point-to-point messages between ranks, which overlap with collective operations.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "base/buffer.h"

namespace dfamin {

using Rank = std::uint32_t;

/// One rank's endpoint, for use by that rank's thread. A datagram takes one hop, and arrives intact or not at
/// all: a lost connection or a full mailbox drops it, and order is not kept. So an algorithm sends datagrams
/// to act early, and repeats their content in a collective operation.
///
/// Senders limit their datagrams per collective operation. That bounds the send queues, and silences the
/// network when an operation stalls, which is how a broken link is recognized.
class DatagramPort {
 public:
  using Handler = std::function<void(std::span<const Bytes> datagrams)>;

  virtual ~DatagramPort() = default;

  /// Whether several datagrams in sequence take less time than one collective operation. Equal on all ranks.
  virtual bool is_faster_than_collectives() const = 0;

  /// Begins a session, in which this rank calls `handler` while it waits in a collective operation. All ranks
  /// open and close between the same operations, and a datagram is delivered only within its session.
  /// `handler` may send datagrams, and must not start a collective operation.
  virtual void open_session(Handler handler) = 0;
  virtual void close_session() noexcept = 0;

  /// Does not block. Requires an open session.
  virtual void send_datagram(Rank destination, Bytes datagram) = 0;
};

}  // namespace dfamin
