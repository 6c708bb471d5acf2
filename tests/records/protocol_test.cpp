// Seeded random histories of the real stores and publishers. Messages are delayed, reordered, repeated and
// lost. Deposed coordinators continue. Nodes restart, their disks fail, are emptied or are rolled back, the
// members change, and etcd loses records that were published. No answer may be older than one before its
// request, and every majority must be able to restore all answers.
#include <gtest/gtest.h>

#include <list>
#include <numeric>

#include "records/answer_check.h"
#include "tests/records/answer_history.h"
#include "tests/records/simulated_cluster.h"

namespace dfamin {
namespace {

constexpr int kStepCount = 700;
constexpr int kStepsPerEpisode = 50;
constexpr std::size_t kMaxCoordinatorCount = 2;
constexpr std::size_t kMaxMessageCount = 40;

struct WalkOptions {
  std::string name;
  NodeId node_count = 3;
  NodeId member_count = 3;
  bool loses_etcd_records = true;
  bool changes_members = false;
  /// Together with losses of etcd, at most a minority awaits its admission.
  bool has_disk_faults = false;
};

struct Coverage {
  int answer_count = 0;
  int answered_end_count = 0;
  int loss_count = 0;
  int recovered_name_count = 0;
  int change_count = 0;
  int disk_fault_count = 0;
};

/// Has read or written etcd, and waits for a publication.
struct Request {
  std::string name;
  Revision known_revision = 0;
  std::optional<StoredJob> answer;
  JobId deleted_id = 0;
  AnswerHistory earlier_answers;
};

struct Term {
  std::shared_ptr<SimulatedCoordinator> coordinator;
  std::vector<Request> requests;  ///< Of the publication in progress.
  std::optional<PublicationScope> scope;
};

struct Message {
  std::shared_ptr<SimulatedCoordinator> coordinator;
  NodeId node = 0;
  Publisher::Call call;
  std::optional<PublishReply> reply;
};

class ProtocolWalk {
 public:
  ProtocolWalk(WalkOptions options, std::uint64_t seed, Coverage& coverage)
      : options_(std::move(options)),
        cluster_(options_.node_count, options_.member_count, seed),
        coverage_(coverage) {}

  void run_steps() {
    if (draw_below(4) != 0) cluster_.admit_all_stores();
    elect_coordinator();
    // Each walk and each episode has its own weights, which imitates partitions and rare interleavings.
    std::vector<double> weights;
    for (const Action& action : actions_) weights.push_back(action.weight / (1 << draw_below(3)));
    std::discrete_distribution<std::size_t> distribution(weights.begin(), weights.end());
    for (int step = 1; step <= kStepCount; ++step) {
      try {
        std::invoke(actions_[distribution(cluster_.random)].run, this);
      } catch (const UnavailableError&) {
        // etcd has refused a deposed coordinator.
      }
      if (step % kStepsPerEpisode != 0) continue;
      check_durability();
      slow_nodes_.clear();
      for (const NodeId node : cluster_.list_nodes()) {
        if (draw_below(3) == 0) slow_nodes_.insert(node);
      }
    }
    synchronize_nodes();
    answers_.require_included(etcd_);
    if (answers_.get_jobs().size() > 1 && etcd_.placement_digests.size() < published_version_count_)
      throw ProtocolViolation("the placement log is taken back");
  }

 private:
  struct Action {
    double weight = 0;
    void (ProtocolWalk::*run)() = nullptr;
  };

  std::size_t draw_below(std::size_t limit) { return cluster_.random() % limit; }
  NodeId draw_node() { return draw_below(options_.node_count); }
  auto draw_element(auto& range) { return std::next(range.begin(), draw_below(range.size())); }
  Term& draw_term() { return draw_below(4) == 0 ? terms_.front() : terms_.back(); }
  std::string draw_name() {
    return etcd_.jobs.empty() || draw_below(3) == 0 ? fmt::format("job-{}", draw_below(2))
                                                    : draw_element(etcd_.jobs)->first;
  }

  void advance_job(const std::string& name) {
    const RecordStage stage = etcd_.jobs.at(name).header.stage;
    const std::string value = fmt::format("{:08}", etcd_.revision);
    if (stage == RecordStage::kUploading) {
      draw_below(2) == 0 ? etcd_.seal_job(name) : etcd_.put_entry(name, "part/" + value, value);
    } else if (stage == RecordStage::kSealed) {
      draw_below(2) == 0 ? etcd_.end_job(name, cluster_.random() | 1)
                         : etcd_.put_entry(name, kProgressKey, value);
    }
  }

