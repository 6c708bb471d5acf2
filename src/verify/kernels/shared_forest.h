#pragma once

#include "verify/kernels/ancestor_forest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Collective. If the ranks share arrays and have the memory, moves `certificate` into one forest whose node
/// indexes are the output states, and checks its lineage. Otherwise returns null. Other ranks' marks may be
/// read after the next exchange.
std::shared_ptr<const AncestorForest> build_shared_forest(const Context& context,
                                                          LocalCertificate& certificate);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
