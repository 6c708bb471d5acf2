#include "refine/search/depth_search.h"

#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr LocalIndex kShortcutIndex{UINT32_MAX};
/// A step in which all ranks together send at most this many offers predicts a sparse exchange.
constexpr std::uint64_t kMaxSparseOfferCount = 4096;
// Poor depths may fall in every step. After this many repeated expansions per state, a rank therefore repeats
// only its shallowest states, as a breadth-first search does: one level a step, or this many states.
constexpr std::size_t kRepetitionsPerState = 4;
constexpr std::size_t kRepetitionsPerStep = 256;
/// A frontier with more than this fraction of the states is sorted, to read their rows sequentially.
constexpr std::size_t kMaxSortedGap = 64;

enum Counter { kVisitedCount, kOfferCount, kHasWork, kIsSaveDue };

/// The bitmap, and the messages and the result of KnownStates::insert_visited_states.
std::uint64_t estimate_known_state_bytes(const Shard& shard) { return shard.shape.state_count / 4 * 3; }

/// Collective.
bool uses_known_states(const RefineContext& context, std::uint64_t spare_bytes) {
  // No shortcut is being built while the visited states are exchanged.
  constexpr std::uint64_t kBorrowedBytesPerState = 12;
  constexpr std::uint64_t kNegligibleBytes = 1 << 20;
  const Shard& shard = context.shard;
  const std::uint64_t max_bytes =
      std::max(spare_bytes, kBorrowedBytesPerState * shard.local_state_count + kNegligibleBytes);
  return (shard.shape.state_count <= context.options.max_bitmap_state_count ||
          shard.rank_count <= context.options.max_bitmap_rank_count) &&
         !is_true_on_any_rank(shard.communicator, estimate_known_state_bytes(shard) > max_bytes);
}

/// Once the ranks send this many offers each, it costs less to tell them all visited states.
std::uint32_t get_sharing_threshold(const Shard& shard) {
  return saturate_to_32_bits(shard.shape.state_count / 32 + 16);
}

}  // namespace

DepthSearch::DepthSearch(const RefineContext& context, DepthGoal goal, std::span<SearchDepth> depths,
                         bool is_resumed, std::uint64_t spare_bytes, const Bitmap* frontier)
    : context_(context),
      shard_(context.shard),
      goal_(goal),
      edges_(context, spare_bytes),
      spare_bytes_(spare_bytes),
      depths_(depths),
      is_visited_(depths.size()),
      unvisited_count_(shard_.shape.state_count),
      is_queued_(depths.size()),
      repetition_budget_(context.options.jump_mode == JumpMode::kForced
                             ? depths.size() / 4
                             : kRepetitionsPerState * depths.size()),
      max_expansion_count_(get_max_expansion_count(depths.size(), is_resumed)),
      cache_(1),
      batch_offer_count_(context.options.batch_record_count),
      outbox_(shard_.rank_count),
      save_timer_(context, is_resumed) {
  if (!is_exact_) list_all_edges();
  spare_bytes_ -= std::min(spare_bytes_, edges_.get_memory_bytes());
  if (!is_exact_ && uses_known_states(context, spare_bytes_)) {
    known_states_.emplace(shard_.shape.state_count);
    batch_offer_count_ = std::min(batch_offer_count_, get_sharing_threshold(shard_));
    spare_bytes_ -= std::min(spare_bytes_, estimate_known_state_bytes(shard_));
  } else {
    cache_ = OfferCache(shard_.shape.state_count);
  }
  for (LocalIndex index{}; index < depths.size(); ++index) {
    if (depths[index] == kUnvisitedDepth) continue;
    is_visited_.set_bit(index);
    ++visited_count_;
    if (frontier == nullptr || frontier->test_bit(index)) queue_state(index);
  }
}

void DepthSearch::list_all_edges() {
  for (const Chunk& chunk : shard_.chunks) edges_.list_edges(chunk.first_index);
}

bool DepthSearch::run_steps(std::uint64_t step_count, Shortcut* shortcut) {
  if (is_exact_ && improvers_.empty()) improvers_.assign(depths_.size(), kNoState);
  for (; step_count != 0; --step_count) {
    if (!run_step(shortcut)) return false;
  }
  if (expanded_count_ == frontier_.size()) {
    frontier_ = {};
    expanded_count_ = 0;
    next_frontier_ = Buffer<LocalIndex>(next_frontier_);  // A copy has no spare capacity.
  }
  return true;
}

