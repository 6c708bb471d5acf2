// Lineage: the output states form one tree, and each is born in a later round than its parent.
#pragma once

#include "verify/kernels/splits.h"

namespace dfamin::verify {

/// Collective. Returns the splits of the tree.
Splits check_lineage(const Context& context);

}  // namespace dfamin::verify
