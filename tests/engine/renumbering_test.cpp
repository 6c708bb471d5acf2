#include "verify/renumbering.h"

#include <gmock/gmock.h>

#include <map>

#include "base/record_codec.h"
#include "collective/in_process.h"
#include "engine/local_engine.h"
#include "generate/generator.h"
#include "renumber/order_choice.h"
#include "rows/row_codec.h"
#include "rows/row_digest.h"
#include "rows/stored_automaton.h"
#include "tests/engine/simulated_job.h"
#include "tests/support/moore.h"

namespace dfamin {
namespace {

using testing::HasSubstr;

#ifdef NDEBUG
constexpr std::uint64_t kCaseCount = 200;
#else
constexpr std::uint64_t kCaseCount = 20;  // Sanitizer builds are ten times slower.
#endif

Automaton make_input(RandomEngine& random) {
  const std::uint64_t kind = random() % 8;
  Automaton input = kind == 0  ? make_dense_automaton(random, 100)
                    : kind < 3 ? make_deep_automaton(random, 20)
                               : make_shallow_automaton(random, kind == 3 ? 3000 : 100);
  if (random() % 3 == 0) append_unreachable_states(random, 50, input);
  return input;
}

/// Crashes at ever later operations, with other ranks and batch sizes in each epoch.
void run_with_crashes(SimulatedJob& job, RenumberingMode mode, RandomEngine& random) {
  const Shape shape = job.get_checkpoint().input.shape;
  const std::uint32_t min_batch_size = 32 + shape.state_count * shape.symbol_count / 128;
  for (std::uint64_t limit = 8; !job.run_epoch(
           {.renumbering_mode = mode, .batch_record_count = min_batch_size << random() % 5}, limit);
       limit += 1 + limit / 3) {
    job.change_membership();
  }
}

TEST(RenumberingTest, ResultAndBlockNumbersDependOnNeitherRanksNorStorageNorCrashes) {
  for (std::uint64_t seed = 0; seed < kCaseCount / 2 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomEngine random(seed);
    const Automaton input = make_input(random);
    const bool is_sorted = seed % 4 != 0;
    const RenumberingMode mode = is_sorted ? RenumberingMode::kAlways : RenumberingMode::kAutomatic;
    SimulatedJob single(input, 1, random());
    single.run_epoch({.renumbering_mode = mode});
    SimulatedJob job(input, 1 + random() % 7, random());
    if (seed % 2 == 0) job.store_permuted_input(input);
    run_with_crashes(job, mode, random);

    const MooreResult expected = minimize_with_moore(input);
    const Checkpoint& result = job.get_checkpoint();
    EXPECT_EQ(result.renumbering.stage, is_sorted ? RenumberingStage::kRestored : RenumberingStage::kCopied);
    EXPECT_TRUE(job.load_output() == expected.output);
    EXPECT_EQ(job.load_state_map(), expected.state_map);
    EXPECT_EQ(result.digest, digest_shape(expected.output.shape) +
                                 digest_rows(expected.output.shape, 0, expected.output.rows));
    EXPECT_EQ(result.reachable_state_count,
              input.shape.state_count - std::ranges::count(expected.state_map, kNoState));
    EXPECT_EQ(result.progress.numbering_digest, single.get_checkpoint().progress.numbering_digest);
  }
}

/// Returns the symbols of the chosen order, or none.
Buffer<std::uint32_t> choose_symbols(const Automaton& input, Rank rank_count, bool is_permuted) {
  RandomEngine random(rank_count);
  MemoryStore store;
  const StoredAutomaton stored{
      input.shape, (is_permuted ? store_in_permuted_pieces : store_in_random_pieces)(store, input, random)};
  const Placement placement(input.shape, rank_count);
  Buffer<std::uint32_t> symbols;
  run_in_process(rank_count, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    const std::optional<RowOrder> order = renumber::choose_order(
        {shard, /*batch_row_count=*/20'000 / (rank_count * rank_count), /*batch_state_count=*/1000},
        PieceRange(shard, stored, /*batch_row_count=*/20'000), is_permuted, RenumberingMode::kAutomatic,
        [](const Piece&, const RowSet&) {});
    if (order && shard.rank == rank_count - 1) symbols = order->get_symbols();
  });
  return symbols;
}

TEST(RenumberingTest, SortsOnlyScatteredSimilarRowsWhateverTheRanksAndTheStorage) {
  constexpr StateId kStateCount = 1 << 20;
  for (const GeneratorOptions& options :
       std::vector<GeneratorOptions>{{.family = "ids",
       .state_count = kStateCount,
       .reduction = 1000,
       .numbering = StateNumbering::kHashed},
                                     {.family = "ids", .state_count = kStateCount},
                                     {.family = "random", .state_count = kStateCount / 4},
                                     {.family = "sink", .state_count = kStateCount / 4}}) {
    const bool is_sorted = options.numbering == StateNumbering::kHashed;
    SCOPED_TRACE(options.family + (is_sorted ? ", hashed" : ""));
    const Automaton input = make_generator(options)->generate_automaton();
    const Buffer<std::uint32_t> symbols = choose_symbols(input, 1, /*is_permuted=*/false);
    EXPECT_EQ(symbols.size(), is_sorted ? input.shape.symbol_count : 0);
    EXPECT_EQ(choose_symbols(input, 5, /*is_permuted=*/true), symbols);
  }
}

/// Returns the result of has_scattered_rows.
bool is_scattered(const Automaton& input, Rank rank_count) {
  MemoryStore store;
  const Placement placement(input.shape, rank_count);
  bool result = false;
  run_in_process(rank_count, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    DenseRows rows;
    const bool is_true = renumber::has_scattered_rows(shard, [&](const Chunk& chunk) -> const DenseRows& {
      return rows = input.rows.copy_rows(chunk.first_state, chunk.state_count);
    });
    if (shard.rank == 0) result = is_true;
  });
  return result;
}

// The sample has no more similar rows than one of the workers, so sorting it saves nothing.
TEST(RenumberingTest, SortsTheStatesOfFewerWorkersThanTheSampleSpacing) {
  constexpr StateId kWorkerCount = 16;
  constexpr StateId kWorkerStateCount = 1 << 15;
  const Automaton native =
      make_generator({.family = "product", .state_count = kWorkerCount * kWorkerStateCount})
          ->generate_automaton();
  const auto get_number = [](StateId state) {
    const StateId index = state / kWorkerCount;
    return static_cast<StateId>((state + mix_bits(index)) % kWorkerCount * kWorkerStateCount + index);
  };
  Automaton sharded = native;
  for (StateId state = 0; state < native.shape.state_count; ++state)
    std::ranges::transform(native.rows.get_row(state), sharded.rows.get_row(get_number(state)).begin(),
                           get_number);
  EXPECT_FALSE(is_scattered(native, 3));
  EXPECT_TRUE(is_scattered(sharded, 3));
  EXPECT_FALSE(choose_symbols(sharded, 2, /*is_permuted=*/false).empty());
}

TEST(RenumberingTest, ReadsTheInputAndBothResultsOnce) {
  /// Counts the bytes that are read from each segment.
  struct CountingStore : MemoryStore {
    CountingStore() : MemoryStore(/*is_remote=*/true) {}
    std::vector<SharedBytes> read_ranges(std::span<const SegmentRange> ranges) override {
      const std::scoped_lock lock(counter_mutex);
      for (const SegmentRange& range : ranges) byte_counts[range.segment.locator[0]] += range.size;
      return MemoryStore::read_ranges(ranges);
    }
    std::mutex counter_mutex;
    std::map<std::uint64_t, std::uint64_t> byte_counts;
  } store;
  const Automaton input =
      make_generator({.family = "ids", .state_count = 9000, .symbol_count = 8})->generate_automaton();
  RandomEngine random(input.shape.state_count);
  const Dataset rows = store_in_permuted_pieces(store, input, random);
  const Checkpoint result = minimize_in_process(store, {input.shape, rows}, checksum_rows(0, input.rows), 1,
                                                {.renumbering_mode = RenumberingMode::kAlways})
                                .checkpoint;
  const Renumbering& renumbering = result.renumbering;
  for (const Dataset* dataset :
       {&rows, &result.input.rows, &renumbering.user_states, &renumbering.internal_output.rows,
        &renumbering.internal_state_map, &result.quotient.output.rows, &result.quotient.state_map}) {
    for (const DatasetSegment& entry : *dataset)
      EXPECT_EQ(store.byte_counts[entry.segment.locator[0]], entry.segment.size);
  }
  EXPECT_EQ(store.byte_counts[renumbering.user_output_states.at(0).segment.locator[0]], 0);
}

/// A finished job whose stored datasets a test replaces.
class RenumberingCheckTest : public testing::Test {
 protected:
  /// Returns the error, or nothing if `checkpoint` passes.
  std::string verify_checkpoint(const Checkpoint& checkpoint) {
    const Rank rank_count = 1 + random() % 4;
    const Placement placement(input.shape, rank_count);
    const ExecutionProfile profile{.shares_memory = random() % 2 == 0};
    const RenumberingTask task{checkpoint.renumbering, checkpoint.input, 100 + random() % 900};
    try {
      run_in_process(rank_count, [&](Communicator& communicator) {
        const Shard shard(communicator, store, placement, profile);
        if (checkpoint.renumbering.stage == RenumberingStage::kCopied) {
          verify_copy(shard, task);
        } else {
          verify_renumbering(shard, task, checkpoint.quotient.output, checkpoint.quotient.state_map);
        }
      });
    } catch (const VerificationError& error) {
      return error.what();
    }
    return {};
  }

