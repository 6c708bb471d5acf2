#include "refine/tree_round.h"

namespace dfamin {
namespace {

// Rank 0 receives 28 bytes per touched state, and every node forwards 8 bytes per change to all its children.
constexpr StateId kMaxTouchedCount = 4096;
constexpr StateId kMaxRankTouchedCount = 512;
constexpr StateId kMaxRenumberedCount = 512;
constexpr std::size_t kMaxCachedSizeCount = std::size_t{1} << 20;

struct BlockSize {
  BlockId block;
  StateId size;
};

struct RequestHeader {
  std::uint16_t flags;
  std::uint16_t key_count;
  StateId touched_count;
};

struct KeyedState {
  StateId state;
  std::uint32_t key_index;
};

enum class Reply : std::uint8_t { kOverflow, kSizeQuery, kOutcome };

}  // namespace

/// What rank 0 received.
struct TreeRound::Requests {
  explicit Requests(std::span<const Bytes> messages) : keys(messages.size()), states(messages.size()) {
    for (Rank source = 0; source < messages.size(); ++source) {
      if (messages[source].empty()) continue;
      ByteReader reader(messages[source]);
      const auto header = reader.read_value<RequestHeader>();
      totals.flags |= header.flags;
      totals.touched_count += header.touched_count;
      totals.max_rank_touched_count = std::max(totals.max_rank_touched_count, header.touched_count);
      if (header.touched_count > kMaxRankTouchedCount) continue;
      while (keys[source].size() < header.key_count) keys[source].push_back(reader.read_value<Key>());
      while (states[source].size() < header.touched_count)
        states[source].push_back(reader.read_value<KeyedState>());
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
         totals.renumbered_count <= kMaxRenumberedCount;
}

std::optional<RoundTotals> TreeRound::split_blocks(RoundFlags flags) {
  Communicator& communicator = state_.shard.communicator;
  const Requests requests(communicator.gather_bytes(encode_request(flags)));
  const Buffer<Tally> tallies = state_.splitter.tally_keys(requests.keys);
  if (cached_sizes_.size() > kMaxCachedSizeCount) invalidate_sizes();

  const auto encode_reply = [&] {
    ByteWriter writer;
    if (requests.totals.max_rank_touched_count > kMaxRankTouchedCount) {
      writer.write_value(Reply::kOverflow);
    } else if (const Buffer<BlockId> blocks = find_uncached_blocks(tallies); !blocks.empty()) {
      writer.write_value(Reply::kSizeQuery);
      writer.write_array(blocks);
    } else {
      Outcome outcome = decide_round(requests, tallies);
      writer.write_value(Reply::kOutcome);
      writer.write_value(outcome.totals);
      outcome.for_each_array([&](const auto& array) { writer.write_array(array); });
    }
    return writer.take_bytes();
  };
  while (true) {
    const Bytes message = communicator.broadcast_bytes(state_.shard.rank == 0 ? encode_reply() : Bytes());
    ByteReader reader(message);
    const auto reply = reader.read_value<Reply>();
    if (reply == Reply::kOverflow) return std::nullopt;
    if (reply == Reply::kSizeQuery) {
      fetch_sizes(reader.read_array<Buffer<BlockId>>());
      continue;
    }
    Outcome outcome{.totals = reader.read_value<RoundTotals>()};
    outcome.for_each_array([&]<typename Array>(Array& array) { array = reader.read_array<Array>(); });
    apply_outcome(outcome);
    return outcome.totals;
  }
}

Bytes TreeRound::encode_request(RoundFlags flags) const {
  const RoundKeys& round_keys = state_.round_keys;
  const auto touched_count = static_cast<StateId>(round_keys.touched_states.size());
  if (touched_count == 0 && flags == 0) return {};
  ByteWriter writer;
  writer.write_value(RequestHeader{static_cast<std::uint16_t>(flags),
                                   static_cast<std::uint16_t>(round_keys.keys.size()), touched_count});
  if (touched_count <= kMaxRankTouchedCount) {
    writer.write_bytes(std::as_bytes(std::span(round_keys.keys)));
    for (const TouchedState& state : round_keys.touched_states) {
      writer.write_value(KeyedState{state_.members[state.position].state, state.key_index});
    }
  }
  return writer.take_bytes();
}

Buffer<BlockId> TreeRound::find_uncached_blocks(std::span<const Tally> tallies) const {
  Buffer<BlockId> blocks;
  for (const Tally& tally : tallies) {
    const BlockId block = state_.layout.get_block(tally.order);
    if (!cached_sizes_.contains(block)) blocks.push_back(block);
  }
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
  outcome.totals.new_block_count = numbering.new_block_count;
  outcome.totals.renumbered_count = numbering.renumbered_count;
  for (const BlockSize& old : old_sizes) {
    const StateId size = cached_sizes_.at(old.block);
    if (size != old.size) outcome.shrunk_blocks.push_back({old.block, size});
  }

  outcome.new_sizes.assign(numbering.new_block_count, 0);
  for (const RemainderMove& move : outcome.remainder_moves) outcome.new_sizes[move.offset] = move.size;
  const Outbox<Assignment> assignments = state_.splitter.assign_keys(tallies, numbering.verdicts);
  for (Rank source = 0; source < assignments.size(); ++source) {
    for (const KeyedState& keyed : requests.states[source]) {
      const Assignment assignment = assignments[source][keyed.key_index];
      if (assignment.offset_plus_one != 0) {
        outcome.changes.push_back({keyed.state, state_.block_count + assignment.offset_plus_one - 1});
        ++outcome.new_sizes[assignment.offset_plus_one - 1];
      } else if (!can_split(assignment.size_class)) {
        outcome.singletons.push_back(keyed.state);
      }
    }
  }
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
