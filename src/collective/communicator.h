// Collective operations among the ranks of a job. A rank is one thread, and a node runs one rank per core.
// All ranks call the same operations in the same order. Every operation throws AbortedError once the group
// is aborted.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "collective/handler_table.h"

namespace dfamin {

using Rank = std::uint32_t;

/// Counters that an exchange delivers from every rank to every rank. Zero and small values cost least.
using Summary = std::array<std::uint64_t, 4>;

struct ExchangeOptions {
  Summary summary{};
  /// The caller expects a few KiB from all ranks together. Affects only the route. Equal on all ranks.
  bool is_sparse = false;
  /// Only the ranks of Communicator::get_node_ranks take part, and nothing crosses the network.
  bool is_node_local = false;
  /// For all ranks. It reaches each node once, where a message to each rank would travel many times.
  ByteSpan announcement;
};

struct RankRange {
  Rank first = 0;
  Rank count = 0;
};

template <typename Record>
struct Delivery {
  std::vector<Buffer<Record>> messages;  ///< Indexed by source rank.
  std::vector<Summary> summaries;        ///< Indexed by source rank.
  std::vector<Bytes> announcements;      ///< Indexed by source rank.
};

/// Receives the memory of every rank, indexed by rank.
using SharedMemoryVisitor = absl::FunctionRef<void(std::span<const ByteSpan>)>;

/// See Communicator::announce_calls.
using CallAnnouncement = std::shared_ptr<const void>;

class Communicator {
 public:
  virtual ~Communicator() = default;

  virtual Rank get_rank() const = 0;
  virtual Rank get_rank_count() const = 0;

  /// The ranks that share a network link with this one, itself included.
  virtual RankRange get_node_ranks() const { return {get_rank(), 1}; }

  /// Sends `messages[r]`, which may be empty, to each rank r. Also a barrier. If `word_count` is not 0, each
  /// message is an array of records of that many 32-bit words, and crosses the network in the form of
  /// encode_records; a rank that neither sends nor reads a message may pass 0. Callers bound their memory by
  /// exchanging in batches.
  virtual Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                             const ExchangeOptions& options) = 0;

  /// Returns all messages, indexed by source, on rank 0, and nothing on other ranks. Travels up a tree.
  virtual std::vector<Bytes> gather_bytes(Bytes message) = 0;

  /// Returns the `message` of rank 0 on every rank. Travels down a tree.
  virtual Bytes broadcast_bytes(Bytes message) = 0;

  /// Whether all ranks share an address space. Not collective, and equal on all ranks.
  virtual bool has_shared_memory() const = 0;

  /// Lets the ranks read each other's `memory` in place. Requires has_shared_memory(). Calls `visit`, and
  /// neither returns nor throws until that call has ended on every rank. `visit` must not call a collective
  /// operation.
  virtual void visit_shared_memory(ByteSpan memory, SharedMemoryVisitor visit) = 0;

  // The functions below are not collective, and are thread-safe. RankService is their interface.

  virtual HandlerTable& get_handlers() = 0;

  /// Passes each non-empty `requests[r]` to the handler of `service` on rank r, and returns the replies by
  /// rank. Returns nothing if one of those ranks has no such handler. Rethrows a handler's CorruptDataError.
  virtual std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests) = 0;

  /// While the result exists, some thread is about to call call_ranks, once or repeatedly. The other calls of
  /// this node then wait for its next call, to share their messages with it. The wait is bounded, so an
  /// announcement affects only the speed.
  virtual CallAnnouncement announce_calls() { return nullptr; }
};

}  // namespace dfamin