  /// Swaps two different `values`, or overwrites one with another.
  void mutate_values(std::span<std::uint32_t> values) {
    std::uint32_t& value = values[random() % values.size()];
    std::uint32_t* other = &value;
    while (*other == value) other = &values[random() % values.size()];
    value = random() % 2 == 0 ? *other : std::exchange(*other, value);
  }

  /// Keeps the ranges of the pieces, which the check requires of the internal output.
  void edit_rows(StoredAutomaton& stored, const std::function<void(DenseRows&)>& edit) {
    Automaton automaton = load_automaton(store, stored);
    edit(automaton.rows);
    DatasetWriter writer(store, Retention::kScratch);
    PackedRows packed;
    for (const PieceLocation& piece : read_piece_locations(store, stored.rows)) {
      pack_rows(automaton.rows.copy_rows(piece.first_state, piece.row_count), packed);
      writer.add_piece(piece.first_state, piece.row_count, encode_rows(packed, /*compress=*/false));
    }
    stored.rows = writer.take_segments();
  }

  void mutate_rows(StoredAutomaton& stored) {
    edit_rows(stored,
              [&](DenseRows& rows) { mutate_values(random() % 4 == 0 ? rows.labels : rows.targets); });
  }

  /// The first piece declares the first of the `window_counts`, and all others the second.
  void store_output_in_windows(Checkpoint& checkpoint, std::array<std::uint32_t, 2> window_counts) {
    const Automaton output = load_automaton(store, correct.quotient.output);
    RowSet set(output.shape.symbol_count);
    set.append_rows(list_indexes(output.shape.state_count), output.rows);
    DatasetWriter writer(store, Retention::kResult);
    for (const std::span<const StateId> states : RowSetCodec(output.shape).split_into_pieces(set.states)) {
      RowSetCodec codec(output.shape, /*compress=*/true, window_counts[states[0] == 0 ? 0 : 1]);
      writer.add_piece(states[0], states.size(), codec.encode_piece(set, states));
    }
    checkpoint.quotient.output.rows = writer.take_segments();
  }

