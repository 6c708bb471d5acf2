#pragma once

#include "tests/verify/naive_proof.h"

namespace dfamin {

/// Applies one random fault to a valid `proof`, and returns its name. The result may still be valid.
std::string_view mutate_proof(Proof& proof, std::mt19937& random);

}  // namespace dfamin
