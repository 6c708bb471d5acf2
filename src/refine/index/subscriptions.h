#pragma once

#include "refine/bitmap.h"
#include "refine/context.h"
#include "refine/index/edge_index.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// For each state of this rank, the ranks that have a transition into it. A state's change is sent once to
/// each of them, however many transitions there are.
///
/// A rank that subscribes to a state mostly subscribes to its neighbors too. So a subscription is a rank and
/// a mask over a *group* of 16 consecutive states.
class Subscriptions {
 public:
  /// Collective.
  Subscriptions(const Shard& shard, std::span<const EdgeIndex> indexes, std::uint32_t batch_record_count);

  /// Calls `visit(rank)` once for each subscriber of a state.
  void for_each_subscriber(LocalIndex index, auto visit) const {
    for (const Subscription subscription : group_lists_[index >> group_bits_]) {
      if ((subscription.mask >> get_bit(index) & 1) != 0) visit(Rank{subscription.rank});
    }
  }

  /// The transitions into a state, also those from unreachable states, up to 2^32 - 1.
  std::uint32_t get_in_degree(LocalIndex index) const { return in_degrees_[index]; }
  /// Ends the use of get_in_degree.
  void release_in_degrees() { in_degrees_ = {}; }

  bool has_high_in_degree(LocalIndex index) const { return has_high_in_degree_.test_bit(index); }

  /// Prefetches what for_each_subscriber reads.
  void prefetch_list(LocalIndex index) const {
    __builtin_prefetch(group_lists_[index >> group_bits_].data());
  }

 private:
  struct Subscription {
    CompactRank rank;
    std::uint16_t mask;
  };

  unsigned get_bit(LocalIndex index) const { return index & ((1U << group_bits_) - 1); }
  void append_groups(std::size_t end_group, std::span<const Bytes> messages);

  unsigned group_bits_;                          ///< A group is smaller if the chunks are.
  Buffer<std::span<Subscription>> group_lists_;  ///< In `pages_`.
  /// One for each batch, because a single array would take up to three times its size while it grows.
  std::vector<std::unique_ptr<Buffer<Subscription>>> pages_;
  IndexedBuffer<LocalIndex, std::uint32_t> in_degrees_;
  Bitmap has_high_in_degree_{in_degrees_.size()};
};

/// Collective. Also builds the entries of `indexes`.
Subscriptions build_subscriptions(const RefineContext& context, std::span<EdgeIndex> indexes);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
