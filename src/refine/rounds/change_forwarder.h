// Saves the third exchange of a small round. A key travels with its states and their subscribers, so the
// owner of the block sends the changes to the subscribers while it returns the assignments.
#pragma once

#include "refine/rounds/round_state.h"

namespace dfamin {

/// Where a key was sent.
struct KeyRoute {
  CompactRank owner;
  CompactRank receiver;
  std::uint32_t index;  ///< In the message to `receiver`.
};

/// If the key `key_index` of the same message gets a new block, `subscriber` needs the change of `state`.
struct ForwardRequest {
  std::uint32_t key_index;
  StateId state;
  Rank subscriber;
};

/// Decides when to forward. Hot targets and keys with many members make many requests, so a rank withholds
/// its requests if there are too many in all or for one owner, and then sends its changes itself.
class ChangeForwarder {
 public:
  explicit ChangeForwarder(const RoundState& state);

  /// Whether the last round predicts that forwarding pays in this one. Equal on all ranks.
  bool is_profitable() const { return is_profitable_; }

  /// Called once per round, before the members below. `routes` is indexed like the round's keys.
  void count_requests(std::span<const KeyRoute> routes);

  /// The most requests that this rank has for one owner, or a prohibitive value.
  std::uint32_t get_load() const { return load_; }
  bool is_withholding() const { return is_withholding_; }

  /// Returns the requests by owner, or none if this rank withholds them.
  Outbox<ForwardRequest> list_requests(std::span<const KeyRoute> routes) const;

  /// `total_load` is the sum of get_load over all ranks, which bounds the requests that an owner receives.
  void predict_next_round(std::uint64_t total_load);

 private:
  template <typename Visit>
  void for_each_touched_state(Visit visit) const;

  const RoundState& state_;
  std::uint32_t request_limit_;
  std::uint32_t load_ = 0;
  bool is_withholding_ = true;
  bool is_profitable_ = false;
};

/// Returns the requested changes by subscriber. Their blocks are offsets among this owner's new blocks. Both
/// parameters are indexed by source rank.
Outbox<Change> forward_changes(std::span<const Buffer<ForwardRequest>> requests,
                               std::span<const Buffer<Assignment>> assignments);

}  // namespace dfamin