  /// Keeps the ranges of the pieces, on which the digest of a state map depends.
  void edit_column(Dataset& column, const std::function<void(std::span<StateId>)>& edit) {
    Buffer<StateId> values = load_column<StateId>(store, column);
    edit(values);
    DatasetWriter writer(store, Retention::kScratch);
    for (const PieceLocation& piece : read_piece_locations(store, column)) {
      writer.add_piece(piece.first_state, piece.row_count,
                       encode_records(std::span(values).subspan(piece.first_state, piece.row_count)));
    }
    column = writer.take_segments();
  }

  RandomEngine random{GTEST_FLAG_GET(random_seed) + 1U};
  Automaton input = make_generator({.family = "ids",
                                    .state_count = 600,
                                    .symbol_count = 20,
                                    .reduction = 2,
                                    .numbering = StateNumbering::kHashed})
                        ->generate_automaton();
  MemoryStore store;
  Checkpoint correct = minimize_in_process(store, store_automaton(store, input), checksum_rows(0, input.rows),
                                           1, {.renumbering_mode = RenumberingMode::kAlways})
                           .checkpoint;
};

TEST_F(RenumberingCheckTest, RejectsAWrongValueInAnyDataset) {
  ASSERT_EQ(verify_checkpoint(correct), "");
  for (std::uint64_t index = 0; index < kCaseCount; ++index) {
    Checkpoint mutant = correct;
    Renumbering& renumbering = mutant.renumbering;
    if (index % 2 == 0) {
      mutate_rows(*std::array{&renumbering.user_input, &mutant.input, &renumbering.internal_output,
                              &mutant.quotient.output}[index / 2 % 4]);
    } else {
      edit_column(*std::array{&renumbering.user_states, &renumbering.user_output_states,
                              &renumbering.internal_state_map, &mutant.quotient.state_map}[index / 2 % 4],
                  [&](std::span<StateId> values) {
                    if (index % 3 != 0) return mutate_values(values);
                    values[random() % values.size()] = kNoState - random() % 2;
                  });
    }
    ASSERT_NE(verify_checkpoint(mutant), "") << index;
  }
}

TEST_F(RenumberingCheckTest, AcceptsDatasetsThatAreStoredAgainWithoutAChange) {
  Checkpoint copy = correct;
  Renumbering& renumbering = copy.renumbering;
  for (StoredAutomaton* stored :
       {&renumbering.user_input, &copy.input, &renumbering.internal_output, &copy.quotient.output})
    edit_rows(*stored, [](DenseRows& /*rows*/) {});
  for (Dataset* column : {&renumbering.user_states, &renumbering.user_output_states,
                          &renumbering.internal_state_map, &copy.quotient.state_map})
    edit_column(*column, [](std::span<StateId> /*values*/) {});
  EXPECT_EQ(verify_checkpoint(copy), "");
}

TEST_F(RenumberingCheckTest, RejectsAnIsomorphicOutputInAnotherNumbering) {
  const StateId state = correct.quotient.output.shape.start_state < 2 ? 2 : 0;
  const auto swap_states = [&](std::span<StateId> values) {
    for (StateId& value : values) value ^= static_cast<StateId>(value / 2 == state / 2);
  };
  Automaton output = load_automaton(store, correct.quotient.output);
  swap_states(output.rows.targets);
  std::ranges::swap_ranges(output.rows.get_row(state), output.rows.get_row(state + 1));
  std::swap(output.rows.labels[state], output.rows.labels[state + 1]);
  Checkpoint mutant = correct;
  mutant.quotient.output = store_automaton(store, output);
  edit_column(mutant.quotient.state_map, swap_states);
  edit_column(mutant.renumbering.user_output_states, swap_states);
  EXPECT_THAT(verify_checkpoint(mutant), HasSubstr("wrong numbering"));
}

TEST_F(RenumberingCheckTest, RejectsWrongShapesAndLayouts) {
  std::vector<Checkpoint> mutants(6, correct);
  mutants[0].input.shape.start_state ^= 1;
  EXPECT_THAT(verify_checkpoint(mutants[0]), HasSubstr("the start state is"));
  mutants[1].quotient.output.shape.start_state ^= 1;
  EXPECT_THAT(verify_checkpoint(mutants[1]), HasSubstr("the start state maps to"));
  mutants[2].quotient.output.rows.pop_back();
  EXPECT_THAT(verify_checkpoint(mutants[2]), HasSubstr("a gap or an overlap"));
  mutants[3].quotient.output.rows.push_back(correct.quotient.output.rows[0]);
  EXPECT_THAT(verify_checkpoint(mutants[3]), HasSubstr("a gap or an overlap"));
  store_output_in_windows(mutants[4], {100, 100});
  EXPECT_THAT(verify_checkpoint(mutants[4]), HasSubstr("several windows"));
  store_output_in_windows(mutants[4], {2, 1});
  EXPECT_THAT(verify_checkpoint(mutants[4]), HasSubstr("the window counts 1 and 2"));
  ++mutants[5].renumbering.user_input_checksum;
  EXPECT_THAT(verify_checkpoint(mutants[5]), HasSubstr("the stored input has checksum"));
}

TEST_F(RenumberingCheckTest, RejectsTheTranslationOfAnotherInternalResultThanTheVerifiedOne) {
  Checkpoint mutant = correct;
  for (StoredAutomaton* stored : {&mutant.renumbering.internal_output, &mutant.quotient.output})
    edit_rows(*stored, [](DenseRows& rows) { std::ranges::fill(rows.labels, 7); });
  EXPECT_THAT(verify_checkpoint(mutant), HasSubstr("the internal output has digest"));
  mutant = correct;
  ++mutant.renumbering.internal_digests.state_map;
  EXPECT_THAT(verify_checkpoint(mutant), HasSubstr("the internal state map has digest"));
}

TEST_F(RenumberingCheckTest, CheckpointOfVersion10RepeatsTheVerificationOfItsInternalResult) {
  for (const RenumberingStage stage : {RenumberingStage::kVerified, RenumberingStage::kRestored}) {
    SimulatedJob job(input, 3, /*seed=*/1);
    const RefineOptions options{.renumbering_mode = RenumberingMode::kAlways};
    job.schedule_stage_crash(stage);
    ASSERT_FALSE(job.run_epoch(options));
    ASSERT_EQ(job.get_checkpoint().renumbering.stage, stage);
    Bytes encoded = encode_checkpoint(job.get_checkpoint());
    encoded[0] = std::byte{10};
    encoded.resize(encoded.size() - sizeof(QuotientDigests) - sizeof(TableDigests));
    encoded.append(Bytes(2 * sizeof(std::uint64_t), std::byte{0}));
    job.get_checkpoint() = decode_checkpoint(encoded);
    ASSERT_TRUE(job.run_epoch(options));
    EXPECT_EQ(job.get_checkpoint().digest, correct.digest);
  }
}

TEST(RenumberingTest, ResultOfAnotherInputThanThatOfTheJobIsRejected) {
  RandomEngine random(1);
  const Automaton input = make_shallow_automaton(random, 100);
  Automaton other = input;
  ++other.rows.labels[0];
  for (const RenumberingMode mode : {RenumberingMode::kAlways, RenumberingMode::kNever}) {
    SimulatedJob job(input, 2, /*seed=*/1);
    job.store_permuted_input(other);
    job.get_checkpoint().input_checksum = checksum_rows(0, other.rows);
    EXPECT_THAT([&] { job.run_epoch({.renumbering_mode = mode}); },
                testing::ThrowsMessage<VerificationError>(HasSubstr("than the job's input")));
  }
}

TEST_F(RenumberingCheckTest, RejectsAWrongCopy) {
  Checkpoint copy = correct;
  copy.renumbering.stage = RenumberingStage::kCopied;
  copy.renumbering.user_input.rows = store_in_permuted_pieces(store, input, random);
  copy.input = store_automaton(store, input);
  EXPECT_THAT(verify_checkpoint(copy), HasSubstr("the internal input has digest"));
  copy.renumbering.internal_digests.input = correct.verified_input_digest;
  EXPECT_EQ(verify_checkpoint(copy), "");
  mutate_rows(copy.input);
  EXPECT_THAT(verify_checkpoint(copy), HasSubstr("the input does not correspond"));
}

}  // namespace
}  // namespace dfamin
