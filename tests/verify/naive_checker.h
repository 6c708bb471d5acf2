#pragma once

#include "tests/verify/naive_proof.h"

namespace dfamin {

/// The checks of docs/verification.md, state by state and without hashes: the oracle for the verifier.
bool is_valid_proof(const Proof& proof);

}  // namespace dfamin
