// Borůvka's algorithm for connected components, on a sample of the edges and with a size limit. In each
// *phase*, every state samples a few edges, and a cluster joins a neighbour of higher pseudo-random priority.
// The priorities prevent cycles, and keep the chains of joined clusters short.
#include "refine/reachability/state_clusters.h"

#include <numeric>

#include "refine/recent_states.h"
#include "refine/sort.h"
#include "shard/lookup.h"

namespace dfamin {
namespace {

/// The size of a state is the number of words of its replica: its targets and this many more.
constexpr std::uint32_t kWordsPerState = 6;
/// A rank holds this many batches, or its equal share if that is more.
constexpr std::uint64_t kBatchesPerRank = 4;
/// A cluster is *large* if it has this fraction of a rank's capacity. It then joins another only if a large
/// share of its edges connects them.
constexpr std::uint64_t kClustersPerRank = 8;
/// The phases that join large clusters sample about this many edges of the smallest one.
constexpr std::uint64_t kLargeSampleSize = 64;
constexpr std::uint32_t kMaxPhaseCount = 16;
/// A phase in which no more small clusters join is their last one. Each join that is left costs the search a
/// step.
constexpr std::uint64_t kMaxRemainingJoinCount = 16;

/// A value for a root, which is the state that names a cluster.
struct RootMessage {
  LocalIndex index;
  std::uint32_t value;
};

std::uint32_t add_saturating(std::uint32_t left, std::uint32_t right) {
  return std::min<std::uint64_t>(std::uint64_t{left} + right, std::numeric_limits<std::uint32_t>::max());
}

class Clustering {
 public:
  Clustering(const RefineContext& context, const DepthSearch& search)
      : shard_(context.shard),
        search_(search),
        expanded_states_(shard_.shape.state_count),
        roots_(shard_.local_state_count, kNoState),
        state_sizes_(shard_.local_state_count),
        sizes_(shard_.local_state_count, 0),
        outbox_(shard_.rank_count) {
    std::uint64_t size = 0;
    for (LocalIndex index{}; index < shard_.local_state_count; ++index) {
      if (search.is_expanded(index)) continue;
      members_.push_back(index);
      roots_[index] = shard_.get_state(index);
      size += sizes_[index] = state_sizes_[index] =
          kWordsPerState + search.get_edges().get_targets(index).size();
    }
    total_size_ = all_reduce_value(shard_.communicator, size);
    const std::uint64_t batch_size = context.options.batch_record_count;
    capacity_ = std::max(kBatchesPerRank * batch_size, total_size_ / shard_.rank_count + 1);
    sample_size_ = batch_size / 4;
  }

  /// Collective.
  void grow_clusters() {
    if (total_size_ <= capacity_) return;
    const std::uint64_t min_large_size = capacity_ / kClustersPerRank + 1;
    std::uint32_t phase = 0;
    do {
      propose_joins(phase, members_, get_edges_per_source(members_));
    } while (join_clusters(min_large_size) > kMaxRemainingJoinCount && ++phase < kMaxPhaseCount);
    // A small cluster is left if its priority exceeds those of its large neighbours, or by the luck of the
    // samples. It would delay its chain, which a longer path could then enter first.
    for (const bool reverses_priorities : {true, false, true}) {
      Buffer<LocalIndex> small_roots;
      for (const LocalIndex index : members_) {
        if (sizes_[index] != 0 && sizes_[index] < min_large_size) small_roots.push_back(index);
      }
      propose_joins(phase, small_roots, get_edges_per_source(small_roots), reverses_priorities);
      join_clusters(min_large_size);
    }
    do {
      Buffer<LocalIndex> sample;
      for (const LocalIndex index : members_) {
        if (mix_bits(pack_pair(~phase, shard_.get_state(index))) % min_large_size <
            kLargeSampleSize * state_sizes_[index])
          sample.push_back(index);
      }
      propose_joins(phase, sample, 1);
    } while (join_large_clusters() && ++phase < 2 * kMaxPhaseCount);
  }

  /// Collective. Fills one rank after the other, so that none gets more than three times its capacity.
  Buffer<Rank> assign_ranks() {
    const std::uint64_t own_size = sum_fitting_sizes();
    const Buffer<std::uint64_t> rank_sizes =
        all_gather_records<std::uint64_t>(shard_.communicator, {&own_size, 1});
    std::uint64_t offset = std::reduce(rank_sizes.begin(), rank_sizes.begin() + shard_.rank);
    const std::uint64_t rank_count = (total_size_ + capacity_ - 1) / capacity_;
    Buffer<Rank> ranks(shard_.local_state_count, kNoRank);
    for (const LocalIndex index : members_) {
      if (!fits_rank(index)) continue;
      ranks[index] = offset / capacity_ * shard_.rank_count / rank_count;
      offset += sizes_[index];
    }
    copy_values_of_roots(members_, ranks);
    return ranks;
  }

 private:
  std::size_t get_edges_per_source(std::span<const LocalIndex> sources) const {
    return std::max<std::size_t>(1, sample_size_ / (sources.size() + 1));
  }

