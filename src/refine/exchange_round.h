// The general form of a round: three exchanges, for changes, keys and assignments.
#pragma once

#include "refine/round_state.h"

namespace dfamin {

/// Collective. Sends `state.changes` to their subscribers, which add them to their fingerprints, and
/// `state.holdings` to the owners of the new blocks.
void propagate_changes(RoundState& state);

class ExchangeRound {
 public:
  explicit ExchangeRound(RoundState& state) : state_(state) {}

  /// Collective. Sends the round's keys to the owners of their blocks, and applies the assignments.
  ///
  /// When heavy blocks have many keys, their fingerprint range is divided among all ranks. Those send tallies
  /// to the owners and receive verdicts, which takes two more exchanges and does not change the numbers.
  RoundTotals split_blocks(RoundFlags flags);

 private:
  struct KeyRoute {
    CompactRank owner;
    CompactRank receiver;
    std::uint32_t index;  ///< In the message to `receiver`.
  };

  std::vector<Buffer<Key>> exchange_keys();
  Numbering number_spread_parts(std::span<const Tally> tallies);
  Numbering number_owned_parts(std::span<const Tally> tallies);
  void apply_assignments(std::span<const Buffer<Assignment>> assignments,
                         std::span<const BlockId> first_blocks);
  void announce_blocks(const Numbering& numbering, std::span<const BlockId> first_blocks);

  RoundState& state_;
  bool is_spread_ = false;       ///< In this round.
  bool expects_spread_ = false;  ///< In the next round.
  Buffer<KeyRoute> key_routes_;
  Buffer<std::uint32_t> key_counts_;  ///< By receiver.
};

}  // namespace dfamin
