// Verified minimization in the calling process.
#pragma once

#include <functional>
#include <stop_token>
#include <string_view>

#include "dfamin/table.h"

#pragma GCC visibility push(default)
namespace dfamin {
inline namespace abi1 {

/// The entry of a state map for a state that no word leads to.
inline constexpr std::uint32_t kUnreachableState = 0xFFFFFFFF;

struct MinimizeProgress {
  std::string_view phase;         ///< As in the status of a job, such as "rounds". It stays valid.
  std::uint32_t round = 0;        ///< The number of finished rounds.
  std::uint64_t block_count = 0;  ///< A lower bound for the state count of the result.
};

struct MinimizeSettings {
  unsigned thread_count = 0;  ///< The maximum; 0 means one per available core.
  bool needs_state_map = false;
  /// Called on the calling thread, at least once per phase and round. Its exceptions end the minimization and
  /// reach the caller.
  std::function<void(const MinimizeProgress&)> report_progress;
  /// Any thread may request a stop, which causes CancelledError.
  std::stop_token stop_token;
};

struct MinimizeResult {
  /// Has no unreachable state. Its states are numbered in order of their smallest reachable input state.
  Table table;
  std::uint64_t digest = 0;
  /// With `needs_state_map`: the output state of each input state, or kUnreachableState.
  std::vector<std::uint32_t> state_map;
};

/// Returns the minimal automaton of `input` after an independent verifier has accepted it. Throws InputError,
/// CancelledError or std::bad_alloc, and std::runtime_error if verification fails 7 times. No thread outlives
/// the call, and calls may run concurrently.
MinimizeResult minimize_table(const Table& input, const MinimizeSettings& settings = {});

}  // namespace abi1
}  // namespace dfamin
#pragma GCC visibility pop
