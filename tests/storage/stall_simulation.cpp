// The probability that a job has an unreadable segment when a random LOST_COUNT of 400 nodes are unreachable.
// Usage: stall_simulation [LOST_COUNT]
#include <fmt/core.h>

#include <bitset>
#include <cmath>
#include <random>

#include "storage/locator.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

constexpr unsigned kNodeCount = 400;
constexpr unsigned kSegmentCount = 12'800;
constexpr unsigned kTrialCount = 200'000;

using NodeSet = std::bitset<kNodeCount>;
/// For each distinct set of holders, the smallest number of losses that makes a segment unreadable.
using Layout = std::map<std::set<NodeId>, unsigned>;

std::set<NodeId> draw_nodes(std::mt19937& random, unsigned count) {
  std::set<NodeId> nodes;
  while (nodes.size() < count) nodes.insert(random() % kNodeCount);
  return nodes;
}

NodeSet make_node_set(const std::set<NodeId>& nodes) {
  NodeSet node_set;
  for (const NodeId node : nodes) node_set.set(node);
  return node_set;
}

double compute_binomial(unsigned total, unsigned chosen) {
  return std::exp(std::lgamma(total + 1) - std::lgamma(chosen + 1) - std::lgamma(total - chosen + 1));
}

/// The sum of the hypergeometric tails of all holder sets.
double compute_union_bound(const Layout& layout, unsigned lost_count) {
  double case_count = 0;
  for (const auto& [holders, fatal_count] : layout) {
    for (unsigned count = fatal_count; count <= std::min<std::size_t>(holders.size(), lost_count); ++count) {
      case_count += compute_binomial(holders.size(), count) *
                    compute_binomial(kNodeCount - holders.size(), lost_count - count);
    }
  }
  return std::min(1.0, case_count / compute_binomial(kNodeCount, lost_count));
}

void report_layout(std::string_view name, const Layout& layout, unsigned lost_count) {
  std::vector<std::pair<NodeSet, unsigned>> holder_sets;
  for (const auto& [holders, fatal_count] : layout)
    holder_sets.emplace_back(make_node_set(holders), fatal_count);
  std::mt19937 random(2);
  unsigned stall_count = 0;
  for (unsigned trial = 0; trial < kTrialCount; ++trial) {
    const NodeSet lost_nodes = make_node_set(draw_nodes(random, lost_count));
    stall_count += std::ranges::any_of(holder_sets, [&](const auto& holders) {
      return (holders.first & lost_nodes).count() >= holders.second;
    });
  }
  fmt::print("{:48} {:6} of {} trials, bound {:.1e}\n", name, stall_count, kTrialCount,
             compute_union_bound(layout, lost_count));
}

Layout make_replica_layout(unsigned replica_count, bool is_random) {
  std::mt19937 random(1);
  Layout layout;
  for (unsigned segment = 0; segment < kSegmentCount; ++segment) {
    const NodeId first = segment % (kNodeCount / replica_count) * replica_count;
    layout[is_random ? draw_nodes(random, replica_count) : make_node_range(first, first + replica_count)] =
        replica_count;
  }
  return layout;
}

Layout make_planned_layout(std::uint64_t size, bool has_only_quorum) {
  const PlacementLog placement = change_nodes(PlacementLog(), make_node_range(0, kNodeCount), 3);
  Layout layout;
  for (unsigned segment = 0; segment < kSegmentCount; ++segment) {
    WritePlan plan =
        plan_write(placement, {segment, size, Retention::kInput, kNodeCount, [](NodeId) { return true; }});
    if (has_only_quorum) plan.holders.resize(plan.quorum);
    layout[{plan.holders.begin(), plan.holders.end()}] =
        plan.holders.size() - get_locator(plan.segment).data_count + 1;
  }
  return layout;
}

void run_simulation(unsigned lost_count) {
  for (const unsigned count : {3, 5}) {
    report_layout(fmt::format("{} replicas, random nodes", count), make_replica_layout(count, true),
                  lost_count);
    report_layout(fmt::format("{} replicas, disjoint groups", count), make_replica_layout(count, false),
                  lost_count);
  }
  for (const std::uint64_t size : {4 << 20, 1 << 10}) {
    report_layout(fmt::format("dfamin, {} bytes", size), make_planned_layout(size, false), lost_count);
    report_layout(fmt::format("dfamin, {} bytes, only the quorum stored", size),
                  make_planned_layout(size, true), lost_count);
  }
}

}  // namespace
}  // namespace dfamin::storage

int main(int argc, char** argv) { dfamin::storage::run_simulation(argc > 1 ? std::stoul(argv[1]) : 40); }
