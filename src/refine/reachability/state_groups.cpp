// Borůvka's algorithm for connected components, on a sample of the edges and with a size limit. In each
// *phase*, every state samples a few edges, and a group joins a neighbour of higher pseudo-random priority.
// The priorities prevent cycles, and keep the chains of joined groups short.
#include "refine/reachability/state_groups.h"

#include <numeric>

#include "base/sort.h"
#include "refine/recent_states.h"
#include "refine/search/parents.h"
#include "refine/step_limit.h"
#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The size of a state is the number of words of its replica: its targets and this many more.
constexpr std::uint32_t kWordsPerState = 6;
/// With the copies in messages, and the queue.
constexpr std::uint64_t kBytesPerWord = 8;
/// The replicas get the spare memory of the search, and this much that the grouping frees.
constexpr std::uint64_t kFreedBytesPerState = 32;
/// If memory allows, a rank holds this many batches, or its equal share if that is more.
constexpr std::uint64_t kBatchesPerRank = 4;
/// A group is *large* if it has this fraction of a rank's capacity. It then joins another only if a large
/// share of its edges connects them.
constexpr std::uint64_t kGroupsPerRank = 8;
/// The phases that join large groups sample about this many edges of the smallest one.
constexpr std::uint64_t kLargeSampleSize = 64;
constexpr std::uint32_t kMaxPhaseCount = 16;
/// A phase in which no more small groups join is their last one. Each join that is left costs the search a
/// step.
constexpr std::uint64_t kMaxRemainingJoinCount = 16;
/// A lookup for this fraction of the states takes a few bytes a state.
constexpr std::uint64_t kMaxSliceCount = 12;

/// A value for a root, which is the state that names a group.
struct RootMessage {
  LocalIndex index;
  PackedId value;
};

std::uint32_t add_saturating(std::uint32_t left, std::uint32_t right) {
  return saturate_to_32_bits(std::uint64_t{left} + right);
}

/// Collective. Returns the states that are not expanded, without most of those to which no path from the
/// frontier or from a cycle leads. They are unreachable, and their transitions would tie distant groups
/// together.
Buffer<LocalIndex> list_open_states(const RefineContext& context, const DepthSearch& search) {
  constexpr std::uint32_t kMaxPassCount = 8;
  const Shard& shard = context.shard;
  Buffer<SearchDepth> keys(shard.local_state_count);
  for (LocalIndex index{}; index < keys.size(); ++index)
    keys[index] = search.is_expanded(index) ? kNoState : 0;
  for (std::uint32_t pass = 0; pass < kMaxPassCount; ++pass) {
    const Buffer<StateId> parents = select_parents(context, search.get_edges(), keys);
    bool has_removed = false;
    for (LocalIndex index{}; index < keys.size(); ++index) {
      if (keys[index] == kNoState || parents[index] != kNoState || search.is_visited(index)) continue;
      // select_parents may miss the predecessors of such a state.
      if (std::ranges::count(search.get_edges().get_targets(index), shard.get_state(index)) != 0) continue;
      keys[index] = kNoState;
      has_removed = true;
    }
    if (!is_true_on_any_rank(shard.communicator, has_removed)) break;
  }
  Buffer<LocalIndex> states;
  states.reserve(std::ranges::count(keys, 0U));
  for (LocalIndex index{}; index < keys.size(); ++index) {
    if (keys[index] == 0) states.push_back(index);
  }
  return states;
}

class StateGrouping {
 public:
  StateGrouping(const RefineContext& context, const DepthSearch& search)
      : shard_(context.shard),
        search_(search),
        expanded_states_(shard_.shape.state_count),
        members_(list_open_states(context, search)),
        roots_(shard_.local_state_count, kNoState),
        state_sizes_(shard_.local_state_count),
        sizes_(shard_.local_state_count, 0) {
    std::uint64_t size = 0;
    for (const LocalIndex index : members_) {
      roots_[index] = shard_.get_state(index);
      size += sizes_[index] = state_sizes_[index] =
          kWordsPerState + search.get_edges().get_targets(index).size();
    }

    const std::uint64_t batch_size = context.options.batch_record_count;
    plan_capacity(size, batch_size);
    sample_size_ = batch_size / 4;
    const std::uint64_t max_state_count = std::uint64_t{shard_.placement.get_max_owned_count()}
                                          << shard_.chunk_bits;
    slice_count_ = std::min(max_state_count / batch_size + 1, kMaxSliceCount);
  }

