#pragma once

#include <absl/container/flat_hash_map.h>

#include "automaton/packed_rows.h"
#include "verify/context.h"

namespace dfamin::verify {

struct RowView {
  RowView(const DenseRows& rows, std::size_t row) : label(rows.labels[row]), targets(rows.get_row(row)) {}

  Label label;
  std::span<const StateId> targets;
};

/// Each row is that of `output_state`, or that of one of its members with the targets mapped.
void check_equal_rows(StateId output_state, RowView left, RowView right);

/// Checks the members that are not in the chunk of their representative. The owner of an output state with
/// such members keeps its row. Every other rank compares its members with each other, and sends
/// one of them to the owner.
class SharedRows {
 public:
  /// Collective.
  SharedRows(const Context& context, std::span<const StateId> state_map);

  /// Whether any of the local output states of `range` has a member in another chunk.
  bool has_shared_row(const Chunk& range) const;

  /// Keeps the shared ones among `rows`, the output rows of `range`.
  void keep_rows(const Chunk& range, const DenseRows& rows);

  /// Adds the `rows`, whose targets are mapped, for which the element of `output_states` is below
  /// `end_state`. Requires that the rows of the local ones among those output states are kept.
  void add_members(const DenseRows& rows, std::span<const StateId> output_states, StateId end_state);

  /// Collective. Completes the checks of all added members. Requires that their output rows are kept.
  void exchange_members();

 private:
  struct UnsentMember {
    StateId output_state;
    std::uint32_t row;
  };

  struct LocalMember {
    StateId output_state;
    std::uint32_t row;
    StateId kept_row;
  };

  void check_local_members(const DenseRows& rows);
  void add_remote_member(Rank owner, StateId output_state, const DenseRows& rows, std::uint32_t row);
  void write_members(std::span<const UnsentMember> members, ByteWriter& writer);
  void check_received_members(ByteReader& reader);

  const Shard& shard_;
  const Numbering& numbering_;
  Buffer<StateId> kept_indexes_;  ///< For each local output state, its row in `kept_rows_`, or kNoState.
  DenseRows kept_rows_;
  absl::flat_hash_map<StateId, std::uint32_t> member_indexes_;  ///< From output state to member row.
  DenseRows member_rows_;
  Outbox<UnsentMember> unsent_members_;
  // Scratch memory.
  Buffer<LocalMember> local_members_;
  DenseRows message_rows_;
  PackedRows packed_rows_;
};

}  // namespace dfamin::verify
