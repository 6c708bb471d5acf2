// Lets a check throw on one rank, at any point between two collective operations.
#pragma once

#include <fmt/core.h>

#include <functional>

#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

template <typename... Arguments>
[[noreturn, gnu::cold, gnu::noinline]] void fail_check(fmt::format_string<Arguments...> format,
                                                       Arguments... arguments) {
  throw VerificationError(fmt::format(format, std::move(arguments)...));
}

/// For a rank that finds a service missing. The rank whose failure has destroyed it supplies the message.
[[noreturn]] inline void fail_after_other_rank() { throw VerificationError(""); }

/// Collective. Calls `run_checks` with a shard whose communicator reserves the last two counters of each
/// Summary. If it throws VerificationError or a decoding error on any rank, every rank throws
/// VerificationError with the message of the lowest such rank.
void run_with_failure_propagation(const Shard& shard, const std::function<void(const Shard&)>& run_checks);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
