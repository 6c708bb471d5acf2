#include "job/worker/committer.h"

#include <numeric>

#include "base/memory_store.h"
#include "job/records/epoch_fence.h"
#include "node/job_segments.h"
#include "refine/options.h"
#include "tests/cluster/test_cluster.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin {
namespace {

constexpr const char* kName = "nightly";

Checkpoint make_checkpoint(std::uint32_t round) { return {.progress = {Phase::kRounds, round}}; }

class CommitterTest : public ClusterTest {
 protected:
  CommitterTest() { start_cluster(1); }

  Job read_stored_job() { return read_job(get_etcd(0), kName); }

  Job start_epoch(JobRecord record = {}) {
    record.state = JobState::kRunning;
    get_etcd(0).put_key(JobKeys(kName).record, encode_record(record));
    return read_stored_job();
  }

  Committer make_committer(const Job& job) { return {get_etcd(0), store_, job}; }

  void commit_round(Committer& committer, std::uint32_t round) {
    committer.commit_checkpoint(make_checkpoint(round));
    ASSERT_TRUE(wait_until([&] { return read_stored_job().progress.committed_round == round; }));
    EXPECT_EQ(decode_checkpoint(read_slices(store_, read_stored_job().progress.checkpoint)).progress.round,
              round);
  }

  Job wait_for_state(JobState state) {
    EXPECT_TRUE(wait_until([&] { return read_stored_job().record.state == state; }));
    return read_stored_job();
  }

