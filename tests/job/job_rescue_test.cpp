#include "node/job_rescue.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "job/publication/stored_job_keys.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;
using enum JobState;

/// Returns a record as a release before 0.5.0 wrote it, with the ID `job_id`.
KeyValue make_head(const std::string& name, Revision job_id, double created_at, JobState state) {
  JobRecord record{.state = state, .created_at = created_at};
  if (state != kUploading) record.submitted_at = created_at + 1;
  return {JobKeys(name).record, encode_record(record), job_id, state == kUploading ? job_id : job_id + 5};
}

std::vector<std::string> list_names(const std::vector<StoredJob>& jobs) {
  std::vector<std::string> names(jobs.size());
  std::ranges::transform(jobs, names.begin(), [](const StoredJob& job) { return job.header.name; });
  return names;
}

class JobRescueTest : public testing::Test {
 protected:
  void add_discarded_job(const KeyValue& head) { database.entries[head.key] = head; }
  void add_cluster_job(const KeyValue& head) { cluster_jobs.push_back(decode_stored_head(head)); }

  /// Returns NAME:ID of each job of the cluster after the rescue. A tombstone has no name.
  std::vector<std::string> rescue_jobs() {
    DatabaseContent content = database;
    content.entries.insert(other_entries.begin(), other_entries.end());
    std::vector<StoredJob> jobs = find_exclusive_jobs(database, cluster_jobs).jobs;
    for (StoredJob& job : jobs) add_job_entries(content, job);
    add_exclusive_jobs(std::move(jobs), cluster_jobs);
    EXPECT_THAT(find_exclusive_jobs(database, cluster_jobs).jobs, IsEmpty());
    std::vector<std::string> descriptions(cluster_jobs.size());
    std::ranges::transform(cluster_jobs, descriptions.begin(), [](const StoredJob& job) {
      return job.header.name + ":" + std::to_string(job.header.id);
    });
    return descriptions;
  }

  DatabaseContent database{.revision = 100};  ///< Only the heads.
  std::map<std::string, KeyValue> other_entries;
  std::vector<StoredJob> cluster_jobs;
};

TEST_F(JobRescueTest, JobReplacesItsOwnUploadAndAnyOtherWithItsId) {
  add_discarded_job(make_head("first", 21, 1000, kComplete));
  add_discarded_job(make_head("second", 30, 2000, kQueued));
  add_cluster_job(make_head("first", 20, 1000, kUploading));
  add_cluster_job(make_head("second", 21, 2000, kUploading));
  const std::string part_key = JobKeys("second").get_part_key(7);
  other_entries[part_key] = {part_key, "part"};
  EXPECT_THAT(rescue_jobs(), UnorderedElementsAre(":20", "first:21", "second:30"));
  EXPECT_EQ(cluster_jobs.back().entries.size(), 2);
  EXPECT_TRUE(
      cluster_jobs.front().header.keeps_fragments);  // A job that is not rescued yet may have the ID 20.
}

TEST_F(JobRescueTest, JobLeavesItsNameToAnother) {
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  add_cluster_job(make_head("job", 20, 3000, kQueued));
  EXPECT_THAT(rescue_jobs(), UnorderedElementsAre("job:20", "job.recovered-30:30"));
}

TEST_F(JobRescueTest, JobLeavesItsIdToAnAcceptedOneUntilThatIsDeleted) {
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  add_cluster_job(make_head("other", 30, 3000, kQueued));
  EXPECT_THAT(rescue_jobs(), ElementsAre("other:30"));
  EXPECT_THAT(find_exclusive_jobs(database, cluster_jobs).blocked_jobs,
              ElementsAre(testing::Pair("job", "other")));
  cluster_jobs = {{{.id = 30, .stage = RecordStage::kDeleted, .keeps_fragments = true}}};
  EXPECT_THAT(rescue_jobs(), ElementsAre("job:30"));
}

TEST_F(JobRescueTest, LaggingDatabaseRestoresNoDeletedJob) {
  add_discarded_job(make_head("kept", 10, 1000, kRunning));
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  add_cluster_job(make_head("kept", 10, 1000, kComplete));
  add_cluster_job(make_head("job", 101, 3000, kUploading));
  EXPECT_THAT(rescue_jobs(), ElementsAre("kept:10", "job:101"));
}

TEST_F(JobRescueTest, ChosenIdDoesNotMakeALaggingDatabaseDiverged) {
  add_discarded_job(make_head("deleted", 30, 2000, kComplete));
  const JobRecord created{.job_id = 1, .requires_job_id = true, .created_at = 3000};
  add_cluster_job({JobKeys("created").record, encode_record(created), 101, 101});
  EXPECT_THAT(rescue_jobs(), ElementsAre("created:1"));
}

TEST_F(JobRescueTest, DamagedIdsDoNotMakeALaggingDatabaseDiverged) {
  constexpr Revision kFlippedBit = 64;
  add_discarded_job(make_head("kept", 10 + kFlippedBit, 1000, kComplete));
  add_discarded_job(make_head("with-tombstone", 20 + kFlippedBit, 2000, kComplete));
  add_discarded_job(make_head("without-tombstone", 30, 3000, kComplete));
  add_cluster_job(make_head("kept", 10, 1000, kComplete));
  cluster_jobs.push_back({{.id = 20, .stage = RecordStage::kDeleted}});
  EXPECT_THAT(rescue_jobs(), ElementsAre("kept:10", ":20"));
}

