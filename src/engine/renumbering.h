// The stage around the refinement and its verifier that makes their cost independent of the state numbering.
#pragma once

#include <absl/functional/function_ref.h>

#include "checkpoint/progress_sink.h"
#include "refine/refine.h"
#include "verify/verify.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Computes and verifies `checkpoint.quotient` for `checkpoint.input`, on a shard of that input.
using Minimizer = absl::FunctionRef<VerifiedResult(const Shard&)>;

/// Collective. Continues from any RenumberingStage, and calls `minimize` on the user's input or on an
/// internal one. Afterwards the output and the state map of `checkpoint` are verified, and in the user's
/// numbering. The decision may load the user's input into `cache`.
VerifiedResult minimize_with_renumbering(const Shard& shard, Checkpoint& checkpoint,
                                         const RefineOptions& options, ProgressSink& sink, ShardCache& cache,
                                         Minimizer minimize);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
