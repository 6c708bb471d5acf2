#pragma once

#include <absl/functional/function_ref.h>

namespace dfamin {

/// Polls `condition` briefly, yielding the core between polls. Returns false if the caller should block.
///
/// Waking an idle virtual CPU is expensive, so blocking at once makes short collective operations up to 100
/// times slower. But a yield to a compute-bound thread forfeits a whole time slice: a thread that observes
/// this does not spin for a while. See journal/waiting-for-messages.md.
bool spin_until(absl::FunctionRef<bool()> condition);

}  // namespace dfamin
