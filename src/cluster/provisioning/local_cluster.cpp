#include "cluster/provisioning/local_cluster.h"

#include <absl/random/random.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "base/clock.h"
#include "base/process.h"
#include "config/node_files.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr unsigned kPortsPerNode = 4;
constexpr unsigned kFirstPort = 8192;
constexpr unsigned kEphemeralPortStart = 32768;
constexpr unsigned kFirstPortChoices = 1024;
constexpr auto kPollInterval = 25ms;
constexpr auto kStopTimeout = 10s;
constexpr auto kKillTimeout = 20s;
constexpr int kMaxStartCount = 3;

bool is_port_free(const std::string& host, std::uint16_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  inet_pton(AF_INET, host.c_str(), &address.sin_addr);
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const bool is_free = bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  close(descriptor);
  return is_free;
}

/// One node during start_local_nodes.
class NodeLauncher {
 public:
  NodeLauncher(const ClusterDirectory& directory, const NodeConfig& config)
      : config_(config),
        config_file_(directory.get_node_config_file(config.address.id)),
        log_file_(config_file_.parent_path() / "node.log") {}

  /// A node that was killed a moment ago may still hold its lock, so each poll checks again.
  void ensure_running(const fs::path& executable) {
    if (child_id_ != 0 && waitpid(child_id_, nullptr, WNOHANG) == 0) return;
    if (std::exchange(child_id_, 0) != 0 && start_count_ == kMaxStartCount) throw_failure("exits");
    if (Clock::now() < next_start_time_ || find_lock_holder(NodeFiles(config_).lock)) return;
    child_id_ = start_detached_process({executable, "node", "--config", config_file_}, log_file_);
    ++start_count_;
    next_start_time_ = Clock::now() + 500ms;
    write_pid_file();
  }

  /// The lock holder is not this command's child if another command started the node first.
  void write_pid_file() const {
    const pid_t process_id = find_lock_holder(NodeFiles(config_).lock).value_or(child_id_);
    if (process_id != 0)
      write_file_atomically(config_file_.parent_path() / "node.pid", fmt::format("{}\n", process_id));
  }

  [[noreturn]] void throw_failure(std::string_view problem) const {
    constexpr std::size_t kLineCount = 5;
    std::deque<std::string> lines;
    std::ifstream log(log_file_);
    for (std::string line; std::getline(log, line);) {
      lines.push_back(line);
      if (lines.size() > kLineCount) lines.pop_front();
    }
    throw UnavailableError(fmt::format("node {} {}; {} ends with:\n{}", config_.address.id, problem,
                                       log_file_.string(), fmt::join(lines, "\n")));
  }

 private:
  const NodeConfig& config_;
  const fs::path config_file_;
  const fs::path log_file_;
  pid_t child_id_ = 0;
  int start_count_ = 0;
  Clock::time_point next_start_time_;
};

/// Returns whether any of `nodes` is running.
bool signal_nodes(const std::map<NodeId, NodeConfig>& nodes, int signal_number) {
  bool is_any_running = false;
  for (const auto& [node_id, config] : nodes) {
    if (const auto process_id = find_lock_holder(NodeFiles(config).lock)) {
      if (kill(*process_id, signal_number) != 0 && errno != ESRCH)
        throw_file_error("signal the holder of", NodeFiles(config).lock);
      is_any_running = true;
    }
  }
  return is_any_running;
}

}  // namespace

std::vector<HostEntry> allocate_loopback_hosts(std::size_t node_count,
                                               const std::map<NodeId, NodeConfig>& existing_nodes) {
  absl::BitGen random;
  std::string host = fmt::format("127.{}.{}.1", absl::Uniform(random, 1, 255), absl::Uniform(random, 0, 256));
  unsigned port = kFirstPort + kPortsPerNode * absl::Uniform(random, 0U, kFirstPortChoices);
  if (!existing_nodes.empty()) {
    const NodeAddress& newest = existing_nodes.rbegin()->second.address;
    host = newest.host;
    port = newest.etcd_peer_port + 1;
  }
  std::vector<HostEntry> hosts;
  for (unsigned free_port_count = 0; hosts.size() < node_count; ++port) {
    if (port == kEphemeralPortStart)
      throw UnavailableError(fmt::format("{} has too few free ports for {} nodes", host, node_count));
    free_port_count = is_port_free(host, port) ? free_port_count + 1 : 0;
    if (free_port_count == kPortsPerNode)
      hosts.push_back({host, port + 1 - std::exchange(free_port_count, 0)});
  }
  return hosts;
}

void start_local_nodes(const ClusterDirectory& directory, const std::map<NodeId, NodeConfig>& nodes,
                       const fs::path& executable, const std::function<bool(const NodeConfig&)>& is_ready,
                       std::chrono::seconds timeout) {
  const auto deadline = Clock::now() + timeout;
  std::map<NodeId, NodeLauncher> launchers;
  for (const auto& [node_id, config] : nodes) launchers.try_emplace(node_id, directory, config);
  for (auto pending = nodes.begin();; std::this_thread::sleep_for(kPollInterval)) {
    for (auto& [node_id, launcher] : launchers) launcher.ensure_running(executable);
    while (pending != nodes.end() && is_ready(pending->second))
      launchers.at(pending++->first).write_pid_file();
    if (pending == nodes.end()) return;
    if (Clock::now() > deadline)
      launchers.at(pending->first)
          .throw_failure(fmt::format("does not see a complete cluster after {} s", timeout.count()));
  }
}

bool stop_local_nodes(const ClusterDirectory& directory, const std::map<NodeId, NodeConfig>& nodes) {
  signal_nodes(nodes, SIGTERM);
  signal_nodes(nodes, SIGINT);  // Skips the drain, because no node remains to take over a job.
  const auto deadline = Clock::now() + kStopTimeout;
  // SIGCONT lets a paused node handle the SIGTERM.
  while (signal_nodes(nodes, Clock::now() < deadline ? SIGCONT : SIGKILL)) {
    if (Clock::now() > deadline + kKillTimeout) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  for (const auto& [node_id, config] : nodes) fs::remove(directory.get_node_directory(node_id) / "node.pid");
  return true;
}

}  // namespace dfamin