 private:
  MemoryStore store_;
};

TEST_F(CommitterTest, DelayedStartOfAnEpochFailsAfterAnotherJobHasStarted) {
  for (const char* name : {"first", "second"})
    get_etcd(0).put_key(JobKeys(name).record, encode_record(JobRecord{.state = JobState::kQueued}));
  const auto start_job = [&](const char* name, Revision snapshot_revision) {
    Job job = read_job(get_etcd(0), name);
    JobUpdate update{.record = JobRecord{.state = JobState::kRunning}};
    fence_epoch_start(update, snapshot_revision);
    return update_job(get_etcd(0), job, update);
  };
  const Revision revision = read_job(get_etcd(0), "second").revision;
  EXPECT_EQ(start_job("second", revision), UpdateOutcome::kApplied);
  EXPECT_EQ(start_job("first", revision), UpdateOutcome::kFenced);
  EXPECT_EQ(start_job("first", read_job(get_etcd(0), "second").revision), UpdateOutcome::kApplied);
}

TEST_F(CommitterTest, CommitFreesExactlyTheOutdatedSavesAndARejectionFreesAll) {
  constexpr std::size_t kSaveSize = 100'000;
  const Job job = start_epoch({.epoch_number = 1});
  storage::StorageCluster cluster(1);
  std::vector<SegmentRef> saves;
  for (std::uint32_t number = 1; number <= 5; ++number) {
    const auto store = cluster.get_service(0).open_store(job.id, job.record.epoch_number);
    store->set_save_number(number);
    saves.push_back(
        store->put_segment(storage::make_random_bytes(kSaveSize, number), Retention::kSave).get());
  }
  cluster.start_node(0);  // It must recognize the packs by their names.
  StorageService& service = cluster.get_service(0);
  const auto store = service.open_store(job.id, job.record.epoch_number);
  const auto collect_segments = [&] {
    service.retain_segments(list_named_segments(*store, read_stored_job(), LogListing::kWithLog),
                            std::array{Retention::kCheckpoint, Retention::kSave});
  };

  Committer committer(get_etcd(0), *store, job);
  const auto commit_save = [&](Phase phase, std::size_t index, const std::vector<std::size_t>& kept_indexes) {
    Checkpoint checkpoint{.progress = {phase}, .block_counts = std::vector<StateNumber>(4000)};
    std::iota(checkpoint.block_counts.begin(), checkpoint.block_counts.end(), 0);
    checkpoint.jump_progress.values = {{saves[index]}};
    committer.commit_checkpoint(checkpoint);
    ASSERT_TRUE(wait_until([&] { return read_stored_job().progress.latest_save_number == index + 1; }));
    collect_segments();
    EXPECT_TRUE(
        wait_until([&] { return service.get_status().used_bytes / kSaveSize == kept_indexes.size(); }));
    for (const std::size_t kept_index : kept_indexes)
      EXPECT_NO_THROW(store->read_ranges(std::array{SegmentRange{saves[kept_index], 0, kSaveSize}}));
  };
  commit_save(Phase::kReachability, 0, {0, 1, 2, 3, 4});
  commit_save(Phase::kReachability, 1, {1, 2, 3, 4});
  commit_save(Phase::kRounds, 3, {1, 3, 4});
  commit_save(Phase::kRounds, 4, {1, 4});

  Job damaged = read_stored_job();
  ++damaged.progress.fallback_checkpoints.at(0).segment.size;  // No node has such a segment.
  const NamedSegments named = list_named_segments(*store, damaged, LogListing::kWithLog);
  EXPECT_EQ(std::ranges::count(named.segments, saves[4]), 1);
  ++damaged.progress.checkpoint.size;
  EXPECT_THROW(list_named_segments(*store, damaged, LogListing::kWithLog), LostSegmentError);

  committer.reject_result(VerificationError("wrong"));
  wait_for_state(JobState::kQueued);
  collect_segments();
  EXPECT_TRUE(wait_until([&] { return service.get_status().used_bytes == 0; }));
}

TEST_F(CommitterTest, ReplacedEpochAndDelayedWriteChangeNothing) {
  Job replaced = start_epoch();
  Job current = start_epoch();
  const JobUpdate update{.progress = ProgressRecord{.committed_round = 3}};
  EXPECT_EQ(update_job(get_etcd(0), replaced, update), UpdateOutcome::kFenced);

  Committer committer = make_committer(current);
  commit_round(committer, 9);
  EXPECT_EQ(update_job(get_etcd(0), current, update), UpdateOutcome::kProgressChanged);
  EXPECT_EQ(read_stored_job().progress.committed_round, 9);

  committer.complete_job({.progress = {Phase::kDone, 12}, .digest = 42}, {.size = 7}, {});
  const Job job = wait_for_state(JobState::kComplete);
  EXPECT_EQ(job.record.digest, 42);
  EXPECT_EQ(job.record.result.size, 7);
  EXPECT_EQ(job.progress.committed_round, 12);
}

TEST_F(CommitterTest, UnchangedCheckpointIsNotCommitted) {
  Committer old_committer = make_committer(start_epoch());
  commit_round(old_committer, 9);
  Committer committer = make_committer(start_epoch());
  committer.set_resumed_checkpoint(encode_checkpoint(make_checkpoint(9)));
  for (const std::uint32_t round : {9, 10}) {
    const ProgressRecord expected = read_stored_job().progress;
    committer.commit_checkpoint(make_checkpoint(round));
    // The write that publishes this progress has also handled the checkpoint.
    committer.report_progress({Phase::kRounds, round});
    ASSERT_TRUE(wait_until([&] { return read_stored_job().progress.current.round == round; }));
    const ProgressRecord actual = read_stored_job().progress;
    EXPECT_EQ(actual.checkpoint, expected.checkpoint);
    EXPECT_EQ(actual.checkpoint_epoch, expected.checkpoint_epoch);
    EXPECT_EQ(actual.committed_at, expected.committed_at);
    commit_round(committer, round + 1);
  }
}

TEST_F(CommitterTest, FailedVerificationGetsSixNewAttemptsFromTheStart) {
  Committer first_committer = make_committer(start_epoch());
  commit_round(first_committer, 9);
  first_committer.reject_result(VerificationError("wrong merge"));
  Job job = wait_for_state(JobState::kQueued);
  EXPECT_EQ(job.record.attempt, 2);
  EXPECT_EQ(job.progress.checkpoint, SegmentRef{});

  for (std::uint32_t attempt = 3; attempt <= kMaxSeedCount; ++attempt) {
    Committer committer = make_committer(start_epoch(job.record));
    committer.reject_result(VerificationError("wrong merge"));
    job = wait_for_state(JobState::kQueued);
    ASSERT_EQ(job.record.attempt, attempt);
    EXPECT_EQ(job.record.rejection_count, attempt - 1);
  }

  Committer last_committer = make_committer(start_epoch(job.record));
  last_committer.reject_result(VerificationError("missed merge"));
  EXPECT_THAT(wait_for_state(JobState::kFailed).record.reason, testing::HasSubstr("missed merge"));
}

TEST_F(CommitterTest, FaultsOfTheInputThatNoAttemptConfirmsCountAsFailedVerifications) {
  Job job;
  for (std::uint32_t attempt = 1; attempt <= kMaxSeedCount + 1; ++attempt) {
    Committer committer = make_committer(start_epoch(job.record));
    committer.suspect_input({InputFaultKind::kTransition, /*source_id=*/attempt}, "conflict");
    job = wait_for_state(attempt <= kMaxSeedCount ? JobState::kQueued : JobState::kFailed);
    ASSERT_EQ(job.record.specification.shards.suspected_fault.source_id, attempt);
    EXPECT_EQ(job.record.rejection_count, attempt - 1);
    EXPECT_FALSE(job.record.specification.shards.is_invalid);
  }
}

TEST_F(CommitterTest, DiscardedCheckpointRestoresTheFirstSeedAndTheRetry) {
  Committer old_committer = make_committer(start_epoch());
  commit_round(old_committer, 9);
  Committer committer =
      make_committer(start_epoch({.attempt = 2, .rejection_count = 1, .recoveries = {{9}}}));
  committer.discard_checkpoint(UnsupportedVersionError("checkpoint has format version 1"));
  const Job job = wait_for_state(JobState::kQueued);
  EXPECT_EQ(job.record.attempt, 3);
  EXPECT_EQ(job.record.rejection_count, 0);
  EXPECT_EQ(job.record.recoveries.at(0).resumed_from_round, 0);
  EXPECT_EQ(job.progress.checkpoint, SegmentRef{});
}

}  // namespace
}  // namespace dfamin
