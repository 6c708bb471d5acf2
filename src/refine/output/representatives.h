// The *representative* of a block is its smallest member.
#pragma once

#include "refine/bitmap.h"
#include "refine/output/block_keys.h"
#include "refine/output/block_owners.h"
#include "refine/output/chunk_table.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective: two exchanges. `members` ascend, and have all local members of some blocks of `owners`. Sets
/// the bit of the representative of each such block.
void mark_representatives(const Shard& shard, const ChunkTable& chunk_table, const BlockOwners& owners,
                          std::span<const BlockKey> members, Bitmap& is_representative);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
