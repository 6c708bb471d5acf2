#include "refine/rounds/tree_round.h"

namespace dfamin {
namespace {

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
      flags |= read_varint(reader);
      const auto touched_count = static_cast<StateId>(read_varint(reader));
      totals.touched_count += touched_count;
      totals.max_rank_touched_count = std::max(totals.max_rank_touched_count, touched_count);
      read_section(reader, keys[source]);
      read_section(reader, states[source]);
    }
  }

  std::uint32_t flags = 0;
  RoundTotals totals{.max_rank_touched_count = 0};
  std::vector<Buffer<Key>> keys;           ///< By source.
  std::vector<Buffer<KeyedState>> states;  ///< By source.
};

/// What rank 0 decided.
struct TreeRound::Outcome {
  void for_each_array(auto visit) {
    visit(changes);
    visit(new_sizes);
    visit(child_indexes);
    visit(shrunk_blocks);
    visit(remainder_moves);
    visit(singletons);
  }

  RoundTotals totals;
  Buffer<Change> changes;         ///< Of touched states.
  Buffer<StateId> new_sizes;      ///< By offset.
  Buffer<StateId> child_indexes;  ///< By offset.
  Buffer<BlockSize> shrunk_blocks;
  Buffer<RemainderMove> remainder_moves;
  Buffer<StateId> singletons;  ///< States that are now alone in their old block.
};

std::optional<RoundResult> TreeRound::split_blocks(const RoundKeys& keys, Piggyback& piggyback) {
  const Requests requests(shard_.communicator.gather_bytes(encode_request(keys, piggyback.flags)));
  if (cached_sizes_.size() > kMaxCachedSizeCount || cached_next_block_ != partition_.get_next_block())
    cached_sizes_.clear();

  while (true) {
    const Bytes message =
        shard_.communicator.broadcast_bytes(shard_.rank == 0 ? encode_reply(requests) : Bytes());
    ByteReader reader(message);
    const auto reply = reader.read_value<Reply>();
    if (reply == Reply::kOverflow) return std::nullopt;
    if (reply == Reply::kSizeQuery) {
      Buffer<BlockId> blocks;
      read_section(reader, blocks);
      fetch_sizes(blocks);
      continue;
    }
    piggyback.flags = read_varint(reader);
    Outcome outcome{.totals = reader.read_value<RoundTotals>()};
    outcome.for_each_array([&](auto& array) { read_section(reader, array); });
    PendingMessages pending = apply_outcome(keys, outcome);
    cached_next_block_ = partition_.get_next_block().add_offset(outcome.totals.new_block_count);
    return RoundResult{outcome.totals, std::move(pending)};
  }
}

Bytes TreeRound::encode_request(const RoundKeys& keys, std::uint32_t flags) const {
  Bytes message;
  if (keys.touched_states.empty() && flags == 0) return message;
  append_varint(message, flags);
  append_varint(message, keys.touched_states.size());
  if (keys.touched_states.size() > kMaxTreeRankTouchedCount) return message;
  Buffer<KeyedState> states;
  for (const TouchedState& state : keys.touched_states)
    states.push_back({partition_.get_state(state.position), state.key_index});
  append_section(message, keys.get_keys());
  append_section(message, states);
  return message;
}

Bytes TreeRound::encode_reply(const Requests& requests) {
  if (requests.totals.max_rank_touched_count > kMaxTreeRankTouchedCount) return start_reply(Reply::kOverflow);
  if (const Buffer<BlockId> blocks = find_uncached_blocks(requests); !blocks.empty()) {
    Bytes message = start_reply(Reply::kSizeQuery);
    append_section(message, blocks);
    return message;
  }
  Outcome outcome = decide_round(requests);
  Bytes message = start_reply(Reply::kOutcome);
  append_varint(message, requests.flags);
  message.append(std::as_bytes(std::span(&outcome.totals, 1)));
  outcome.for_each_array([&](const auto& array) { append_section(message, array); });
  return message;
}

Buffer<BlockId> TreeRound::find_uncached_blocks(const Requests& requests) const {
  Buffer<BlockId> blocks;
  for (const Buffer<Key>& keys : requests.keys) {
    for (const Key& key : keys) {
      const BlockId block = partition_.get_layout().get_block(key.order);
      if (!cached_sizes_.contains(block)) blocks.push_back(block);
    }
  }
  sort_distinct_keys(blocks);
  return blocks;
}

void TreeRound::fetch_sizes(std::span<const BlockId> blocks) {
  Buffer<BlockSize> owned;
  for (const BlockId block : blocks) {
    if (partition_.get_layout().locate_block(block).rank == shard_.rank) {
      owned.push_back({block, partition_.get_block_table().get_size(block)});
    }
  }
  for (const BlockSize& entry : gather_records<BlockSize>(shard_.communicator, owned)) {
    cached_sizes_[entry.block] = entry.size;
  }
}

