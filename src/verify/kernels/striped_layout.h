// The first output states have the largest blocks and the oldest ancestors, so every batch of every rank looks
// them up. Their few owners would answer many times as much as others, and all ranks would wait for them.
#pragma once

#include "verify/checks/certificate_format.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Assigns the lookups of the certificate to the ranks. The first output states are *striped*: short runs of
/// them go to the ranks in turn. The others stay with their owners in the OutputLayout.
class StripedLayout {
 public:
  StripedLayout(const Shard& shard, const OutputLayout& layout);

  /// Of this rank.
  std::size_t get_striped_count() const { return striped_count_; }

  /// Collective. Returns this rank's `certificate` with copies of its striped states appended.
  LocalCertificate append_stripes(LocalCertificate certificate) const;

  /// The states that this rank answers for, and their indexes in the result of append_stripes.
  std::span<const Chunk> get_ranges() const { return ranges_; }

  OwnerRange find_owner(StateNumber state) const {
    if (state >= end_state_) return layout_.find_owner(state);
    const StateNumber stripe = state >> stripe_bits_;
    return {static_cast<Rank>(stripe % shard_.rank_count), (stripe + 1) << stripe_bits_};
  }

 private:
  Outbox<std::uint32_t> copy_own_states(const LocalCertificate& certificate) const;

  const Shard& shard_;
  const OutputLayout& layout_;
  unsigned stripe_bits_;
  StateNumber end_state_;  ///< Of the striped states.
  std::size_t striped_count_ = 0;
  std::vector<Chunk> ranges_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
