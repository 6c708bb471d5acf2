#pragma once

#include "refine/hashing/digit_selection.h"
#include "refine/index/edge_index.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The communication of hash rounds. Each rank requests the ranges of its targets once. Both ends of a link
/// then know them in ascending order, so a message is nothing but their digits. The ranks of a node
/// share many targets, so each of them fetches the digits of some owners for all.
///
/// The owners of popular targets would send the same digits to hundreds of ranks. If that makes them the
/// bottleneck, the ranks form groups of about the square root of their number. An owner then sends a digit
/// once to each group, where a *relay* passes it on. That takes a second exchange, but both are balanced and
/// have few messages.
class DigitExchange {
 public:
  /// Cuts the digits that a rank holds into a message for each rank, or in the last hop, for each index.
  struct Hop {
    std::vector<DigitSelection> selections;
    ExchangeOptions options;
  };

  /// Collective.
  DigitExchange(const Shard& shard, std::span<const EdgeIndex> indexes);

  /// Collective. `digits` has the packed digits of the local states. Returns, for each index, the packed
  /// digits of its distinct targets in ascending order. The first exchange is a call of `exchange_messages`,
  /// which replaces the messages by the received ones, and may send others with them.
  std::vector<Bytes> exchange_digits(Bytes digits,
                                     absl::FunctionRef<void(Outbox<std::byte>&)> exchange_messages) const;

 private:
  Communicator& communicator_;
  std::vector<Hop> hops_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
