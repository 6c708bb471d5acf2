// Network groups whose nodes all run in this process.
#pragma once

#include <future>

#include "base/resource_limits.h"
#include "collective/network_communicator.h"
#include "tests/support/test_network.h"

namespace dfamin {

using RankFunction = std::function<void(Communicator&)>;

/// Calls `function` with each index below `thread_count` on a thread of its own, and rethrows an exception.
inline void run_concurrently(std::size_t thread_count, const std::function<void(std::size_t)>& function) {
  std::vector<std::future<void>> results(thread_count);
  for (std::size_t index = 0; index < thread_count; ++index)
    results[index] = std::async(std::launch::async, function, index);
  for (std::future<void>& result : results) result.get();
}

inline void run_local_ranks(NetworkGroup& group, const RankFunction& run_rank) {
  run_concurrently(group.get_local_rank_count(),
                   [&](Rank index) { run_rank(group.get_communicator(index)); });
}

class TestGroups : public TestNetwork {
 public:
  explicit TestGroups(NodeId node_count) : TestNetwork(node_count) {
    raise_open_file_limit();
    for (NodeId node = 0; node < node_count; ++node) registries_.emplace_back(get_transport(node));
  }

  GroupRegistry& get_registry(NodeId node) { return registries_.at(node); }

  /// Runs `run_rank` on every rank of a new group, and returns each member's final progress.
  std::vector<GroupProgress> run_group(EpochId epoch, const std::vector<GroupMember>& members,
                                       const RoutingOptions& options, const RankFunction& run_rank) {
    std::vector<std::unique_ptr<NetworkGroup>> groups(members.size());
    std::vector<GroupProgress> progress(members.size());
    run_concurrently(members.size(), [&](std::size_t member) {
      groups[member] = get_registry(members[member].node).create_group(epoch, members, options);
      run_local_ranks(*groups[member], run_rank);
      progress[member] = groups[member]->get_progress();
    });
    return progress;
  }

 private:
  std::deque<GroupRegistry> registries_;
};

}  // namespace dfamin
