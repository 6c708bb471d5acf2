#pragma once

#include <optional>

#include "automaton/renumbering.h"
#include "renumber/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// The automaton on which the engine runs in place of the user's. Its datasets are set on rank 0 only.
struct InternalInput {
  StoredAutomaton automaton;   ///< Has no permuted pieces.
  std::uint64_t checksum = 0;  ///< Its transition checksum.
  /// The user's number of each state. Not set if the numbers are the same.
  std::optional<Dataset> user_states;
};

/// Collective. Stores `input` with its states numbered in the order of choose_order. Without such an order,
/// stores a copy if `is_permuted`, which tells whether `input` has permuted pieces, and otherwise returns
/// nothing.
std::optional<InternalInput> store_internal_input(const Context& context, const StoredAutomaton& input,
                                                  bool is_permuted, RenumberingMode mode);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