bool DepthSearch::run_step(Shortcut* shortcut) {
  expand_frontier(shortcut);
  Summary summary{};
  summary[kVisitedCount] = visited_count_;
  const bool has_frontier =
      expanded_count_ != frontier_.size() || !next_frontier_.empty() || !deferred_.empty();
  summary[kHasWork] = offer_count_ != 0 || has_frontier ? 1 : 0;
  summary[kOfferCount] = std::exchange(offer_count_, 0);
  summary[kIsSaveDue] = save_timer_.poll_timer() ? 1 : 0;
  const Delivery<Offer> delivery =
      exchange_records(shard_.communicator, outbox_, {.summary = summary, .is_sparse = is_sparse_});

  const StateCount visited_count = sum_summaries(delivery.summaries, kVisitedCount);
  unvisited_count_ = shard_.shape.state_count - visited_count;
  if (goal_ == DepthGoal::kAny) context_.report_reached_states(visited_count);
  for (const Buffer<Offer>& message : delivery.messages) {
    for (const Offer& offer : message) {
      if (offer.index == kShortcutIndex) {
        shortcut->visit_descendants(offer.source, offer.depth);
      } else {
        accept_offer(offer);
      }
    }
  }
  if (sum_summaries(delivery.summaries, kHasWork) == 0 || (unvisited_count_ == 0 && !is_exact_)) return false;
  if (shortcut != nullptr) shortcut->finish_step();
  const std::uint64_t offer_count = sum_summaries(delivery.summaries, kOfferCount);
  is_sparse_ = offer_count <= kMaxSparseOfferCount;
  if (known_states_ && 2 * offer_count / shard_.rank_count >= get_sharing_threshold(shard_))
    known_states_->insert_visited_states(shard_, is_visited_);
  is_save_due_ = sum_summaries(delivery.summaries, kIsSaveDue) != 0;
  if (is_save_due_ && goal_ == DepthGoal::kAny)
    save_column<SearchDepth>(context_, depths_, context_.checkpoint.quotient.search_depths);
  return true;
}

/// Leaves states in the frontier only if the outbox is full, or after `max_expansion_count_` states.
void DepthSearch::expand_frontier(const Shortcut* shortcut) {
  for (std::size_t repetition_count = 0, expansion_count = 0;
       offer_count_ < batch_offer_count_ && expansion_count < max_expansion_count_;) {
    if (expanded_count_ == frontier_.size()) {
      if (next_frontier_.empty() && repetition_count < kRepetitionsPerStep)
        repetition_count += queue_deferred_level();
      if (next_frontier_.empty()) return;
      frontier_.swap(next_frontier_);
      next_frontier_.clear();
      expanded_count_ = 0;
      if (frontier_.size() * kMaxSortedGap > depths_.size()) sort_keys(std::span(frontier_));
    }
    const std::span<const LocalIndex> group = std::span(frontier_).subspan(
        expanded_count_, std::min(ForwardEdges::kGroupSize, frontier_.size() - expanded_count_));
    expanded_count_ += group.size();
    expansion_count += group.size();
    expand_group(group);
    if (shortcut == nullptr) continue;
    for (const LocalIndex index : group) {
      for (const Rank rank : shortcut->get_subscribers(index))
        send_offer(rank, {kShortcutIndex, depths_[index], shard_.get_state(index)});
    }
  }
}

