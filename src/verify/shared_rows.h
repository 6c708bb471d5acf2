#pragma once

#include <absl/container/flat_hash_map.h>

#include "verify/mapped_rows.h"
#include "verify/row_table.h"

namespace dfamin::verify {

/// Checks the members that are not in the chunk of their representative. An output state with such members
/// has a slot in a RowTable. A rank without access to that slot compares its members with each other, and
/// sends one of them to the owner.
class SharedRows {
 public:
  /// Collective. Rows can be added after the next exchange.
  SharedRows(const Context& context, std::span<const StateId> state_map);

  /// Whether any of the local output states of `range` has a member in another chunk.
  bool has_shared_row(const Chunk& range) const;

  /// Adds the shared ones among `rows`, the output rows of `range`.
  void add_output_rows(const Chunk& range, const OutputPiece& rows);

  /// Adds the `rows`, whose targets are mapped, for which the element of `output_states` is below
  /// `end_state`.
  void add_members(const DenseRows& rows, std::span<const StateId> output_states, StateId end_state);

  /// Collective. Completes the checks of all added members whose output rows have been added.
  void exchange_members();

 private:
  struct UnsentMember {
    StateId output_state;
    std::uint32_t row;
  };

  void mark_shared_states(std::span<const StateId> output_states);
  void add_remote_member(Rank owner, StateId output_state, const DenseRows& rows, std::uint32_t row);
  void write_members(std::span<const UnsentMember> members, ByteWriter& writer);
  void check_received_members(ByteReader& reader);

  const Context& context_;
  const Shard& shard_;
  const Numbering& numbering_;
  StateArray<StateId> slots_;  ///< For each output state, its slot in `table_`, or kNoState.
  RowTable table_;
  absl::flat_hash_map<StateId, std::uint32_t> member_indexes_;  ///< From output state to member row.
  DenseRows member_rows_;
  Outbox<UnsentMember> unsent_members_;
  // Scratch memory.
  Buffer<RowTable::Addition> additions_;
  DenseRows message_rows_;
  PackedRows packed_rows_;
};

}  // namespace dfamin::verify
