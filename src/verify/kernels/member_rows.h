#pragma once

#include <absl/container/flat_hash_map.h>

#include "verify/context.h"
#include "verify/kernels/mapped_rows.h"

namespace dfamin::verify {

/// Compares the rows of output states that have members outside the chunk of their representative.
///
/// Such an output state has a *slot*. The first row that is added stays there, and later ones are compared
/// with it, so the ranks add rows in any order. A rank without access to the slot compares its members with
/// each other, and sends one of them to the owner.
class MemberTable {
 public:
  /// Fails unless `row` equals the words `other`.
  using CompareRows = void (*)(MemberRow row, std::span<const std::uint32_t> other);

  /// Collective. Rows can be added after the next exchange.
  MemberTable(const Context& context, std::span<const StateId> state_map, CompareRows compare_rows);

  /// Adds the rows of `piece` that have a slot.
  void add_output_rows(const OutputPiece& piece);

  /// Requires that each of `members` is outside the chunk of its representative.
  void add_members(std::span<const MemberRow> members);

  /// Collective. Completes the comparisons of all added rows.
  void exchange_members();

 private:
  struct UnsentMember {
    StateId output_state;
    std::uint32_t index;  ///< In `remote_rows_`.
  };

  std::span<std::uint32_t> get_remote_row(std::uint32_t index);
  void add_to_slots(std::span<const MemberRow> rows, std::span<const StateId> slots);
  void add_remote_member(Rank owner, MemberRow member);
  void write_members(std::span<const UnsentMember> members, ByteWriter& writer);
  void read_members(ByteReader& reader);

  const Context& context_;
  CompareRows compare_rows_;
  std::size_t row_size_;
  OutputArray<StateId> slots_;                                  ///< kNoState if the state has none.
  std::shared_ptr<Buffer<std::uint32_t>> table_;                ///< For each slot, its status and a row.
  absl::flat_hash_map<StateId, std::uint32_t> remote_indexes_;  ///< By output state.
  /// In groups of one size, because a growing array would be copied and touch twice the memory.
  std::vector<Buffer<std::uint32_t>> remote_rows_;
  Outbox<UnsentMember> unsent_members_;
  // Scratch memory.
  Buffer<MemberRow> added_rows_;
  Buffer<StateId> added_slots_;
  DenseRows dense_rows_;
  PackedRows packed_rows_;
};

}  // namespace dfamin::verify
