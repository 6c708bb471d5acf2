#include "refine/jumps/state_depths.h"

#include "refine/jumps/relaxation.h"

namespace dfamin {
namespace {

/// Following the tree costs about this many steps. The search does so at intervals of as many, which
/// later grow.
constexpr std::uint64_t kTreeInterval = 64;

/// Collective. Whether the transitions of a sample of the states offer almost no shortcut to `depths`.
bool is_breadth_first(const RefineContext& context, std::span<const std::uint32_t> depths) {
  constexpr std::uint32_t kSampledChunkCount = 64;
  constexpr std::uint32_t kSampledRowSpacing = 16;
  constexpr std::uint64_t kRowsPerToleratedShortcut = 1024;
  const Shard& shard = context.shard;
  const std::uint32_t stride = shard.placement.get_chunk_count() / kSampledChunkCount + 1;
  std::vector<Chunk> sample = shard.chunks;
  std::erase_if(sample,
                [&](const Chunk& chunk) { return (chunk.first_state >> shard.chunk_bits) % stride != 0; });
  Buffer<LocalIndex> sources;
  Buffer<StateId> targets;
  for_each_row(
      context, sample,
      [&](LocalIndex index) { return mix_bits(shard.get_state(index)) % kSampledRowSpacing == 0; },
      [&](LocalIndex index, std::span<const StateId> row) {
        sources.push_back(index);
        targets.append(row);
      });
  const Buffer<std::uint32_t> target_depths = look_up_states(shard, depths, targets);
  auto balance = static_cast<std::int64_t>(sources.size());
  for (std::size_t edge = 0; edge < targets.size(); ++edge) {
    if (target_depths[edge] > depths[sources[edge / shard.shape.symbol_count]] + 1)
      balance -= kRowsPerToleratedShortcut;
  }
  return all_reduce_value(shard.communicator, balance) >= 0;
}

/// A lossy record of the greatest length that this rank has offered to each state, for hot targets.
class OfferCache {
 public:
  /// Returns `states`, without most of those that have had an offer of at least `length`. Has no
  /// unpredictable branch. The result is valid until the next call.
  std::span<const StateId> insert_offers(std::span<const StateId> states, std::uint32_t length) {
    new_states_.resize(states.size());
    StateId* end = new_states_.data();
    for (const StateId state : states) {
      std::uint64_t& slot = slots_[hash_to_slot(state, kSlotBits)];
      const std::uint64_t offer = pack_pair(state, length);
      const bool is_new = slot - offer > kNoState - length;
      slot = select_value(is_new, offer, slot);
      *end = state;
      end += static_cast<std::size_t>(is_new);
    }
    return {new_states_.data(), end};
  }

 private:
  static constexpr unsigned kSlotBits = 16;

  Buffer<std::uint64_t> slots_ = Buffer<std::uint64_t>(std::size_t{1} << kSlotBits, 0);
  Buffer<StateId> new_states_;
};

/// A breadth-first search that corrects its labels. The length of a value is the complement of a depth, so
/// that 0 is infinite.
class DepthSearch {
 public:
  DepthSearch(const RefineContext& context, const ForwardEdges& edges)
      : shard_(context.shard),
        edges_(edges),
        relaxation_(context, shard_.local_state_count),
        improvers_(shard_.local_state_count, kNoState) {}

  void lower_depth(LocalIndex index, std::uint32_t depth) {
    relaxation_.raise_value(index, pack_pair(~depth, 0));
  }

  /// Collective. Returns whether the search goes on.
  bool run_step() {
    return relaxation_.run_step(std::bind_front(&DepthSearch::expand_states, this),
                                [&](std::span<const Offer> offers) {
                                  for (const Offer& offer : offers) receive_offer(offer);
                                });
  }

  Buffer<std::uint32_t> copy_depths() const {
    Buffer<std::uint32_t> depths(shard_.local_state_count);
    for (LocalIndex index{}; index < depths.size(); ++index)
      depths[index] = ~get_high(relaxation_.get_value(index));
    return depths;
  }

