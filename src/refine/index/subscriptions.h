#pragma once

#include "refine/context.h"
#include "refine/index/edge_index.h"

namespace dfamin {

/// A Rank in lists that have an element per edge or state.
using CompactRank = std::uint16_t;
static_assert(kMaxRankCount <= std::numeric_limits<CompactRank>::max());

/// For each state of this rank, the ranks that have a transition into it. A state's change is sent once to
/// each of them, however many transitions there are.
class Subscriptions {
 public:
  /// Collective.
  Subscriptions(const Shard& shard, std::span<const EdgeIndex> indexes, std::uint32_t batch_record_count);

  std::span<const CompactRank> get_subscribers(LocalIndex index) const {
    const List& list = lists_[lists_.size() == 1 ? 0 : index];
    return {list.is_inline() ? list.ranks.data() : &long_lists_[list.get_offset()], list.count};
  }

  /// Calls `visit(rank)` for each subscriber of a state.
  void for_each_subscriber(LocalIndex index, auto visit) const {
    for (const Rank rank : get_subscribers(index)) visit(rank);
  }

  /// The transitions into a state, also those from unreachable states, up to 2^32 - 1.
  std::uint32_t get_in_degree(LocalIndex index) const { return in_degrees_[index]; }

  /// Prefetches what get_subscribers reads. Requires several ranks.
  void prefetch_list(LocalIndex index) const { __builtin_prefetch(&lists_[index]); }

 private:
  struct List {
    bool is_inline() const { return count <= ranks.size(); }
    std::uint64_t get_offset() const { return std::bit_cast<std::uint64_t>(*this) >> kCountBits; }
    void set_offset(std::uint64_t offset) { *this = std::bit_cast<List>(offset << kCountBits | count); }

    static constexpr unsigned kCountBits = std::numeric_limits<CompactRank>::digits;
    CompactRank count;
    std::array<CompactRank, 3> ranks;  ///< Or, if they do not fit, their offset in `long_lists_`.
  };

  struct Request {
    LocalIndex index;
    std::uint32_t in_degree;
  };

  void add_in_degrees(std::span<const Buffer<Request>> requests);
  void append_states(StateId state_count, std::span<const Buffer<Request>> requests);

  Buffer<List> lists_;  ///< By local index. A single rank has one list for all states.
  Buffer<CompactRank> long_lists_;
  IndexedBuffer<LocalIndex, std::uint32_t> in_degrees_;
};

/// Collective. Also builds the entries of `indexes`.
Subscriptions build_subscriptions(const RefineContext& context, std::span<EdgeIndex> indexes);

}  // namespace dfamin
