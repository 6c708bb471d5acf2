#include "client/node_selector.h"

#include <absl/strings/match.h>
#include <ifaddrs.h>
#include <netdb.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <map>
#include <memory>
#include <random>
#include <tuple>

namespace dfamin {
namespace {

/// Returns how a URL starts if its host is this machine.
std::vector<std::string> list_local_url_prefixes() {
  std::array<char, NI_MAXHOST> text{};
  gethostname(text.data(), text.size() - 1);
  const std::string host_name = text.data();
  const std::string short_name = host_name.substr(0, host_name.find('.'));
  std::vector<std::string> prefixes = {"https://localhost:", "https://" + short_name + ":",
                                       "https://" + short_name + "."};
  ifaddrs* interfaces = nullptr;
  if (getifaddrs(&interfaces) != 0) return prefixes;
  const std::unique_ptr<ifaddrs, decltype(&freeifaddrs)> owner(interfaces, freeifaddrs);
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr != nullptr && getnameinfo(entry->ifa_addr, sizeof(sockaddr_storage), text.data(),
                                                  text.size(), nullptr, 0, NI_NUMERICHOST) == 0) {
      const std::string address = text.data();
      prefixes.push_back("https://" +
                         (entry->ifa_addr->sa_family == AF_INET6 ? "[" + address + "]" : address) + ":");
    }
  }
  return prefixes;
}

}  // namespace

bool is_local_endpoint(const std::string& endpoint) {
  static const std::vector<std::string> kPrefixes = list_local_url_prefixes();
  return std::ranges::any_of(
      kPrefixes, [&](const std::string& prefix) { return absl::StartsWithIgnoreCase(endpoint, prefix); });
}

NodeSelector::NodeSelector(const std::vector<std::string>& endpoints) {
  std::map<std::string, std::size_t> host_indexes;
  for (const std::string& endpoint : endpoints) {
    const bool is_local = is_local_endpoint(endpoint);
    const std::string host = is_local ? "" : endpoint.substr(0, endpoint.rfind(':'));
    random_order_.push_back(nodes_.size());
    nodes_.push_back({host_indexes.emplace(host, host_indexes.size()).first->second, is_local});
  }
  host_penalty_ends_.assign(host_indexes.size(), Clock::time_point::min());
  std::ranges::shuffle(random_order_, std::mt19937(std::random_device()()));
}

std::size_t NodeSelector::select_node(bool is_bulk, Clock::time_point now,
                                      const std::set<std::size_t>& tried_nodes) {
  const auto get_cost = [&](std::size_t node) {
    return std::tuple(tried_nodes.contains(node), std::max(nodes_[node].penalty_end, now),
                      std::max(host_penalty_ends_[nodes_[node].host_index], now),
                      is_bulk && node == coordinator_, !nodes_[node].is_local);
  };
  const auto lowest_cost = get_cost(std::ranges::min(random_order_, {}, get_cost));
  std::vector<std::size_t> candidates;
  std::ranges::copy_if(random_order_, std::back_inserter(candidates),
                       [&](std::size_t node) { return get_cost(node) == lowest_cost; });
  return candidates[is_bulk ? bulk_request_count_++ % std::min(candidates.size(), kMaxBulkNodeCount) : 0];
}

void NodeSelector::record_success(std::size_t node, bool is_coordinator) {
  nodes_[node].penalty_end = host_penalty_ends_[nodes_[node].host_index] = Clock::time_point::min();
  if (is_coordinator) {
    coordinator_ = node;
  } else if (coordinator_ == node) {
    coordinator_.reset();
  }
}

void NodeSelector::record_failure(std::size_t node, Clock::time_point now, bool is_busy) {
  nodes_[node].penalty_end = now + kFailurePenalty;
  if (!is_busy) host_penalty_ends_[nodes_[node].host_index] = nodes_[node].penalty_end;
}

}  // namespace dfamin
