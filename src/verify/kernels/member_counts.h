#pragma once

#include "verify/context.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Collective. Returns for each local output state the number of its *distant* members: those outside the
/// chunk of its representative.
Buffer<StateId> count_distant_members(const Context& context, std::span<const StateId> state_map);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
