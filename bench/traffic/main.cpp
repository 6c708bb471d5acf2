// Counts the collective operations, the bytes, the processor time and the memory of each step of a job, with
// the messages and the log of a cluster (docs/design/algorithm.md).
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/memory_store.h"
#include "base/posix_clock.h"
#include "base/record_codec.h"
#include "bench/support/run_tool.h"
#include "bench/traffic/heap_meter.h"
#include "bench/traffic/numberings.h"
#include "collective/in_process.h"
#include "engine/engine.h"
#include "engine/resources.h"
#include "rows/input_segments.h"
#include "rows/stored_automaton.h"

namespace dfamin {
namespace {

/// The share of one rank in one exchange.
struct ExchangeLoad {
  std::uint64_t byte_count = 0;                ///< Those sent, or those received if they are more.
  std::chrono::microseconds processor_time{};  ///< Since the exchange before, in any step.
};

struct Traffic {
  std::uint64_t operation_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t stored_byte_count = 0;
  std::int64_t peak_heap_bytes = 0;            ///< Without the input rows, which are views of the store.
  std::chrono::microseconds processor_time{};  ///< Outside the collective operations.
  std::vector<ExchangeLoad> exchanges;
};

/// One rank's view of a job. It keeps no shared memory, so the engine sends a cluster's messages.
class CountingRank final : public Communicator, public ProgressSink, public SegmentStore {
 public:
  /// By the phase and the step that were last reported, and by the round if rounds are listed.
  using TrafficLog = std::map<std::string, Traffic>;

  CountingRank(Communicator& inner, SegmentStore& store, TrafficLog& log, bool lists_rounds)
      : inner_(inner), store_(store), log_(log), lists_rounds_(lists_rounds), traffic_(&log["load"]) {}

  Rank get_rank() const override { return inner_.get_rank(); }
  Rank get_rank_count() const override { return inner_.get_rank_count(); }
  bool has_shared_memory() const override { return false; }
  void visit_shared_memory(ByteSpan /*memory*/, SharedMemoryVisitor /*visit*/) override {
    throw std::logic_error("visit_shared_memory requires has_shared_memory()");
  }

  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override {
    ++traffic_->operation_count;
    const std::uint64_t sent_count =
        count_remote_bytes(messages, word_count) + options.announcement.size() * (get_rank_count() - 1);
    traffic_->byte_count += sent_count;
    return run_untimed([&] {
      Delivery<std::byte> delivery = inner_.exchange_bytes(std::move(messages), word_count, options);
      traffic_->exchanges.push_back({std::max(sent_count, count_remote_bytes(delivery.messages, word_count)),
                                     std::exchange(time_since_exchange_, {})});
      return delivery;
    });
  }
  /// A gather and the broadcast of its result count as one operation.
  std::vector<Bytes> gather_bytes(Bytes message) override {
    ++traffic_->operation_count;
    traffic_->byte_count += message.size();
    return run_untimed([&] { return inner_.gather_bytes(std::move(message)); });
  }
  Bytes broadcast_bytes(Bytes message) override {
    return run_untimed([&] { return inner_.broadcast_bytes(std::move(message)); });
  }

  HandlerTable& get_handlers() override { return inner_.get_handlers(); }
  /// The caller is charged for the replies too.
  std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests) override {
    const auto count_bytes = [&](const std::vector<Bytes>& messages) {
      const std::lock_guard lock(mutex_);
      for (const Bytes& message : messages) traffic_->byte_count += message.size();
      traffic_->byte_count -= messages[get_rank()].size();
    };
    count_bytes(requests);
    std::optional<std::vector<Bytes>> replies = inner_.call_ranks(service, std::move(requests));
    if (replies) count_bytes(*replies);
    return replies;
  }

