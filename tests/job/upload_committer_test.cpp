#include "job/transfer/upload_committer.h"

#include "job/records/job_lifecycle.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using enum UploadOutcome;

constexpr Shape kShape{100'000, 2, 0};
constexpr const char* kFenceKey = "test/term";

PartRange make_range(StateNumber first_state, StateNumber row_count = 10) {
  return {kShape, first_state, row_count};
}

UploadRequest make_request(const Job& job, UploadAction action) {
  return {job.name, job.revision, std::move(action)};
}

UploadRequest make_addition(const Job& job, const PartRange& range, const std::string& symbol_hash = {}) {
  return make_request(job, AddParts{{{.range = range}}, symbol_hash});
}

UploadRequest make_receipt(const Job& job, const PartRange& part) {
  return make_request(job, AddReceipt{part, {part.first_state, part.first_state + 1}});
}

/// Returns the outcomes of all `requests`.
std::vector<UploadOutcome> commit_all(UploadCommitter& committer,
                                      const std::vector<UploadRequest>& requests) {
  std::vector<UploadOutcome> outcomes;
  while (outcomes.size() < requests.size()) {
    for (const UploadReply& reply : committer.commit_batch(std::span(requests).subspan(outcomes.size())))
      outcomes.push_back(reply.outcome);
  }
  return outcomes;
}

UploadReply commit_one(UploadCommitter& committer, const UploadRequest& request) {
  return committer.commit_batch({&request, 1}).at(0);
}

class UploadCommitterTest : public ClusterTest {
 protected:
  UploadCommitterTest() {
    start_cluster(1);
    // NOLINTNEXTLINE(modernize-make-unique): EtcdClient is not movable.
    committer_etcd_ = std::unique_ptr<EtcdClient>(new EtcdClient(connect_member(0)));
    job = create_job(get_etcd(0), "nightly", 7);
  }

  UploadCommitter make_committer(Clock::duration receipt_delay = 1h) {
    return {*committer_etcd_,
            {compare_create_revision(kFenceKey, 0), receipt_delay, /*activity_interval=*/1h}};
  }

  std::uint64_t count_transactions(const std::function<void()>& run) {
    const std::uint64_t initial_count = committer_etcd_->get_transaction_count();
    run();
    return committer_etcd_->get_transaction_count() - initial_count;
  }

  std::size_t count_parts(const Job& owner) { return read_part_records(get_etcd(0), owner.name).size(); }
  std::vector<KeyValue> read_receipts() {
    return get_etcd(0).get_prefix(JobKeys(job.name).receipt_prefix).entries;
  }

  Job job;

 private:
  std::unique_ptr<EtcdClient> committer_etcd_;  ///< The node's own client also does background work.
};

TEST_F(UploadCommitterTest, UploadsThatEndTogetherShareTransactions) {
  constexpr StateNumber kUploadCount = 400;
  std::vector<UploadRequest> requests;
  for (StateNumber index = 0; index < kUploadCount; ++index) {
    const PartRange range = make_range(index * 7 % kUploadCount * 10);
    requests.insert(requests.end(),
                    {make_request(job, FindParts{{range}}), make_request(job, BeginPart{range}),
                     make_receipt(job, range), make_addition(job, range)});
  }
  UploadCommitter committer = make_committer();
  // One read of the job, and two commits.
  EXPECT_EQ(count_transactions([&] { EXPECT_THAT(commit_all(committer, requests), Each(kDone)); }), 3);
  EXPECT_EQ(count_parts(job), kUploadCount);
}

TEST_F(UploadCommitterTest, LaterUploadTakesOneTransaction) {
  UploadCommitter committer = make_committer();
  commit_one(committer, make_addition(job, make_range(0)));
  const PartRange range = make_range(10);
  EXPECT_EQ(count_transactions([&] {
              for (const UploadRequest& request :
                   {make_request(job, FindParts{{range}}), make_request(job, BeginPart{range}),
                    make_receipt(job, range), make_addition(job, range)})
                EXPECT_EQ(commit_one(committer, request).outcome, kDone);
            }),
            1);
}

TEST_F(UploadCommitterTest, ManyJobsAndLargeRequestsStayWithinTheLimitsOfEtcd) {
  std::vector<UploadRequest> requests;
  for (JobId job_id = 100; job_id < 300; ++job_id) {
    const Job other = find_or_create_job(get_etcd(0), std::to_string(job_id), make_new_record());
    requests.push_back(make_addition(other, make_range(0)));
  }
  for (StateNumber first_state = 0; first_state < 10 * kMaxCheckedPartCount;) {
    AddParts addition;
    while (addition.parts.size() < kMaxCheckedPartCount)
      addition.parts.push_back({make_range(first_state++, 1)});
    requests.push_back(make_request(job, addition));
  }
  UploadCommitter committer = make_committer();
  EXPECT_THAT(commit_all(committer, requests), Each(kDone));
  EXPECT_EQ(count_parts(job), 10 * kMaxCheckedPartCount);
}

TEST_F(UploadCommitterTest, RefusesConflictsWithinABatchAndWithEarlierTerms) {
  const std::vector conflicts{make_addition(job, make_range(15)), make_addition(job, make_range(1)),
                              make_addition(job, make_range(0, 40)),
                              make_addition(job, {{kShape.state_count, 3, 0}, 50, 10}),
                              make_addition(job, make_range(50), "other")};
  std::vector requests{make_addition(job, make_range(10), "names")};
  requests.insert(requests.end(), conflicts.begin(), conflicts.end());
  UploadCommitter first = make_committer();
  EXPECT_THAT(commit_all(first, requests),
              ElementsAre(kDone, kConflict, kConflict, kConflict, kConflict, kConflict));

  UploadCommitter second = make_committer();
  EXPECT_THAT(commit_all(second, conflicts), Each(kConflict));
  const UploadReply found = commit_one(second, make_request(job, FindParts{{make_range(5), make_range(15)}}));
  EXPECT_THAT(found.parts.records, SizeIs(1));
  EXPECT_EQ(found.symbol_hash, "names");
  EXPECT_THAT(
      commit_all(second, {make_addition(job, make_range(0)), make_addition(job, make_range(20), "names")}),
      Each(kDone));
  EXPECT_EQ(count_parts(job), 3);
}

// The second committer stands for a transaction of the first one that is applied after its timeout.
TEST_F(UploadCommitterTest, NoticesACommitThatItsMemoryLacks) {
  UploadCommitter first = make_committer();
  commit_one(first, make_addition(job, make_range(0)));
  UploadCommitter second = make_committer();
  commit_one(second, make_addition(job, make_range(10)));
  EXPECT_THAT(commit_all(first, {make_addition(job, make_range(15)), make_addition(job, make_range(30))}),
              ElementsAre(kConflict, kDone));
  EXPECT_EQ(count_parts(job), 3);
}

TEST_F(UploadCommitterTest, DeposedCoordinatorCommitsAndRemembersNothing) {
  UploadCommitter committer = make_committer();
  get_etcd(0).put_key(kFenceKey, "");
  EXPECT_THROW(commit_one(committer, make_addition(job, make_range(0))), UnavailableError);
  EXPECT_EQ(count_parts(job), 0);
  EXPECT_EQ(commit_one(committer, make_request(job, FindParts{})).parts.total_count, 0);
}

TEST_F(UploadCommitterTest, ReplacedJobGetsNoPartsAndDelaysNoOtherJob) {
  const Job other = create_job(get_etcd(0), "other", 8);
  UploadCommitter committer = make_committer();
  commit_one(committer, make_addition(job, make_range(0)));
  const Job successor = create_job(get_etcd(0), job.name, 9);
  EXPECT_THAT(
      commit_all(committer, {make_addition(job, make_range(10)), make_addition(other, make_range(0))}),
      ElementsAre(kJobChanged, kDone));
  EXPECT_EQ(count_parts(successor), 0);
  EXPECT_THAT(
      commit_all(committer, {make_addition(job, make_range(10)), make_addition(successor, make_range(5))}),
      ElementsAre(kJobChanged, kDone));
}

TEST_F(UploadCommitterTest, FinishingAPartDropsItsReceipts) {
  const PartRange part = make_range(0);
  UploadCommitter delaying = make_committer();
  commit_one(delaying, make_receipt(job, part));
  EXPECT_THAT(commit_one(delaying, make_request(job, BeginPart{part})).unsaved_receipts, SizeIs(1));
  EXPECT_THAT(read_receipts(), IsEmpty());

  UploadCommitter saving = make_committer(0s);
  commit_all(saving, {make_receipt(job, part), make_receipt(job, make_range(10)),
                      make_addition(job, make_range(10))});
  EXPECT_THAT(read_receipts(), SizeIs(1));

  UploadCommitter successor = make_committer(0s);
  EXPECT_TRUE(commit_one(successor, make_request(job, BeginPart{part})).has_saved_receipts);
  commit_all(successor, {make_addition(job, part), make_receipt(job, part)});
  EXPECT_THAT(read_receipts(), IsEmpty());
}

}  // namespace
}  // namespace dfamin
