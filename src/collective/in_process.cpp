#include "collective/in_process.h"

#include <exception>
#include <mutex>
#include <stdexcept>
#include <thread>

#include "collective/local_communicator.h"

namespace dfamin {

void run_in_process(Rank rank_count, const std::function<void(Communicator&)>& run_rank,
                    const std::stop_token& stop_token) {
  if (rank_count == 0) throw std::invalid_argument("rank_count is 0, expected at least 1");
  LocalRanks ranks(/*first_rank=*/0, rank_count, rank_count);
  const std::stop_callback abort_on_stop(stop_token, [&] { ranks.barrier.abort("a stop was requested"); });
  std::once_flag failure_once;
  std::exception_ptr first_exception;
  const auto record_failure = [&] {
    std::call_once(failure_once, [&] { first_exception = std::current_exception(); });
    ranks.barrier.abort("another rank failed");
  };
  const auto run_guarded = [&](Rank rank) {
    try {
      LocalCommunicator communicator(ranks, rank);
      run_rank(communicator);
    } catch (...) {
      record_failure();
    }
  };

  std::vector<std::thread> threads;
  try {
    for (Rank rank = 1; rank < rank_count; ++rank) threads.emplace_back(run_guarded, rank);
    run_guarded(0);
  } catch (...) {
    record_failure();
  }
  for (std::thread& thread : threads) thread.join();
  if (first_exception) std::rethrow_exception(first_exception);
}

}  // namespace dfamin
