// Numbering: every output state has a member, the representatives ascend, and m(start) is the output's start.
#pragma once

#include "verify/kernels/output_layout.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Collective. `state_map` is indexed by LocalIndex.
OutputLayout check_numbering(const Shard& shard, const Shape& output_shape,
                             std::span<const StateId> state_map);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
