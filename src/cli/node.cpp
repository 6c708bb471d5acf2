#include "node/node.h"

#include <spdlog/async.h>
#include <spdlog/pattern_formatter.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "base/memory_budget.h"
#include "base/periodic_task.h"
#include "base/pinned_directory.h"
#include "base/resource_limits.h"
#include "cli/allocator.h"
#include "cli/commands.h"
#include "node/node_directories.h"

namespace dfamin {
namespace {

/// Formats as usual, with the configured names of the pinned directories.
class DirectoryNameFormatter : public spdlog::formatter {
 public:
  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    const std::string text = restore_directory_names({message.payload.begin(), message.payload.end()});
    spdlog::details::log_msg restored_message = message;
    restored_message.payload = text;
    formatter_.format(restored_message, output);
  }

  std::unique_ptr<formatter> clone() const override { return std::make_unique<DirectoryNameFormatter>(); }

 private:
  spdlog::pattern_formatter formatter_;
};

/// While the log is blocked, the oldest lines are dropped, so that no thread waits for it.
void make_logging_asynchronous() {
  constexpr std::size_t kMaxQueuedLineCount = 2048;
  spdlog::init_thread_pool(kMaxQueuedLineCount, 1);
  const auto logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::async_logger>(
      logger->name(), logger->sinks().begin(), logger->sinks().end(), spdlog::thread_pool(),
      spdlog::async_overflow_policy::overrun_oldest));
}

/// Lets the node's job commit and continue elsewhere. A further signal ends the wait.
void drain_node(Node& node, const sigset_t& stop_signals) {
  /// Leaves 5 s of the documented 20 to stop the services.
  constexpr std::chrono::seconds kMaxDrainDuration{15};
  constexpr timespec kPollInterval{.tv_nsec = 20'000'000};
  node.begin_drain();
  const auto deadline = Clock::now() + kMaxDrainDuration;
  while (!node.can_stop() && !node.needs_restart() && Clock::now() < deadline) {
    if (sigtimedwait(&stop_signals, nullptr, &kPollInterval) > 0) return;
  }
}

/// Returns false after one of `stop_signals`, and true if the services must start again. `config` then has
/// the present tokens.
bool run_services(NodeConfig& config, RebuildFailures& rebuild_failures, const sigset_t& stop_signals) {
  constexpr timespec kPollInterval{.tv_nsec = 100'000'000};
  Node node(config, rebuild_failures);
  release_read_only_pages();
  while (!node.needs_restart()) {
    const int signal_number = sigtimedwait(&stop_signals, nullptr, &kPollInterval);
    if (signal_number == SIGTERM) drain_node(node, stop_signals);
    if (signal_number > 0) return false;
  }
  spdlog::info("event=services_restarting: etcd may lack writes that this node has seen");
  config.tokens = node.get_tokens();
  return true;
}

void run_node(const std::string& config_file) {
  raise_open_file_limit();
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGINT);
  sigaddset(&stop_signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);  // The node's threads inherit the mask.
  spdlog::set_formatter(std::make_unique<DirectoryNameFormatter>());
  make_logging_asynchronous();

  NodeConfig config = load_node_config(config_file);
  configure_node_memory(config.memory_limit_bytes);
  const PeriodicTask idle_purge("purging idle memory", std::chrono::seconds(30),
                                [warm_bytes = config.warm_memory_bytes] { purge_idle_memory(warm_bytes); });
  const NodeDirectories directories(config);
  RebuildFailures rebuild_failures;
  while (run_services(config, rebuild_failures, stop_signals)) continue;
}

}  // namespace

void add_node_command(CLI::App& app) {
  CLI::App* command =
      app.add_subcommand("node", "Run one node of a cluster until SIGTERM drains it or SIGINT stops it");
  const CLI::Option* config =
      command->add_option("--config", "The node's node.toml")->type_name("FILE")->required();
  command->callback([config] { run_node(config->as<std::string>()); });
}

}  // namespace dfamin