  std::future<SegmentRef> put_segment(Bytes content, Retention retention) override {
    const std::lock_guard lock(mutex_);
    traffic_->stored_byte_count += content.size();
    traffic_->peak_heap_bytes = std::max(traffic_->peak_heap_bytes, heap_meter_.take_peak_bytes());
    content.shrink_to_fit();
    heap_meter_.exclude_bytes(std::ssize(content));
    heap_meter_.take_peak_bytes();
    return store_.put_segment(std::move(content), retention);
  }
  std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
    return store_.read_ranges(ranges);
  }
  bool is_remote() const override { return true; }

  void report_progress(const Progress& progress) override {
    position_ = get_phase_name(progress.phase);
    if (lists_rounds_ && progress.phase == Phase::kRounds) position_ += fmt::format(" {:03}", progress.round);
    begin_entry(position_);
  }
  void report_step(const Step& step) { begin_entry(fmt::format("{}: {}", position_, step.name)); }
  bool poll_checkpoint_timer() override { return false; }
  void commit_checkpoint(const Checkpoint& /*checkpoint*/) override {}

  void charge_usage() {
    traffic_->peak_heap_bytes = std::max(traffic_->peak_heap_bytes, heap_meter_.take_peak_bytes());
    const std::chrono::microseconds time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    traffic_->processor_time += time - last_time_;
    time_since_exchange_ += time - std::exchange(last_time_, time);
  }

 private:
  std::uint64_t count_remote_bytes(std::span<const Bytes> messages, std::uint32_t word_count) const {
    std::uint64_t byte_count = 0;
    for (Rank rank = 0; rank < messages.size(); ++rank) {
      const Bytes& message = messages[rank];
      if (rank != get_rank() && !message.empty())
        byte_count += word_count == 0 ? message.size() : encode_records(message, word_count).size();
    }
    return byte_count;
  }

  void begin_entry(const std::string& name) {
    const std::lock_guard lock(mutex_);
    charge_usage();
    traffic_ = &log_[name];
  }

  template <typename Operation>
  std::invoke_result_t<Operation> run_untimed(Operation run_operation) {
    charge_usage();
    auto result = run_operation();
    last_time_ = read_clock(CLOCK_THREAD_CPUTIME_ID);
    return result;
  }

  Communicator& inner_;
  SegmentStore& store_;
  TrafficLog& log_;
  bool lists_rounds_;
  std::string position_;
  Traffic* traffic_;
  std::chrono::microseconds last_time_ = read_clock(CLOCK_THREAD_CPUTIME_ID);
  std::chrono::microseconds time_since_exchange_{};
  HeapMeter heap_meter_;
  std::mutex mutex_;  ///< Guards `traffic_` and its target against the rank's background threads.
};

struct Arguments {
  std::vector<std::string> paths;
  Rank rank_count = 16;
  RefineOptions options;
  bool lists_rounds = false;
  std::size_t sort_memory_mib = 0;
  std::uint64_t memory_bytes_per_state = 0;  ///< 0 for no limit.
  std::string scratch_directory;
  IdWidth min_id_width = IdWidth::k32;
  std::uint64_t worker_count = 0;  ///< 0 keeps the numbering.
};

std::vector<Part> open_input(const Arguments& arguments) {
  std::vector<Part> parts = open_parts(arguments.paths);
  if (arguments.worker_count == 0) return parts;
  Automaton automaton = shard_states(load_parts(parts, {2}), arguments.worker_count);
  return {{.shape = automaton.shape,
           .range = {0, automaton.shape.state_count},
           .rows = std::make_shared<DenseRows>(std::move(automaton.rows))}};
}

/// Unlike store_parts, sorts scattered rows as an uploader does.
StoredInput upload_parts(SegmentStore& store, std::span<const Part> parts, const ReadOptions& options) {
  StoredInput input{{parts[0].shape}};
  for (const Part& part : parts) {
    read_input_segments(part, options, [&](InputSegment segment) {
      const SegmentSummary& summary = segment.summary;
      input.automaton.rows.push_back({store.put_segment(std::move(segment.content), Retention::kInput).get(),
                                      summary.range.first_state, summary.range.get_end_state(),
                                      summary.piece_count, summary.permuted_piece_count});
      input.checksum += summary.checksum;
    });
  }
  return input;
}