  /// Collective. Carries the depths down the tree of `parents`. From the second call on, first mends that
  /// tree, which makes this a policy iteration.
  void follow_tree(std::span<StateId> parents) {
    Buffer<std::uint32_t> depths = copy_depths();
    if (std::exchange(records_improvers_, true)) mend_tree(depths, parents);
    lower_depths(shard_, parents, depths);
    for (LocalIndex index{}; index < depths.size(); ++index) lower_depth(index, depths[index]);
  }

  /// Collective.
  void mend_tree(std::span<const std::uint32_t> depths, std::span<StateId> parents) const {
    replace_deep_parents(shard_, depths, improvers_, parents);
  }

 private:
  void receive_offer(const Offer& offer) {
    const LocalIndex index = shard_.placement.locate_state(offer.state).index;
    if (offer.get_value() <= relaxation_.get_value(index)) return;
    relaxation_.raise_value(index, offer.get_value());
    improvers_[index] = offer.argument;
  }

  void expand_states(std::span<const LocalIndex> indexes) {
    constexpr std::size_t kRowPrefetchDistance = 4;
    for (const LocalIndex index : indexes) edges_.prefetch_row(index);
    for (std::size_t offset = 0; offset < indexes.size(); ++offset) {
      if (offset + kRowPrefetchDistance < indexes.size())
        prefetch_targets(edges_.get_targets(indexes[offset + kRowPrefetchDistance]));
      expand_state(indexes[offset], relaxation_.get_value(indexes[offset]));
    }
  }

  void expand_state(LocalIndex index, std::uint64_t value) {
    Offer offer{kNoState, records_improvers_ ? shard_.get_state(index) : kNoState, get_high(value) - 1, 0};
    for (const StateId target : cache_.insert_offers(edges_.get_targets(index), offer.length)) {
      offer.state = target;
      if (const Rank rank = shard_.placement.locate_state(target).rank; rank == shard_.rank) {
        receive_offer(offer);
      } else {
        relaxation_.send_offer(rank, offer);
      }
    }
  }

  const Shard& shard_;
  const ForwardEdges& edges_;
  Relaxation relaxation_;
  OfferCache cache_;
  /// The predecessor whose offer last lowered the depth of each state. Until there is a tree to mend, the
  /// offers save those bytes.
  Buffer<StateId> improvers_;
  bool records_improvers_ = false;
};

}  // namespace

StateDepths::StateDepths(const RefineContext& context, std::span<const EdgeIndex> indexes,
                         Buffer<LocalIndex> roots)
    : context_(context), roots_(std::move(roots)) {
  const Shard& shard = context.shard;
  const bool is_ordered =
      all_reduce_value(shard.communicator, context.checkpoint.quotient.search_depths.size()) == 0;
  if (is_ordered && shard.shape.start_state == 0) {
    parents_ = build_numbering_tree(context, indexes);
    depths_.assign(shard.local_state_count, kNoState);
    for (const LocalIndex root : roots_) {
      (*parents_)[root] = kNoState;
      depths_[root] = 0;
    }
    lower_depths(shard, *parents_, depths_);
    if (is_breadth_first(context, depths_)) return;
  }
  compute_exact_depths();
}

std::span<const StateId> StateDepths::get_parents() {
  if (!parents_) {
    parents_ = build_reachability_tree(context_, ForwardEdges(context_));
    replace_deep_parents(context_.shard, depths_, Buffer<StateId>(depths_.size(), kNoState), *parents_);
  }
  return *parents_;
}

void StateDepths::compute_exact_depths() {
  const ForwardEdges edges(context_);
  DepthSearch search(context_, edges);
  for (const LocalIndex root : roots_) search.lower_depth(root, 0);
  std::uint64_t tree_step = context_.options.jump_mode == JumpMode::kForced ? 1 : kTreeInterval;
  for (std::uint64_t step = 1; search.run_step(); ++step) {
    if (step != tree_step) continue;
    tree_step += std::max(std::min(step, kTreeInterval), step / 2);
    if (!parents_) parents_ = build_reachability_tree(context_, edges);
    search.follow_tree(*parents_);
  }
  depths_ = search.copy_depths();
  if (parents_) search.mend_tree(depths_, *parents_);
}

}  // namespace dfamin
