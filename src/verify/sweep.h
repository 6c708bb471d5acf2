// The one sweep over the rows of the input and the output. It advances through ascending ranges of input
// chunks, which are the same on all ranks. The ranks wait for each other only between ranges, where progress
// can be saved.
#pragma once

#include "verify/chunk_tasks.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Collective: one exchange, and two for each range. Runs the `tasks`, of which those below the saved
/// position of the signatures may have only kDigestPart. Returns the totals of all ranks.
Totals sweep_chunks(const ChunkChecker& checker, std::vector<PieceTask> tasks, std::size_t batch_bytes);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
