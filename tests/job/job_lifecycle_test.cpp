#include "job/records/job_lifecycle.h"

#include <future>

#include "api/job_service.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kName = "nightly";

class JobLifecycleTest : public ClusterTest {
 protected:
  JobLifecycleTest() { start_cluster(1); }

  EtcdClient& get_client() { return get_etcd(0); }

  Job set_state(Job job, JobState state, double submitted_at = 1) {
    JobRecord record = job.record;
    record.state = state;
    record.submitted_at = submitted_at;
    EXPECT_EQ(update_job(get_client(), job, {record}), UpdateOutcome::kApplied);
    return job;
  }

  std::vector<JobId> list_tombstone_ids() {
    std::vector<JobId> job_ids;
    for (const KeyValue& entry : get_client().get_prefix(kTombstonePrefix).entries)
      job_ids.push_back(decode_tombstone_id(entry.key));
    return job_ids;
  }
};

TEST_F(JobLifecycleTest, CreationIsIdempotentAlsoAfterTheSeal) {
  const Job job = create_job(get_client(), kName, kMaxJobId);
  EXPECT_EQ(create_job(get_client(), kName, kMaxJobId).record.hash_key, job.record.hash_key);
  EXPECT_EQ(find_or_create_job(get_client(), kName, make_new_record()).id, kMaxJobId);
  set_state(job, JobState::kQueued);
  EXPECT_EQ(create_job(get_client(), kName, kMaxJobId).record.state, JobState::kQueued);
}

TEST_F(JobLifecycleTest, CreationReplacesOnlyAJobThatWasNeverSealed) {
  create_job(get_client(), kName, 7);
  get_client().put_key(JobKeys(kName).get_part_key(1), encode_record({}));
  set_state(create_job(get_client(), kName, 8), JobState::kCancelled, /*submitted_at=*/0);
  EXPECT_THAT(get_client().get_prefix(JobKeys(kName).part_prefix).entries, IsEmpty());
  set_state(create_job(get_client(), kName, 9), JobState::kQueued);
  EXPECT_THROW(create_job(get_client(), kName, 10), JobConflictError);
  EXPECT_EQ(read_job(get_client(), kName).id, 9);
  EXPECT_THAT(list_tombstone_ids(), ElementsAre(7, 8));
}

TEST_F(JobLifecycleTest, DelayedCreationReplacesNothing) {
  create_job(get_client(), kName, 7);
  create_job(get_client(), kName, 8, make_new_record(), /*replaced_job_id=*/7);
  EXPECT_THROW(create_job(get_client(), kName, 7), JobNotFoundError);
  for (const JobId replaced_job_id : {0, 7})
    EXPECT_THROW(create_job(get_client(), kName, 9, make_new_record(), replaced_job_id), JobConflictError);
  EXPECT_EQ(read_job(get_client(), kName).id, 8);
}

TEST_F(JobLifecycleTest, RefusesAnInvalidId) {
  for (const JobId job_id : {JobId{0}, kMaxJobId + 1})
    EXPECT_THROW(create_job(get_client(), kName, job_id), InvalidInputError);
}

TEST_F(JobLifecycleTest, ConcurrentCreationsNeverShareAnId) {
  std::vector<std::future<bool>> creations;
  creations.reserve(8);
  for (int index = 0; index < 8; ++index) {
    creations.push_back(std::async(std::launch::async, [this, index] {
      try {
        return create_job(get_client(), "job-" + std::to_string(index), 7).id == 7;
      } catch (const JobConflictError&) {
        return false;
      }
    }));
  }
  EXPECT_EQ(std::ranges::count_if(creations, [](std::future<bool>& creation) { return creation.get(); }), 1);
  EXPECT_EQ(read_all_jobs(get_client()).size(), 1);
}

TEST_F(JobLifecycleTest, RecordOfAnEarlierReleaseKeepsItsIdWhenItIsWrittenAgain) {
  const std::string key = JobKeys(kName).record;
  const auto job_id = static_cast<JobId>(get_client().put_key(key, R"({"version": 3, "state": 0})"));
  const Job job = read_job(get_client(), kName, job_id);
  EXPECT_THROW(create_job(get_client(), "other", job_id), JobConflictError);

  get_client().commit_transaction({.on_success = {make_delete(key)}});
  get_client().put_key(key, encode_record(job.record));
  const Job restored = read_job(get_client(), kName, job_id);
  EXPECT_EQ(restored.get_creation_key(), job.get_creation_key());
  EXPECT_TRUE(erase_job(get_client(), restored));
  EXPECT_THAT(list_tombstone_ids(), ElementsAre(job_id));
}

TEST_F(JobLifecycleTest, JobsAreListedInOrderOfCreation) {
  create_job(get_client(), "c", 9);
  create_job(get_client(), "a", 7);
  create_job(get_client(), "b", 3);
  std::vector<JobId> job_ids;
  for (const Job& job : read_all_jobs(get_client())) job_ids.push_back(job.id);
  EXPECT_THAT(job_ids, ElementsAre(9, 7, 3));
}

TEST_F(JobLifecycleTest, DelayedDeletionSparesALaterJob) {
  const Job first = create_job(get_client(), kName, 7);
  create_job(get_client(), kName, 8);
  EXPECT_FALSE(erase_job(get_client(), first));
  EXPECT_THAT(list_tombstone_ids(), ElementsAre(7));
}

TEST_F(JobLifecycleTest, OnlyAnIdWithoutARecordGetsATombstoneOnRequest) {
  create_job(get_client(), "uploading", 1);
  set_state(create_job(get_client(), "complete", 2), JobState::kComplete);
  set_state(create_job(get_client(), "failed", 3), JobState::kFailed);
  erase_job(get_client(), create_job(get_client(), "deleted", 4));
  create_job(get_client(), "forgotten", 5);
  get_client().commit_transaction({.on_success = JobKeys("forgotten").make_deletions()});
  EXPECT_THAT(list_tombstone_ids(), ElementsAre(4));
  EXPECT_THAT(find_unrecorded_ids(get_client(), {1, 2, 3, 4, 5}), ElementsAre(5));

  EXPECT_THROW(erase_unrecorded_id(get_client(), 2), JobConflictError);
  for (int repetition = 0; repetition < 2; ++repetition) erase_unrecorded_id(get_client(), 5);
  EXPECT_THAT(list_tombstone_ids(), ElementsAre(4, 5));
  EXPECT_THAT(find_unrecorded_ids(get_client(), {5}), IsEmpty());
}

TEST_F(JobLifecycleTest, EmptyUploadOfAnEarlyReleaseKeepsTheFragmentsOfItsIdUntilTheRequest) {
  const JobRecord early_record{.digest_formula = DigestFormula::kSeeded};
  erase_job(get_client(), create_job(get_client(), "empty", 1, early_record));
  const Job uploaded = create_job(get_client(), "uploaded", 2, early_record);
  get_client().put_key(JobKeys("uploaded").get_part_key(7), "part");
  erase_job(get_client(), uploaded);
  EXPECT_THAT(list_tombstone_ids(), ElementsAre(1, 2));
  EXPECT_THAT(find_unrecorded_ids(get_client(), {1, 2}), ElementsAre(1));
  erase_unrecorded_id(get_client(), 1);
  EXPECT_THAT(find_unrecorded_ids(get_client(), {1}), IsEmpty());
}

}  // namespace
}  // namespace dfamin
