#include "refine/rounds/tree_round.h"

#include "base/trailing_bytes.h"
#include "refine/split/sections.h"
#include "refine/step_limit.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kMaxCachedSizeCount = std::size_t{1} << 20;
/// One query fetches all missing sizes, and the outcome follows it.
constexpr std::uint64_t kMaxReplyCount = 2;

struct BlockSize {
  BlockId block;
  StateCount size;
};

struct KeyedState {
  PackedId state;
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
      const auto touched_count = narrow_cast<LocalCount>(read_varint(reader));
      totals.touched_count += touched_count;
      totals.max_rank_touched_count = std::max(totals.max_rank_touched_count, touched_count);
      read_section(reader, keys[source]);
      read_section(reader, states[source]);
      reject_trailing_bytes(reader, "request of a round");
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
  Buffer<Change> changes;         ///< Of touched states, until list_remainders adds the others.
  Buffer<StateId> new_sizes;      ///< By offset.
  Buffer<StateId> child_indexes;  ///< By offset.
  Buffer<BlockSize> shrunk_blocks;
  Buffer<RemainderMove> remainder_moves;
  Buffer<Change> singletons;  ///< States that are now alone in their old block.
};

std::optional<RoundResult> TreeRound::split_blocks(const RoundKeys& keys, Piggyback& piggyback) {
  Requests requests(shard_.communicator.gather_bytes(encode_request(keys, piggyback.flags)));
  if (cached_sizes_.size() > kMaxCachedSizeCount || cached_next_block_ != rounds_.get_next_block())
    cached_sizes_.clear();

  for (std::uint64_t reply_count = 1;; ++reply_count) {
    check_step_count("the query of block sizes", reply_count, kMaxReplyCount);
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
    piggyback.flags = narrow_cast(read_varint(reader));
    Outcome outcome{.totals = reader.read_value<RoundTotals>()};
    outcome.for_each_array([&](auto& array) { read_section(reader, array); });
    reject_trailing_bytes(reader, "outcome of a round");
    if (!outcome.remainder_moves.empty()) list_remainders(keys, outcome);
    PendingMessages pending = apply_outcome(outcome);
    cached_next_block_ = rounds_.get_next_block().add_offset(outcome.totals.new_block_count);
    return RoundResult{outcome.totals, std::move(pending)};
  }
}

Bytes TreeRound::encode_request(const RoundKeys& keys, std::uint32_t flags) const {
  Bytes message;
  if (keys.touched_count == 0 && flags == 0) return message;
  append_varint(message, flags);
  append_varint(message, keys.touched_count);
  if (keys.touched_count > kMaxTreeRankTouchedCount) return message;
  Buffer<KeyedState> states;
  Buffer<Key> all_keys;
  Buffer<TouchedState> state_storage;
  Buffer<Key> key_storage;
  for (const KeyPage& page : keys.pages) {
    const std::uint32_t first_key = narrow_cast(all_keys.size());
    for (const TouchedState& state : page.states.view_values(state_storage))
      states.push_back({partition_.get_state(state.position), first_key + state.key_index});
    all_keys.append(page.keys.view_values(key_storage));
  }
  append_section(message, all_keys);
  append_section(message, states);
  return message;
}

