// What the differential tests of the engine against the naive Moore minimizer share.
#pragma once

#include <gmock/gmock.h>

#include "tests/engine/simulated_job.h"
#include "tests/support/moore.h"

namespace dfamin {

#ifdef NDEBUG
inline constexpr std::uint64_t kCaseCount = 2000;
#else
inline constexpr std::uint64_t kCaseCount = 200;  // Sanitizer builds are ten times slower.
#endif

inline Rank choose_rank_count(RandomEngine& random) { return 1 + random() % 7; }

/// Adds limits that do not change the numbering, and are small enough that slices, spreading and every form
/// of a round occur.
inline RefineOptions choose_limits(RandomEngine& random, RefineOptions options) {
  options.heavy_block_size = 2U << random() % 7;
  options.batch_record_count = 8U << random() % 9;
  options.spread_key_count = 1U << random() % 6;
  options.narrow_state_count = (1U << random() % 8) - 1;
  options.regions.min_buffer_bytes = 64U << random() % 9;
  options.regions.min_slice_bits = random() % 12;
  return options;
}

inline void expect_minimal_output(SimulatedJob& job, const MooreResult& expected) {
  EXPECT_TRUE(job.load_output() == expected.output);
  EXPECT_EQ(job.load_state_map(), expected.state_map);
}

/// Checks the result, and that the numbering equals that of one rank with the default limits.
inline Checkpoint check_automaton(const Automaton& input, const RefineOptions& options,
                                  RandomEngine& random) {
  const MooreResult expected = minimize_with_moore(input);
  SimulatedJob single(input, 1, random());
  single.run_epoch(options);
  expect_minimal_output(single, expected);
  if (options.jump_mode == JumpMode::kOff) {
    const std::uint32_t last_round = single.get_checkpoint().progress.round - 1;
    EXPECT_TRUE(last_round == expected.round_count || last_round == expected.round_count + 1);
  }

  SimulatedJob job(input, choose_rank_count(random), random());
  job.run_epoch(choose_limits(random, options));
  expect_minimal_output(job, expected);
  EXPECT_EQ(job.get_checkpoint().progress.numbering_digest,
            single.get_checkpoint().progress.numbering_digest);
  EXPECT_EQ(job.get_checkpoint().digest, single.get_checkpoint().digest);
  return job.get_checkpoint();
}

inline Checkpoint check_automaton(const Automaton& input, JumpMode jump_mode, RandomEngine& random) {
  return check_automaton(input, RefineOptions{.jump_mode = jump_mode}, random);
}

/// The seeds start at the value of --gtest_random_seed, which is 0 by default.
inline void for_each_seed(std::uint64_t case_count, const std::function<void(RandomEngine&)>& check_case) {
  const std::uint64_t first_seed = GTEST_FLAG_GET(random_seed);
  for (std::uint64_t seed = first_seed; seed < first_seed + case_count && !testing::Test::HasFailure();
       ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    RandomEngine random(seed);
    EXPECT_NO_THROW(check_case(random));
  }
}

}  // namespace dfamin