  void write_without_client() {
    if (draw_below(8) == 0)
      etcd_.cluster_entries[std::to_string(draw_below(3))] = std::to_string(++etcd_.revision);
    // A log that diverges after a loss would locate no segment of the jobs in between.
    if (draw_below(8) == 0 && etcd_.placement_digests.size() >= published_version_count_)
      etcd_.extend_placement(etcd_.placement_digests.size() + 1);
    if (!etcd_.jobs.empty()) advance_job(draw_element(etcd_.jobs)->first);
  }

  void start_request() {
    Request request{draw_name(), etcd_.revision};
    request.earlier_answers = answers_;
    const std::size_t choice = draw_below(8);
    if (!etcd_.jobs.contains(request.name)) {
      if (choice < 4) etcd_.create_job(request.name, etcd_.revision);
    } else if (choice == 0) {
      request.deleted_id = etcd_.jobs.at(request.name).header.id;
      etcd_.delete_job(request.name);
      deleted_ids_.insert(request.deleted_id);
    } else if (choice < 4) {
      advance_job(request.name);
    }
    if (etcd_.jobs.contains(request.name)) request.answer = etcd_.jobs.at(request.name);
    waiting_requests_.push_back(std::move(request));
  }

  /// Abandons the publication in progress only now and then, as after a timeout.
  void begin_publication() {
    Term& term = draw_term();
    if (term.scope && draw_below(8) != 0) return;
    term.scope.reset();
    PublicationScope scope = cluster_.make_scope({});
    for (const Request& request : waiting_requests_) scope.query.job_names.insert(request.name);
    scope.compares_all_jobs = draw_below(8) == 0;
    term.coordinator->publisher.begin_round(scope);
    term.requests = std::exchange(waiting_requests_, {});
    term.scope = std::move(scope);
  }

  void send_requests() {
    const Term& term = draw_term();
    for (const NodeId node : cluster_.list_nodes()) {
      if (slow_nodes_.contains(node) && draw_below(20) != 0) continue;
      if (std::optional<Publisher::Call> call = term.coordinator->publisher.make_request(node))
        messages_.push_back({term.coordinator, node, std::move(*call)});
    }
    while (messages_.size() > kMaxMessageCount) messages_.erase(draw_element(messages_));
  }

  /// Most messages arrive in order, and some stay for long, or arrive twice.
  void deliver_messages() {
    for (auto message = messages_.begin(); message != messages_.end();) {
      const bool is_due = draw_below(slow_nodes_.contains(message->node) ? 30 : 4) < 3;
      if (is_due && !message->reply)
        message->reply = cluster_.deliver_request(message->node, message->call.request);
      if (!is_due || !message->reply || draw_below(4) == 0) {
        ++message;
        continue;
      }
      message->coordinator->publisher.handle_reply(message->node, message->call.round_number,
                                                   *message->reply);
      message->reply.reset();
      message = draw_below(10) == 0 ? std::next(message) : messages_.erase(message);
    }
  }

  void finish_round() {
    Term& term = draw_term();
    Publisher& publisher = term.coordinator->publisher;
    if (!term.scope || !(publisher.has_majority() || publisher.needs_new_round())) return;
    const PublicationScope scope = *std::exchange(term.scope, std::nullopt);
    if (publisher.needs_new_round() || !publisher.finish_round()) {
      publisher.begin_round(scope);
      term.scope = scope;
      return;
    }
    for (const Request& request : std::exchange(term.requests, {})) answer_request(request, publisher);
    note_published_state(publisher);
    if (!options_.changes_members || (!etcd_.members.is_changing() && draw_below(3) != 0)) return;
    std::set<NodeId> members{draw_node()};
    for (std::size_t count = draw_below(options_.node_count); count > 0; --count) members.insert(draw_node());
    coverage_.change_count += publisher.change_members(members) ? 1 : 0;
  }

