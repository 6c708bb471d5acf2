// The split of sweep rounds against a sequential model, with more keys than the differential tests have.
#include "refine/sweep_split/sweep_split.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "base/memory_store.h"
#include "collective/in_process.h"
#include "tests/engine/faulty_communicator.h"

namespace dfamin {
namespace {

constexpr StateId kStateCount = 60'000;
constexpr StateCount kHeavySize = 2000;

struct NullSink final : ProgressSink {
  void report_progress(const Progress& /*progress*/) override {}
  bool poll_checkpoint_timer() override { return false; }
  void commit_checkpoint(const Checkpoint& /*checkpoint*/) override {}
};

struct ModelState {
  StateId block;
  std::uint64_t row_sum;  ///< The state is untouched if this and `value` are 0.
  ClosureValue value;
  Radius radius;
};

/// Blocks 0 to 2 are heavy. A block has a remainder if its number is even.
std::vector<ModelState> make_states(std::uint32_t light_block_count, std::uint32_t sum_count,
                                    std::uint32_t value_count) {
  std::mt19937 random(light_block_count);
  std::vector<ModelState> states(kStateCount);
  for (ModelState& state : states) {
    state.block = random() % 4 == 0 ? random() % 3 : 3 + random() % light_block_count;
    if (state.block % 2 == 0 && random() % 4 == 0) continue;
    state.row_sum = mix_bits(random() % sum_count);
    state.value = random() % value_count;
    state.radius = random() % 1000;
  }
  return states;
}

struct ModelSubblock {
  StateId first_state = kNoState;
  StateCount size = 0;
  Radius radius = kMaxRadius;
  StateId block = 0;
  bool is_new = true;
};

class SplitModel {
 public:
  SplitModel(std::span<const ModelState> states, StateId next_block) : old_sizes(next_block) {
    for (StateId state = 0; state < states.size(); ++state) {
      ++old_sizes[states[state].block];
      ModelSubblock& subblock = get_subblock(states[state]);
      subblock = {std::min(subblock.first_state, state), subblock.size + 1,
                  std::min(subblock.radius, states[state].radius)};
    }
    std::map<StateId, ModelSubblock*> new_subblocks;
    for (auto& [block, subblocks] : blocks_) {
      auto retained = subblocks.find({0, 0});
      if (retained == subblocks.end()) {
        retained = std::ranges::min_element(subblocks, {}, [](const auto& entry) {
          return std::pair(~entry.second.size, entry.second.first_state);
        });
      }
      retained->second.block = block;
      retained->second.is_new = false;
      new_sizes[block] = retained->second.size;
      for (auto& [fingerprint, subblock] : subblocks) {
        if (subblock.is_new) new_subblocks[subblock.first_state] = &subblock;
      }
    }
    for (const auto& [state, subblock] : new_subblocks) {
      subblock->block = next_block + new_block_count++;
      if (subblock->size > 1) new_sizes[subblock->block] = subblock->size;
    }
  }

  ModelSubblock& get_subblock(const ModelState& state) {
    return blocks_[state.block][{state.row_sum, state.value}];
  }

  std::vector<StateCount> old_sizes;
  std::map<StateId, StateCount> new_sizes;
  StateCount new_block_count = 0;