/// Returns by step the sum over its exchanges of the greatest `get_amount(load)` of any rank.
std::map<std::string, double> sum_greatest_loads(std::span<const CountingRank::TrafficLog> logs,
                                                 auto get_amount) {
  std::map<std::string, std::vector<double>> maximums;
  for (const CountingRank::TrafficLog& log : logs) {
    for (const auto& [name, traffic] : log) {
      std::vector<double>& amounts = maximums[name];
      amounts.resize(std::max(amounts.size(), traffic.exchanges.size()));
      for (std::size_t index = 0; index < traffic.exchanges.size(); ++index)
        amounts[index] = std::max(amounts[index], get_amount(traffic.exchanges[index]));
    }
  }
  std::map<std::string, double> sums;
  for (const auto& [name, amounts] : maximums) sums[name] = std::reduce(amounts.begin(), amounts.end());
  return sums;
}

nlohmann::json measure_job(const Arguments& arguments) {
  const Rank rank_count = arguments.rank_count;
  MemoryStore store(/*is_remote=*/true);
  std::vector<Part> parts = open_input(arguments);
  const StoredInput input =
      arguments.sort_memory_mib == 0
          ? store_parts(store, parts, {rank_count})
          : upload_parts(store, parts,
                         {.thread_count = rank_count, .sort_memory_bytes = arguments.sort_memory_mib << 20});
  parts.clear();
  const Placement placement(input.automaton.shape, rank_count);
  std::vector<CountingRank::TrafficLog> logs(rank_count);
  RefineOptions options = arguments.options;
  std::optional<ScratchSpace> scratch_space;
  RankMemory memory;
  if (arguments.memory_bytes_per_state != 0) {
    constexpr std::uint64_t kBatchMemoryDivisor = 32;  // That of a job which barely fits its cluster.
    memory = {arguments.memory_bytes_per_state * input.automaton.shape.state_count / rank_count,
              &scratch_space.emplace(std::filesystem::path(arguments.scratch_directory) / "traffic-scratch")};
    limit_batch_memory(memory.budget_bytes / kBatchMemoryDivisor, options);
  }
  Checkpoint result;
  run_in_process(rank_count, [&](Communicator& inner) {
    CountingRank rank(inner, store, logs[inner.get_rank()], arguments.lists_rounds);
    RankEnvironment environment{
        rank, rank, placement, {.compresses_segments = true, .is_resumable = true}, memory};
    environment.report_step = std::bind_front(&CountingRank::report_step, &rank);
    Checkpoint checkpoint = get_engine_operations(placement.get_shape(), arguments.min_id_width)
                                .create_engine()
                                ->run_epoch(environment, {input.automaton, input.checksum}, options, rank);
    rank.charge_usage();
    if (inner.get_rank() == 0) result = std::move(checkpoint);
  });

  const auto state_count = static_cast<double>(input.automaton.shape.state_count);
  std::map<std::string, std::uint64_t> operation_counts;
  std::map<std::string, double> bytes_per_state;
  std::map<std::string, double> stored_bytes_per_state;
  std::map<std::string, double> nanoseconds_per_state;
  std::map<std::string, double> heap_bytes_per_state;
  std::vector<double> rank_byte_counts(rank_count);
  for (Rank rank = 0; rank < rank_count; ++rank) {
    for (const auto& [name, traffic] : logs[rank]) {
      const auto byte_count = static_cast<double>(traffic.byte_count);
      if (rank == 0) operation_counts[name] += traffic.operation_count;
      bytes_per_state[name] += byte_count / state_count;
      stored_bytes_per_state[name] += static_cast<double>(traffic.stored_byte_count) / state_count;
      nanoseconds_per_state[name] +=
          std::chrono::duration<double, std::nano>(traffic.processor_time).count() / state_count;
      heap_bytes_per_state[name] += static_cast<double>(traffic.peak_heap_bytes) / state_count;
      rank_byte_counts[rank] += byte_count;
    }
  }
  const double rank_state_count = state_count / rank_count;
  const auto get_bytes = [&](const ExchangeLoad& load) {
    return static_cast<double>(load.byte_count) / rank_state_count;
  };
  const auto get_nanoseconds = [&](const ExchangeLoad& load) {
    return std::chrono::duration<double, std::nano>(load.processor_time).count() / rank_state_count;
  };
  return {{"digest", fmt::format("{:016x}", result.digest)},
          {"numbering_digest", fmt::format("{:016x}", result.progress.numbering_digest)},
          {"round_count", result.progress.round},
          {"jump_count", result.quotient.rules.size()},
          {"operation_counts", operation_counts},
          {"bytes_per_state", bytes_per_state},
          {"stored_bytes_per_state", stored_bytes_per_state},
          {"nanoseconds_per_state", nanoseconds_per_state},
          {"busiest_bytes_per_state", sum_greatest_loads(logs, get_bytes)},
          {"busiest_nanoseconds_per_state", sum_greatest_loads(logs, get_nanoseconds)},
          {"heap_bytes_per_state", heap_bytes_per_state},
          {"imbalance", std::ranges::max(rank_byte_counts) * rank_count /
                            std::reduce(rank_byte_counts.begin(), rank_byte_counts.end())}};
}

