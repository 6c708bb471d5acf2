// Seeded random histories of rebuilds. Each generation's etcd keeps serving after it is replaced, and its
// coordinators never learn of that. Rebuilds run concurrently, and are abandoned at any step. Messages are
// delayed and lost, the members change, etcd loses published jobs, and disks are rebooted, emptied, restored
// and rolled back. No answer may be older than one before its request, and no end may name output that a
// later generation has collected.
#include <gtest/gtest.h>

#include <list>

#include "records/rebuild.h"
#include "tests/records/answer_history.h"
#include "tests/records/simulated_cluster.h"

namespace dfamin {
namespace {

constexpr int kStepCount = 560;
constexpr int kStepsPerEpisode = 25;
constexpr std::size_t kMaxConcurrentCount = 3;  ///< Of terms, and of rebuilds.

struct WalkOptions {
  std::string name;
  NodeId node_count = 3;
  NodeId member_count = 3;
  std::size_t max_rollback_count = 1;  ///< Of the undetected ones.
  bool changes_members = false;
};

struct Coverage {
  int rebuild_count = 0;
  int refusal_count = 0;
  int interruption_count = 0;
  int loss_count = 0;
  int late_answer_count = 0;  ///< Of a rebuilt etcd, after a disk fault.
};

struct Machine {
  bool has_forgotten = false;  ///< And has not been admitted since.
  bool looks_rebooted = false;
  std::vector<StoreContent> backups{StoreContent()};
};

struct Term {
  SimulatedEtcd* etcd = nullptr;
  std::shared_ptr<SimulatedCoordinator> coordinator;
  std::optional<AnswerHistory> earlier_answers;  ///< Of the publication in progress.
};

struct Attempt {
  Rebuild rebuild;
  std::map<NodeId, StoreReport> reports;  ///< Of the present step.
};

struct DelayedCall {
  std::shared_ptr<SimulatedCoordinator> coordinator;
  NodeId node = 0;
  Publisher::Call call;
};

SimulatedEtcd import_records(const RebuiltRecords& records) {
  SimulatedEtcd etcd{.generation = records.members.generation,
                     .revision = records.members.generation.counter * kRevisionsPerGeneration + 1,
                     .members = records.members,
                     .cluster_entries = records.cluster_record.entries};
  etcd.members_revision = ++etcd.revision;
  for (const PlacementVersion& version : records.placement.versions) etcd.extend_placement(version.digest);
  for (StoredJob job : records.jobs) {
    if (job.header.stage == RecordStage::kDeleted) job.header.name.clear();
    etcd.write_job(job);
  }
  return etcd;
}

class RebuildWalk {
 public:
  RebuildWalk(WalkOptions options, std::uint64_t seed, Coverage& coverage)
      : options_(std::move(options)),
        cluster_(options_.node_count, options_.member_count, seed),
        machines_(options_.node_count),
        coverage_(coverage) {}

  void run_steps() {
    start_term(etcds_.emplace_back(cluster_.etcd));
    complete_publication();
    std::vector<double> weights;
    for (const auto& [weight, action] : actions_) weights.push_back(weight / (1 << draw_below(4)));
    std::discrete_distribution<std::size_t> distribution(weights.begin(), weights.end());
    for (int step = 0; step < kStepCount; ++step) {
      if (step % kStepsPerEpisode == 0) link_salt_ = cluster_.random();
      try {
        std::invoke(actions_[distribution(cluster_.random)].second, this);
      } catch (const UnavailableError&) {
        // etcd has refused a deposed coordinator, or is outdated.
      }
    }
    // With all nodes, a rebuild ends every history.
    Attempt attempt = make_attempt(true);
    while (!attempt.rebuild.get_result()) {
      for (const NodeId node : cluster_.list_nodes()) answer_query(attempt, node);
      finish_step(attempt);
    }
    complete_publication();
    answers_.require_included(etcds_.back());
  }

 private:
  std::size_t draw_below(std::size_t limit) { return cluster_.random() % limit; }
  NodeId draw_node() { return draw_below(options_.node_count); }
  auto draw_element(auto& range) { return std::next(range.begin(), draw_below(range.size())); }

  /// In each episode, a third of the links between a sender and a node rarely deliver.
  bool is_delivered(std::uint64_t sender, NodeId node) {
    const bool is_slow = std::minstd_rand(link_salt_ % 65521 + 977 * sender + 31337 * node)() / 7 % 3 == 0;
    return draw_below(is_slow ? 30 : 4) < (is_slow ? 1 : 3);
  }

