#pragma once

#include "refine/paths/links.h"
#include "refine/paths/ranked_bitmap.h"
#include "refine/spilled_arrays.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The elements that one rank needs the values of. An element is an index on its owner, in one of several
/// *lanes*, which are arrays of equal size.
struct TargetRequests {
  struct Target {
    std::uint32_t lane;
    LocalIndex index;
  };

  explicit TargetRequests(Rank rank_count) : messages(rank_count) {}

  /// Distinct requests that ascend on each owner cost least.
  void add_request(StateLocation owner, std::uint32_t lane = 0) {
    messages[owner.rank].push_back({lane, owner.index});
    owners.push_back(static_cast<std::uint16_t>(owner.rank));
  }

  Outbox<Target> messages;
  Buffer<std::uint16_t> owners;  ///< By request.
  bool is_withheld = false;      ///< The requests would not fit, so the load must exceed 1.
};

/// Makes the elements that any rank requests the nodes of a smaller graph. No path passes through the other
/// elements, so one reply finishes each of them.
class TargetNodes {
 public:
  /// Collective: two exchanges. Each lane has `lane_size` elements on this rank. Requires at most
  /// kMaxStateCount distinct elements among the requests of all ranks.
  TargetNodes(const Shard& shard, const PathLimits& limits, TargetRequests requests, std::size_t lane_size,
              std::uint32_t lane_count = 1);

  const NodeLayout& get_layout() const { return *layout_; }
  LocalCount get_node_count() const { return nodes_.get_member_count(); }
  /// The greatest load (PathLimits::compute_load) of the nodes of any rank.
  std::uint64_t get_load() const { return load_; }
  /// The same for the nodes plus the requests that a rank has sent or received.
  std::uint64_t get_request_load() const { return request_load_; }
  /// Of all ranks.
  std::uint64_t get_total_request_count() const { return total_request_count_; }

  /// The nodes that `requester` has requested of this rank. Requires that deliver_values has not run.
  std::span<const LocalIndex> get_received_nodes(Rank requester) const {
    return {received_nodes_.data() + received_offsets_[requester],
            received_nodes_.data() + received_offsets_[requester + 1]};
  }

  /// Returns the node of each request. Call it once.
  Buffer<StateId> take_requested_nodes() { return std::move(requested_nodes_); }

  /// The nodes of this rank are ordered by lane, and then by index.
  bool is_node(std::uint32_t lane, LocalIndex index) const {
    return nodes_.get_bitmap().test_bit(lane * lane_size_ + index);
  }
  /// Calls `visit(index)` for the nodes of `lane` in [`begin`, `end`), in ascending order.
  void for_each_node(std::uint32_t lane, std::size_t begin, std::size_t end, auto visit) const {
    if (begin == end) return;
    const std::size_t first = lane * lane_size_;
    nodes_.get_bitmap().for_each_set_bit(first + begin, first + end,
                                         [&](std::size_t bit) { visit(LocalIndex(bit - first)); });
  }

  /// Calls `action()`, which must not call deliver_values. See run_with_spilled_arrays.
  void run_with_spilled_requests(bool is_memory_short, auto action) {
    run_with_spilled_arrays(shard_, is_memory_short, action, owners_, received_nodes_);
  }

  /// Collective: one exchange. `values` has an element for each node of this rank. Returns that of each
  /// request, and frees the requests.
  template <Serializable Value>
  Buffer<Value> deliver_values(std::span<const Value> values) {
    Outbox<Value> outbox(shard_.rank_count);
    for (Rank rank = 0; rank < shard_.rank_count; ++rank)
      gather_values(values, get_received_nodes(rank), std::identity{}, outbox[rank]);
    received_nodes_ = {};
    Buffer<Value> results = merge_replies(exchange_records(shard_.communicator, outbox).messages);
    owners_ = {};
    return results;
  }

 private:
  template <typename Value>
  Buffer<Value> merge_replies(const Outbox<Value>& replies) const {
    std::vector<std::size_t> offsets(replies.size());
    Buffer<Value> values(owners_.size());
    for (std::size_t request = 0; request < values.size(); ++request)
      values[request] = replies[owners_[request]][offsets[owners_[request]]++];
    return values;
  }

  const Shard& shard_;
  std::size_t lane_size_;
  RankedBitmap nodes_;
  Buffer<std::uint16_t> owners_;
  Buffer<LocalIndex> received_nodes_;
  std::vector<std::size_t> received_offsets_{0};  ///< By requester, and then the size of `received_nodes_`.
  Buffer<StateId> requested_nodes_;
  std::uint64_t load_ = 0;
  std::uint64_t request_load_ = 0;
  std::uint64_t total_request_count_ = 0;
  std::optional<NodeLayout> layout_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
