#pragma once

#include <optional>

#include "tests/verify/naive_proof.h"

namespace dfamin {

/// The parts of the proof of minimality.
enum MinimalityCheck : std::uint8_t {
  kDistanceEquation,
  kPathHashEquation,
  kSuccessorPresence,  ///< Where it is violated, the other checks take the value for 0.
  kEqualLabels,
  kEqualTargets,
  kEqualResults,
  kDistinctSignatures,
  kMinimalityCheckCount
};
using ViolationCounts = std::array<std::size_t, kMinimalityCheckCount>;

/// Returns nothing if the lineage, a rule or a record is malformed. Requires valid output targets.
std::optional<ViolationCounts> count_violations(const Proof& proof);

/// The checks of docs/design/verification.md, state by state and without hashes: the oracle for the verifier.
bool is_valid_proof(const Proof& proof);

}  // namespace dfamin
