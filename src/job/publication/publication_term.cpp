#include "job/publication/publication_term.h"

#include <absl/random/random.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "cluster/membership/records.h"
#include "cluster/membership/stored_cluster_keys.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

/// Each job is compared with etcd once in this many periodic publications.
constexpr std::uint64_t kComparisonPeriod = 60;
constexpr auto kMaxWaitInterval = 50ms;
/// An adoption takes four rounds. More mean that etcd keeps changing or losing what is restored.
constexpr int kMaxRoundCount = 16;
constexpr std::size_t kMaxNamedCount = 10;
/// Longer than the scheduler waits before it resigns for the same reason, because that also ends the epoch.
constexpr auto kMaxSilenceDuration = 15s;
constexpr auto kResignationDuration = 60s;

std::uint64_t draw_random_id() { return absl::Uniform<std::uint64_t>(absl::BitGen()) | 1; }

std::string_view describe_refusal(PublishStatus status) {
  if (status == PublishStatus::kHigherGeneration) return "it belongs to a later rebuild of etcd";
  if (status == PublishStatus::kOtherMembers) return "etcd lacks a change of the members that it has stored";
  return "etcd has lost revisions that it has stored";
}

/// `count` stands for the changes of the members that an earlier release did not record. A grown cluster
/// thereby continues the history of a fork from before its growth, even if that was upgraded first.
MemberChanges make_initial_changes(const ClusterView& view, const NodeConfig& config) {
  constexpr std::uint64_t kChangesPerAddition = 1024;
  const std::size_t id_count = view.nodes.empty() ? 0 : view.nodes.rbegin()->first + 1;
  return {.count = kChangesPerAddition * (id_count - std::min(id_count, config.initial_hosts.size())),
          .node_id_count = std::max(id_count, config.initial_hosts.size()),
          .migration_revision = view.revision};
}

/// Returns the keys under kPublicationRequestPrefix that have no answer.
std::vector<KeyValue> list_operator_requests(const MirrorSnapshot& mirror) {
  std::vector<KeyValue> requests;
  const MirrorSnapshot::Entries& entries = mirror.get_entries();
  for (auto entry = entries.lower_bound(kPublicationRequestPrefix);
       entry != entries.end() && entry->first.starts_with(kPublicationRequestPrefix); ++entry) {
    if (entry->second.value.empty()) requests.push_back(entry->second);
  }
  return requests;
}

/// Another node may reach the members that hold their leases, but do not answer this one.
void resign_if_cut_off(Membership& membership, const MemberList& members, const MemberExchange& exchange) {
  const auto view = membership.get_view();
  std::set<NodeId> nodes;
  for (const auto& [node_id, node] : view->nodes) {
    if (node.alive) nodes.insert(node_id);
  }
  if (!members.has_majority(nodes)) return;
  for (const NodeId node : exchange.list_silent_nodes(Clock::now() - kMaxSilenceDuration)) nodes.erase(node);
  if (members.has_majority(nodes)) return;
  spdlog::warn("event=coordinator_resigned cause=\"most members do not answer its publications\"");
  membership.resign_coordinator(kResignationDuration);
}

}  // namespace

PublicationTerm::PublicationTerm(const NodeContext& node, const Coordinator& coordinator, RecordSet records,
                                 std::shared_ptr<WakeupSignal> wakeup, std::stop_token stop_token)
    : node_(node),
      coordinator_(coordinator),
      wakeup_(std::move(wakeup)),
      stop_token_(std::move(stop_token)),
      database_(node.etcd, coordinator.get_fence(), stop_token_),
      publisher_(database_, std::move(records), draw_random_id),
      exchange_(node.transport, publisher_, wakeup_) {}

void PublicationTerm::publish_records(std::span<const PublicationDemand> demands, bool is_periodic) {
  const auto view = node_.membership.get_view();
  PublicationScope scope;
  // The first node to register must not take itself for the whole cluster.
  if (view->nodes.size() >= node_.config.initial_voters.size())
    scope.initial_members = choose_members(*view, {});
  for (const PublicationDemand& demand : demands) add_demand(demand, scope);
  if (is_periodic) add_periodic_reads(scope);
  operator_requests_ = list_operator_requests(*node_.membership.get_mirror());
  scope.query.includes_cluster_record = !operator_requests_.empty() || has_cluster_record_changed();
  for (int round = 0; round < kMaxRoundCount; ++round) {
    prepare_first_list(scope);
    publisher_.begin_round(scope);
    scope.compares_all_jobs = false;
    receivers_ = publisher_.list_members();
    if (receivers_.empty())
      throw UnavailableError("the first nodes of the cluster have not all registered yet");
    for (const auto& [node_id, node] : view->nodes) {
      if (node.alive) receivers_.insert(node_id);
      if (node.standby) receivers_.erase(node_id);
    }
    const Clock::time_point deadline = Clock::now() + kPublicationTimeout;
    for (exchange_messages(); !publisher_.has_majority() && !publisher_.needs_new_round();
         exchange_messages()) {
      if (Clock::now() >= deadline || stop_token_.stop_requested()) {
        resign_if_cut_off(node_.membership, publisher_.get_records().get_members(), exchange_);
        throw UnavailableError(describe_missing_majority());
      }
      wakeup_->wait_until(Clock::now() + kMaxWaitInterval);
    }
    if (publisher_.has_majority() && publisher_.finish_round()) return;
  }
  throw UnavailableError(fmt::format("etcd still lacks records after {} rounds of adoption", kMaxRoundCount));
}

