#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

#include "refine/reachability/state_groups.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Copies the rows of each group of unvisited states (state_groups.h) to one rank, which then searches
/// any number of levels within the group in one step. The copy of a state is its *replica*.
///
/// A rank holds one bin of replicas at a time. If it has several, it changes to one that the frontier is in.
class StateGroupShortcut final : public Shortcut {
 public:
  /// Collective.
  StateGroupShortcut(const RefineContext& context, DepthSearch& search);

  std::span<const Rank> get_subscribers(LocalIndex index) const override {
    const std::uint32_t bin = bins_.state_bins[index];
    if (bin == StateGroupBins::kNoBin || loaded_bins_[bins_.bin_ranks[bin]] != bin) return {};
    return {&bins_.bin_ranks[bin], 1};
  }
  void visit_descendants(StateId state, SearchDepth depth) override;
  void finish_step() override;

  /// Whether this rank has reached replicas that a later step expands. Their owners have had no offer, so the
  /// search must keep this shortcut until no rank has any.
  bool has_queued_replicas() const { return !queue_.empty(); }

 private:
  struct QueueEntry {
    const StateId* record;
    SearchDepth depth;
  };

  /// Hashes and compares records by their state.
  struct RecordKey {
    std::size_t operator()(const StateId* record) const { return mix_bits(*record); }
    bool operator()(const StateId* left, const StateId* right) const { return *left == *right; }
  };

  /// Collective. Gives each rank its element of `new_bins` in place of its bin, unless that is kNoBin.
  void load_bins(std::span<const std::uint32_t> new_bins);

  /// Collective. Loads the bins of the shallowest states of the frontier.
  void load_frontier_bins();

  /// Returns whether `state` has a replica on this rank.
  bool visit_replica(StateId state, SearchDepth depth);

  const RefineContext& context_;
  DepthSearch& search_;
  StateGroupBins bins_;
  Buffer<std::uint32_t> loaded_bins_;      ///< By rank.
  std::uint64_t load_interval_;            ///< In steps.
  std::uint64_t step_count_ = 0;           ///< Since the last load_frontier_bins.
  StateCount unvisited_count_ = kNoState;  ///< At that time.
  /// A record is a state, the number of its targets, and those targets.
  std::vector<Buffer<StateId>> record_buffers_;
  boost::unordered_flat_set<StateId*, RecordKey, RecordKey> records_;
  std::deque<QueueEntry> queue_;
  OfferCache cache_;  ///< Spares most lookups in `records_`.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
