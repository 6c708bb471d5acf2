#pragma once

#include "base/sort.h"
#include "refine/bitmap.h"
#include "refine/index/forward_edges.h"
#include "refine/search/known_states.h"
#include "refine/search/offer_cache.h"
#include "refine/search/saved_progress.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

enum class DepthGoal : std::uint8_t {
  kAny,       ///< Each state is expanded once. The depths depend on the ranks and on timing.
  kHint,      ///< Like kAny, but the progress is neither reported nor saved.
  kShortest,  ///< A state is expanded again when its depth falls, so the depths end as distances.
};

/// Lets a search with DepthGoal::kAny pass many levels in one step. A shortcut only visits states early, so
/// its heuristics cannot lose a state.
class Shortcut {
 public:
  virtual ~Shortcut() = default;
  /// Returns the ranks on which the expansion of a state of this rank must call visit_descendants.
  virtual std::span<const Rank> get_subscribers(LocalIndex index) const = 0;
  virtual void visit_descendants(StateId state, SearchDepth depth) = 0;
  /// Collective. Called after the calls of visit_descendants of each step.
  virtual void finish_step() {}
};

/// The forward search, for both reachability and depths. In a *step*, each rank expands its own states to
/// closure, or until it has a batch of *offers* for remote targets, and one exchange delivers those.
///
/// Depths only fall. Between steps, each visited state has depth 0 or a predecessor of lower depth. The
/// verifier checks that in one pass, and a new search can continue from any such array.
class DepthSearch {
 public:
  /// Collective. Continues from `depths`, which is by LocalIndex. Its greatest depth plus its number of
  /// unvisited states is below kUnvisitedDepth. Of the visited states, only those in `frontier` still need an
  /// expansion, or all if it is null. With DepthGoal::kAny, saves the depths at intervals in
  /// `context.checkpoint`; see SaveTimer for `is_resumed`. `spare_bytes` is the memory beyond that of the
  /// arrays by state.
  DepthSearch(const RefineContext& context, DepthGoal goal, std::span<SearchDepth> depths, bool is_resumed,
              std::uint64_t spare_bytes, const Bitmap* frontier = nullptr);

  /// Collective. Returns whether the search goes on.
  bool run_steps(std::uint64_t step_count, Shortcut* shortcut = nullptr);

  /// Whether the caller of a search with DepthGoal::kShortest should save it after the last step.
  bool is_save_due() const { return is_save_due_; }

  /// Requires that a predecessor has a depth below `depth` before the next step ends.
  void lower_depth(LocalIndex index, SearchDepth depth);

  /// For a shortcut that has a copy of the row of any rank's `state`. Gives it `depth` in the next step, and
  /// spares its owner the expansion. `targets` are those that the caller does not expand itself.
  void expand_replica(StateId state, SearchDepth depth, std::span<const StateId> targets);

  /// Whether a shortcut may assign depths of up to `depth`. It uses some up on states that are visited.
  bool allows_depth(std::uint64_t depth) const { return depth + unvisited_count_ < kUnvisitedDepth; }

  /// Returns the predecessor that last lowered the depth of each state since the last call, or kNoState.
  /// Requires DepthGoal::kShortest, and a step since the last call.
  Buffer<StateId> take_improvers() { return std::exchange(improvers_, {}); }

  /// Calls `visit(index, depth)` for each state of this rank that awaits its expansion. With
  /// DepthGoal::kShortest, also for a few others.
  void for_each_frontier_state(auto visit) const {
    for (const LocalIndex index : std::span(frontier_).subspan(expanded_count_)) visit(index, depths_[index]);
    for (const LocalIndex index : next_frontier_) visit(index, depths_[index]);
    for (const DeferredState entry : deferred_) visit(entry.get_low(), depths_[entry.get_low()]);
  }

  /// Whether the next exchange has a whole batch of offers.
  bool is_outbox_full() const { return offer_count_ >= context_.options.batch_record_count; }

  /// Returns what this search has left of the `spare_bytes` of its constructor. Not for DepthGoal::kShortest.
  std::uint64_t get_spare_bytes() const { return spare_bytes_; }

  /// A search with DepthGoal::kShortest lists the edges of a chunk only when it expands a state of it, so
  /// that a resumed one soon has progress to save. This lists the others.
  void list_all_edges();
  /// With DepthGoal::kShortest, requires list_all_edges.
  const ForwardEdges& get_edges() const { return edges_; }
  bool is_visited(LocalIndex index) const { return is_visited_.test_bit(index); }
  bool is_expanded(LocalIndex index) const { return is_visited(index) && !is_queued_.test_bit(index); }
  /// As of the last exchange. Equal on all ranks.
  StateCount get_unvisited_count() const { return unvisited_count_; }

 private:
  using DeferredState = SortKey<SearchDepth, LocalIndex>;
  struct Offer {
    LocalIndex index;  ///< kShortcutIndex for Shortcut::visit_descendants of `source`.
    PackedId depth;
    PackedId source;  ///< With DepthGoal::kAny: kNoState if the state needs no expansion, and otherwise 0.
  };

  bool run_step(Shortcut* shortcut);
  void expand_frontier(const Shortcut* shortcut);
  void expand_group(std::span<const LocalIndex> group);
  /// Returns the `targets` that need an offer of `depth`, until the next call.
  std::span<const StateId> filter_targets(std::span<const StateId> targets, SearchDepth depth,
                                          StateId source);
  void send_offer(Rank rank, const Offer& offer);
  void accept_offer(const Offer& offer);
  void queue_state(LocalIndex index);
  void defer_state(LocalIndex index);
  std::size_t queue_deferred_level();

  const RefineContext& context_;
  const Shard& shard_;
  DepthGoal goal_;
  bool is_exact_ = goal_ == DepthGoal::kShortest;
  ForwardEdges edges_;
  std::uint64_t spare_bytes_;
  std::span<SearchDepth> depths_;
  Buffer<StateId> improvers_;
  Bitmap is_visited_;
  LocalCount visited_count_ = 0;  ///< Of this rank.
  StateCount unvisited_count_;

  Buffer<LocalIndex> frontier_;
  std::size_t expanded_count_ = 0;  ///< A prefix of `frontier_`.
  Buffer<LocalIndex> next_frontier_;
  Bitmap is_queued_;
  /// The repeated expansions that may still run in any order. Further ones are deferred.
  std::size_t repetition_budget_;
  Buffer<DeferredState> deferred_;  ///< A heap of (~depth, index). An entry with an old depth is stale.

  std::size_t max_expansion_count_;          ///< In one step.
  std::optional<KnownStates> known_states_;  ///< Replaces `cache_`.
  OfferCache cache_;
  std::uint32_t batch_offer_count_;
  Outbox<Offer> outbox_;
  Buffer<Offer> local_offers_;     ///< Empty outside expand_group.
  std::uint32_t offer_count_ = 0;  ///< In `outbox_`.
  bool is_sparse_ = false;
  bool is_save_due_ = false;
  SaveTimer save_timer_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