  /// Collective.
  void grow_groups() {
    if (total_size_ <= capacity_) return;
    const std::uint64_t min_large_size = capacity_ / kGroupsPerRank + 1;
    std::uint32_t phase = 0;
    do {
      propose_joins(phase, members_, get_edges_per_source(members_));
    } while (join_groups(min_large_size, max_group_size_) > kMaxRemainingJoinCount &&
             ++phase < kMaxPhaseCount);
    // A small group is left if its priority exceeds those of its large neighbours, or by the luck of the
    // samples. It would delay its chain, which a longer path could then enter first.
    for (const bool reverses_priorities : {true, false, true}) {
      Buffer<LocalIndex> small_roots;
      for (const LocalIndex index : members_) {
        if (sizes_[index] != 0 && sizes_[index] < min_large_size) small_roots.push_back(index);
      }
      propose_joins(phase, small_roots, get_edges_per_source(small_roots), reverses_priorities);
      join_groups(min_large_size, max_group_size_);
    }
    do {
      Buffer<LocalIndex> sample;
      for (const LocalIndex index : members_) {
        if (mix_bits(fold_pair(~phase, shard_.get_state(index))) % min_large_size <
            kLargeSampleSize * state_sizes_[index])
          sample.push_back(index);
      }
      propose_joins(phase, sample, 1);
    } while (join_large_groups() && ++phase < 2 * kMaxPhaseCount);
  }

  /// Collective. Fills one bin after the other, so that none exceeds its capacity by more than a group.
  StateGroupBins fill_bins() {
    const std::uint64_t own_size = sum_fitting_sizes();
    const Buffer<std::uint64_t> rank_sizes =
        all_gather_records<std::uint64_t>(shard_.communicator, {&own_size, 1});
    std::uint64_t offset = std::reduce(rank_sizes.begin(), rank_sizes.begin() + shard_.rank);
    const std::uint64_t bin_count = (total_size_ + capacity_ - 1) / capacity_;
    StateGroupBins bins{.state_bins = Buffer<std::uint32_t>(shard_.local_state_count, StateGroupBins::kNoBin),
                        .fit_at_once = bin_count <= hosts_.size()};
    for (std::uint64_t bin = 0; bin < bin_count; ++bin)
      bins.bin_ranks.push_back(hosts_[bin * hosts_.size() / bin_count]);
    for (const LocalIndex index : members_) {
      if (!fits_rank(index)) continue;
      bins.state_bins[index] = narrow_cast(offset / capacity_);
      offset += sizes_[index];
    }
    copy_values_of_roots(members_, bins.state_bins);
    return bins;
  }

 private:
  /// Collective. `own_size` is that of the states of this rank.
  void plan_capacity(std::uint64_t own_size, std::uint64_t batch_size) {
    struct RankSizes {
      std::uint64_t own_size;
      std::uint64_t max_size;  ///< Of the replicas that fit its memory.
    };
    const RankSizes own{own_size, search_.get_spare_bytes() / kBytesPerWord +
                                      kFreedBytesPerState / kBytesPerWord * shard_.local_state_count +
                                      kGroupsPerRank * (kWordsPerState + shard_.shape.symbol_count)};
    const Buffer<RankSizes> ranks = all_gather_records<RankSizes>(shard_.communicator, {&own, 1});
    const std::uint64_t greatest_size = std::ranges::max(ranks, {}, &RankSizes::max_size).max_size;
    std::uint64_t max_bin_size = greatest_size;
    for (Rank rank = 0; rank < ranks.size(); ++rank) {
      total_size_ += ranks[rank].own_size;
      if (ranks[rank].max_size < greatest_size / 2) continue;
      hosts_.push_back(rank);
      max_bin_size = std::min(max_bin_size, ranks[rank].max_size);
    }
    capacity_ = std::min(std::max(kBatchesPerRank * batch_size, total_size_ / hosts_.size() + 1),
                         max_bin_size / 4 * 3);
    // A saturated size must not fit.
    max_group_size_ = std::min<std::uint64_t>({2 * capacity_, max_bin_size - capacity_, UINT32_MAX - 1});
  }

  /// Calls `visit` with parts of `indexes` whose lookups fit a batch, equally often on all ranks.
  void for_each_slice(std::span<const LocalIndex> indexes,
                      absl::FunctionRef<void(std::span<const LocalIndex>)> visit) const {
    for (std::size_t count = slice_count_; count > 0; --count) {
      visit(indexes.first(indexes.size() / count));
      indexes = indexes.subspan(indexes.size() / count);
    }
  }

  std::size_t get_edges_per_source(std::span<const LocalIndex> sources) const {
    return std::max<std::size_t>(1, sample_size_ / (sources.size() + 1));
  }

  bool fits_rank(LocalIndex root) const { return sizes_[root] != 0 && sizes_[root] <= max_group_size_; }