  void start_term(SimulatedEtcd& etcd) {
    terms_.push_back({&etcd, std::make_shared<SimulatedCoordinator>(etcd, RecordSet(), cluster_.random)});
    if (terms_.size() > kMaxConcurrentCount) terms_.pop_front();
  }

  void elect_coordinator() { start_term(*draw_element(etcds_)); }

  void write_to_etcd() {
    SimulatedEtcd& etcd = *draw_element(terms_)->etcd;
    const std::string name = fmt::format("job-{}", draw_below(2));
    const std::size_t choice = draw_below(12);
    if (choice == 0) return etcd.extend_placement(cluster_.random() | 1);
    if (!etcd.jobs.contains(name)) return etcd.create_job(name, cluster_.random() >> 12);
    const RecordStage stage = etcd.jobs.at(name).header.stage;
    if (choice == 1) return etcd.delete_job(name);
    if (stage == RecordStage::kUploading) return etcd.seal_job(name);
    if (stage != RecordStage::kSealed) return;
    if (choice > 4) return etcd.put_entry(name, kProgressKey, fmt::format("{:08}", ++write_count_));
    const std::uint64_t end_id = cluster_.random() | 1;
    end_counters_[end_id] = etcd.generation.counter;
    etcd.end_job(name, end_id);
  }

  PublicationScope make_scope(const SimulatedEtcd& etcd) const {
    PublicationScope scope = cluster_.make_scope({});
    scope.compares_all_jobs = true;
    for (const auto& [name, job] : etcd.jobs) scope.query.job_names.insert(name);
    return scope;
  }

  /// Sends one request to some nodes, and begins or finishes a round if that is due.
  void advance_publication() {
    Term& term = draw_below(2) == 0 ? terms_.back() : *draw_element(terms_);
    Publisher& publisher = term.coordinator->publisher;
    if (!term.earlier_answers || publisher.needs_new_round() || draw_below(10) == 0) {
      term.earlier_answers.reset();
      publisher.begin_round(make_scope(*term.etcd));
      term.earlier_answers = answers_;
    }
    for (const NodeId node : cluster_.list_nodes()) {
      std::optional<Publisher::Call> call = publisher.make_request(node);
      if (!call) continue;
      DelayedCall delayed{term.coordinator, node, std::move(*call)};
      if (is_delivered(term.etcd->generation.counter, node)) {
        deliver_call(delayed);
      } else if (draw_below(8) == 0) {
        delayed_calls_.push_back(std::move(delayed));
      }
    }
    if (publisher.needs_new_round() || !publisher.has_majority()) return;
    const AnswerHistory earlier_answers = *std::exchange(term.earlier_answers, std::nullopt);
    if (!publisher.finish_round()) return;
    answer_requests(term, earlier_answers);
    if (!options_.changes_members || (!term.etcd->members.is_changing() && draw_below(4) != 0)) return;
    std::set<NodeId> members = term.etcd->members.members;
    if (const NodeId node = draw_node(); !members.insert(node).second && members.size() > 1)
      members.erase(node);
    if (is_within_fault_bounds(members)) publisher.change_members(members);
    member_lists_.insert(term.etcd->members.members);
  }

  void deliver_call(const DelayedCall& delayed) {
    delayed.coordinator->publisher.handle_reply(delayed.node, delayed.call.round_number,
                                                cluster_.deliver_request(delayed.node, delayed.call.request));
    if (cluster_.nodes[delayed.node].is_admitted()) machines_[delayed.node].has_forgotten = false;
  }

  void deliver_delayed_call() {
    if (delayed_calls_.empty()) return;
    const auto delayed = draw_element(delayed_calls_);
    deliver_call(*delayed);
    delayed_calls_.erase(delayed);
  }

  void complete_publication() {
    const Term& term = terms_.back();
    // The second one tells the stores that the first has completed.
    for (int index = 0; index < 2; ++index) {
      ++term.etcd->revision;
      if (!cluster_.publish_records(*term.coordinator, cluster_.list_nodes(), make_scope(*term.etcd)))
        throw ProtocolViolation("a publication does not complete");
    }
    answer_requests(term, AnswerHistory(answers_));
  }

