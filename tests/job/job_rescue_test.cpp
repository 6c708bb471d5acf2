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

class JobRescueTest : public testing::Test {
 protected:
  void add_discarded_job(const KeyValue& head) { database.entries[head.key] = head; }
  void add_cluster_job(const KeyValue& head) { cluster_jobs.push_back(decode_stored_head(head)); }

  /// Returns NAME:ID of each job of the cluster after the rescue. A tombstone has no name.
  std::vector<std::string> rescue_jobs() {
    DatabaseContent content = database;
    content.entries.insert(other_entries.begin(), other_entries.end());
    add_exclusive_jobs(find_exclusive_jobs(database, cluster_jobs).jobs, content, cluster_jobs);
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
}

TEST_F(JobRescueTest, JobLeavesItsNameToAnother) {
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  add_cluster_job(make_head("job", 20, 3000, kQueued));
  EXPECT_THAT(rescue_jobs(), UnorderedElementsAre("job:20", "job.recovered-30:30"));
}

TEST_F(JobRescueTest, JobLeavesItsIdToAnAcceptedOne) {
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  add_cluster_job(make_head("other", 30, 3000, kQueued));
  EXPECT_THAT(rescue_jobs(), ElementsAre("other:30"));
  EXPECT_THAT(find_exclusive_jobs(database, cluster_jobs).unrescued_names, ElementsAre("job"));
}

TEST_F(JobRescueTest, LaggingDatabaseRestoresNoDeletedJob) {
  add_discarded_job(make_head("kept", 10, 1000, kRunning));
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  add_cluster_job(make_head("kept", 10, 1000, kComplete));
  add_cluster_job(make_head("job", 101, 3000, kUploading));
  EXPECT_THAT(rescue_jobs(), ElementsAre("kept:10", "job:101"));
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
  EXPECT_THAT(find_exclusive_jobs(database, cluster_jobs).unrescued_names, ElementsAre("job"));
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
  EXPECT_THAT(find_exclusive_jobs(database, cluster_jobs).unrescued_names, ElementsAre("job"));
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
  const ExclusiveJobs exclusive = find_exclusive_jobs(database, cluster_jobs, /*migration_revision=*/15);
  ASSERT_EQ(exclusive.jobs.size(), 1);
  EXPECT_EQ(exclusive.jobs[0].header.name, "job");
}

// A known issue: the fragments of both jobs have this ID.
TEST_F(JobRescueTest, TwoAcceptedJobsWithOneIdBothRemain) {
  add_discarded_job(make_head("job", 30, 2000, kComplete));
  add_cluster_job(make_head("other", 30, 3000, kQueued));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(rescue_jobs(), testing::SizeIs(2)), "other:30");
}

}  // namespace
}  // namespace dfamin