  std::uint64_t sum_fitting_sizes() const {
    std::uint64_t size = 0;
    for (const LocalIndex index : members_) size += fits_rank(index) ? sizes_[index] : 0;
    return size;
  }

  Buffer<StateId> list_roots(std::span<const LocalIndex> indexes) const {
    Buffer<StateId> roots(indexes.size());
    std::ranges::transform(indexes, roots.begin(), [&](LocalIndex index) { return roots_[index]; });
    return roots;
  }

  /// Collective. Gives each of `indexes` the element of `values` of its root. Returns how many changed on
  /// this rank.
  template <typename Value>
  std::size_t copy_values_of_roots(std::span<const LocalIndex> indexes, Buffer<Value>& values) {
    std::size_t changed_count = 0;
    for_each_slice(indexes, [&](std::span<const LocalIndex> slice) {
      const Buffer<Value> root_values = look_up_states<Value>(shard_, values, list_roots(slice));
      for (std::size_t offset = 0; offset < slice.size(); ++offset) {
        changed_count += static_cast<std::size_t>(std::exchange(values[slice[offset]], root_values[offset]) !=
                                                  root_values[offset]);
      }
    });
    return changed_count;
  }

  /// Appends up to `max_count` unknown states of `row` to `targets`.
  void sample_unknown_targets(std::span<const StateId> row, std::uint32_t random_bits, std::size_t max_count,
                              Buffer<StateId>& targets) const {
    const std::size_t end_size = targets.size() + max_count;
    std::size_t edge = random_bits * row.size() >> 32;
    for (std::size_t count = 0; count < row.size() && targets.size() < end_size; ++count) {
      edge = edge + 1 == row.size() ? 0 : edge + 1;
      if (!expanded_states_.contains_state(row[edge])) targets.push_back(row[edge]);
    }
  }

  /// Collective. For each sampled edge between two groups, tells the one of lower priority about the other.
  void propose_joins(std::uint32_t phase, std::span<const LocalIndex> sources, std::size_t edges_per_source,
                     bool reverses_priorities = false) {
    proposals_.assign(shard_.local_state_count, kNoState);
    for_each_slice(sources, [&](std::span<const LocalIndex> slice) {
      Outbox<RootMessage> outbox = list_proposals(phase, slice, edges_per_source, reverses_priorities);
      for (const Buffer<RootMessage>& message : exchange_records(shard_.communicator, outbox).messages) {
        for (const auto [index, neighbour] : message) {
          if (proposals_[index] == kNoState) proposals_[index] = neighbour;
        }
      }
    });
  }

  /// Collective.
  Outbox<RootMessage> list_proposals(std::uint32_t phase, std::span<const LocalIndex> sources,
                                     std::size_t edges_per_source, bool reverses_priorities) {
    Buffer<StateId> source_roots;
    Buffer<StateId> targets;
    for (const LocalIndex index : sources) {
      // Inherited targets take longer to list, and are mostly hot states that are visited.
      for (const bool skips_inherited : {true, false}) {
        if (targets.size() != source_roots.size()) break;
        const std::span<const StateId> row =
            search_.get_edges().get_targets(index, [=](LocalIndex) { return skips_inherited; });
        sample_unknown_targets(row, get_high(mix_bits(pack_pair(phase, index))), edges_per_source, targets);
      }
      while (source_roots.size() < targets.size()) source_roots.push_back(roots_[index]);
    }
    const Buffer<StateId> target_roots = look_up_states<StateId>(shard_, roots_, targets);

    RecentStates told_roots(shard_.shape.state_count);
    Outbox<RootMessage> outbox(shard_.rank_count);

    for (std::size_t edge = 0; edge < targets.size(); ++edge) {
      if (target_roots[edge] == kNoState) {
        expanded_states_.insert_state(targets[edge]);
      } else if (target_roots[edge] != source_roots[edge]) {
        StateId lower = source_roots[edge];
        StateId higher = target_roots[edge];
        if ((mix_bits(lower) > mix_bits(higher)) != reverses_priorities) std::swap(lower, higher);
        const StateLocation owner = shard_.placement.locate_state(lower);
        if (told_roots.insert_state(lower)) outbox[owner.rank].push_back({owner.index, higher});
      }
    }
    return outbox;
  }