Bytes TreeRound::encode_reply(Requests& requests) {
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
      const BlockId block = partition_.get_layout().get_block(key.sort_key);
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

TreeRound::Outcome TreeRound::decide_round(Requests& requests) {
  const BlockId next_block = rounds_.get_next_block();
  const KeyGroups groups = grouper_.group_keys(std::move(requests.keys));
  Outcome outcome{.totals = requests.totals};
  Numbering numbering{rounds_.context.options.heavy_block_size};
  Buffer<NumberingDecision> decisions(groups.tallies.size());
  const auto add_block = [&](Assignment assignment, StateCount size) {
    outcome.new_sizes.resize(numbering.new_block_count);
    outcome.child_indexes.resize(numbering.new_block_count);
    outcome.new_sizes[assignment.get_block()] = size;
    outcome.child_indexes[assignment.get_block()] = assignment.child_index;
    if (size > 1) cached_sizes_[next_block + assignment.get_block()] = size;
  };
  for (std::size_t index = 0; index < decisions.size(); ++index) {
    const BlockId block = partition_.get_layout().get_block(groups.tallies[index].sort_key);
    const StateCount old_size = cached_sizes_.at(block);
    const auto [size, remainder_size, assignment] =
        numbering.number_block(old_size, {&groups.tallies[index], 1}, &decisions[index]);
    cached_sizes_[block] = size;
    if (size != old_size) outcome.shrunk_blocks.push_back({block, size});
    if (!assignment.has_new_block()) continue;
    outcome.remainder_moves.push_back({block, assignment.add_base(next_block)});
    add_block(assignment, remainder_size);
  }
  outcome.totals.split_block_count = numbering.split_block_count;
  outcome.totals.new_block_count = numbering.new_block_count;
  outcome.totals.renumbered_size = numbering.renumbered_size;

  const Buffer<Assignment> assignments = assign_subblocks(groups, decisions, numbering.heavy_block_size);
  for (std::size_t subblock = 0; subblock < groups.subblocks.size(); ++subblock) {
    if (assignments[subblock].has_new_block())
      add_block(assignments[subblock], groups.subblocks[subblock].weighted_size);
  }
  Buffer<SortKey<BlockId, StateId>> pairs;
  groups.for_each_source([&](Rank source, std::span<const std::uint32_t> key_subblocks) {
    for (const auto [state, key_index] : requests.states[source]) {
      const std::uint32_t subblock = key_subblocks[key_index];
      if (assignments[subblock].has_new_block()) {
        pairs.push_back({next_block.add_offset(assignments[subblock].get_block()), state});
      } else if (!can_split(assignments[subblock].size_class)) {
        outcome.singletons.push_back(
            {state, partition_.get_layout().get_block(groups.subblocks[subblock].sort_key)});
      }
    }
  });
  // In this order, the block of a change takes one bit.
  sort_keys(pairs);
  for (const auto pair : pairs) outcome.changes.push_back({pair.get_low(), pair.get_high()});
  return outcome;
}

/// Collective. Adds the members of the renumbered remainders to the changes of `outcome`.
void TreeRound::list_remainders(const RoundKeys& keys, Outcome& outcome) {
  Buffer<Change> changes;
  for (const auto [position, move] : partition_.find_remainders(outcome.remainder_moves, keys))
    changes.push_back({partition_.get_state(position), outcome.remainder_moves[move].assignment.get_block()});
  outcome.changes.append(all_gather_records<Change>(shard_.communicator, changes));
}

PendingMessages TreeRound::apply_outcome(const Outcome& outcome) {
  Buffer<TouchedState> states;
  Buffer<Assignment> assignments;
  Buffer<BlockMemberUpdate> updates;
  const auto add_update = [&](Change change, SizeClass size_class, StateId child_index) {
    updates.push_back({change.state, change.block, size_class});
    if (shard_.placement.locate_state(change.state).rank != shard_.rank) return;
    states.push_back({partition_.get_position(change.state), narrow_cast(assignments.size())});
    assignments.push_back(Assignment{change.block - child_index, child_index, size_class});
  };
  PendingMessages pending{.all_changes = Buffer<ChildChange>()};
  for (const Change singleton : outcome.singletons) add_update(singleton, SizeClass::kSingleton, 0);
  for (const Change change : outcome.changes) {
    const StateId offset = change.block - rounds_.get_next_block();
    add_update(change,
               classify_new_block(outcome.new_sizes[offset], rounds_.context.options.heavy_block_size),
               outcome.child_indexes[offset]);
    pending.all_changes->push_back({change.state, outcome.child_indexes[offset]});
  }
  partition_.apply_assignments(
      states, assignments,
      [&](auto /*updates*/, std::span<const ChildChange> changes) { pending.changes.emplace_back(changes); });
  rounds_.log.append_shared_updates(updates);
  enter_blocks(outcome);
  return pending;
}

/// Keeps the block table current, so that the next round can be an exchange round.
void TreeRound::enter_blocks(const Outcome& outcome) {
  BlockTable& block_table = partition_.get_block_table();
  const auto is_owned = [&](BlockId block) {
    return partition_.get_layout().locate_block(block).rank == shard_.rank;
  };
  for (const BlockSize& shrunk : outcome.shrunk_blocks) {
    if (is_owned(shrunk.block)) block_table.get_size(shrunk.block) = shrunk.size;
  }
  Outbox<BlockMemberCount> member_counts(shard_.rank_count);
  Buffer<StateId> sizes = outcome.new_sizes;  // Only the sum of a block's counts matters.
  for (const Change& change : outcome.changes) {
    const StateId offset = change.block - rounds_.get_next_block();
    if (outcome.new_sizes[offset] == 1 || !is_owned(change.block)) continue;
    block_table.announce_members(change.block, shard_.placement.locate_state(change.state).rank,
                                 std::exchange(sizes[offset], 0), member_counts);
  }
  block_table.add_unsorted_blocks({&member_counts[shard_.rank], 1});
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
