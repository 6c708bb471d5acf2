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
/// no deeper. The argument of an offer is 0 if its value is for the
/// state itself, and 1 plus the slack if it is for the predecessors.
class DistanceSolver {
 public:
  DistanceSolver(const JumpScope& scope, StateDepths& depths, std::span<JumpRecord> records)
      : scope_(scope), depths_(depths), records_(records), relaxation_(scope.context, records.size()) {
    for (const EdgeIndex& edges : scope.indexes) {
      for (std::size_t position = 0; position < edges.get_position_count(); ++position) {
        const StateId state = edges.get_state(position);
        min_lengths_.push_back(state == kNoState
                                   ? kNoState
                                   : records[scope.shard.placement.locate_state(state).index].parameter);
      }
    }
  }

  /// Collective.
  void solve_values() {
    for (LocalIndex index{}; index < records_.size(); ++index)
      relaxation_.raise_value(index, records_[index].value);
    const bool is_forced = scope_.context.options.jump_mode == JumpMode::kForced;
    for (std::uint64_t step = 1; relaxation_.run_step(std::bind_front(&DistanceSolver::expand_state, this),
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

  /// `offers` has at most EdgeIndex::kMaxLookupCount elements, so that the cache misses of their lookups
  /// overlap.
  void offer_to_predecessors(std::span<const Offer> offers) {
    std::array<Change, EdgeIndex::kMaxLookupCount> targets;
    std::array<std::span<const EdgeIndex::Entry>, EdgeIndex::kMaxLookupCount> entries;
    std::ranges::transform(offers, targets.begin(), [](const Offer& offer) {
      return Change{offer.state, kNoBlock};
    });
    std::uint32_t* min_lengths = min_lengths_.data();
    for (const EdgeIndex& edges : scope_.indexes) {
      edges.find_entries(std::span(targets).first(offers.size()), entries.data());
      const EdgeIndex::EntryFormat format = edges.get_format();
      for (std::size_t index = 0; index < offers.size(); ++index) {
        const Offer offer = offers[index];
        for (const EdgeIndex::Entry entry : entries[index]) {
          if (!format.has_target(entry, offer.state)) break;
          const std::size_t first = format.get_position(entry);
          for (std::size_t position = first; position < first + EdgeIndex::EntryFormat::get_length(entry);
               ++position) {
            if (offer.length >= min_lengths[position])
              min_lengths[position] = offer_to_source(edges.get_state(position), offer);
          }
        }
      }
      min_lengths += edges.get_position_count();
    }
  }

  /// Returns the length that `source` then has.
  std::uint32_t offer_to_source(StateId source, const Offer& offer) {
    const LocalIndex index = scope_.shard.placement.locate_state(source).index;
    raise_value(index, offer.get_value(), get_slack(index, offer.get_value()) >= offer.argument);
    return get_high(relaxation_.get_value(index));
  }

  void expand_state(LocalIndex index, std::uint64_t value) {
    if (get_high(value) == 0) return;
    const Shard& shard = scope_.shard;
    const Offer offer{shard.get_state(index), 1 + get_slack(index, value), get_high(value) - 1,
                      get_low(value)};
    for (const Rank rank : scope_.subscriptions.get_subscribers(index)) {
      if (rank == shard.rank) {
        offer_to_predecessors({&offer, 1});
      } else {
        relaxation_.send_offer(rank, offer);
      }
    }
    if (!shortcuts_) return;
    shortcuts_->for_each_shortcut(index, get_high(value), [&](StateId ancestor, std::uint32_t distance) {
      relaxation_.send_offer(shard.placement.locate_state(ancestor).rank,
                             {ancestor, 0, get_high(value) - distance, offer.tag});
    });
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
    for (std::size_t first = 0; first < count; first += EdgeIndex::kMaxLookupCount)
      offer_to_predecessors(offers.subspan(first, std::min(count - first, EdgeIndex::kMaxLookupCount)));
  }

  const JumpScope& scope_;
  StateDepths& depths_;
  std::span<JumpRecord> records_;
  Relaxation relaxation_;
  /// By Position: a length below which no offer can raise the state, at least its parameter. Most offers of a
  /// hot target end at this array, which its runs read sequentially.
  Buffer<std::uint32_t> min_lengths_;
  std::optional<Shortcuts> shortcuts_;
};

}  // namespace

Buffer<JumpRecord> compute_distances(const JumpScope& scope, StateDepths& depths) {
  Buffer<JumpRecord> records = choose_parameters(scope, depths);
  DistanceSolver(scope, depths, records).solve_values();
  return records;
}

}  // namespace dfamin