  bool fits_rank(LocalIndex root) const { return sizes_[root] != 0 && sizes_[root] <= 2 * capacity_; }

  std::uint64_t sum_fitting_sizes() const {
    std::uint64_t size = 0;
    for (const LocalIndex index : members_) size += fits_rank(index) ? sizes_[index] : 0;
    return size;
  }

  void send_to_root(StateId root, std::uint32_t value) {
    const StateLocation owner = shard_.placement.locate_state(root);
    outbox_[owner.rank].push_back({owner.index, value});
  }

  /// Collective. Gives each of `indexes` the element of `values` of its root. Returns how many changed on
  /// this rank.
  std::size_t copy_values_of_roots(std::span<const LocalIndex> indexes, std::span<std::uint32_t> values) {
    Buffer<StateId> roots(indexes.size());
    std::ranges::transform(indexes, roots.begin(), [&](LocalIndex index) { return roots_[index]; });
    const Buffer<std::uint32_t> root_values = look_up_states<std::uint32_t>(shard_, values, roots);
    std::size_t changed_count = 0;
    for (std::size_t offset = 0; offset < indexes.size(); ++offset) {
      changed_count += static_cast<std::size_t>(std::exchange(values[indexes[offset]], root_values[offset]) !=
                                                root_values[offset]);
    }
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

  /// Collective. For each sampled edge between two clusters, tells the one of lower priority about the other.
  void propose_joins(std::uint32_t phase, std::span<const LocalIndex> sources, std::size_t edges_per_source,
                     bool reverses_priorities = false) {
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

    for (std::size_t edge = 0; edge < targets.size(); ++edge) {
      if (target_roots[edge] == kNoState) {
        expanded_states_.insert_state(targets[edge]);
      } else if (target_roots[edge] != source_roots[edge]) {
        StateId lower = source_roots[edge];
        StateId higher = target_roots[edge];
        if ((mix_bits(lower) > mix_bits(higher)) != reverses_priorities) std::swap(lower, higher);
        if (told_roots.insert_state(lower)) send_to_root(lower, higher);
      }
    }
  }

  /// Collective. Clusters below `size_limit` accept a proposal. Returns their number on all ranks together.
  std::uint64_t join_clusters(std::uint64_t size_limit) {
    Buffer<LocalIndex> joined_roots;
    for (const Buffer<RootMessage>& message : exchange_records(shard_.communicator, outbox_).messages) {
      for (const auto [index, neighbour] : message) {
        if (sizes_[index] >= size_limit || roots_[index] != shard_.get_state(index)) continue;
        roots_[index] = neighbour;
        joined_roots.push_back(index);
      }
    }
    while (all_reduce_value(shard_.communicator, copy_values_of_roots(joined_roots, roots_)) != 0) {
    }
    Buffer<LocalIndex> other_members;
    for (const LocalIndex index : members_) {
      if (sizes_[index] == 0) other_members.push_back(index);
    }
    copy_values_of_roots(other_members, roots_);

    for (const LocalIndex index : joined_roots) send_to_root(roots_[index], std::exchange(sizes_[index], 0));
    const Summary summary{static_cast<std::uint32_t>(joined_roots.size())};
    const Delivery<RootMessage> delivery =
        exchange_records(shard_.communicator, outbox_, {.summary = summary});
    for (const Buffer<RootMessage>& message : delivery.messages) {
      for (const auto [index, size] : message) sizes_[index] = add_saturating(sizes_[index], size);
    }
    return sum_summaries(delivery.summaries, 0);
  }

  /// Collective. All clusters accept a proposal, unless fewer states would then fit a rank. Returns whether
  /// any did.
  bool join_large_clusters() {
    auto old_clusters = std::pair(roots_, sizes_);
    const std::uint64_t old_size = sum_fitting_sizes();
    if (join_clusters(std::numeric_limits<std::uint64_t>::max()) == 0) return false;
    if (all_reduce_value(shard_.communicator, old_size - sum_fitting_sizes()) == 0) return true;
    std::tie(roots_, sizes_) = std::move(old_clusters);
    return false;
  }

  const Shard& shard_;
  const DepthSearch& search_;
  RecentStates expanded_states_;       ///< Some that a lookup has found expanded.
  Buffer<LocalIndex> members_;         ///< The states that are not expanded.
  Buffer<StateId> roots_;              ///< By LocalIndex. kNoState for an expanded state.
  Buffer<std::uint16_t> state_sizes_;  ///< By LocalIndex.
  Buffer<std::uint32_t> sizes_;        ///< By LocalIndex: that of the cluster for a root, and otherwise 0.
  std::uint64_t total_size_ = 0;
  std::uint64_t capacity_ = 0;   ///< Of a rank.
  std::size_t sample_size_ = 0;  ///< The edges that this rank samples in a phase.
  Outbox<RootMessage> outbox_;
};

}  // namespace

Buffer<Rank> assign_clusters_to_ranks(const RefineContext& context, const DepthSearch& search) {
  Clustering clustering(context, search);
  clustering.grow_clusters();
  return clustering.assign_ranks();
}

}  // namespace dfamin