  void answer_request(const Request& request, const Publisher& publisher) {
    const PublicationResult result = publisher.make_result(request.name);
    Claim claim;
    if (const std::optional<StoredJob>& job = request.answer) {
      claim = {job->header.id, job->header.stage, job->header.stage, job->header.revision};
      if (job->entries.contains(kProgressKey))
        claim.status_revision = std::max(job->header.revision, job->entries.at(kProgressKey).revision);
    }
    if (!is_answer_published(claim, request.known_revision, result, result)) return;
    ++coverage_.answer_count;
    for (const auto& [job_id, job] : request.earlier_answers.get_jobs()) {
      if (job.header.name != request.name || job_id == claim.job_id || deleted_ids_.contains(job_id))
        continue;
      const StoredJob* renamed = publisher.get_records().find_job(job_id);
      if (renamed == nullptr || renamed->header.name != make_recovered_name(request.name, job_id) ||
          renamed->header.name == request.name)
        throw ProtocolViolation(fmt::format("an answer denies job {}", job_id));
      ++coverage_.recovered_name_count;
    }
    // A creation that got no answer may still take effect after the deletion.
    if (request.earlier_answers.get_jobs().contains(request.deleted_id))
      answers_.add_answer({{.id = request.deleted_id, .stage = RecordStage::kDeleted}});
    if (!request.answer) return;
    request.earlier_answers.require_included(*request.answer);
    answers_.add_answer(*request.answer);
    coverage_.answered_end_count += request.answer->header.stage == RecordStage::kEnded ? 1 : 0;
  }

  void note_published_state(const Publisher& publisher) {
    published_records_ = publisher.get_records();
    published_version_count_ =
        std::max(published_version_count_, published_records_.get_placement().versions.size());
    for (const auto& [name, job] : etcd_.jobs) old_jobs_.push_back(job);
  }

  void collect_fragments() {
    for (const JobHeader& header : cluster_.nodes[draw_node()].store->list_published_ends())
      answers_.add_answer({header});
  }

  void elect_coordinator() {
    terms_.push_back(
        {cluster_.elect_coordinator(draw_below(4) == 0 ? std::nullopt : std::optional(draw_node()))});
    if (terms_.size() > kMaxCoordinatorCount) terms_.pop_front();
  }

  /// Whether a publication has the latest write of the job. An earlier loss would be that of a whole write.
  bool is_published(JobId job_id) const {
    const StoredJob* published = published_records_.find_job(job_id);
    const StoredJob* job = etcd_.find_job(job_id);
    if (published == nullptr) return false;
    return job == nullptr ? published->header.stage == RecordStage::kDeleted
                          : published->entries == job->entries;
  }

  void lose_etcd_record() {
    if (!options_.loses_etcd_records || old_jobs_.empty()) return;
    const std::size_t choice = draw_below(8);
    if (choice == 0 && etcd_.placement_digests.size() == published_version_count_) {
      etcd_.placement_digests.resize(draw_below(published_version_count_));
    } else if (choice == 1 && etcd_.members == published_records_.get_members() &&
               !options_.changes_members) {
      etcd_.members = {};
      etcd_.members_revision = 0;
    }
    StoredJob old_job = *draw_element(old_jobs_);
    const JobId job_id = old_job.header.id;
    if (!is_published(job_id)) return;
    ++coverage_.loss_count;
    if (const StoredJob* job = etcd_.find_job(job_id))
      etcd_.jobs.erase(old_job.header.name = job->header.name);
    etcd_.tombstones.erase(job_id);
    if (choice < 3) return;
    if (const auto entry = draw_element(old_job.entries); entry->first != kHeadKey)
      old_job.entries.erase(entry);
    etcd_.jobs.try_emplace(old_job.header.name, old_job);
  }

  void restart_node() {
    SimulatedNode& node = cluster_.nodes[draw_node()];
    node.log.is_failing = !node.log.is_failing && draw_below(4) == 0;
    if (!node.log.is_failing) node.restart_process();
    old_disks_.push_back(node.log.content);
  }

  void replace_disk() {
    if (!options_.has_disk_faults) return;
    const NodeId node = draw_node();
    std::set<NodeId> admitted_nodes = cluster_.list_nodes();
    std::erase_if(admitted_nodes,
                  [&](NodeId other) { return other == node || !cluster_.nodes[other].is_admitted(); });
    if (options_.loses_etcd_records &&
        !MemberList{.members = cluster_.initial_members}.has_majority(admitted_nodes))
      return;
    ++coverage_.disk_fault_count;
    cluster_.nodes[node].replace_disk(old_disks_.empty() || draw_below(2) == 0 ? StoreContent()
                                                                               : *draw_element(old_disks_));
  }

