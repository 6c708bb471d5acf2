#pragma once

#include <functional>
#include <stop_token>

#include "collective/communicator.h"

namespace dfamin {

/// Runs `run_rank` on `rank_count` threads that communicate through memory. If a rank throws, aborts the
/// others and rethrows the first exception. A stop request aborts all ranks.
void run_in_process(Rank rank_count, const std::function<void(Communicator&)>& run_rank,
                    const std::stop_token& stop_token = {});

}  // namespace dfamin
