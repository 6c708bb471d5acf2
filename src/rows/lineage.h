#pragma once

#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The origin of one output state: a record of Quotient::lineage (automaton/certificate.h).
struct Lineage {
  PackedId parent = kNoState;     ///< The output state whose block it split from; kNoState for the root.
  std::uint32_t birth_round = 0;  ///< Ignored for the root, which is older than round 0.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
