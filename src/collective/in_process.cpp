#include "collective/in_process.h"

#include <absl/cleanup/cleanup.h>

#include <exception>
#include <mutex>
#include <stdexcept>
#include <thread>

#include "collective/local_communicator.h"

namespace dfamin {
namespace {

struct ProcessRanks : LocalRanks {
  explicit ProcessRanks(Rank rank_count)
      : LocalRanks(0, rank_count, rank_count), visit_end_barrier(rank_count), shared_memory(rank_count) {}

  RankBarrier visit_end_barrier;  ///< Never aborted, so that no rank frees memory that another is reading.
  std::vector<ByteSpan> shared_memory;
};

void pass_barrier(RankBarrier& barrier) {
  const std::uint32_t arrival_state = barrier.record_arrival([&] { barrier.release_ranks(); });
  barrier.wait_for_release(arrival_state, /*local_index=*/0, /*interrupt_flag=*/nullptr);
}

class ProcessCommunicator final : public LocalCommunicator {
 public:
  ProcessCommunicator(ProcessRanks& ranks, Rank rank) : LocalCommunicator(ranks, rank), ranks_(ranks) {}

  bool has_shared_memory() const override { return true; }

  void visit_shared_memory(ByteSpan memory, SharedMemoryVisitor visit) override {
    ranks_.shared_memory[get_rank()] = memory;
    // Only a rank that is not waiting aborts the group, so either all ranks pass this barrier or none.
    pass_barrier(ranks_.barrier);
    const absl::Cleanup wait_for_readers = [this] { pass_barrier(ranks_.visit_end_barrier); };
    visit(ranks_.shared_memory);
  }

 private:
  ProcessRanks& ranks_;
};

}  // namespace

void run_in_process(Rank rank_count, const std::function<void(Communicator&)>& run_rank) {
  if (rank_count == 0) throw std::invalid_argument("rank_count is 0, expected at least 1");
  ProcessRanks ranks(rank_count);
  std::once_flag failure_once;
  std::exception_ptr first_exception;
  const auto record_failure = [&] {
    std::call_once(failure_once, [&] { first_exception = std::current_exception(); });
    ranks.barrier.abort("another rank failed");
  };
  const auto run_guarded = [&](Rank rank) {
    try {
      ProcessCommunicator communicator(ranks, rank);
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