/// The nodes refuse a first member list that does not cover the ID of a voter, so those must not change
/// between this read and its write.
void PublicationTerm::prepare_first_list(PublicationScope& scope) {
  if (!publisher_.get_records().get_members().members.empty()) return database_.expect_voters_revision({});
  const ClusterView view = fetch_view(node_.etcd);
  database_.expect_voters_revision(view.voters_revision);
  scope.initial_changes = make_initial_changes(view, node_.config);
  for (const auto& [node_id, node] : view.nodes) {
    if (node.voter || view.desired_voters.contains(node_id))
      scope.required_id_count = std::uint64_t{node_id} + 1;
  }
}

bool PublicationTerm::is_publication_awaited() const {
  if (publisher_.has_waiting_store()) return true;
  const auto mirror = node_.membership.get_mirror();
  const auto is_unread = [&](const KeyValue& entry) {
    return entry.mod_revision > publisher_.get_read_revision();
  };
  const auto entry = mirror->get_entries().find(kPlacementKey);
  return (entry != mirror->get_entries().end() && is_unread(entry->second)) ||
         std::ranges::any_of(list_operator_requests(*mirror), is_unread);
}

void PublicationTerm::exchange_messages() { exchange_.exchange_messages(receivers_); }

void PublicationTerm::add_demand(const PublicationDemand& demand, PublicationScope& scope) const {
  scope.compares_all_jobs |= demand.compares_all_jobs;
  for (const std::string& name : demand.job_names) {
    const StoredJob* job = publisher_.find_job(name);
    const bool is_sufficient = job == nullptr ? demand.sufficient_head_revision == kAbsentHeadRevision
                                              : demand.sufficient_head_revision > 0 &&
                                                    job->header.revision >= demand.sufficient_head_revision;
    const bool has_unexpected_keys = demand.expects_only_head && job != nullptr && job->entries.size() > 1;
    if (!is_sufficient || has_unexpected_keys) scope.query.job_names.insert(name);
  }
}

/// The mirror only selects what to read, so a stale one delays a publication, and falsifies none.
void PublicationTerm::add_periodic_reads(PublicationScope& scope) {
  const auto mirror = node_.membership.get_mirror();
  const auto snapshot = node_.mirror.get_snapshot();
  const std::uint64_t turn = ++periodic_count_ % kComparisonPeriod;
  std::set<std::string> changed_names;
  for (const auto& [name, job] : snapshot->jobs) {
    const StoredJob* stored = publisher_.get_records().find_job(job->id);
    if (stored == nullptr || stored->header.revision != job->revision) changed_names.insert(name);
    if (job->record.has_epoch() || job->id % kComparisonPeriod == turn) scope.query.job_names.insert(name);
  }
  Revision latest_revision = 0;
  for (const auto& [job_id, job] : publisher_.get_records().get_jobs()) {
    if (publisher_.get_unadopted_ids().contains(job_id)) continue;
    latest_revision = std::max(latest_revision, job.header.revision);
    const Job* mirrored = snapshot->find_job(job.header.name);
    if (job.header.stage != RecordStage::kDeleted && (mirrored == nullptr || mirrored->id != job_id))
      changed_names.insert(job.header.name);
  }
  // The mirror does not show the tombstone of a job that it never had.
  const auto marker = mirror->get_entries().find(kLatestChangeKey);
  const Revision change_revision = marker == mirror->get_entries().end() ? 0 : marker->second.mod_revision;
  if (turn == 0 ||
      (changed_names.empty() && change_revision > std::max(latest_revision, compared_change_revision_))) {
    scope.compares_all_jobs = true;
    compared_change_revision_ = change_revision;
  }
  scope.query.job_names.merge(changed_names);
}

