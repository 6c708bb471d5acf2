// Proves that the user's input and result are the internal ones in another numbering. Uses nothing of
// renumber/, and trusts no permutation. docs/reference/numbering.md has the checks, proof and error bound.
#pragma once

#include "automaton/renumbering.h"
#include "verify/verify.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The datasets are meaningful on rank 0 only. All other fields are equal on all ranks.
struct RenumberingTask {
  const Renumbering& renumbering;
  const StoredAutomaton& internal_input;
  std::size_t batch_state_count;  ///< A rank looks up at most this many states at once.
};

// Both functions are collective, and throw VerificationError on every rank if any check fails. `shard` has
// the shape of the user's input. The internal datasets must have the Renumbering::internal_digests.

/// For RenumberingStage::kCopied: checks that both inputs are the same automaton. Returns the
/// VerifiedResult::input_digest of the user's.
std::uint64_t verify_copy(const Shard& shard, const RenumberingTask& task);

/// For RenumberingStage::kRestored: checks that `output` and `state_map` are the result of the user's input,
/// given that verify_quotient has accepted the internal result.
VerifiedResult verify_renumbering(const Shard& shard, const RenumberingTask& task,
                                  const StoredAutomaton& output, const Dataset& state_map);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
