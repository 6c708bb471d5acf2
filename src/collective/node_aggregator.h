#pragma once

#include <memory>

#include "collective/remote_calls.h"
#include "collective/router.h"

namespace dfamin {

/// Turns the slots of a node's ranks into one operation of the router, and releases the ranks when it
/// completes. The start_* methods run on the last rank to reach the barrier.
class NodeAggregator : public std::enable_shared_from_this<NodeAggregator> {
 public:
  /// Throws std::invalid_argument unless `members` includes this node and every member has a rank.
  NodeAggregator(Transport& transport, EpochId epoch, const std::vector<GroupMember>& members,
                 const RoutingOptions& options);

  LocalRanks& get_local_ranks() { return *local_ranks_; }
  const std::shared_ptr<Router>& get_router() const { return router_; }
  const std::shared_ptr<RemoteCalls>& get_calls() const { return calls_; }
  MemberIndex get_member_index() const { return self_; }
  std::uint32_t get_member_count() const { return first_ranks_.size() - 1; }

  /// Returns the elements of `values`, which is indexed by rank, that belong to `member`.
  template <typename T>
  std::span<T> select_member_ranks(std::vector<T>& values, MemberIndex member) const {
    return std::span(values).subspan(first_ranks_[member], first_ranks_[member + 1] - first_ranks_[member]);
  }

  void start_exchange(std::span<RankSlot> slots, bool is_sparse);
  void start_gather(std::span<RankSlot> slots);
  /// The message is the concatenation of the result's announcements.
  void start_broadcast(ByteSpan message);

  /// Each rank calls this once after the barrier. The result is freed when the last of them drops it.
  std::shared_ptr<const OperationResult> take_result(Rank local_index) {
    return std::move(results_[local_index]);
  }

  void abort(const std::string& reason);

 private:
  void start_final_operation(Pattern pattern, OperationInput input);
  void publish_result(OperationResult result);

  const std::vector<Rank> first_ranks_;  ///< Of each member, then the rank count.
  const MemberIndex self_;
  const std::shared_ptr<LocalRanks> local_ranks_;
  const std::shared_ptr<RemoteCalls> calls_;
  const std::shared_ptr<Router> router_;
  std::vector<std::shared_ptr<const OperationResult>> results_;  ///< By local rank. Guarded by the barrier.
};

}  // namespace dfamin
