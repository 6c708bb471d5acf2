#include <gmock/gmock.h>

#include "base/errors.h"
#include "base/memory_store.h"
#include "collective/in_process.h"
#include "refine/jumps/state_depths.h"

namespace dfamin {
namespace {

struct NullSink final : ProgressSink {
  void report_progress(const Progress& /*progress*/) override {}
  bool poll_checkpoint_timer() override { return false; }
  void commit_checkpoint(const Checkpoint& /*checkpoint*/) override {}
};

// Links would jump for ever around a cycle of three states on three ranks. Only a resumed jump has no step in
// which one rank gathers the links and closes the cycles.
TEST(StepLimitTest, CyclicParentsFailTheAttemptOnEveryRank) {
  constexpr Rank kRankCount = 3;
  constexpr StateId kStateCount = 6000;
  MemoryStore store;
  const Placement placement({kStateCount, 1, 0}, kRankCount);
  std::vector<std::string> errors(kRankCount);
  run_in_process(kRankCount, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    InputRows rows;
    Checkpoint checkpoint;
    NullSink sink;
    const RefineOptions options;
    const RefineContext context{shard, options, rows, checkpoint, sink};
    Buffer<StateId> parents(shard.local_state_count);
    for (LocalIndex index{}; index < parents.size(); ++index)
      parents[index] = (shard.get_state(index) + kStateCount / 3) % kStateCount;
    try {
      carry_depths(
          context, parents, Buffer<std::uint32_t>(parents.size(), 0), [](LocalIndex, std::uint32_t) {},
          /*is_resumed=*/true);
    } catch (const VerificationError& error) {
      errors[shard.rank] = error.what();
    }
  });
  EXPECT_THAT(errors, testing::Each(testing::HasSubstr("pointer jumping has not ended")));
}

}  // namespace
}  // namespace dfamin