  void answer_requests(const Term& term, const AnswerHistory& earlier_answers) {
    const Publisher& publisher = term.coordinator->publisher;
    const std::int64_t counter = term.etcd->generation.counter;
    const RecordSet& records = publisher.get_records();
    for (const auto& [job_id, job] : earlier_answers.get_jobs()) {
      if (records.find_job(job_id) == nullptr || publisher.get_unadopted_ids().contains(job_id))
        throw ProtocolViolation(fmt::format("an answer denies job {}", job_id));
    }
    for (const auto& [job_id, job] : records.get_jobs()) {
      if (publisher.get_unadopted_ids().contains(job_id)) continue;
      earlier_answers.require_included(job);
      if (job.header.stage == RecordStage::kEnded &&
          end_counters_.at(job.header.end_id) < collection_counters_[job_id])
        throw ProtocolViolation(fmt::format("the end of job {} names collected output", job_id));
      if (job.header.stage == RecordStage::kSealed)
        collection_counters_[job_id] = std::max(collection_counters_[job_id], counter);
      answers_.add_answer(job);
      published_jobs_[{term.etcd->generation, job_id}] = job.entries;
    }
    coverage_.late_answer_count += counter > 0 && has_lost_disk_ ? 1 : 0;
  }

  void register_node() {
    const NodeId node = draw_node();
    SimulatedEtcd& etcd = *draw_element(terms_)->etcd;
    ++etcd.revision;
    etcd.cluster_entries[std::to_string(node)] = std::to_string(cluster_.nodes[node].incarnation);
  }

  Attempt make_attempt(bool is_automatic) {
    return {Rebuild(cluster_.list_nodes(), {.nonce = cluster_.random() | 1,
                                            .max_rollback_count = options_.max_rollback_count,
                                            .is_automatic = is_automatic})};
  }

  void begin_rebuild() {
    attempts_.push_back(make_attempt(draw_below(4) != 0));
    if (attempts_.size() > kMaxConcurrentCount) attempts_.pop_front();
  }

  void answer_query(Attempt& attempt, NodeId node) {
    const auto query = attempt.rebuild.get_queries().find(node);
    if (query == attempt.rebuild.get_queries().end() || attempt.reports.contains(node)) return;
    attempt.reports[node] = decode_message<StoreReport>(
        encode_message(answer_store_query(*cluster_.nodes[node].store, query->second)));
  }

  void finish_step(Attempt& attempt) {
    attempt.rebuild.finish_step(std::exchange(attempt.reports, {}));
    if (!attempt.rebuild.get_result()) return;
    ++coverage_.rebuild_count;
    start_term(etcds_.emplace_back(import_records(*attempt.rebuild.get_result())));
  }

  void advance_rebuild() {
    if (attempts_.empty()) return;
    const auto attempt = draw_element(attempts_);
    const std::map<NodeId, StoreQuery>& queries = attempt->rebuild.get_queries();
    const bool is_fetch = !queries.empty() && queries.begin()->second.kind >= StoreQuery::kClusterRecords;
    for (const auto& [node, query] : queries) {
      if (is_fetch || is_delivered(100 + std::distance(attempts_.begin(), attempt), node))
        answer_query(*attempt, node);
    }
    if (attempt->reports.size() < queries.size() && draw_below(2) == 0) return;
    try {
      finish_step(*attempt);
      if (!attempt->rebuild.get_result()) return;
    } catch (const RebuildRefusedError&) {
      ++coverage_.refusal_count;
    } catch (const UnavailableError&) {
      ++coverage_.interruption_count;
    }
    attempts_.erase(attempt);
  }

  /// At most a minority of `members` has forgotten writes, and only max_rollback_count look merely rebooted.
  bool is_within_fault_bounds(const std::set<NodeId>& members) const {
    std::size_t forgotten_count = 0;
    std::size_t undetected_count = 0;
    for (const NodeId node : members) {
      forgotten_count += machines_[node].has_forgotten ? 1 : 0;
      undetected_count += machines_[node].has_forgotten && machines_[node].looks_rebooted ? 1 : 0;
    }
    return 2 * forgotten_count < members.size() && undetected_count <= options_.max_rollback_count;
  }

