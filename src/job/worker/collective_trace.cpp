#include "job/worker/collective_trace.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <ctime>

#include "base/posix_clock.h"

namespace dfamin {

using std::chrono::microseconds;

CollectiveTrace::CollectiveTrace(const std::filesystem::path& file, const NetworkGroup& group)
    : group_(group), written_process_cpu_time_(read_clock(CLOCK_PROCESS_CPUTIME_ID)) {
  std::error_code ignored;
  std::filesystem::create_directories(file.parent_path(), ignored);
  file_.open(file);
  if (!file_) spdlog::warn("event=trace_not_writable file=\"{}\"", file.string());
  file_ << "end_us,phase,round,kind,bytes,max_compute_us,compute_us,compute_cpu_us,call_us,call_cpu_us,"
           "network_us,process_cpu_us,runnable_us,lookup_us,disk_us,steal_us,step\n";
}

void CollectiveTrace::record_call(const Call& call) {
  const std::lock_guard lock(mutex_);
  Operation& operation = pending_operations_[call.operation_index];
  const microseconds compute_time = call.entry.wall - call.previous_return.wall;
  operation.last_entry = std::max(operation.last_entry, call.entry.wall);
  operation.max_compute_time = std::max(operation.max_compute_time, compute_time);
  operation.total_compute_time += compute_time;
  operation.total_compute_cpu_time += call.entry.cpu - call.previous_return.cpu;
  operation.total_call_cpu_time += call.exit.cpu - call.entry.cpu;
  operation.total_runnable_time += call.entry.runnable - call.previous_return.runnable;
  operation.total_lookup_time += call.entry.lookup_wait - call.previous_return.lookup_wait;
  if (++operation.call_count < group_.get_local_rank_count()) return;
  write_operation(call, operation);
  pending_operations_.erase(call.operation_index);
}

void CollectiveTrace::flush_file() {
  const std::lock_guard lock(mutex_);
  file_.flush();
}

// The calling rank has not entered the next operation, so the group's counters do not include that one.
void CollectiveTrace::write_operation(const Call& last_call, const Operation& operation) {
  const GroupProgress progress = group_.get_progress();
  const microseconds process_cpu_time = read_clock(CLOCK_PROCESS_CPUTIME_ID);
  const MachineDelays delays = read_machine_delays();
  const auto compute_mean = [&](microseconds total) { return total.count() / operation.call_count; };
  file_ << fmt::format(
      "{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{},{}\n", last_call.exit.wall.count(),
      get_phase_name(last_call.position.progress.phase), last_call.position.progress.round, last_call.kind,
      progress.bytes_sent - written_progress_.bytes_sent, operation.max_compute_time.count(),
      compute_mean(operation.total_compute_time), compute_mean(operation.total_compute_cpu_time),
      (last_call.exit.wall - operation.last_entry).count(), compute_mean(operation.total_call_cpu_time),
      duration_cast<microseconds>(progress.total_wait_time - written_progress_.total_wait_time).count(),
      (process_cpu_time - written_process_cpu_time_).count(), compute_mean(operation.total_runnable_time),
      compute_mean(operation.total_lookup_time), (delays.disk_time - written_delays_.disk_time).count(),
      (delays.steal_time - written_delays_.steal_time).count(), last_call.position.step_name);
  if (std::exchange(written_step_name_, last_call.position.step_name) != last_call.position.step_name)
    file_.flush();
  written_progress_ = progress;
  written_delays_ = delays;
  written_process_cpu_time_ = process_cpu_time;
}

TracingCommunicator::TracingCommunicator(Communicator& communicator, CollectiveTrace& trace,
                                         const RankPosition& position)
    : communicator_(communicator), trace_(trace), position_(position), previous_return_(read_timestamp()) {}

CollectiveTrace::Timestamp TracingCommunicator::read_timestamp() const {
  return {read_clock(CLOCK_REALTIME), read_clock(CLOCK_THREAD_CPUTIME_ID),
          duration_cast<microseconds>(read_runnable_time(gettid())), lookup_wait_};
}

auto TracingCommunicator::trace_call(std::string_view kind, const auto& call) {
  const CollectiveTrace::Timestamp entry = read_timestamp();
  auto result = call();
  const CollectiveTrace::Timestamp exit = read_timestamp();
  trace_.record_call(
      {operation_count_++, kind, position_, std::exchange(previous_return_, exit), entry, exit});
  return result;
}

Delivery<std::byte> TracingCommunicator::exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                                        const ExchangeOptions& options) {
  // All ranks must trace the same operations.
  if (options.is_node_local) return communicator_.exchange_bytes(std::move(messages), word_count, options);
  return trace_call(options.is_sparse ? "sparse" : "exchange",
                    [&] { return communicator_.exchange_bytes(std::move(messages), word_count, options); });
}

std::vector<Bytes> TracingCommunicator::gather_bytes(Bytes message) {
  return trace_call("gather", [&] { return communicator_.gather_bytes(std::move(message)); });
}

Bytes TracingCommunicator::broadcast_bytes(Bytes message) {
  return trace_call("broadcast", [&] { return communicator_.broadcast_bytes(std::move(message)); });
}

std::optional<std::vector<Bytes>> TracingCommunicator::call_ranks(ServiceId service,
                                                                  std::vector<Bytes> requests) {
  if (std::this_thread::get_id() != rank_thread_)
    return communicator_.call_ranks(service, std::move(requests));
  const CollectiveTrace::Timestamp entry = read_timestamp();
  std::optional<std::vector<Bytes>> replies = communicator_.call_ranks(service, std::move(requests));
  const CollectiveTrace::Timestamp exit = read_timestamp();
  lookup_wait_ += (exit.wall - entry.wall) - (exit.cpu - entry.cpu) - (exit.runnable - entry.runnable);
  return replies;
}

}  // namespace dfamin
