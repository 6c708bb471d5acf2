#include "refine/rounds/tree_round.h"

#include "refine/rounds/sections.h"

namespace dfamin {
namespace {

// Rank 0 receives about 16 bytes per touched state, and every node forwards 3 or 4 bytes per change to all
// its children. At these limits, either takes less than half as long as a small exchange on hundreds of
// machines.
constexpr StateId kMaxTouchedCount = 32768;
constexpr StateId kMaxRankTouchedCount = 1024;
constexpr StateId kMaxRenumberedCount = 8192;
constexpr StateId kMaxSplitBlockCount = 1024;  ///< Their sizes travel down too.
constexpr std::size_t kMaxCachedSizeCount = std::size_t{1} << 20;

struct BlockSize {
  BlockId block;
  StateId size;
};

struct KeyedState {
  StateId state;
  std::uint32_t key_index;
};

enum class Reply : std::uint8_t { kOverflow, kSizeQuery, kOutcome };

Bytes start_reply(Reply reply) { return {static_cast<std::byte>(reply)}; }

}  // namespace

/// What rank 0 received.
struct TreeRound::Requests {
  explicit Requests(std::span<const Bytes> messages) : keys(messages.size()), states(messages.size()) {
    for (Rank source = 0; source < messages.size(); ++source) {
      if (messages[source].empty()) continue;
      ByteReader reader(messages[source]);
      totals.flags |= read_varint(reader);
      const auto touched_count = static_cast<StateId>(read_varint(reader));
      totals.touched_count += touched_count;
      totals.max_rank_touched_count = std::max(totals.max_rank_touched_count, touched_count);
      read_section(reader, keys[source]);
      read_section(reader, states[source]);
    }
  }

  RoundTotals totals;
  std::vector<Buffer<Key>> keys;           ///< By source.
  std::vector<Buffer<KeyedState>> states;  ///< By source.
};

/// What rank 0 decided.
struct TreeRound::Outcome {
  void for_each_array(auto visit) {
    visit(changes);
    visit(new_sizes);
    visit(shrunk_blocks);
    visit(remainder_moves);
    visit(singletons);
  }