  /// Without faults, a publication completes and reaches every node.
  void synchronize_nodes() {
    for (SimulatedNode& node : cluster_.nodes) node.log.is_failing = false;
    Term& term = terms_.back();
    term.scope.reset();
    if (!cluster_.publish_all(*term.coordinator)) throw ProtocolViolation("a publication does not complete");
    for (const SimulatedNode& node : cluster_.nodes) {
      if (node.log.content.records.get_digest() != term.coordinator->publisher.get_records().get_digest())
        throw ProtocolViolation("a node has not caught up");
    }
    note_published_state(term.coordinator->publisher);
  }

  /// In a copy of the cluster whose etcd has no job, the disks of any admitted majority must restore all
  /// answers.
  void check_durability() {
    if (etcd_.members.members.empty() || (options_.has_disk_faults && !options_.loses_etcd_records)) return;
    SimulatedCluster copy(options_.node_count, options_.member_count);
    copy.etcd = etcd_;
    copy.etcd.jobs.clear();
    copy.etcd.tombstones.clear();
    std::set<NodeId> majority;
    std::vector<NodeId> nodes(options_.node_count);
    std::iota(nodes.begin(), nodes.end(), 0);
    std::ranges::shuffle(nodes, cluster_.random);
    for (const NodeId node : nodes) {
      if (!etcd_.members.has_majority(majority) && cluster_.nodes[node].is_admitted()) majority.insert(node);
    }
    for (const NodeId node : majority)
      copy.nodes[node].replace_disk(cluster_.nodes[node].log.content, DiskState::kIntact);
    if (!copy.publish_records(*copy.elect_coordinator(), majority, copy.make_scope({})))
      throw ProtocolViolation("a majority does not complete a publication");
    answers_.require_included(copy.etcd);
  }

  const std::vector<Action> actions_{
      {10, &ProtocolWalk::start_request},     {3, &ProtocolWalk::write_without_client},
      {15, &ProtocolWalk::begin_publication}, {30, &ProtocolWalk::send_requests},
      {40, &ProtocolWalk::deliver_messages},  {30, &ProtocolWalk::finish_round},
      {3, &ProtocolWalk::collect_fragments},  {2, &ProtocolWalk::elect_coordinator},
      {5, &ProtocolWalk::lose_etcd_record},   {2, &ProtocolWalk::restart_node},
      {1, &ProtocolWalk::replace_disk}};
  const WalkOptions options_;
  SimulatedCluster cluster_;
  SimulatedEtcd& etcd_ = cluster_.etcd;
  Coverage& coverage_;
  std::list<Term> terms_;
  std::list<Message> messages_;
  std::set<NodeId> slow_nodes_;
  std::vector<Request> waiting_requests_;
  AnswerHistory answers_;
  std::set<JobId> deleted_ids_;
  RecordSet published_records_;
  std::size_t published_version_count_ = 0;
  std::vector<StoredJob> old_jobs_;
  std::vector<StoreContent> old_disks_;
};

class ProtocolTest : public testing::TestWithParam<WalkOptions> {};

/// DFAMIN_WALK_COUNT selects a longer run.
TEST_P(ProtocolTest, NoAnswerIsStaleOrLost) {
  const WalkOptions& options = GetParam();
  const char* requested_count = std::getenv("DFAMIN_WALK_COUNT");
  const int walk_count = requested_count == nullptr ? 1000 : std::stoi(requested_count);
  Coverage coverage;
  for (int seed = 0; seed < walk_count; ++seed)
    ASSERT_NO_THROW(ProtocolWalk(options, seed, coverage).run_steps()) << "seed " << seed;
  EXPECT_GT(coverage.answer_count, 5 * walk_count);
  EXPECT_GT(coverage.answered_end_count, walk_count / 2);
  EXPECT_EQ(coverage.loss_count > walk_count, options.loses_etcd_records);
  EXPECT_EQ(coverage.recovered_name_count > 0, options.loses_etcd_records);
  EXPECT_EQ(coverage.change_count > walk_count, options.changes_members);
  EXPECT_EQ(coverage.disk_fault_count > walk_count, options.has_disk_faults);
}

INSTANTIATE_TEST_SUITE_P(
    Faults, ProtocolTest,
    testing::Values(WalkOptions{"ThreeNodes"}, WalkOptions{"FourNodes", 4, 4},
                    WalkOptions{"SevenNodes", 7, 7},
                    WalkOptions{.name = "MemberChanges", .node_count = 6, .changes_members = true},
                    WalkOptions{
                        .name = "DiskFaults", .node_count = 5, .member_count = 5, .has_disk_faults = true},
                    WalkOptions{"AnyDiskFaultsWithIntactEtcd", 5, 3, false, true, true}),
    [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace dfamin