  void restart_node() {
    const NodeId node = draw_node();
    Machine& machine = machines_[node];
    SimulatedNode& store_node = cluster_.nodes[node];
    machine.backups.push_back(store_node.log.content);
    const Machine previous = machine;
    const bool forgets = draw_below(2) == 0;
    const DiskState disk = draw_below(2) == 0 ? DiskState::kRebooted
                           : forgets          ? DiskState::kReplaced
                                              : DiskState::kIntact;
    // A snapshot also restores the identity marker.
    const StoreContent content = forgets ? *draw_element(machine.backups) : store_node.log.content;
    machine.looks_rebooted = std::min(content.state.get_disk_state(), disk) == DiskState::kRebooted;
    machine.has_forgotten |= forgets;
    if (!std::ranges::all_of(member_lists_, std::bind_front(&RebuildWalk::is_within_fault_bounds, this))) {
      machine = previous;
      return;
    }
    has_lost_disk_ |= forgets;
    store_node.replace_disk(content, disk);
  }

  void reboot_all_nodes() {
    for (SimulatedNode& node : cluster_.nodes) node.replace_disk(node.log.content, DiskState::kRebooted);
  }

  /// A write that etcd loses before its publication cannot be adopted.
  void lose_published_job() {
    SimulatedEtcd& etcd = *draw_element(terms_)->etcd;
    if (etcd.jobs.empty()) return;
    const auto job = draw_element(etcd.jobs);
    const auto published = published_jobs_.find({etcd.generation, job->second.header.id});
    if (published == published_jobs_.end() || published->second != job->second.entries) return;
    etcd.jobs.erase(job);
    ++coverage_.loss_count;
  }

  const std::vector<std::pair<double, void (RebuildWalk::*)()>> actions_{
      {15, &RebuildWalk::write_to_etcd},       {60, &RebuildWalk::advance_publication},
      {3, &RebuildWalk::deliver_delayed_call}, {1, &RebuildWalk::elect_coordinator},
      {25, &RebuildWalk::register_node},       {5, &RebuildWalk::begin_rebuild},
      {50, &RebuildWalk::advance_rebuild},     {6, &RebuildWalk::restart_node},
      {0.5, &RebuildWalk::reboot_all_nodes},   {3, &RebuildWalk::lose_published_job}};
  const WalkOptions options_;
  SimulatedCluster cluster_;
  std::vector<Machine> machines_;
  Coverage& coverage_;
  std::list<SimulatedEtcd> etcds_;
  std::list<Term> terms_;
  std::list<Attempt> attempts_;
  std::list<DelayedCall> delayed_calls_;
  std::set<std::set<NodeId>> member_lists_{cluster_.initial_members};
  AnswerHistory answers_;
  std::map<std::uint64_t, std::int64_t> end_counters_;  ///< By end ID, the generation that wrote the output.
  std::map<JobId, std::int64_t>
      collection_counters_;  ///< The last generation that has shown the job unfinished.
  std::map<std::pair<Generation, JobId>, StoredEntries> published_jobs_;
  std::uint64_t link_salt_ = 0;
  int write_count_ = 0;
  bool has_lost_disk_ = false;
};

class RebuildWalkTest : public testing::TestWithParam<WalkOptions> {};

/// DFAMIN_WALK_COUNT selects a longer run.
TEST_P(RebuildWalkTest, NoAnswerIsStaleOrLost) {
  const char* requested_count = std::getenv("DFAMIN_WALK_COUNT");
  const int walk_count = requested_count == nullptr ? 1000 : std::stoi(requested_count);
  Coverage coverage;
  for (int seed = 0; seed < walk_count; ++seed) {
    try {
      RebuildWalk(GetParam(), seed, coverage).run_steps();
    } catch (const std::exception& error) {
      FAIL() << "seed " << seed << ": " << error.what();
    }
  }
  EXPECT_GT(coverage.rebuild_count, walk_count * 3 / 2);
  EXPECT_GT(coverage.refusal_count, walk_count / 2);
  EXPECT_GT(coverage.interruption_count, walk_count / 10);
  EXPECT_GT(coverage.loss_count, walk_count / 4);
  EXPECT_GT(coverage.late_answer_count, 2 * walk_count);
}

INSTANTIATE_TEST_SUITE_P(Faults, RebuildWalkTest,
                         testing::Values(WalkOptions{"ThreeNodes"}, WalkOptions{"FourNodes", 4, 4},
                                         WalkOptions{"FiveNodes", 5, 5, 2},
                                         WalkOptions{"SevenNodes", 7, 7, 2},
                                         WalkOptions{"MemberChanges", 5, 3, 1, true}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace dfamin
