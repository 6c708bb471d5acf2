#include "refine/jumps/distances.h"

#include "refine/jumps/relaxation.h"
#include "refine/jumps/shortcuts.h"

namespace dfamin {
namespace {

/// The solver estimates its remaining steps after each interval of this many.
constexpr std::uint64_t kEstimateInterval = 8;
/// Building shortcuts and following them takes about this many exchanges.
constexpr std::uint64_t kShortcutStepCount = 48;

struct BlockDepth {
  std::uint32_t depth = kNoState;  ///< kNoState if the block is alone and no source.
  std::uint32_t is_active : 1 = 0;
  std::uint32_t is_source : 31 = 0;
};

/// Collective. Returns, for each owned block, the least depth that any rank has for it in `pairs` of (block,
/// depth), or kNoState.
Buffer<std::uint32_t> reduce_depths(const JumpScope& scope, Buffer<std::uint64_t> pairs) {
  struct Report {
    LocalIndex slot;
    std::uint32_t depth;
  };
  sort_keys(pairs);
  Outbox<Report> outbox(scope.shard.rank_count);
  for (std::size_t index = 0; index < pairs.size(); ++index) {
    if (index != 0 && get_high(pairs[index]) == get_high(pairs[index - 1])) continue;
    const StateLocation owner = scope.layout.locate_block(BlockId(get_high(pairs[index])));
    outbox[owner.rank].push_back({owner.index, get_low(pairs[index])});
  }
  Buffer<std::uint32_t> depths(scope.block_sizes.size(), kNoState);
  for (const Buffer<Report>& message : exchange_records(scope.shard.communicator, outbox).messages) {
    for (const Report report : message) depths[report.slot] = std::min(depths[report.slot], report.depth);
  }
  return depths;
}

/// Collective. Returns the records with the values that the states have without any transition.
Buffer<JumpRecord> choose_parameters(const JumpScope& scope, const StateDepths& depths,
                                     bool accepts_own_depth) {
  Buffer<std::uint64_t> members;
  Buffer<std::uint64_t> departures;
  for (LocalIndex index{}; index < scope.partition.size(); ++index) {
    const Member& member = scope.partition[index];
    if (member.size_class != SizeClass::kLeaf)
      members.push_back(pack_pair(member.block, depths.get_depth(index)));
    if (scope.is_newest(member.block))
      departures.push_back(pack_pair(member.parent_block, depths.get_depth(index)));
  }
  const Buffer<std::uint32_t> member_depths = reduce_depths(scope, std::move(members));
  const Buffer<std::uint32_t> departure_depths = reduce_depths(scope, std::move(departures));
  Buffer<BlockDepth> blocks(member_depths.size());
  for (std::size_t slot = 0; slot < blocks.size(); ++slot) {
    // If the shallow members have left, the block that kept its number is the one that marks a chain's end.
    blocks[slot] = {member_depths[slot], scope.block_sizes[slot] > 1,
                    departure_depths[slot] < member_depths[slot]};
  }
  blocks = scope.look_up_blocks<BlockDepth>(blocks, {});

  Buffer<JumpRecord> records(blocks.size(), JumpRecord{});
  for (LocalIndex index{}; index < records.size(); ++index) {
    const BlockId block = scope.partition[index].block;
    const bool is_source = blocks[index].is_source != 0 || scope.is_newest(block);
    const std::uint32_t depth = blocks[index].is_active != 0 ? blocks[index].depth : depths.get_depth(index);
    JumpRecord& record = records[index];
    if (is_source) record.value = pack_pair(depth, block + 1);
    if (blocks[index].is_active == 0) continue;
    record.parameter = accepts_own_depth && !is_source && depth != 0 ? depth - 1 : depth;
    record.source_tag = get_low(record.value);
  }
  return records;
}

/// Sends the values backward along the transitions.
class DistanceSolver {
 public:
  DistanceSolver(const JumpScope& scope, std::span<JumpRecord> records)
      : scope_(scope), records_(records), relaxation_(scope.context, records.size()) {}

  /// Collective.
  void solve_values(StateDepths& depths) {
    for (LocalIndex index{}; index < records_.size(); ++index)
      relaxation_.raise_value(index, records_[index].value);
    const bool is_forced = scope_.context.options.jump_mode == JumpMode::kForced;
    std::uint64_t old_length = 0;
    for (std::uint64_t step = 0; relaxation_.run_step(std::bind_front(&DistanceSolver::expand_state, this),
                                                      std::bind_front(&DistanceSolver::receive_offer, this));
         ++step) {
      if (shortcuts_ || step % kEstimateInterval != 0) continue;
      const std::uint64_t length = relaxation_.get_max_length();
      const std::uint64_t progress = std::max(std::exchange(old_length, length), length) - length;
      if (is_forced || (step != 0 && length * kEstimateInterval > progress * kShortcutStepCount))
        shortcuts_.emplace(scope_.shard, depths.get_tree(), records_);
    }
    for (LocalIndex index{}; index < records_.size(); ++index)
      records_[index].value = relaxation_.get_value(index);
  }

 private:
  void offer_value(LocalIndex index, std::uint64_t value) {
    if (get_high(value) > records_[index].parameter) relaxation_.raise_value(index, value);
  }

  void offer_to_predecessors(StateId state, std::uint64_t value) {
    scope_.for_each_source(state, [&](LocalIndex source, const SymbolSet&) { offer_value(source, value); });
  }

  void expand_state(LocalIndex index, std::uint64_t value) {
    if (get_high(value) <= 1) return;
    const Shard& shard = scope_.shard;
    const StateId state = shard.get_state(index);
    for (const Rank rank : scope_.subscriptions.get_subscribers(index)) {
      if (rank == shard.rank) {
        offer_to_predecessors(state, value - kUnitLength);
      } else {
        relaxation_.send_offer(rank, state, /*is_direct=*/false, value - kUnitLength);
      }
    }
    if (!shortcuts_) return;
    shortcuts_->for_each_shortcut(index, get_high(value), [&](StateId ancestor, std::uint64_t distance) {
      relaxation_.send_offer(shard.placement.locate_state(ancestor).rank, ancestor, /*is_direct=*/true,
                             value - distance * kUnitLength);
    });
  }

  void receive_offer(const Offer& offer) {
    if (offer.is_direct != 0) {
      offer_value(scope_.shard.placement.locate_state(offer.state).index, offer.get_value());
    } else {
      offer_to_predecessors(offer.state, offer.get_value());
    }
  }

  const JumpScope& scope_;
  std::span<JumpRecord> records_;
  Relaxation relaxation_;
  std::optional<Shortcuts> shortcuts_;
};

}  // namespace

Buffer<JumpRecord> compute_distances(const JumpScope& scope, StateDepths& depths, bool accepts_own_depth) {
  Buffer<JumpRecord> records = choose_parameters(scope, depths, accepts_own_depth);
  DistanceSolver(scope, records).solve_values(depths);
  return records;
}

}  // namespace dfamin
