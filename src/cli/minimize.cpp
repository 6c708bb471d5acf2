#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <nlohmann/json.hpp>

#include "automaton/digest.h"
#include "base/clock.h"
#include "base/machine.h"
#include "base/memory_store.h"
#include "base/units.h"
#include "cli/allocator.h"
#include "cli/local_commands.h"
#include "cli/result_writer.h"
#include "cli/shared_options.h"
#include "cli/table_options.h"
#include "engine/local_engine.h"
#include "interchange/att.h"
#include "interchange/sidecar_tables.h"
#include "rows/dispatch.h"
#include "rows/stored_automaton.h"

namespace dfamin {
namespace {

struct MinimizeOptions : InputOptions {
  OutputPaths paths;
  TablePaths tables;
  RefineOptions refine;
  IdWidth min_id_width = IdWidth::k32;
};

/// Sums the wall time of each phase, and logs the progress of long runs.
class PhaseTimer {
 public:
  void start_phase(std::string_view phase) {
    if (phase == phase_) return;
    const Clock::time_point now = Clock::now();
    const auto elapsed = std::chrono::round<std::chrono::microseconds>(now - phase_start_);
    phase_seconds_[phase_] =
        phase_seconds_.value(phase_, 0.0) + std::chrono::duration<double>(elapsed).count();
    phase_ = phase;
    phase_start_ = now;
  }

  void report_progress(const Progress& progress) {
    start_phase(progress.phase == Phase::kDone ? phase_ : get_phase_name(progress.phase));
    if (Clock::now() < last_log_time_ + kLogInterval) return;
    last_log_time_ = Clock::now();
    if (progress.phase == Phase::kReachability) {
      spdlog::info("phase={} reached_state_count={}", phase_, progress.reached_state_count);
    } else {
      spdlog::info("phase={} round={} block_count={}", phase_, progress.round, progress.block_count);
    }
  }

  const nlohmann::ordered_json& get_phase_seconds() const { return phase_seconds_; }

 private:
  static constexpr std::chrono::seconds kLogInterval{2};

  std::string phase_ = "read";
  Clock::time_point phase_start_ = Clock::now();
  Clock::time_point last_log_time_ = phase_start_;
  nlohmann::ordered_json phase_seconds_ = nlohmann::ordered_json::object();
};

void log_retry(const VerificationError& error) {
  spdlog::error("verification failed, retrying with the next seed: error={}", error.what());
}

/// Without a free core, each barrier waits for the scheduler, about a hundred times longer than otherwise.
/// Only a large share of the work repays that (journal/single-machine.md).
unsigned choose_thread_count(const Shape& shape, unsigned max_thread_count) {
  constexpr std::uint64_t kMinTransitionsPerBusyThread = 1U << 24;
  if (!is_machine_saturated()) return max_thread_count;
  const std::uint64_t transition_count = std::uint64_t{shape.state_count} * shape.symbol_count;
  return std::clamp<std::uint64_t>(transition_count / kMinTransitionsPerBusyThread, 1, max_thread_count);
}

/// Refuses before the input is read, by a lower bound of the engine's arrays.
void require_engine_memory(const Part& part) {
  constexpr std::uint64_t kMinIdsPerState = 4;
  const StateNumber state_count = part.shape.state_count;
  const std::uint64_t min_bytes = kMinIdsPerState * get_id_bytes(get_id_width(state_count)) * state_count;
  if (const std::uint64_t available_bytes = get_available_memory_bytes(); min_bytes > available_bytes) {
    throw OutOfMemoryError(fmt::format(
        "{}: out of memory: {} states need over {}, but only {} are available; use a cluster", part.path,
        format_count(state_count), format_bytes(min_bytes), format_bytes(available_bytes)));
  }
}

void run_minimize(const MinimizeOptions& options) {
  PhaseTimer timer;
  repair_sidecars(options.paths.output);  // It may be the input.
  Input input = open_automaton(options.inputs, options.text, options.thread_count);
  require_engine_memory(input.parts[0]);
  TextOptions text = make_output_options(input, options.text);
  DerivedFiles derived_files = prepare_output_tables(input, options.tables, options.paths, text);
  validate_state_map(options.paths, text, input.parts[0].shape.start_state);
  const unsigned thread_count = choose_thread_count(input.parts[0].shape, options.thread_count);
  MemoryStore store;
  const StoredInput stored =
      get_row_operations(input.parts[0].shape).store_parts(store, input.parts, {thread_count});
  input.parts[0].rows.reset();
  ResultWriter writer(store, options.paths, thread_count, text,
                      input.shards ? input.shards->state_ids : std::span<const UserId>());
  const auto report_progress = [&](const Progress& progress) {
    timer.report_progress(progress);
    writer.reserve_states(progress.block_count, stored.automaton.shape.symbol_count);
  };
  const auto report_quotient = [&](const Checkpoint& checkpoint) { writer.start_writing(checkpoint); };
  const auto [result, attempt] = minimize_in_process(
      store, stored.automaton, stored.checksum, thread_count, options.refine,
      {report_progress, report_quotient, select_thread_arena, log_retry}, options.min_id_width);
  timer.start_phase("write");
  writer.commit_files(result, std::move(derived_files));
  timer.start_phase(get_phase_name(Phase::kDone));
  nlohmann::ordered_json report = {{"state", "complete"},
                                   {"phase", get_phase_name(Phase::kDone)},
                                   {"phase_seconds", timer.get_phase_seconds()},
                                   {"round", result.progress.round},
                                   {"attempt", attempt}};
  report.update(describe_input(input));
  report.update({{"block_count", result.progress.block_count},
                 {"minimal_state_count", result.quotient.output.shape.state_count},
                 {"digest", format_digest(result.digest)},
                 {"numbering_digest", format_digest(result.progress.numbering_digest)},
                 {"id_bits", result.id_width},
                 {"is_renumbered", result.renumbering.stage == RenumberingStage::kRestored}});
  if (input.is_att()) {
    report["trimmed_state_count"] = count_trimmed_states(load_automaton(store, result.quotient.output));
  }
  print_report(report, options.is_json);
}

}  // namespace

void add_minimize_command(CLI::App& app) {
  const auto options = std::make_shared<MinimizeOptions>();
  CLI::App* command = app.add_subcommand("minimize", "Minimize and verify an automaton in this process");
  add_input_options(*command, *options);
  add_output_options(*command, options->paths);
  add_table_conversion_options(*command, options->tables, options->paths);
  add_jumps_option(*command, options->refine.jump_mode);
  add_id_bits_option(*command, options->min_id_width);
  command->callback([options] { run_minimize(*options); });
}

}  // namespace dfamin