bool PublicationTerm::has_cluster_record_changed() const {
  const auto mirror = node_.membership.get_mirror();
  const std::map<std::string, std::string>& stored = publisher_.get_records().get_cluster_record().entries;
  auto stored_entry = stored.lower_bound(kMirroredPrefix);
  for (const auto& [key, entry] : mirror->get_entries()) {
    if (!is_in_cluster_record(key)) continue;
    if (stored_entry == stored.end() || stored_entry->first != key || stored_entry->second != entry.value)
      return true;
    ++stored_entry;
  }
  return stored_entry != stored.end();
}

PublicationResult PublicationTerm::make_result(const PublicationDemand& demand) const {
  PublicationResult result = publisher_.make_result(demand.job_names.empty() ? "" : demand.job_names[0]);
  result.latest_change_revision = database_.get_latest_change_revision();
  result.generation = node_.etcd.get_generation();
  return result;
}

void PublicationTerm::announce_placement() {
  const auto mirror = node_.membership.get_mirror();
  const auto announced = mirror->get_entries().find(kPublishedPlacementKey);
  const std::string& log = publisher_.get_records().get_placement().encoded_log;
  if (log.empty() || (announced != mirror->get_entries().end() && announced->second.value == log)) return;
  node_.etcd.commit_transaction({{coordinator_.get_fence()}, {make_put(kPublishedPlacementKey, log)}});
}

void PublicationTerm::answer_operator_requests() {
  for (const KeyValue& request : std::exchange(operator_requests_, {})) {
    node_.etcd.commit_transaction(
        {{coordinator_.get_fence(), compare_mod_revision(request.key, request.mod_revision)},
         {make_put(request.key, "published", request.lease)}});
  }
}

bool PublicationTerm::advance_members() {
  return publisher_.change_members(
      choose_members(*node_.membership.get_view(), publisher_.get_records().get_members()));
}

std::string PublicationTerm::describe_missing_majority() const {
  const std::set<NodeId> members = publisher_.list_members();
  std::vector<NodeId> missing_members;
  const std::set<NodeId> acknowledged_nodes = publisher_.list_acknowledged_nodes();
  std::ranges::set_difference(members, publisher_.select_admitted_nodes(acknowledged_nodes),
                              std::back_inserter(missing_members));
  const std::size_t named_count = std::min(missing_members.size(), kMaxNamedCount);
  std::string message =
      fmt::format("only {} of {} members have synced them, which is no majority; missing: node {}{}",
                  members.size() - missing_members.size(), members.size(),
                  fmt::join(std::span(missing_members).first(named_count), ", "),
                  named_count < missing_members.size() ? " and more" : "");
  const std::map<NodeId, PublishStatus> refusals = publisher_.list_refusals();
  const std::map<NodeId, std::string> errors = exchange_.list_errors();
  for (const NodeId node : missing_members) {
    if (refusals.contains(node))
      return fmt::format("{} (node {}: {})", message, node, describe_refusal(refusals.at(node)));
  }
  for (const NodeId node : missing_members) {
    if (acknowledged_nodes.contains(node))
      return fmt::format(
          "{} (node {}: it was rebooted, restored or emptied, so it may have forgotten records)", message,
          node);
  }
  for (const NodeId node : missing_members) {
    if (errors.contains(node)) return fmt::format("{} (node {}: {})", message, node, errors.at(node));
  }
  return message;
}

std::vector<std::string> PublicationTerm::list_problems() const {
  std::vector<std::string> problems;
  for (const JobId job_id : publisher_.get_unadopted_ids()) {
    if (problems.size() == kMaxNamedCount) break;
    problems.push_back(fmt::format(
        "Job {0} with ID {1} is from a fork of this cluster, and cannot be adopted: both of its names are in "
        "use, or release 0.5.0 has dropped its placement log. Its data is kept. Submit it again. Once you "
        "have its result, `dfamin delete-fragments {1}` frees the space.",
        publisher_.get_records().find_job(job_id)->header.name, job_id));
  }
  std::map<PublishStatus, std::vector<NodeId>> refusing_nodes;
  for (const auto& [node, status] : publisher_.list_refusals()) {
    if (receivers_.contains(node) && refusing_nodes[status].size() < kMaxNamedCount)
      refusing_nodes[status].push_back(node);
  }
  for (const auto& [status, nodes] : refusing_nodes) {
    problems.push_back(
        fmt::format("Node {} refuses the job records, because {}. Run `dfamin cluster recover`.",
                    fmt::join(nodes, ", "), describe_refusal(status)));
  }
  return problems;
}

}  // namespace dfamin
