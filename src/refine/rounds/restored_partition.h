// Rebuilds what the rounds keep beside the block of each state: at the start of an epoch, and when index
// rounds take over from sweep rounds. Each function is collective, and exchanges in batches.
#pragma once

#include "refine/context.h"
#include "refine/partition.h"
#include "refine/split/block_table.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

using GetStateValue = absl::FunctionRef<StateId(LocalIndex)>;
using StateValueVisitor = absl::FunctionRef<void(LocalIndex, StateId)>;

/// Enters the blocks of `partition` in the empty `block_table`.
void fill_block_table(const RefineContext& context, const Partition& partition,
                      GetStateValue get_weighted_size, BlockTable& block_table);

/// Calls `visit(index, child_index)` for the states that the last round renumbered, in ascending order.
void find_child_indexes(const RefineContext& context, const Partition& partition, StateValueVisitor visit);

/// Calls `visit(index, minimum)` for the same states, with the least value of the members of their block.
void find_new_block_minimums(const RefineContext& context, const Partition& partition,
                             GetStateValue get_value, StateValueVisitor visit);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
