// Some output states are ancestors or targets of a large part of all others, and they lie close together.
// Every batch of every rank looks them up, so their owners would answer many times as much as the other
// ranks.
#pragma once

#include "verify/checks/certificate_format.h"
#include "verify/kernels/hot_parents.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Assigns the lookups of the certificate to the ranks. The hot groups of output states and the first ones
/// are *striped*: short runs of their states go to the ranks in turn. The others stay with their owners in
/// the OutputLayout.
class StripedLayout {
 public:
  /// `hot_groups` are equal on all ranks.
  StripedLayout(const Shard& shard, const OutputLayout& layout, StateGroups hot_groups);

  /// Collective. Returns this rank's `certificate` with copies of its striped states appended.
  LocalCertificate append_stripes(LocalCertificate certificate) const;

  /// The states that this rank answers for, and their indexes in the result of append_stripes.
  std::span<const Chunk> get_ranges() const { return ranges_; }

  OwnerRange find_owner(StateNumber state) const {
    if (groups_.has_state(state)) {
      const StateNumber stripe = state >> stripe_bits_;
      return {static_cast<Rank>(stripe % shard_.rank_count), (stripe + 1) << stripe_bits_};
    }
    const auto [owner, end_state] = layout_.find_owner(state);
    return {owner, std::min(end_state, groups_.get_group_end(state))};
  }

 private:
  /// Returns the local states that are striped, or those that are not.
  std::vector<Chunk> select_local_ranges(bool is_striped) const;
  Outbox<std::uint32_t> copy_local_states(const LocalCertificate& certificate) const;

  const Shard& shard_;
  const OutputLayout& layout_;
  StateGroups groups_;  ///< Those that are striped.
  unsigned stripe_bits_;
  std::vector<Chunk> stripes_;  ///< Of this rank.
  std::vector<Chunk> ranges_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