void DepthSearch::expand_group(std::span<const LocalIndex> group) {
  SearchDepth depth = depths_[group[0]];
  const auto is_covered = [&](LocalIndex reference) {
    return is_visited(reference) && (!is_exact_ || depths_[reference] <= depth);
  };
  for (const LocalIndex index : group) __builtin_prefetch(&depths_[index]);
  if (is_exact_) {
    for (const LocalIndex index : group) edges_.list_edges(index);
  }
  edges_.prefetch_group(group, is_covered);
  // An exact search reads the depth of each target, so its offers wait for their prefetches.
  constexpr std::size_t kMaxLocalOfferCount = 256;
  const auto accept_local_offers = [&] {
    for (const Offer& offer : local_offers_) accept_offer(offer);
    local_offers_.clear();
  };
  for (const LocalIndex index : group) {
    is_queued_.clear_bit(index);
    depth = depths_[index];
    const StateId source = shard_.get_state(index);
    for (const StateId target : filter_targets(edges_.get_targets(index, is_covered), depth + 1, source)) {
      const StateLocation owner = shard_.placement.locate_state(target);
      const Offer offer{owner.index, depth + 1, is_exact_ ? source : 0};
      if (owner.rank != shard_.rank) {
        send_offer(owner.rank, offer);
      } else if (is_exact_) {
        prefetch_to_l2(&depths_[offer.index]);
        local_offers_.push_back(offer);
      } else {
        accept_offer(offer);
      }
    }
    if (local_offers_.size() >= kMaxLocalOfferCount) accept_local_offers();
  }
  accept_local_offers();
}

void DepthSearch::expand_replica(StateId state, SearchDepth depth, std::span<const StateId> targets) {
  const StateLocation owner = shard_.placement.locate_state(state);
  send_offer(owner.rank, {owner.index, depth, kNoState});
  // A local target too must wait for the exchange that gives `state` its depth.
  for (const StateId target : filter_targets(targets, depth + 1, state)) {
    const StateLocation location = shard_.placement.locate_state(target);
    send_offer(location.rank, {location.index, depth + 1, 0});
  }
}

inline std::span<const StateId> DepthSearch::filter_targets(std::span<const StateId> targets,
                                                            SearchDepth depth, StateId source) {
  return known_states_ ? known_states_->insert_states(targets)
                       : cache_.insert_offers(targets, is_exact_ ? depth : 0, source);
}

inline void DepthSearch::send_offer(Rank rank, const Offer& offer) {
  outbox_[rank].push_back(offer);
  ++offer_count_;
}

inline void DepthSearch::accept_offer(const Offer& offer) {
  if (is_exact_) {
    if (offer.depth >= depths_[offer.index]) return;
    improvers_[offer.index] = offer.source;
  } else if (offer.source == kNoState) {
    is_queued_.set_bit(offer.index);  // Keeps it out of the frontier.
    lower_depth(offer.index, offer.depth);
    return is_queued_.clear_bit(offer.index);
  } else if (is_visited(offer.index)) {
    return;
  }
  lower_depth(offer.index, offer.depth);
}

void DepthSearch::lower_depth(LocalIndex index, SearchDepth depth) {
  if (depth >= (is_visited(index) ? depths_[index] : kUnvisitedDepth)) return;
  depths_[index] = depth;
  if (!is_visited(index)) {
    is_visited_.set_bit(index);
    ++visited_count_;
    queue_state(index);
  } else if (is_exact_ && !is_queued_.test_bit(index)) {
    if (repetition_budget_ == 0) return defer_state(index);
    --repetition_budget_;
    queue_state(index);
  }
}

inline void DepthSearch::queue_state(LocalIndex index) {
  if (!is_queued_.test_bit(index)) next_frontier_.push_back(index);
  is_queued_.set_bit(index);
}

void DepthSearch::defer_state(LocalIndex index) {
  const std::size_t capacity = depths_.size() + depths_.size() / 4;
  deferred_.reserve(capacity);
  if (deferred_.size() == capacity) {
    const auto is_stale = [&](DeferredState entry) { return ~entry.get_high() != depths_[entry.get_low()]; };
    deferred_.resize(std::remove_if(deferred_.begin(), deferred_.end(), is_stale) - deferred_.begin());
    std::ranges::make_heap(deferred_);
  }
  deferred_.push_back({~depths_[index], index});
  std::ranges::push_heap(deferred_);
}

/// Moves the shallowest deferred states to the empty `next_frontier_`, and returns their number.
std::size_t DepthSearch::queue_deferred_level() {
  for (; !deferred_.empty(); deferred_.resize(deferred_.size() - 1)) {
    const SearchDepth depth = ~deferred_[0].get_high();
    const LocalIndex index = deferred_[0].get_low();
    if (!next_frontier_.empty() && depth != depths_[next_frontier_[0]]) break;
    if (depth == depths_[index]) queue_state(index);
    std::ranges::pop_heap(deferred_);
  }
  return next_frontier_.size();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