TEST_F(JobRescueTest, DamagedDatabaseOnlyNamesItsJobs) {
  add_discarded_job(make_head("job", 21, 1000, kComplete));
  add_cluster_job(make_head("job", 20, 1000, kUploading));
  database.is_damaged = true;
  EXPECT_THAT(rescue_jobs(), ElementsAre("job:20"));
  EXPECT_THAT(list_names(find_exclusive_jobs(database, cluster_jobs).doubtful_jobs), ElementsAre("job"));
}

TEST_F(JobRescueTest, DivergedDatabaseRestoresNoJobThatWasDeletedOrNeverAccepted) {
  add_discarded_job(make_head("before-divergence", 10, 1000, kComplete));
  add_discarded_job(make_head("with-tombstone", 30, 2000, kComplete));
  add_discarded_job(make_head("uploading", 40, 3000, kUploading));
  add_cluster_job(make_head("uploading", 20, 3000, kUploading));
  cluster_jobs.push_back({{.id = 30, .stage = RecordStage::kDeleted}});
  EXPECT_THAT(rescue_jobs(), ElementsAre("uploading:20", ":30"));
}

TEST_F(JobRescueTest, TombstoneOfAnotherUploadHidesNoJob) {
  add_discarded_job(make_head("job", 21, 1000, kComplete));
  add_cluster_job(make_head("job", 20, 1000, kUploading));
  cluster_jobs.push_back({{.id = 21, .stage = RecordStage::kDeleted, .keeps_fragments = true}});
  EXPECT_THAT(rescue_jobs(), UnorderedElementsAre(":20", "job:21"));
}

TEST_F(JobRescueTest, JobWhoseFragmentsWereDeletedIsOnlyNamed) {
  add_discarded_job(make_head("job", 21, 1000, kComplete));
  add_cluster_job(make_head("job", 20, 1000, kUploading));
  cluster_jobs.push_back({{.id = 21, .stage = RecordStage::kDeleted}});
  EXPECT_THAT(list_names(find_exclusive_jobs(database, cluster_jobs).doubtful_jobs), ElementsAre("job"));
}

TEST_F(JobRescueTest, CancellationOfAnUnsealedUploadKeepsTheFragmentsOfItsId) {
  KeyValue head = make_head("job", 20, 1000, kCancelled);
  EXPECT_FALSE(decode_stored_head(head).header.keeps_fragments);
  head.value = encode_record(JobRecord{.state = kCancelled});
  EXPECT_TRUE(decode_stored_head(head).header.keeps_fragments);
}

TEST_F(JobRescueTest, JobFromAfterTheMigrationWasNotDeletedByAnEarlierRelease) {
  add_discarded_job(make_head("deleted", 10, 1000, kComplete));
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  const ExclusiveJobs exclusive = find_exclusive_jobs(database, cluster_jobs, {.upgrade_revision = 15});
  EXPECT_THAT(list_names(exclusive.jobs), ElementsAre("job"));
}

TEST_F(JobRescueTest, DatabaseThatDoesNotLagNamesAJobWhoseCreationTheClusterHasLost) {
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  EXPECT_THAT(list_names(find_exclusive_jobs(database, {}, {.upgrade_revision = 90}).doubtful_jobs),
              ElementsAre("job"));
  EXPECT_THAT(find_exclusive_jobs(database, {}, {.upgrade_revision = 110}).doubtful_jobs, IsEmpty());
}

TEST_F(JobRescueTest, JobFromAfterARecoveryOfTheOtherSideWasNotDeleted) {
  add_discarded_job(make_head("deleted", 10, 1000, kComplete));
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  const ExclusiveJobs exclusive = find_exclusive_jobs(
      database, {}, {.upgrade_revision = kRevisionsPerGeneration + 50, .recovery_revision = 20});
  EXPECT_THAT(list_names(exclusive.jobs), ElementsAre("job"));
  EXPECT_THAT(exclusive.doubtful_jobs, IsEmpty());
}

TEST_F(JobRescueTest, JobTakesItsLatestStage) {
  const std::vector<std::tuple<JobState, JobState, JobState>> cases{
      {kRunning, kComplete, kComplete},   {kQueued, kCancelled, kCancelled},
      {kRunning, kFailed, kRunning},      {kComplete, kRunning, kComplete},
      {kComplete, kCancelled, kComplete}, {kCancelled, kComplete, kCancelled}};
  for (const auto& [cluster_state, discarded_state, expected_state] : cases) {
    add_discarded_job(make_head("job", 30, 2000, discarded_state));
    cluster_jobs = {decode_stored_head(make_head("job", 30, 2000, cluster_state))};
    ASSERT_THAT(rescue_jobs(), ElementsAre("job:30"));
    EXPECT_EQ(decode_record(cluster_jobs[0].entries.at(kHeadKey).value).get<JobRecord>().state,
              expected_state);
  }
}

TEST_F(JobRescueTest, DamagedIdOfACancelledUploadRestoresNoDeletedJob) {
  const std::string value = encode_record(JobRecord{.state = kCancelled, .created_at = 1000});
  add_cluster_job({JobKeys("upload").record, value, 10, 15});
  add_discarded_job({JobKeys("upload").record, value, 11, 15});
  add_discarded_job(make_head("deleted", 30, 2000, kComplete));
  EXPECT_THAT(rescue_jobs(), ElementsAre("upload:10"));
}

// A known issue: a fork that never had the job lacks it too.
TEST_F(JobRescueTest, JobThatOnlyTheSurvivorHasDeletedStaysDeleted) {
  add_cluster_job(make_head("deleted", 10, 1000, kComplete));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(rescue_jobs(), ElementsAre(":10")), "deleted:10");
}

}  // namespace
}  // namespace dfamin
