#pragma once

#include "grouping/piece_store.h"

namespace dfamin::grouping {

/// Gives each rank a range of IDs. The ranges ascend with the rank, and may be empty.
class IdRanges {
 public:
  /// Collective. Balances the weights of the `pieces` of all ranks.
  IdRanges(const Context& context, std::span<const RemotePiece> pieces);

  Rank find_owner(UserId id) const {
    return static_cast<Rank>(std::ranges::upper_bound(splitters_, id) - splitters_.begin());
  }

  /// Calls `visit(rank, first_index, end_index)` for each owner of some of the ascending `ids`.
  void visit_owners(std::span<const UserId> ids, const auto& visit) const {
    for (std::size_t first = 0, end = 0; first < ids.size(); first = end) {
      const Rank rank = find_owner(ids[first]);
      end = rank == splitters_.size() ? ids.size()
                                      : std::ranges::lower_bound(ids, splitters_[rank]) - ids.begin();
      visit(rank, first, end);
    }
  }

  /// Requires ascending `ids`.
  Outbox<UserId> split_ids(std::span<const UserId> ids) const;

 private:
  Buffer<UserId> splitters_;  ///< The first ID of each rank but 0.
};

}  // namespace dfamin::grouping
