// A CSV file with one line per collective operation of a node. Columns: docs/reference/tracing.md.
#pragma once

#include <chrono>
#include <filesystem>
#include <fstream>
#include <map>
#include <mutex>
#include <thread>

#include "base/scheduler_times.h"
#include "checkpoint/checkpoint.h"
#include "collective/network_communicator.h"

namespace dfamin {

/// What a rank has last reported.
struct RankPosition {
  Progress progress;
  std::string step_name;  ///< Empty if there is no Step.
};

/// Merges the operations of a node's ranks in one epoch. Thread-safe.
class CollectiveTrace {
 public:
  /// A reading of the wall clock, since the Unix epoch, and of the calling thread's processor clock.
  struct Timestamp {
    std::chrono::microseconds wall;
    std::chrono::microseconds cpu;
    std::chrono::microseconds runnable;     ///< The thread's wait for a processor.
    std::chrono::microseconds lookup_wait;  ///< Its sleep in one-sided lookups.
  };

  /// One operation on one rank.
  struct Call {
    std::uint64_t operation_index;
    std::string_view kind;
    const RankPosition& position;
    Timestamp previous_return;
    Timestamp entry;
    Timestamp exit;
  };

  /// Creates `file` and its directory. A failure to write is logged, and does not affect the job.
  CollectiveTrace(const std::filesystem::path& file, const NetworkGroup& group);

  void record_call(const Call& call);
  void flush_file();

 private:
  struct Operation {
    Rank call_count = 0;
    std::chrono::microseconds last_entry{0};
    std::chrono::microseconds max_compute_time{0};
    std::chrono::microseconds total_compute_time{0};
    std::chrono::microseconds total_compute_cpu_time{0};
    std::chrono::microseconds total_call_cpu_time{0};
    std::chrono::microseconds total_runnable_time{0};
    std::chrono::microseconds total_lookup_time{0};
  };

  void write_operation(const Call& last_call, const Operation& operation);

  const NetworkGroup& group_;
  std::mutex mutex_;  ///< Guards all members below.
  std::ofstream file_;
  std::map<std::uint64_t, Operation> pending_operations_;
  GroupProgress written_progress_;
  std::string written_step_name_;
  std::chrono::microseconds written_process_cpu_time_;
  MachineDelays written_delays_ = read_machine_delays();
};

/// Forwards to the communicator of one rank, and records its operations.
class TracingCommunicator final : public Communicator {
 public:
  /// Must be constructed on the rank's thread. `position` is read at each operation.
  TracingCommunicator(Communicator& communicator, CollectiveTrace& trace, const RankPosition& position);
  ~TracingCommunicator() override { trace_.flush_file(); }

  Rank get_rank() const override { return communicator_.get_rank(); }
  Rank get_rank_count() const override { return communicator_.get_rank_count(); }
  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override;
  std::vector<Bytes> gather_bytes(Bytes message) override;
  Bytes broadcast_bytes(Bytes message) override;
  RankRange get_node_ranks() const override { return communicator_.get_node_ranks(); }
  bool has_shared_memory() const override { return communicator_.has_shared_memory(); }
  void visit_shared_memory(ByteSpan memory, SharedMemoryVisitor visit) override {
    communicator_.visit_shared_memory(memory, visit);
  }
  HandlerTable& get_handlers() override { return communicator_.get_handlers(); }
  std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests) override;
  CallAnnouncement announce_calls() override { return communicator_.announce_calls(); }

 private:
  CollectiveTrace::Timestamp read_timestamp() const;
  auto trace_call(std::string_view kind, const auto& call);

  Communicator& communicator_;
  CollectiveTrace& trace_;
  const RankPosition& position_;
  std::uint64_t operation_count_ = 0;
  const std::thread::id rank_thread_ = std::this_thread::get_id();
  std::chrono::microseconds lookup_wait_{0};  ///< Of `rank_thread_`.
  CollectiveTrace::Timestamp previous_return_;
};

}  // namespace dfamin
