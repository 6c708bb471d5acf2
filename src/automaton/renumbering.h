// If the user's numbering scatters similar rows, the engine minimizes an *internal* automaton: the same one
// in a better numbering. See docs/reference/numbering.md.
#pragma once

#include "automaton/dataset.h"
#include "automaton/verified_digests.h"

namespace dfamin {

/// Smaller automata are never sorted. Their per-state arrays mostly fit the caches, so they gain too little.
inline constexpr StateNumber kMinSortedStateCount = 1U << 22;

enum class RenumberingMode : std::uint8_t { kAutomatic, kAlways, kNever };

enum class RenumberingStage : std::uint32_t {
  kUndecided,
  kSkipped,   ///< The engine reads the user's stored input.
  kCopied,    ///< The engine reads a copy in the same numbering, because the stored pieces are permuted.
  kSorted,    ///< The engine reads the internal automaton.
  kVerified,  ///< The internal result has passed verification.
  kRestored,  ///< The result is stored in the user's numbering too.
};

/// The durable state of the renumbering. The verifier trusts only the user's input and its checksum.
struct Renumbering {
  /// Whether the engine's result has yet to be translated to the user's numbering.
  bool is_result_internal() const {
    return stage == RenumberingStage::kSorted || stage == RenumberingStage::kVerified;
  }

  RenumberingStage stage = RenumberingStage::kUndecided;

  // From kCopied on. The input of the checkpoint is then the internal one.
  StoredAutomaton user_input;
  std::uint64_t user_input_checksum = 0;
  Dataset user_states;  ///< The user's number of each internal input state. Empty in kCopied.
  /// From kVerified on, and at the end of kCopied: what verify_quotient has accepted.
  QuotientDigests internal_digests;

  // In kRestored. The output and the state map of the checkpoint are then the user's.
  StoredAutomaton internal_output;
  Dataset internal_state_map;
  Dataset user_output_states;  ///< The user's number of each internal output state.
};

}  // namespace dfamin
