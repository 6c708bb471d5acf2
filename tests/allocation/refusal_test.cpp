// A refused allocation ends an epoch with std::bad_alloc, and damages neither the heap nor the node's
// services.
#include <gtest/gtest.h>

#include "base/memory_budget.h"
#include "collective/in_process.h"
#include "engine/engine.h"
#include "generate/generator.h"
#include "rows/dispatch.h"
#include "rows/stored_automaton.h"
#include "tests/allocation/refusing_allocator.h"
#include "tests/grouping/shard_input.h"
#include "tests/storage/storage_cluster.h"
#include "tests/support/test_groups.h"
#include "verify/shards/shard_check.h"

namespace dfamin {
namespace {

/// Calls `run_job` once without a refusal, and then with one at each allocation, or at `max_run_count` evenly
/// spaced ones unless DFAMIN_REFUSE_ALL is set. Each call must be interrupted, or return the same digest.
void refuse_each_allocation(const std::function<std::uint64_t()>& run_job,
                            std::int64_t max_run_count = INT64_MAX, std::size_t min_new_size = 0) {
  if (std::getenv("DFAMIN_REFUSE_ALL") != nullptr)
    max_run_count = INT64_MAX;  // NOLINT(concurrency-mt-unsafe)
  schedule_refusal(-1, min_new_size);
  const std::uint64_t expected_digest = run_job();
  const std::int64_t allocation_count = get_allocation_count();
  std::int64_t failure_count = 0;
  for (std::int64_t index = 0; index < allocation_count; index += 1 + allocation_count / max_run_count) {
    schedule_refusal(index, min_new_size);
    try {
      ASSERT_EQ(run_job(), expected_digest) << "allocation " << index;
    } catch (const std::bad_alloc&) {
      ++failure_count;
    } catch (const AbortedError&) {
      ++failure_count;
    }
  }
  EXPECT_GT(failure_count, 0);
  schedule_refusal(-1, min_new_size);
  EXPECT_EQ(run_job(), expected_digest);
}

class SavingSink final : public ProgressSink {
  void report_progress(const Progress& /*progress*/) override {}
  bool poll_checkpoint_timer() override { return true; }
  void commit_checkpoint(const Checkpoint& checkpoint) override { encode_checkpoint(checkpoint); }
};

struct JobCase {
  friend void PrintTo(const JobCase& job, std::ostream* stream) { *stream << job.name; }

  std::string name;
  GeneratorOptions input;
  RefineOptions options;
  std::int64_t max_run_count = 1000;
};

Checkpoint store_input(SegmentStore& store, const GeneratorOptions& options) {
  Automaton input = make_generator(options)->generate_automaton();
  const std::vector<Part> parts{{.shape = input.shape,
                                 .range = {0, input.shape.state_count},
                                 .rows = std::make_shared<DenseRows>(std::move(input.rows))}};
  const StoredInput stored = get_row_operations(input.shape).store_parts(store, parts, {1});
  return {stored.automaton, stored.checksum};
}

/// Returns the digest on rank 0. As on a node, the engine is destroyed after a refusal.
std::uint64_t run_rank(Communicator& communicator, SegmentStore& store, const Checkpoint& input,
                       const RefineOptions& options, bool is_refusable = true) {
  const Placement placement(input.input.shape, communicator.get_rank_count());
  const std::unique_ptr engine = get_engine_operations(input.input.shape).create_engine();
  SavingSink sink;
  ExecutionProfile profile = get_cluster_profile(communicator);
  profile.shares_memory = false;  // As on several nodes.
  std::optional<JobThreadScope> scope;
  if (is_refusable) scope.emplace();
  return engine->run_epoch({communicator, store, placement, profile}, input, options, sink).digest;
}

const JobCase kJobs[] = {
    {"IndexRounds", {"ids", 60, 4, 1, 1.2, 1, StateNumbering::kSharded}, {}},
    {"SweepRounds",
     {"product", 200, 4, 1, 1.2, 4},
     {.min_swept_state_count = 0, .heavy_block_size = 8, .spread_key_count = 1}},
    {"Jumps", {"layered", 40, 2, 1, 1.2, 8}, {.jump_mode = JumpMode::kForced}, INT64_MAX},
    {"Renumbering", {"random", 40, 2, 1, 1.2}, {.renumbering_mode = RenumberingMode::kAlways}},
};

class RefusalTest : public testing::TestWithParam<JobCase> {};

INSTANTIATE_TEST_SUITE_P(All, RefusalTest, testing::ValuesIn(kJobs),
                         [](const auto& info) { return info.param.name; });

TEST_P(RefusalTest, EngineSurvivesEachRefusal) {
  refuse_each_allocation(
      [&] {
        MemoryStore store(/*is_remote=*/true);
        const Checkpoint input = store_input(store, GetParam().input);
        std::uint64_t digest = 0;
        run_in_process(2, [&](Communicator& communicator) {
          // Only the allocations of one rank have a fixed order.
          const bool is_root = communicator.get_rank() == 0;
          const std::uint64_t result = run_rank(communicator, store, input, GetParam().options, is_root);
          if (is_root) digest = result;
        });
        return digest;
      },
      GetParam().max_run_count);
}

TEST_P(RefusalTest, TransportAndStorageSurviveRefusals) {
  constexpr NodeId kNodeCount = 2;
  constexpr std::int64_t kRunCount = 200;
  storage::StorageCluster cluster(kNodeCount);
  TestGroups network(kNodeCount);
  const Checkpoint input = store_input(*cluster.open_store(0), GetParam().input);
  EpochId epoch = 0;
  const auto run_job = [&] {
    std::array<std::uint64_t, kNodeCount> digests{};
    std::array<std::unique_ptr<NetworkGroup>, kNodeCount> groups;
    ++epoch;
    for (NodeId node = 0; node < kNodeCount; ++node)
      groups[node] = network.get_registry(node).create_group(epoch, {{0, 1}, {1, 1}});
    run_concurrently(kNodeCount, [&](NodeId node) {
      try {
        digests[node] =
            run_rank(groups[node]->get_communicator(0), *cluster.open_store(node), input, GetParam().options);
      } catch (const std::exception& error) {
        for (const auto& group : groups) group->abort(error.what());
        throw;
      }
    });
    return digests[0];
  };
  refuse_each_allocation(run_job, kRunCount, kMinRefusableNewBytes);
}

TEST(GroupingRefusalTest, GroupingAndItsCheckSurviveEachRefusal) {
  std::mt19937_64 random(1);
  ShardInput input(make_random_records(random, 40, 2, /*allows_missing_transitions=*/true));
  refuse_each_allocation([&] {
    constexpr std::uint64_t kBatchBytes = 1 << 16;
    std::uint64_t checksum = 0;
    run_in_process(1, [&](Communicator& communicator) {
      const JobThreadScope scope;
      const GroupedInput grouped =
          group_stored_shards({communicator, input.store, Placement({1, 1}, 1)}, input.shards, kBatchBytes);
      verify_shard_rows({communicator, input.store, Placement(grouped.rows.automaton.shape, 1)},
                        {input.shards, grouped.rows, grouped.mapping, kBatchBytes}, IdWidth::k32);
      checksum = grouped.rows.checksum;
    });
    return checksum;
  });
}

}  // namespace
}  // namespace dfamin
