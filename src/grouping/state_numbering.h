#pragma once

#include "grouping/id_ranges.h"
#include "shardfile/id_index.h"

namespace dfamin::grouping {

/// The state of each ID. A rank's IDs are its *rows*, and have consecutive states.
class StateNumbering {
 public:
  /// Collective. `pieces` are those whose sources this rank owns. Throws InvalidInputError on every rank if
  /// there are too many IDs.
  StateNumbering(const Context& context, const IdRanges& ranges, std::span<const StoredPiece> pieces);

  std::span<const UserId> get_ids() const { return ids_; }
  const IdIndex& get_row_index() const { return index_; }
  StateNumber get_first_state() const { return states_.first; }
  StateNumber get_id_count() const { return states_.total_count; }

  /// Returns whether some source of `piece` may be in `rows`.
  bool may_have_rows(const StoredPiece& piece, StateRange rows) const {
    return rows.row_count > 0 && piece.header.first_source <= ids_[rows.get_end_state() - 1] &&
           piece.header.last_source >= ids_[rows.first_state];
  }

  /// Returns the indexes of those of the ascending `sources` that are in `rows`, which is not empty.
  std::pair<std::size_t, std::size_t> select_sources(std::span<const UserId> sources, StateRange rows) const {
    return {std::ranges::lower_bound(sources, ids_[rows.first_state]) - sources.begin(),
            std::ranges::upper_bound(sources, ids_[rows.get_end_state() - 1]) - sources.begin()};
  }

  /// Collective. Returns the state of each of `ids`, and replaces `summary` by the sum over all ranks.
  Buffer<StateNumber> fetch_states(std::span<const UserId> ids, Summary& summary) const;

  /// Collective. Stores the IDs for as long as the result.
  Dataset store_ids() const;

 private:
  const Context& context_;
  const IdRanges& ranges_;
  Buffer<UserId> ids_;
  NumberRange states_;
  IdIndex index_;
};

/// Throws CorruptDataError for IdIndex::kAbsent.
inline std::uint32_t require_row(std::uint32_t row) {
  if (row == IdIndex::kAbsent) throw CorruptDataError("an ID of a record has no state");
  return row;
}

}  // namespace dfamin::grouping