  RoundTotals totals;
  Buffer<Change> changes;     ///< Of touched states.
  Buffer<StateId> new_sizes;  ///< By offset.
  Buffer<BlockSize> shrunk_blocks;
  Buffer<RemainderMove> remainder_moves;
  Buffer<StateId> singletons;  ///< States that are now alone in their old block.
};

bool TreeRound::is_profitable(const RoundTotals& totals) const {
  const std::uint64_t touched_limit = std::min<std::uint64_t>(
      std::uint64_t{state_.options.narrow_state_count} * state_.shard.rank_count, kMaxTouchedCount);
  return state_.shard.rank_count > 1 && totals.touched_count <= touched_limit &&
         totals.max_rank_touched_count <= kMaxRankTouchedCount &&
         totals.renumbered_count <= kMaxRenumberedCount && totals.split_block_count <= kMaxSplitBlockCount;
}

std::optional<RoundTotals> TreeRound::split_blocks(RoundFlags flags) {
  Communicator& communicator = state_.shard.communicator;
  const Requests requests(communicator.gather_bytes(encode_request(flags)));
  const Buffer<Tally> tallies = state_.splitter.tally_keys(requests.keys);
  if (cached_sizes_.size() > kMaxCachedSizeCount) invalidate_sizes();

  while (true) {
    const Bytes message =
        communicator.broadcast_bytes(state_.shard.rank == 0 ? encode_reply(requests, tallies) : Bytes());
    ByteReader reader(message);
    const auto reply = reader.read_value<Reply>();
    if (reply == Reply::kOverflow) return std::nullopt;
    if (reply == Reply::kSizeQuery) {
      Buffer<BlockId> blocks;
      read_section(reader, blocks);
      fetch_sizes(blocks);
      continue;
    }
    Outcome outcome{.totals = reader.read_value<RoundTotals>()};
    outcome.for_each_array([&](auto& array) { read_section(reader, array); });
    apply_outcome(outcome);
    changes_ = std::move(outcome.changes);
    return outcome.totals;
  }
}

Bytes TreeRound::encode_request(RoundFlags flags) const {
  const RoundKeys& round_keys = state_.round_keys;
  Bytes message;
  if (round_keys.touched_states.empty() && flags == 0) return message;
  append_varint(message, flags);
  append_varint(message, round_keys.touched_states.size());
  if (round_keys.touched_states.size() > kMaxRankTouchedCount) return message;
  Buffer<KeyedState> states;
  for (const TouchedState& state : round_keys.touched_states)
    states.push_back({state_.members[state.position].state, state.key_index});
  append_section(message, round_keys.get_keys());
  append_section(message, states);
  return message;
}

Bytes TreeRound::encode_reply(const Requests& requests, std::span<const Tally> tallies) {
  if (requests.totals.max_rank_touched_count > kMaxRankTouchedCount) return start_reply(Reply::kOverflow);
  if (const Buffer<BlockId> blocks = find_uncached_blocks(tallies); !blocks.empty()) {
    Bytes message = start_reply(Reply::kSizeQuery);
    append_section(message, blocks);
    return message;
  }
  Outcome outcome = decide_round(requests, tallies);
  Bytes message = start_reply(Reply::kOutcome);
  message.append(std::as_bytes(std::span(&outcome.totals, 1)));
  outcome.for_each_array([&](const auto& array) { append_section(message, array); });
  return message;
}

Buffer<BlockId> TreeRound::find_uncached_blocks(std::span<const Tally> tallies) const {
  Buffer<BlockId> blocks;
  for (const Tally& tally : tallies) {
    const BlockId block = state_.layout.get_block(tally.order);
    if (!cached_sizes_.contains(block)) blocks.push_back(block);
  }
  sort_keys(blocks);
  return blocks;
}

void TreeRound::fetch_sizes(std::span<const BlockId> blocks) {
  Buffer<BlockSize> owned;
  for (const BlockId block : blocks) {
    if (state_.layout.locate_block(block).rank == state_.shard.rank) {
      owned.push_back({block, state_.block_table.get_size(block)});
    }
  }
  for (const BlockSize& entry : gather_records<BlockSize>(state_.shard.communicator, owned)) {
    cached_sizes_[entry.block] = entry.size;
  }
}

TreeRound::Outcome TreeRound::decide_round(const Requests& requests, std::span<const Tally> tallies) {
  Buffer<BlockSize> old_sizes;
  Numbering numbering = number_parts(tallies, state_.layout, [&](BlockId block) -> StateId& {
    StateId& size = cached_sizes_.at(block);
    old_sizes.push_back({block, size});
    return size;
  });
  Outcome outcome{.totals = requests.totals, .remainder_moves = std::move(numbering.remainder_moves)};
  outcome.totals.split_block_count = numbering.split_block_count;
  outcome.totals.new_block_count = numbering.new_block_count;
  outcome.totals.renumbered_count = numbering.renumbered_count;
  for (const BlockSize& old : old_sizes) {
    const StateId size = cached_sizes_.at(old.block);
    if (size != old.size) outcome.shrunk_blocks.push_back({old.block, size});
  }

  outcome.new_sizes.assign(numbering.new_block_count, 0);
  for (const RemainderMove& move : outcome.remainder_moves) outcome.new_sizes[move.offset] = move.size;
  const Outbox<Assignment> assignments = state_.splitter.assign_keys(tallies, numbering.verdicts);
  Buffer<std::uint64_t> pairs;
  for (Rank source = 0; source < assignments.size(); ++source) {
    for (const KeyedState& keyed : requests.states[source]) {
      const Assignment assignment = assignments[source][keyed.key_index];
      if (assignment.offset_plus_one != 0) {
        pairs.push_back(pack_pair(state_.block_count + assignment.offset_plus_one - 1, keyed.state));
        ++outcome.new_sizes[assignment.offset_plus_one - 1];
      } else if (!can_split(assignment.size_class)) {
        outcome.singletons.push_back(keyed.state);
      }
    }
  }
  // In this order, the block of a change takes one bit.
  sort_keys(pairs);
  for (const std::uint64_t pair : pairs) outcome.changes.push_back({get_low(pair), get_high(pair)});
  for (StateId offset = 0; offset < outcome.new_sizes.size(); ++offset) {
    if (outcome.new_sizes[offset] > 1) cached_sizes_[state_.block_count + offset] = outcome.new_sizes[offset];
  }
  return outcome;
}

void TreeRound::apply_outcome(Outcome& outcome) {
  const Shard& shard = state_.shard;
  if (!outcome.remainder_moves.empty()) {
    Buffer<BlockId> blocks(outcome.remainder_moves.size());
    std::ranges::transform(outcome.remainder_moves, blocks.begin(), &RemainderMove::block);
    Buffer<Change> moved;
    for (const TouchedState& state : state_.find_remainders(blocks)) {
      moved.push_back({state_.members[state.position].state,
                       state_.block_count + outcome.remainder_moves[state.key_index].offset});
    }
    outcome.changes.append(all_gather_records<Change>(shard.communicator, moved));
  }
  Buffer<TouchedState> states;
  Buffer<Assignment> assignments;
  const auto assign_if_local = [&](StateId state, Assignment assignment) {
    if (shard.placement.locate_state(state).rank != shard.rank) return;
    states.push_back({state_.get_position(state), static_cast<std::uint32_t>(assignments.size())});
    assignments.push_back(assignment.add_base(state_.block_count));
  };
  for (const StateId state : outcome.singletons) assign_if_local(state, {0, SizeClass::kSingleton});
  for (const Change& change : outcome.changes) {
    const StateId offset = change.block - state_.block_count;
    assign_if_local(change.state, {offset + 1, classify_new_block(outcome.new_sizes[offset],
                                                                  state_.options.heavy_block_size)});
  }
  state_.apply_assignments(states, assignments);
  state_.fingerprints.add_changes(outcome.changes);
  enter_blocks(outcome);
}

/// Keeps the block table current, so that the next round can be an exchange round.
void TreeRound::enter_blocks(const Outcome& outcome) {
  const auto is_owned = [&](BlockId block) {
    return state_.layout.locate_block(block).rank == state_.shard.rank;
  };
  for (const BlockSize& shrunk : outcome.shrunk_blocks) {
    if (is_owned(shrunk.block)) state_.block_table.get_size(shrunk.block) = shrunk.size;
  }
  Buffer<Holding> holdings;
  for (const Change& change : outcome.changes) {
    if (outcome.new_sizes[change.block - state_.block_count] == 1 || !is_owned(change.block)) continue;
    state_.block_table.announce_holding(change.block, state_.shard.placement.locate_state(change.state).rank,
                                        1, holdings);
  }
  state_.block_table.add_unsorted_blocks({&holdings, 1});
}

}  // namespace dfamin
