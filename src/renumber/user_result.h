#pragma once

#include "automaton/renumbering.h"
#include "renumber/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber {

/// The result in the user's numbering. Its datasets are set on rank 0 only.
struct UserResult {
  StoredAutomaton output;  ///< Has permuted pieces within windows (automaton/output_windows.h).
  Dataset state_map;
  Dataset
      user_output_states;  ///< The user's number of each state of the internal output, in the same pieces.
};

/// Collective. Translates the verified `internal_output` and `internal_state_map` of an InternalInput that
/// has the column `user_states`. UserResult::user_output_states becomes a result of `internal_store`.
UserResult store_user_result(const Context& context, const Dataset& user_states,
                             const StoredAutomaton& internal_output, const Dataset& internal_state_map,
                             SegmentStore& internal_store);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::renumber