  /// Collective. Groups below `size_limit` accept a proposal, unless the union would exceed `max_size`.
  /// Returns their number on all ranks together.
  std::uint64_t join_groups(std::uint64_t size_limit, std::uint64_t max_size) {
    Buffer<LocalIndex> joined_roots;
    Buffer<LocalIndex> other_members;
    for (const LocalIndex index : members_) {
      if (sizes_[index] == 0) {
        other_members.push_back(index);
      } else if (proposals_[index] != kNoState && sizes_[index] < size_limit) {
        roots_[index] = proposals_[index];
        joined_roots.push_back(index);
      }
    }
    proposals_ = {};
    std::uint64_t step_count = 0;
    while (all_reduce_value(shard_.communicator, copy_values_of_roots(joined_roots, roots_)) != 0)
      check_step_count("the search for group roots", ++step_count, kMaxDoublingStepCount);
    std::uint64_t join_count = 0;
    for_each_slice(joined_roots,
                   [&](std::span<const LocalIndex> slice) { join_count += move_sizes(slice, max_size); });
    copy_values_of_roots(other_members, roots_);
    return join_count;
  }

  /// Collective. Adds the sizes of `joined_roots` to their new roots. Those that would raise a size above
  /// `max_size` become roots again. Returns the number of the others on all ranks together.
  std::uint64_t move_sizes(std::span<const LocalIndex> joined_roots, std::uint64_t max_size) {
    struct Join {
      LocalIndex root;
      std::uint32_t size;
      std::uint32_t group_count;
    };
    const LookupPlan plan(shard_.rank_count, list_roots(joined_roots),
                          [&](StateId root) { return shard_.placement.locate_state(root); });
    const std::span<const std::uint32_t> requests = plan.get_request_indexes();
    Buffer<Join> sums(plan.get_requested_keys().size(), Join{});
    for (std::size_t offset = 0; offset < requests.size(); ++offset) {
      Join& sum = sums[requests[offset]];
      sum.size = add_saturating(sum.size, sizes_[joined_roots[offset]]);
      ++sum.group_count;
    }
    Outbox<Join> joins = plan.make_messages([&](LocalIndex root, std::uint32_t request) {
      return Join{root, sums[request].size, sums[request].group_count};
    });
    Outbox<std::uint32_t> replies;
    std::uint32_t join_count = 0;
    for (const Buffer<Join>& message : exchange_records(shard_.communicator, joins).messages) {
      Buffer<std::uint32_t>& reply = replies.emplace_back();
      for (const auto [root, size, group_count] : message) {
        reply.push_back(add_saturating(sizes_[root], size) <= max_size ? 1 : 0);
        sizes_[root] = add_saturating(sizes_[root], reply.back() * size);
        join_count += reply.back() * group_count;
      }
    }
    const Delivery<std::uint32_t> delivery =
        exchange_records(shard_.communicator, replies, {.summary = {join_count}});
    const Buffer<std::uint32_t> is_accepted = plan.merge_replies(delivery.messages);
    for (std::size_t offset = 0; offset < requests.size(); ++offset) {
      if (const LocalIndex index = joined_roots[offset]; is_accepted[requests[offset]] != 0) {
        sizes_[index] = 0;
      } else {
        roots_[index] = shard_.get_state(index);
      }
    }
    return sum_summaries(delivery.summaries, 0);
  }

  /// Collective. All groups accept a proposal, unless fewer states would then fit a rank. Returns whether
  /// any did.
  bool join_large_groups() {
    auto old_groups = std::pair(roots_, sizes_);
    const std::uint64_t old_size = sum_fitting_sizes();
    if (join_groups(UINT64_MAX, UINT64_MAX) == 0) return false;
    if (all_reduce_value(shard_.communicator, old_size - sum_fitting_sizes()) == 0) return true;
    std::tie(roots_, sizes_) = std::move(old_groups);
    return false;
  }

  const Shard& shard_;
  const DepthSearch& search_;
  RecentStates expanded_states_;       ///< Some that a lookup has found expanded.
  Buffer<LocalIndex> members_;         ///< Of list_open_states.
  Buffer<StateId> roots_;              ///< By LocalIndex. kNoState for other states.
  Buffer<std::uint16_t> state_sizes_;  ///< By LocalIndex.
  Buffer<std::uint32_t> sizes_;        ///< By LocalIndex: that of the group for a root, and otherwise 0.
  Buffer<StateId> proposals_;          ///< By LocalIndex: a root that this one may join, or kNoState.
  Buffer<Rank> hosts_;                 ///< The ranks that get bins.
  std::uint64_t total_size_ = 0;
  std::uint64_t capacity_ = 0;  ///< Of a bin.
  std::uint64_t max_group_size_ = 0;
  std::size_t sample_size_ = 0;  ///< The edges that this rank samples in a phase.
  std::size_t slice_count_ = 1;
};

}  // namespace

StateGroupBins assign_groups_to_ranks(const RefineContext& context, const DepthSearch& search) {
  StateGrouping grouping(context, search);
  grouping.grow_groups();
  return grouping.fill_bins();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
