#include "refine/jumps/state_depths.h"

#include "refine/jumps/relaxation.h"

namespace dfamin {
namespace {

/// Following the tree costs about this many steps. The search does so after as many, after twice as many, and
/// so on.
constexpr std::uint64_t kFirstTreeStep = 64;

/// Collective. Whether the transitions of a sample of the states offer almost no shortcut to `depths`.
bool is_breadth_first(const RefineContext& context, std::span<const std::uint32_t> depths) {
  constexpr std::uint32_t kSampledChunkCount = 64;
  constexpr std::uint32_t kSampledRowSpacing = 16;
  constexpr std::uint64_t kToleratedLength = 8;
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
    if (target_depths[edge] > depths[sources[edge / shard.shape.symbol_count]] + kToleratedLength)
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

}  // namespace

StateDepths::StateDepths(const RefineContext& context, Buffer<LocalIndex> roots)
    : context_(context), roots_(std::move(roots)) {
  const bool is_ordered =
      all_reduce_value(context.shard.communicator, context.checkpoint.quotient.search_depths.size()) == 0;
  if (is_ordered && context.shard.shape.start_state == 0) {
    tree_ = build_numbering_tree(context);
    for (const LocalIndex root : roots_) tree_->parents[root] = kNoState;
    tree_->compute_depths(context.shard);
    depths_ = tree_->depths;
    if (is_breadth_first(context, depths_)) return;
  }
  compute_exact_depths();
}

const SearchTree& StateDepths::get_tree() {
  if (!tree_) tree_ = build_reachability_tree(context_, ForwardEdges(context_));
  if (!tree_->has_depths) tree_->compute_depths(context_.shard);
  return *tree_;
}

// The length of a value is the complement of a depth, so that 0 is infinite.
void StateDepths::compute_exact_depths() {
  const Shard& shard = context_.shard;
  const ForwardEdges edges(context_);
  Relaxation relaxation(context_, shard.local_state_count);
  OfferCache cache;
  const auto offer_value = [&](StateId state, std::uint64_t value) {
    const StateLocation owner = shard.placement.locate_state(state);
    if (owner.rank == shard.rank) {
      relaxation.raise_value(owner.index, value);
    } else {
      relaxation.send_offer(owner.rank, {state, 0, get_high(value), 0});
    }
  };
  const auto expand_state = [&](LocalIndex index, std::uint64_t value) {
    for (const StateId target : cache.insert_offers(edges.get_targets(index), get_high(value) - 1))
      offer_value(target, value - kUnitLength);
  };
  const auto receive_offers = [&](std::span<const Offer> offers) {
    for (const Offer& offer : offers) offer_value(offer.state, offer.get_value());
  };
  const auto copy_depths = [&] {
    depths_.resize(shard.local_state_count);
    for (LocalIndex index{}; index < depths_.size(); ++index)
      depths_[index] = ~get_high(relaxation.get_value(index));
  };

  for (const LocalIndex root : roots_) relaxation.raise_value(root, pack_pair(kNoState, 0));
  std::uint64_t tree_step = context_.options.jump_mode == JumpMode::kForced ? 1 : kFirstTreeStep;
  for (std::uint64_t step = 1; relaxation.run_step(expand_state, receive_offers); ++step) {
    if (step != tree_step) continue;
    tree_step *= 2;
    copy_depths();
    if (!tree_) tree_ = build_reachability_tree(context_, edges);
    tree_->lower_bounds(shard, depths_);
    for (LocalIndex index{}; index < depths_.size(); ++index)
      relaxation.raise_value(index, pack_pair(~depths_[index], 0));
  }
  copy_depths();
}

}  // namespace dfamin