 private:
  std::map<StateId, std::map<std::pair<std::uint64_t, ClosureValue>, ModelSubblock>> blocks_;
};

struct StateOutcome {
  SweepAssignment assignment;
  bool is_touched = false;
};

/// Collective. Sets the `outcomes` of the rank's states.
void split_on_rank(const RefineContext& context, std::span<const ModelState> states, const SplitModel& model,
                   std::span<StateOutcome> outcomes) {
  const Shard& shard = context.shard;
  BlockTable block_table(shard, /*needs_holders=*/false);
  const auto is_owned = [&](StateId block) {
    return block_table.get_layout().locate_block(BlockId(block)).rank == shard.rank;
  };
  for (StateId block = 0; block < model.old_sizes.size(); ++block) {
    if (is_owned(block)) block_table.get_size(BlockId(block)) = model.old_sizes[block];
  }
  const SweepHash hash(context.options, shard.shape);
  SpillStore store(shard.memory);
  KeyPages keys(shard, context.options, block_table.get_layout(), hash, store);
  Buffer<ClosureValue> values(shard.local_state_count);
  keys.set_values(values);
  for (std::uint32_t index = 0; index < values.size(); ++index) {
    const StateId state = shard.get_state(LocalIndex(index));
    const auto [block, row_sum, value, radius] = states[state];
    values[index] = value;
    const SweepKey key{hash.make_fingerprint(row_sum, value, model.old_sizes[block] >= kHeavySize),
                       block,
                       state,
                       1,
                       radius,
                       static_cast<CompactRank>(shard.rank)};
    if (row_sum != 0) keys.add_states({&key, 1}, &index);
  }
  keys.finish_keys();
  RoundLog log(context);
  const SweepTotals totals = split_sweep_keys(shard, context.options, keys, block_table, store,
                                              BlockId(model.old_sizes.size()), log);
  EXPECT_EQ(totals.new_block_count, model.new_block_count);
  for (const auto& [block, size] : model.new_sizes) {
    if (!is_owned(block)) continue;
    ASSERT_EQ(block_table.get_size(BlockId(block)), size) << "block " << block;
  }
  keys.apply_assignments([&](std::uint32_t first_index, std::span<const KeyedState> touched,
                             std::span<const SweepAssignment> assignments) {
    for (const KeyedState state : touched) {
      StateOutcome& outcome = outcomes[shard.get_state(LocalIndex(first_index + state.offset))] = {
          assignments[state.key_index], true};
      outcome.assignment.is_duplicate |= state.is_duplicate;
    }
  });
}

void check_outcomes(std::span<const ModelState> states, SplitModel& model,
                    std::span<const StateOutcome> outcomes) {
  std::map<StateId, ChildIndex> child_indexes;       // By new block.
  std::map<StateId, std::set<ChildIndex>> children;  // By old block.
  for (StateId state = 0; state < states.size(); ++state) {
    ASSERT_EQ(outcomes[state].is_touched, states[state].row_sum != 0);
    if (!outcomes[state].is_touched) continue;
    const SweepAssignment& assignment = outcomes[state].assignment;
    const ModelSubblock& expected = model.get_subblock(states[state]);
    ASSERT_EQ(assignment.has_new_block(), expected.is_new) << "state " << state;
    ASSERT_EQ(assignment.is_duplicate != 0, state != expected.first_state) << "state " << state;
    ASSERT_EQ(can_split(static_cast<SizeClass>(assignment.size_class)), expected.size > 1);
    if (!expected.is_new) continue;
    ASSERT_EQ(assignment.block, expected.block) << "state " << state;
    ASSERT_EQ(assignment.radius, expected.radius);
    ASSERT_EQ(child_indexes.emplace(expected.block, assignment.child_index).first->second,
              assignment.child_index);
    ASSERT_EQ(children[states[state].block].insert(assignment.child_index).second,
              state == expected.first_state);
  }
  for (const auto& [block, indexes] : children)
    EXPECT_EQ(*indexes.rbegin(), indexes.size()) << "block " << block;
}

/// Returns the number of collective operations.
std::uint64_t check_split(const std::vector<ModelState>& states, Rank rank_count,
                          const RefineOptions& options, bool shares_memory) {
  SplitModel model(states, std::ranges::max(states, {}, &ModelState::block).block + 1);
  std::vector<StateOutcome> outcomes(states.size());
  const Placement placement({kStateCount, 1, 0}, rank_count);
  MemoryStore store;
  std::uint64_t operation_count = 0;
  run_in_process(rank_count, [&](Communicator& inner) {
    FaultyCommunicator communicator(inner, {});
    const Shard shard(communicator, store, placement, {.shares_memory = shares_memory});
    InputRows rows;
    Checkpoint checkpoint;
    NullSink sink;
    split_on_rank({shard, options, rows, checkpoint, sink}, states, model, outcomes);
    if (shard.rank == 0) operation_count = communicator.get_operation_count();
  });
  check_outcomes(states, model, outcomes);
  return operation_count;
}

TEST(SweepSplit, NumbersManySmallBlocksByTheirLeastMembers) {
  check_split(make_states(10'000, 2, 1), 3, {.heavy_block_size = kHeavySize}, /*shares_memory=*/false);
}

TEST(SweepSplit, SendsClosureValuesBesideRepeatedRowSums) {
  check_split(make_states(100, 3, 5000), 2, {.heavy_block_size = kHeavySize}, /*shares_memory=*/false);
}

TEST(SweepSplit, NumbersEquallyInBatches) {
  const RefineOptions options{.heavy_block_size = kHeavySize, .batch_record_count = 2000};
  for (const bool shares_memory : {false, true})
    check_split(make_states(1000, 40, 2), 5, options, shares_memory);
}

TEST(SweepSplit, TakesTwoExchangesForFewNewBlocks) {
  for (const bool shares_memory : {false, true}) {
    for (const std::uint32_t sum_count : {1, 5}) {
      EXPECT_EQ(
          check_split(make_states(100, sum_count, 1), 5, {.heavy_block_size = kHeavySize}, shares_memory), 2);
    }
  }
}

// Between the two ends, some ranks announce their candidates in vain.
TEST(SweepSplit, NumbersEquallyAtEachLimitOfTheAnnouncements) {
  const std::vector<ModelState> states = make_states(300, 3, 1);
  std::set<std::uint64_t> operation_counts;
  for (const std::uint32_t limit : {0, 1, 8, 12, 16, 20, 24, 32, 64}) {
    operation_counts.insert(check_split(states, 5,
                                        {.heavy_block_size = kHeavySize, .narrow_state_count = limit},
                                        /*shares_memory=*/false));
  }
  EXPECT_EQ(operation_counts, (std::set<std::uint64_t>{2, 4}));
}

TEST(SweepSplit, TakesOneExchangeWithoutKeys) {
  EXPECT_EQ(check_split(std::vector<ModelState>(kStateCount), 3, {}, /*shares_memory=*/false), 1);
}

TEST(SectionCodec, RejectsEachTruncationOfASection) {
  const Placement placement({kStateCount, 1, 0}, 1);
  MemoryStore store;
  run_in_process(1, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    const SweepHash hash({}, shard.shape);
    SectionCodec codec(shard, hash);
    Buffer<SweepKey> keys;
    for (std::uint32_t state = 0; state < 300; ++state)
      keys.push_back({hash.make_fingerprint(mix_bits(state % 7), 0, false), state * state, state, 1, 2, 1});
    Bytes message;
    codec.append_keys(message, /*peer=*/1, keys, {});
    EXPECT_LT(message.size(), 3 * keys.size());
    for (std::size_t size = 0; size < message.size(); ++size) {
      ByteReader reader(ByteSpan(message).first(size));
      EXPECT_THROW(codec.read_keys(reader, /*peer=*/1), CorruptDataError) << "size " << size;
    }
  });
}

}  // namespace
}  // namespace dfamin
