// The general form of a round: one exchange for the keys, and one for the assignments.
#pragma once

#include "refine/rounds/change_forwarder.h"
#include "refine/rounds/round_log.h"

namespace dfamin {

class ExchangeRound {
 public:
  explicit ExchangeRound(RoundState& state) : state_(state), forwarder_(state) {}

  /// Whether the next round can deliver `state.holdings` with its keys. Equal on all ranks.
  bool can_carry_holdings() const { return forwarder_.is_profitable() && !expects_spread_; }

  /// Collective. Sends the round's keys to the owners of their blocks, and applies the assignments. A small
  /// round also forwards its changes (change_forwarder.h). Several ranks deliver `log_messages`, unless null.
  ///
  /// When heavy blocks have many keys, their fingerprint range is divided among all ranks. Those send tallies
  /// to the owners and receive verdicts, which takes two more exchanges and does not change the numbers.
  RoundTotals split_blocks(RoundFlags flags, LogMessages* log_messages);

 private:
  RoundTotals split_locally(RoundFlags flags);
  std::uint32_t count_heavy_keys();
  void route_keys();
  Outbox<Key> distribute_keys() const;
  std::vector<Buffer<Key>> exchange_keys();
  Numbering number_spread_parts(std::span<const Tally> tallies);
  Numbering number_owned_parts(std::span<const Tally> tallies);
  void append_remainder_moves(const Numbering& numbering, std::span<Buffer<Assignment>> messages) const;
  void apply_remainder_moves(std::span<const Buffer<Assignment>> messages,
                             std::span<const std::uint32_t> first_indexes,
                             std::span<const BlockId> first_blocks);
  void apply_assignments(std::span<const Buffer<Assignment>> assignments,
                         std::span<const BlockId> first_blocks);
  void add_forwarded_changes(std::span<const Buffer<Change>> messages, std::span<const BlockId> first_blocks);
  void announce_blocks(const Numbering& numbering, std::span<const BlockId> first_blocks);

  RoundState& state_;
  ChangeForwarder forwarder_;
  bool is_forwarding_ = false;   ///< In this round.
  bool is_spread_ = false;       ///< In this round.
  bool expects_spread_ = false;  ///< In the next round.
  Buffer<KeyRoute> key_routes_;
  Buffer<std::uint32_t> key_counts_;              ///< By receiver.
  std::vector<Buffer<ForwardRequest>> requests_;  ///< By source.
};

}  // namespace dfamin
