// Reachability: each mapped state but the start has a mapped predecessor of lower search depth, or of lower
// number if no depths are stored.
#pragma once

#include "rows/packed_rows.h"
#include "verify/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// A piece of the input, with the columns of its rows.
struct InputPiece {
  StateId first_state;
  const PackedRows& rows;
  std::span<const StateId> output_states;
  std::span<const SearchDepth> depths;  ///< Empty if none are stored.
};

/// The evidence travels with the requests that look up the state map, so this class answers those too.
class ReachabilityCheck {
 public:
  /// Collective. The arrays are by LocalIndex, and `depths` is empty if none are stored. Restores the saved
  /// progress. Has the lifetime requirements of RankService.
  ReachabilityCheck(const Context& context, Buffer<StateId> state_map, Buffer<SearchDepth> depths);

  // Both require a local `chunk`.
  std::span<const StateId> select_state_map(const Chunk& chunk) const {
    return state_map_.select_chunk(chunk);
  }
  std::span<const SearchDepth> select_depths(const Chunk& chunk) const {
    return depths_ ? depths_->select_chunk(chunk) : std::span<SearchDepth>();
  }

  /// Records the edges of `pieces`. Returns the output state of each of their patch targets. Not collective.
  Buffer<StateId> map_targets(std::span<const InputPiece> pieces) const;

  /// Requires an exchange after the last map_targets of any rank.
  void check_all_proved() const;

  /// Collective. Sets the `unproved_states` and the `unproved_sum` of `saved`.
  void save_unproved_states(SavedInput& saved) const;

 private:
  void find_source_depths(const InputPiece& piece, std::span<SearchDepth> source_depths) const;
  void mark_proved(std::span<const std::uint32_t> indexes, std::span<const SearchDepth> source_depths) const;

  const Shard& shard_;
  InputArray<std::uint8_t> is_unproved_;
  InputArray<StateId> state_map_;
  /// Without stored depths, every target has depth 1, and a source has depth 0 if it precedes its target and
  /// depth 1 if not. A request then carries one bit.
  std::optional<InputArray<SearchDepth>> depths_;
  std::optional<ColumnLookup> lookup_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
