// The general form of the steps "split" and "number": one exchange for the keys, and one for the assignments.
// A wide round takes both once per slice (key_routes.h), and holds each key only once.
#pragma once

#include "refine/rounds/round_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Collective. Sends `keys` to the owners of their blocks, and applies the assignments. Delivers `piggyback`.
RoundResult run_exchange_round(const RoundScope& scope, RoundKeys keys, const RoundPlan& plan,
                               Piggyback& piggyback);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
