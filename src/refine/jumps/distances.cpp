#include "refine/jumps/distances.h"

#include "refine/jumps/relaxation.h"
#include "refine/jumps/shortcuts.h"

namespace dfamin {
namespace {

/// The solver builds shortcuts if it has taken this many steps, and still expands values of this length.
constexpr std::uint64_t kShortcutStep = 6;
constexpr std::uint32_t kMinShortcutLength = 32;

constexpr std::uint32_t kMinHotInDegree = 64;

struct BlockDepth {
  std::uint32_t depth = kNoState;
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

/// Of two sources on one path, the deeper one has the greater tag, because it knows more. Equal tags can only
/// delay a split.
std::uint32_t make_tag(BlockId block, std::uint32_t depth) {
  constexpr unsigned kBlockBits = 22;
  return depth << kBlockBits | (block % ((1U << kBlockBits) - 1) + 1);
}

/// Collective. Returns the records with the values that the states have without any transition.
Buffer<JumpRecord> choose_parameters(const JumpScope& scope, const StateDepths& depths) {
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
    if (is_source) record.value = pack_pair(depth, make_tag(block, depth));
    if (blocks[index].is_active == 0) continue;
    record.parameter = depth;
    record.source_tag = get_low(record.value);
  }
  return records;
}

/// Sends the values backward along the transitions.
///
/// The *slack* of a value is the depth of its state minus its length. It grows along a transition that leads
/// no deeper. The argument of an offer is 0 if its value is for the state itself, and 1 plus the slack if it
/// is for the predecessors.
class DistanceSolver {
 public:
  DistanceSolver(const JumpScope& scope, StateDepths& depths, std::span<JumpRecord> records)
      : scope_(scope), depths_(depths), records_(records), relaxation_(scope.context, records.size()) {
    for (const EdgeIndex& edges : scope.indexes) {
      for (std::uint32_t position = 0; position < edges.get_position_count(); ++position) {
        const bool is_used = edges.get_state(position) != kNoState;
        min_values_.push_back(
            pack_pair(is_used ? records[scope.get_source(edges, position)].parameter : kNoState, 0));
      }
    }
  }

  /// Collective.
  void solve_values() {
    for (LocalIndex index{}; index < records_.size(); ++index)
      relaxation_.raise_value(index, records_[index].value);
    const bool is_forced = scope_.context.options.jump_mode == JumpMode::kForced;
    for (std::uint64_t step = 1; relaxation_.run_step(std::bind_front(&DistanceSolver::expand_states, this),
                                                      std::bind_front(&DistanceSolver::receive_offers, this));
         ++step) {
      if (!shortcuts_ &&
          (is_forced || (step >= kShortcutStep && relaxation_.get_max_length() >= kMinShortcutLength)))
        shortcuts_.emplace(scope_.shard, depths_.get_parents(), depths_.get_depths(), records_);
    }
    for (LocalIndex index{}; index < records_.size(); ++index)
      records_[index].value = relaxation_.get_value(index);
  }

 private:
  std::uint32_t get_slack(LocalIndex index, std::uint64_t value) const {
    return std::max(depths_.get_depth(index), get_high(value)) - get_high(value);
  }

  /// Two kinds of value rarely are final: one that gained slack, and that of a hot state at the top of many
  /// paths.
  void raise_value(LocalIndex index, std::uint64_t value, bool is_over_back_edge) {
    if (value <= relaxation_.get_value(index)) return;
    if (is_over_back_edge || (get_high(value) == records_[index].parameter &&
                              scope_.subscriptions.get_in_degree(index) >= kMinHotInDegree)) {
      relaxation_.raise_value_lazily(index, value);
    } else {
      relaxation_.raise_value(index, value);
    }
  }

  void offer_to_predecessors(std::span<const Offer> offers) {
    std::uint64_t* min_values = min_values_.data();
    for (const EdgeIndex& edges : scope_.indexes) {
      edges.for_each_run(offers, [&](const Offer& offer, EdgeIndex::Run run) {
        const std::uint64_t value = offer.get_value();
        for (std::uint32_t position = run.first; position < run.end; ++position) {
          if (value < min_values[position]) continue;
          const LocalIndex index = scope_.get_source(edges, position);
          raise_value(index, value, get_slack(index, value) >= offer.argument);
          min_values[position] = relaxation_.get_value(index) + 1;
        }
      });
      min_values += edges.get_position_count();
    }
  }

  void expand_states(std::span<const LocalIndex> indexes) {
    const Shard& shard = scope_.shard;
    if (shard.rank_count > 1) {
      for (const LocalIndex index : indexes) scope_.subscriptions.prefetch_list(index);
    }
    local_offers_.clear();
    for (const LocalIndex index : indexes) {
      const std::uint64_t value = relaxation_.get_value(index);
      if (get_high(value) == 0) continue;
      const Offer offer{shard.get_state(index), 1 + get_slack(index, value), get_high(value) - 1,
                        get_low(value)};
      scope_.subscriptions.for_each_subscriber(index, [&](Rank rank) {
        if (rank == shard.rank) {
          local_offers_.push_back(offer);
        } else {
          relaxation_.send_offer(rank, offer);
        }
      });
      if (!shortcuts_) continue;
      shortcuts_->for_each_shortcut(index, get_high(value), [&](StateId ancestor, std::uint32_t distance) {
        relaxation_.send_offer(shard.placement.locate_state(ancestor).rank,
                               {ancestor, 0, get_high(value) - distance, offer.tag});
      });
    }
    offer_to_predecessors(local_offers_);
  }

  void receive_offers(std::span<Offer> offers) {
    std::size_t count = 0;
    for (const Offer offer : offers) {
      if (offer.argument != 0) {
        offers[count++] = offer;
      } else if (const LocalIndex index = scope_.shard.placement.locate_state(offer.state).index;
                 offer.length >= records_[index].parameter) {
        raise_value(index, offer.get_value(), /*is_over_back_edge=*/false);
      }
    }
    offer_to_predecessors(offers.first(count));
  }

  const JumpScope& scope_;
  StateDepths& depths_;
  std::span<JumpRecord> records_;
  Relaxation relaxation_;
  /// By Position: a value below which no offer can raise the state. Most offers of a hot target end at this
  /// array, which its runs read sequentially.
  Buffer<std::uint64_t> min_values_;
  Buffer<Offer> local_offers_;
  std::optional<Shortcuts> shortcuts_;
};

}  // namespace

Buffer<JumpRecord> compute_distances(const JumpScope& scope, StateDepths& depths) {
  Buffer<JumpRecord> records = choose_parameters(scope, depths);
  DistanceSolver(scope, depths, records).solve_values();
  return records;
}

}  // namespace dfamin