TreeRound::Outcome TreeRound::decide_round(const Requests& requests) {
  Buffer<BlockSize> old_sizes;
  const auto get_size = [&](BlockId block) -> StateId& {
    StateId& size = cached_sizes_.at(block);
    old_sizes.push_back({block, size});
    return size;
  };
  auto [numbering, assignments] = splitter_.split_blocks(requests.keys, [&](std::span<const Tally> tallies) {
    return number_subblocks(tallies, partition_.get_layout(), get_size);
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
  outcome.child_indexes.assign(numbering.new_block_count, 1);
  for (const RemainderMove& move : outcome.remainder_moves) outcome.new_sizes[move.offset] = move.size;
  Buffer<std::uint64_t> pairs;
  for (Rank source = 0; source < assignments.size(); ++source) {
    for (std::size_t index = 0; index < assignments[source].size(); ++index) {
      if (const StateId offset_plus_one = assignments[source][index].offset_plus_one)
        outcome.new_sizes[offset_plus_one - 1] += requests.keys[source][index].count;
    }
    for (const KeyedState& keyed : requests.states[source]) {
      const Assignment assignment = assignments[source][keyed.key_index];
      if (assignment.offset_plus_one != 0) {
        outcome.child_indexes[assignment.offset_plus_one - 1] = assignment.child_index;
        pairs.push_back(pack_pair(partition_.get_next_block() + assignment.offset_plus_one - 1, keyed.state));
      } else if (!can_split(assignment.size_class)) {
        outcome.singletons.push_back(keyed.state);
      }
    }
  }
  // In this order, the block of a change takes one bit.
  sort_keys(pairs);
  for (const std::uint64_t pair : pairs) outcome.changes.push_back({get_low(pair), BlockId(get_high(pair))});
  for (StateId offset = 0; offset < outcome.new_sizes.size(); ++offset) {
    if (outcome.new_sizes[offset] > 1)
      cached_sizes_[partition_.get_next_block() + offset] = outcome.new_sizes[offset];
  }
  return outcome;
}

PendingMessages TreeRound::apply_outcome(const RoundKeys& keys, Outcome& outcome) {
  if (!outcome.remainder_moves.empty()) {
    Buffer<BlockId> blocks(outcome.remainder_moves.size());
    std::ranges::transform(outcome.remainder_moves, blocks.begin(), &RemainderMove::block);
    Buffer<Change> moved;
    for (const TouchedState& state : partition_.find_remainders(keys.touched_states, blocks)) {
      moved.push_back(
          {partition_.get_state(state.position),
           partition_.get_next_block().add_offset(outcome.remainder_moves[state.key_index].offset)});
    }
    outcome.changes.append(all_gather_records<Change>(shard_.communicator, moved));
  }
  Buffer<TouchedState> states;
  Buffer<Assignment> assignments;
  const auto assign_if_local = [&](StateId state, Assignment assignment) {
    if (shard_.placement.locate_state(state).rank != shard_.rank) return;
    states.push_back({partition_.get_position(state), static_cast<std::uint32_t>(assignments.size())});
    assignments.push_back(assignment.add_base(partition_.get_next_block()));
  };
  PendingMessages pending;
  for (const StateId state : outcome.singletons) assign_if_local(state, {0, SizeClass::kSingleton});
  for (const Change& change : outcome.changes) {
    const StateId offset = change.block - partition_.get_next_block();
    assign_if_local(change.state,
                    {offset + 1, classify_new_block(outcome.new_sizes[offset], options_.heavy_block_size),
                     outcome.child_indexes[offset]});
    pending.all_child_changes.push_back({change.state, BlockId(outcome.child_indexes[offset])});
  }
  partition_.apply_assignments(states, assignments, pending);
  enter_blocks(outcome);
  pending.all_changes = std::move(outcome.changes);
  return pending;
}

/// Keeps the block table current, so that the next round can be an exchange round.
void TreeRound::enter_blocks(const Outcome& outcome) {
  const auto is_owned = [&](BlockId block) {
    return partition_.get_layout().locate_block(block).rank == shard_.rank;
  };
  for (const BlockSize& shrunk : outcome.shrunk_blocks) {
    if (is_owned(shrunk.block)) partition_.get_block_table().get_size(shrunk.block) = shrunk.size;
  }
  Buffer<BlockMemberCount> member_counts;
  Buffer<StateId> sizes = outcome.new_sizes;  // Only the sum of a block's counts matters.
  for (const Change& change : outcome.changes) {
    const StateId offset = change.block - partition_.get_next_block();
    if (outcome.new_sizes[offset] == 1 || !is_owned(change.block)) continue;
    partition_.get_block_table().announce_members(change.block,
                                                  shard_.placement.locate_state(change.state).rank,
                                                  std::exchange(sizes[offset], 0), member_counts);
  }
  partition_.get_block_table().add_unsorted_blocks({&member_counts, 1});
}

}  // namespace dfamin
