// A graph in which each *node* has at most one successor, distributed over the ranks.
#pragma once

#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Summarizes the path from a node up to, but not including, the node `next`; or the whole path if
/// `is_final`. `append_path` extends it by the link of `next`. `close_cycle` is called when `next` is the
/// node itself, after one or more passes around a cycle, and must make the link final.
template <typename Link>
concept PathLink = Serializable<Link> && requires(Link link) {
  link.next = StateId{link.next};
  { link.is_final() } -> std::same_as<bool>;
  link.append_path(link);
  link.close_cycle();
};

/// Maps the ID of a node to its owner, and to its index there. Indexes ascend with the IDs.
class NodeLayout {
 public:
  /// The nodes are the states of `shard`.
  explicit NodeLayout(const Shard& shard) : shard_(shard) {}
  /// Rank r owns the nodes from `first_nodes[r]` up to `first_nodes[r + 1]`.
  NodeLayout(const Shard& shard, std::vector<StateId> first_nodes)
      : shard_(shard), first_nodes_(std::move(first_nodes)) {}

  const Shard& get_shard() const { return shard_; }

  StateId get_node(LocalIndex index) const {
    return first_nodes_.empty() ? shard_.get_state(index) : first_nodes_[shard_.rank] + index;
  }

  StateLocation locate_node(StateId node) const {
    if (first_nodes_.empty()) return shard_.placement.locate_state(node);
    Rank rank = 0;
    for (Rank count = shard_.rank_count; count > 1; count -= count / 2)
      rank += first_nodes_[rank + count / 2] <= node ? count / 2 : 0;
    return {rank, LocalIndex(node - first_nodes_[rank])};
  }

  /// Like locate_node for a node of this rank. The result for another node has another rank, which may be
  /// kNoRank.
  StateLocation locate_own_node(StateId node) const {
    if (first_nodes_.empty()) return shard_.placement.locate_state(node);
    const StateId first = first_nodes_[shard_.rank];
    if (node - first >= first_nodes_[shard_.rank + 1] - first) return {kNoRank};
    return {shard_.rank, LocalIndex(node - first)};
  }

  /// Of all ranks.
  StateCount get_node_count() const {
    return first_nodes_.empty() ? shard_.shape.state_count : first_nodes_.back();
  }

  auto get_locator() const {
    return [this](StateId node) { return locate_node(node); };
  }

 private:
  const Shard& shard_;
  std::vector<StateId> first_nodes_;
};

/// Bound the memory and the messages of a rank. They change no result, and most may differ between ranks.
struct PathLimits {
  /// `batch_record_count` is that of RefineOptions. `graph_bytes` is the memory of the rows and the ghosts.
  static PathLimits choose_limits(const Shard& shard, std::size_t batch_record_count = UINT32_MAX,
                                  std::uint64_t graph_bytes = 0) {
    constexpr std::uint64_t kResidentBytesPerState = 28 + 6 * sizeof(StateId);
    constexpr std::uint64_t kAmpleBytesPerState = kWordsPerId == 1 ? 72 : 160;
    constexpr std::uint64_t kBytesPerLookup = 160;         // Half of it in the network and its relays.
    constexpr std::size_t kMaxSliceSize = 1U << 22;        // A larger one saves no time.
    constexpr std::uint64_t kMaxGatheredCount = 1U << 18;  // About as slow as an exchange.
    // The smallest batch of a job has a 40th of the states, and a 16th of the nodes are sampled.
    constexpr std::size_t kDoubledBatchCount = 4;
    constexpr std::size_t kMinCount = 1U << 14;
    const std::size_t min_count = shard.local_state_count / 8 + kMinCount;
    const std::uint64_t spare_bytes =
        shard.memory.get_spare_bytes(graph_bytes + kResidentBytesPerState * shard.local_state_count);
    const std::size_t spare_count = spare_bytes / kBytesPerLookup;
    return {.slice_size = std::min({std::max(spare_count, min_count), batch_record_count, kMaxSliceSize}),
            .max_doubled_count = std::min(min_count, kDoubledBatchCount * batch_record_count),
            .max_gathered_count = std::min<std::uint64_t>(
                shard.shape.state_count / shard.rank_count / 16 + kMinCount, kMaxGatheredCount),
            .is_memory_short = shard.memory.get_spare_bytes(graph_bytes + kAmpleBytesPerState *
                                                                              shard.local_state_count) == 0,
            .spare_bytes = spare_bytes};
  }

  /// Returns the lookups of links of `link_size` bytes in one exchange.
  std::size_t get_slice_size(std::size_t link_size) const {
    constexpr std::size_t kMaxSmallLinkSize = 20;
    return (slice_size * kMaxSmallLinkSize - 1) / std::max(link_size, kMaxSmallLinkSize) + 1;
  }

  /// Whether a rank can receive `count` links of `link_size` bytes in one exchange.
  bool allows_replies(std::size_t count, std::size_t link_size) const {
    // A link exists at its owner, in the network, in a message and in the merged result.
    constexpr std::size_t kCopyCount = 4;
    constexpr std::size_t kRequestBytes = 32;
    return count <= max_doubled_count || count * (kRequestBytes + kCopyCount * link_size) <= spare_bytes;
  }

  /// Returns the least multiple of `max_doubled_count` that is not below `node_count`.
  std::uint64_t compute_load(std::size_t node_count) const {
    return (node_count + max_doubled_count - 1) / max_doubled_count;
  }

  std::size_t slice_size;         ///< See get_slice_size.
  std::size_t max_doubled_count;  ///< The nodes in double_links.
  /// Each rank finishes up to this many nodes of all ranks by itself. Equal on all ranks.
  std::uint64_t max_gathered_count = 0;
  /// No rank gets more forwarded subscriptions in a step of double_links than this, or 4 times the mean.
  std::uint64_t max_forwarded_count = 1U << 20;
  /// Whether a large link for each state fits only if other arrays are in scratch files.
  bool is_memory_short = false;
  std::uint64_t spare_bytes = UINT64_MAX;  ///< Beside a large link for each state.
};

inline std::uint64_t find_max_summary(std::span<const Summary> summaries, std::size_t index) {
  std::uint64_t maximum = 0;
  for (const Summary& summary : summaries) maximum = std::max(maximum, summary[index]);
  return maximum;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
