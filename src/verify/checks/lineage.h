// Lineage: the output states form one tree, and each is born in a later round than its parent.
#pragma once

#include "verify/kernels/splits.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Collective. Checks all but the number of trees, and returns their splits.
Splits check_lineage(const Context& context);

void check_root_count(const Totals& totals);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
