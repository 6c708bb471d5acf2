#pragma once

#include "refine/certificate/certificate_recorder.h"
#include "refine/closure/regions.h"
#include "refine/sweep_states.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. The closure of a sweep round, whose sources are the blocks that the last round created. Sets
/// `states.values` and kHasRisen, and gives `recorder` the round's records. Returns the number of local
/// states whose values rose.
LocalCount run_closure_step(Regions& regions, SweepStates& states, CertificateRecorder& recorder);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