int run_command(int argc, char** argv) {
  Arguments arguments;
  std::string jump_mode = "auto";
  CLI::App app("Minimizes an automaton with the messages of a cluster, and prints their counts as JSON.");
  app.add_option("PART", arguments.paths, "The parts of the automaton")->required();
  app.add_option("--ranks", arguments.rank_count, "Rank count")->check(CLI::Range(Rank{2}, kMaxRankCount));
  app.add_option("--jumps", jump_mode, "Jump mode")->check(CLI::IsMember(get_jump_modes()));
  app.add_option("--min-swept-states", arguments.options.min_swept_state_count,
                 "Smaller inputs get no sweep rounds");
  app.add_option("--spread-keys", arguments.options.spread_key_count, "See RefineOptions::spread_key_count");
  app.add_option("--sort-memory-mib", arguments.sort_memory_mib,
                 "Sorts scattered rows in windows of this size, as an uploader");
  app.add_option("--id-bits", arguments.min_id_width, "32 or 64")->check(CLI::IsMember({"32", "64"}));
  app.add_option("--workers", arguments.worker_count,
                 "First deals the states to this many workers by a hash");
  const std::map<std::string, RenumberingMode> renumbering_modes{{"auto", RenumberingMode::kAutomatic},
                                                                 {"always", RenumberingMode::kAlways},
                                                                 {"never", RenumberingMode::kNever}};
  app.add_option("--renumbering", arguments.options.renumbering_mode, "Renumbering mode")
      ->transform(CLI::CheckedTransformer(renumbering_modes));
  app.add_flag("--by-round", arguments.lists_rounds, "List the steps of each round");
  CLI::Option* scratch_option =
      app.add_option("--scratch", arguments.scratch_directory, "Gets the subdirectory traffic-scratch");
  app.add_option("--memory", arguments.memory_bytes_per_state, "The budget of the ranks, in bytes a state")
      ->needs(scratch_option);
  CLI11_PARSE(app, argc, argv);
  arguments.options.jump_mode = get_jump_modes().at(jump_mode);
  fmt::print("{}\n", measure_job(arguments).dump());
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace dfamin

int main(int argc, char** argv) { return dfamin::run_tool(dfamin::run_command, argc, argv); }
