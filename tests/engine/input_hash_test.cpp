#include "engine/input_hash.h"

#include <gtest/gtest.h>

#include <set>

#include "collective/in_process.h"
#include "refine/hash_coefficients.h"
#include "tests/engine/simulated_job.h"

namespace dfamin {
namespace {

Sha256 hash_automaton(const Automaton& input, Rank rank_count, RandomEngine& random) {
  MemoryStore store;
  const Dataset rows = store_in_random_pieces(store, input, random);
  const Placement placement(input.shape, rank_count);
  std::vector<Sha256> hashes(rank_count);
  run_in_process(rank_count, [&](Communicator& communicator) {
    hashes[communicator.get_rank()] = hash_input(Shard(communicator, store, placement), rows);
  });
  EXPECT_EQ(std::ranges::count(hashes, hashes[0]), rank_count);
  return hashes[0];
}

TEST(InputHashTest, DependsOnTheAutomatonAlone) {
  RandomEngine random(1);
  Automaton input = make_dense_automaton(random, 1000);
  std::set<Sha256> hashes;
  for (const Rank rank_count : {1, 2, 7}) hashes.insert(hash_automaton(input, rank_count, random));
  EXPECT_EQ(hashes.size(), 1);
  input.shape.start_state = (input.shape.start_state + 1) % input.shape.state_count;
  EXPECT_TRUE(hashes.insert(hash_automaton(input, 3, random)).second);
  for (StateId* value : {&input.rows.labels[500], &input.rows.targets.back()}) {
    *value = (*value + 1) % input.shape.state_count;
    EXPECT_TRUE(hashes.insert(hash_automaton(input, 3, random)).second);
  }
}

TEST(InputHashTest, EveryByteChangesTheWeightsOfARetry) {
  RefineOptions options{.seed = kFirstSeed + 1};
  std::set coefficients = {draw_hash_coefficient(options, 0)};
  for (unsigned char& byte : options.input_hash) {
    ++byte;
    EXPECT_TRUE(coefficients.insert(draw_hash_coefficient(options, 0)).second);
    EXPECT_TRUE(coefficients.insert(draw_hash_coefficient(options, 1)).second);
  }
}

}  // namespace
}  // namespace dfamin
