#include "cli/cluster_status.h"

#include <fmt/format.h>

#include <thread>

#include "base/clock.h"
#include "client/api_client.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

constexpr auto kStatusTimeout = 5s;
constexpr auto kPollInterval = 200ms;

/// Prefers the answer of a node that has a quorum and is not on standby.
json fetch_cluster_status(ApiClient& client) {
  json status = client.get_cluster_status();
  const auto is_standby = [](const json& node) { return node.value("standby", false); };
  if (status.at("connected") && std::ranges::none_of(status.at("nodes"), is_standby)) return status;
  try {
    client.list_jobs();  // Moves on to such a node, which then also gets the next request.
  } catch (const UnavailableError&) {
    // The next answer says that there is none.
  }
  return client.get_cluster_status();
}

/// Each problem starts a new line.
std::string format_problems(const json& status) {
  std::string text;
  for (const std::string& problem : status.value("problems", std::vector<std::string>()))
    text += "\n" + problem;
  return text;
}

std::string describe_work(const json& node, const json& status) {
  if (!node.contains("job")) return {};
  return fmt::format("{}worker of {}", node.at("id") == status.at("coordinator") ? " " : "",
                     node.value("job", ""));
}

void print_cluster_table(const json& status) {
  constexpr std::string_view kRowFormat = "{:>4}  {:<24} {:<12} {:<8} {:<13} {}\n";
  fmt::print(kRowFormat, "ID", "HOST", "ZONE", "VERSION", "STATE", "ROLES");
  std::uint64_t unrecoverable_count = 0;
  for (const json& node : status.at("nodes")) {
    fmt::print(kRowFormat, node.at("id").dump(), node.value("host", ""), node.value("zone", ""),
               node.value("version", "?"), node.value("state", "?"),
               fmt::format("{}{}{}{}", node.value("retired", false) ? "retired " : "",
                           node.at("voter") ? "voter " : "",
                           node.at("id") == status.at("coordinator") ? "coordinator" : "",
                           describe_work(node, status)));
    unrecoverable_count += node.value("unrecoverable_fragment_count", std::uint64_t{0});
  }
  fmt::print("fully_redundant: {}", status.at("fully_redundant").get<bool>());
  if (unrecoverable_count > 0) fmt::print("\nunrecoverable_fragment_count: {}", unrecoverable_count);
  fmt::print("{}\n", format_problems(status));
}

/// Returns what wait_for_cluster still waits for, or an empty string.
std::string find_obstacle(ApiClient& client, std::size_t min_node_count) try {
  const json status = fetch_cluster_status(client);
  // Unlike the field `healthy`, the state excludes a stopped node whose lease has not expired yet.
  const std::size_t healthy_count = std::ranges::count_if(
      status.at("nodes"), [](const json& node) { return node.at("state") == "healthy"; });
  if (healthy_count < min_node_count) {
    return fmt::format("{} nodes are healthy, expected at least {}{}", healthy_count, min_node_count,
                       format_problems(status));
  }
  if (!accepts_jobs(status)) return "it accepts no jobs" + format_problems(status);
  client.list_jobs();  // A status shows the loss of the members' majority only after some seconds.
  return "";
} catch (const UnavailableError& error) {
  return error.what();
}

}  // namespace

bool accepts_jobs(const json& cluster_status) {
  const auto is_voter = [](const json& node) { return node.at("voter").get<bool>(); };
  return cluster_status.at("connected") && !cluster_status.at("coordinator").is_null() &&
         std::ranges::any_of(cluster_status.at("nodes"), is_voter);
}

void print_cluster_status(const ClientConfig& config, bool print_json) {
  ApiClient client(config, {.timeout = kStatusTimeout});
  const json status = fetch_cluster_status(client);
  if (print_json) {
    fmt::print("{}\n", status.dump(2));
  } else {
    print_cluster_table(status);
  }
  if (!status.at("connected")) throw UnavailableError("no node that answered has a quorum");
}

void wait_for_cluster(const ClientConfig& config, std::size_t min_node_count, std::chrono::seconds timeout) {
  const auto deadline = Clock::now() + timeout;
  // The operator also waits for a cluster that has lost an addition, to give that up with `cluster remove`.
  ClientConfig wait_config = config;
  wait_config.added_node = 0;
  ApiClient client(wait_config, {.timeout = 0ms});
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    const std::string obstacle = find_obstacle(client, min_node_count);
    if (obstacle.empty()) return;
    if (Clock::now() > deadline)
      throw UnavailableError(
          fmt::format("the cluster is not ready after {} s: {}", timeout.count(), obstacle));
  }
}

}  // namespace dfamin
