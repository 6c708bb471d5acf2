// Counts the collective operations and the bytes of a job, as a cluster would send them (docs/algorithm.md).
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/memory_store.h"
#include "base/record_codec.h"
#include "bench/support/run_tool.h"
#include "collective/in_process.h"
#include "engine/engine.h"
#include "rows/input_segments.h"

namespace dfamin {
namespace {

struct Traffic {
  std::uint64_t operation_count = 0;
  std::uint64_t byte_count = 0;
};

/// One rank's view of a job. It keeps no shared memory, so the engine sends a cluster's messages.
class CountingRank final : public Communicator, public ProgressSink {
 public:
  /// By the progress that was last reported.
  using TrafficLog = std::map<std::pair<Phase, std::uint32_t>, Traffic>;

  CountingRank(Communicator& inner, TrafficLog& log) : inner_(inner), log_(log), traffic_(&log[{}]) {}

  Rank get_rank() const override { return inner_.get_rank(); }
  Rank get_rank_count() const override { return inner_.get_rank_count(); }
  bool has_shared_memory() const override { return false; }
  void visit_shared_memory(ByteSpan /*memory*/, SharedMemoryVisitor /*visit*/) override {
    throw std::logic_error("visit_shared_memory requires has_shared_memory()");
  }

  Delivery<std::byte> exchange_bytes(std::vector<Bytes> messages, std::uint32_t word_count,
                                     const ExchangeOptions& options) override {
    ++traffic_->operation_count;
    for (Rank rank = 0; rank < messages.size(); ++rank) {
      const Bytes& message = messages[rank];
      if (rank != get_rank() && !message.empty())
        traffic_->byte_count += word_count == 0 ? message.size() : encode_records(message, word_count).size();
    }
    return inner_.exchange_bytes(std::move(messages), word_count, options);
  }
  /// A gather and the broadcast of its result count as one operation.
  std::vector<Bytes> gather_bytes(Bytes message) override {
    ++traffic_->operation_count;
    traffic_->byte_count += message.size();
    return inner_.gather_bytes(std::move(message));
  }
  Bytes broadcast_bytes(Bytes message) override { return inner_.broadcast_bytes(std::move(message)); }

  HandlerTable& get_handlers() override { return inner_.get_handlers(); }
  /// The caller is charged for the replies too.
  std::optional<std::vector<Bytes>> call_ranks(ServiceId service, std::vector<Bytes> requests) override {
    const auto count_bytes = [&](const std::vector<Bytes>& messages) {
      const std::lock_guard lock(call_mutex_);
      for (const Bytes& message : messages) traffic_->byte_count += message.size();
      traffic_->byte_count -= messages[get_rank()].size();
    };
    count_bytes(requests);
    std::optional<std::vector<Bytes>> replies = inner_.call_ranks(service, std::move(requests));
    if (replies) count_bytes(*replies);
    return replies;
  }

  void report_progress(const Progress& progress) override {
    traffic_ = &log_[{progress.phase, progress.round}];
  }
  bool poll_checkpoint_timer() override { return false; }
  void commit_checkpoint(const Checkpoint& /*checkpoint*/) override {}

 private:
  Communicator& inner_;
  TrafficLog& log_;
  Traffic* traffic_;
  std::mutex call_mutex_;  ///< Guards `*traffic_` in concurrent calls of call_ranks.
};

std::string get_step_name(const Checkpoint& result, Phase phase, std::uint32_t round) {
  if (phase == Phase::kVerification) return "verification";
  if (phase != Phase::kRounds) return "other";
  const std::uint32_t hash_round_count = result.quotient.traces.pass_count * kHashRoundsPerPass;
  if (round < hash_round_count) return "hash_rounds";
  return std::ranges::count(result.quotient.jumps, round - hash_round_count, &JumpCertificate::round) != 0
             ? "jump_rounds"
             : "plain_rounds";
}

nlohmann::json measure_job(const std::vector<std::string>& paths, Rank rank_count, JumpMode jump_mode) {
  MemoryStore store(/*is_remote=*/true);
  const StoredInput input = store_parts(store, open_parts(paths), {rank_count});
  const Placement placement(input.automaton.shape, rank_count);
  std::vector<CountingRank::TrafficLog> logs(rank_count);
  Checkpoint result;
  run_in_process(rank_count, [&](Communicator& inner) {
    CountingRank rank(inner, logs[inner.get_rank()]);
    Checkpoint checkpoint =
        get_engine_operations(placement.get_shape())
            .create_engine()
            ->run_epoch({rank, store, placement, {.compresses_segments = true}},
                        {input.automaton, input.checksum}, {.jump_mode = jump_mode}, rank);
    if (inner.get_rank() == 0) result = std::move(checkpoint);
  });

  std::map<std::string, std::uint64_t> operation_counts;
  std::map<std::string, double> bytes_per_state;
  std::vector<double> rank_byte_counts(rank_count);
  for (Rank rank = 0; rank < rank_count; ++rank) {
    for (const auto& [step, traffic] : logs[rank]) {
      const std::string name = get_step_name(result, step.first, step.second);
      const auto byte_count = static_cast<double>(traffic.byte_count);
      if (rank == 0) operation_counts[name] += traffic.operation_count;
      bytes_per_state[name] += byte_count / input.automaton.shape.state_count;
      rank_byte_counts[rank] += byte_count;
    }
  }
  return {{"digest", fmt::format("{:016x}", result.digest)},
          {"round_count", result.get_reported_progress().round},
          {"jump_count", result.quotient.jumps.size()},
          {"operation_counts", operation_counts},
          {"bytes_per_state", bytes_per_state},
          {"imbalance", std::ranges::max(rank_byte_counts) * rank_count /
                            std::reduce(rank_byte_counts.begin(), rank_byte_counts.end())}};
}

int run_command(int argc, char** argv) {
  std::vector<std::string> paths;
  Rank rank_count = 16;
  std::string jump_mode = "auto";
  CLI::App app("Minimizes an automaton with the messages of a cluster, and prints their counts as JSON.");
  app.add_option("PART", paths, "The parts of the automaton")->required();
  app.add_option("--ranks", rank_count, "Rank count")->check(CLI::Range(Rank{2}, kMaxRankCount));
  app.add_option("--jumps", jump_mode, "Jump mode")->check(CLI::IsMember(get_jump_modes()));
  CLI11_PARSE(app, argc, argv);
  fmt::print("{}\n", measure_job(paths, rank_count, get_jump_modes().at(jump_mode)).dump());
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace dfamin

int main(int argc, char** argv) { return dfamin::run_tool(dfamin::run_command, argc, argv); }
