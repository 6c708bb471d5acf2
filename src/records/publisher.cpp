#include "records/publisher.h"

#include <algorithm>

#include "records/record_offer.h"

namespace dfamin {
namespace {

constexpr std::size_t kMaxStepCount = 256;

bool is_deleted(const StoredJob& job) { return job.header.stage == RecordStage::kDeleted; }

}  // namespace

void Publisher::begin_round(const PublicationScope& scope) {
  ++round_number_;
  needs_new_round_ = true;
  initial_members_ = scope.initial_members;
  initial_changes_ = scope.initial_changes;
  required_id_count_ = scope.required_id_count;
  for (const auto& [job_id, restoration] : std::exchange(restorations_, {})) unread_ids_.insert(job_id);
  DatabaseQuery query = scope.query;
  const bool compares_all_jobs = scope.compares_all_jobs || !has_compared_all_jobs_;
  if (compares_all_jobs) compare_all_jobs(query);
  has_compared_all_jobs_ = true;
  try {
    do {
      const std::set<JobId> missing_ids = read_database(std::exchange(query, {}), unread_ids_, false);
      if (!missing_ids.empty()) read_database({}, missing_ids, true);
    } while (!unread_ids_.empty() || has_unread_cluster_state_);
  } catch (...) {
    if (compares_all_jobs) has_compared_all_jobs_ = false;
    throw;
  }
  needs_new_round_ = !has_compared_all_jobs_;
}

void Publisher::compare_all_jobs(DatabaseQuery& query) {
  DatabaseListing listing = database_.list_jobs();
  for (const auto& [job_id, job] : records_.get_jobs()) {
    const auto head = listing.head_revisions.find(job.header.name);
    if (is_deleted(job)) {
      // `delete-fragments` rewrites a tombstone that keeps them.
      if (listing.tombstone_ids.erase(job_id) == 0 || job.header.keeps_fragments) unread_ids_.insert(job_id);
    } else if (head != listing.head_revisions.end() && head->second == job.header.revision) {
      listing.head_revisions.erase(head);
    } else {
      unread_ids_.insert(job_id);
    }
  }
  for (const auto& [name, revision] : listing.head_revisions) query.job_names.insert(name);
  query.tombstone_ids.merge(listing.tombstone_ids);
}

std::set<JobId> Publisher::read_database(DatabaseQuery query, std::set<JobId> job_ids, bool adopts_jobs) {
  for (const JobId job_id : job_ids) {
    const StoredJob* job = records_.find_job(job_id);
    if (job == nullptr || is_deleted(*job)) continue;
    query.job_names.insert(job->header.name);
    if (adopts_jobs) query.job_names.insert(make_recovered_name(job->header.name, job_id));
  }
  if (!adopts_jobs) {
    for (const std::string& name : query.job_names)
      std::ranges::copy(records_.list_job_ids(name), std::inserter(job_ids, job_ids.end()));
  }
  query.tombstone_ids.insert(job_ids.begin(), job_ids.end());
  query.includes_cluster_record |= has_unread_cluster_state_;
  const DatabaseSnapshot snapshot = database_.read_records(query, records_);

  const MemberList& own_members = records_.get_members();
  const ListRelation relation = compare_member_lists(own_members, snapshot.members);
  if (own_members.generation > snapshot.generation || relation >= ListRelation::kOlderByChange ||
      records_.has_later_revision(snapshot.members, snapshot.revision)) {
    // Either etcd or this node is from another history. The members refuse etcd's records if it is etcd.
    records_ = {};
    steps_.clear();
    peers_.clear();
    unread_ids_.clear();
    unadopted_ids_.clear();
    restorations_.clear();
    has_compared_all_jobs_ = has_unread_cluster_state_ = false;
    return {};
  }
  const std::uint64_t base_digest = records_.get_digest();
  RecordChanges changes;
  const bool has_read_before = std::exchange(generation_, snapshot.generation) == snapshot.generation &&
                               std::exchange(read_revision_, snapshot.revision) != 0;
  read_revision_ = snapshot.revision;
  merge_cluster_state(snapshot, changes);
  // The reading may omit entries that a demoted record is about to lose.
  if (!has_read_before || relation == ListRelation::kNewerByChange) {
    for (const auto& [job_id, job] : records_.get_jobs()) {
      if (job.header.generation != generation_) unread_ids_.insert(job_id);
    }
  }
  std::map<JobId, const JobReading*> readings;
  std::set<std::string> used_names;
  for (const JobReading& reading : snapshot.jobs) {
    const JobHeader& header = reading.job.header;
    used_names.insert(header.name);
    job_ids.erase(header.id);
    const StoredJob* known = records_.find_job(header.id);
    if (!reading.omitted_prefixes.empty() && known->header.generation != generation_) continue;
    records_.merge_job(reading.job, changes);
    const JobReading*& chosen = readings[header.id];
    // A job that etcd has beside its tombstone must be erased.
    if (chosen == nullptr || is_deleted(chosen->job)) chosen = &reading;
  }
  add_step(base_digest, std::move(changes));
  for (const auto& [job_id, reading] : readings) {
    unread_ids_.erase(job_id);
    unadopted_ids_.erase(job_id);
    plan_restoration(*records_.find_job(job_id), *reading);
  }
  std::erase_if(job_ids, [&](JobId job_id) { return records_.find_job(job_id) == nullptr; });
  for (const JobId job_id : job_ids) {
    if (adopts_jobs) {
      unread_ids_.erase(job_id);
      plan_adoption(*records_.find_job(job_id), used_names);
    } else {
      unread_ids_.insert(job_id);
    }
  }
  return job_ids;
}

void Publisher::merge_cluster_state(const DatabaseSnapshot& snapshot, RecordChanges& changes) {
  MemberList members = snapshot.members.members.empty() ? records_.get_members() : snapshot.members;
  members.generation = generation_;
  merge_members(members, changes);
  lacks_members_ = records_.get_members() != snapshot.members;
  members_revision_ = snapshot.members_revision;
  restoration_revision_ = snapshot.restoration_revision;

  records_.merge_placement(snapshot.placement, changes);
  outdated_placement_revision_.reset();
  if (records_.get_placement().get_latest_digest() != snapshot.placement.get_latest_digest())
    outdated_placement_revision_ = snapshot.placement_revision;

  if (!snapshot.cluster_record) return;
  has_unread_cluster_state_ = false;
  const ClusterRecord& known = records_.get_cluster_record();
  if (known.generation != generation_ || known.entries != snapshot.cluster_record->entries)
    records_.merge_cluster_record(*snapshot.cluster_record, changes);
}

void Publisher::merge_members(const MemberList& members, RecordChanges& changes) {
  if (records_.merge_members(members, changes) == ListRelation::kNewerByChange)
    has_unread_cluster_state_ = true;
}

void Publisher::plan_restoration(const StoredJob& job, const JobReading& reading) {
  restorations_.erase(job.header.id);
  const StoredJob& found = reading.job;
  if (is_deleted(found)) return;
  JobRestoration restoration{{job.header}, {{kHeadKey, found.entries.at(kHeadKey).revision}}};
  restoration.job.header.name = found.header.name;
  for (const auto& [key, value] : job.entries) {
    const auto entry = found.entries.find(key);
    const auto has_prefix = [&key = key](const std::string& prefix) { return key.starts_with(prefix); };
    if (entry == found.entries.end() ? std::ranges::any_of(reading.omitted_prefixes, has_prefix)
                                     : entry->second == value)
      continue;
    restoration.job.entries.emplace(key, value);
    restoration.expected_revisions[key] = entry == found.entries.end() ? 0 : entry->second.revision;
  }
  if (is_deleted(job) || !restoration.job.entries.empty())
    restorations_.emplace(job.header.id, std::move(restoration));
}

void Publisher::plan_adoption(const StoredJob& job, const std::set<std::string>& used_names) {
  JobRestoration restoration{job};
  JobHeader& header = restoration.job.header;
  if (!is_deleted(job)) {
    const auto has_name = [&](const auto& entry) { return entry.second.job.header.name == header.name; };
    if (used_names.contains(header.name) || std::ranges::any_of(restorations_, has_name))
      header.name = make_recovered_name(header.name, header.id);
    if (used_names.contains(header.name) || !records_.get_placement().has_version(header.placement_digest)) {
      unadopted_ids_.insert(header.id);
      return;
    }
    for (const auto& [key, value] : job.entries) restoration.expected_revisions[key] = 0;
  }
  unadopted_ids_.erase(header.id);
  restorations_[job.header.id] = std::move(restoration);
}

std::optional<Publisher::Call> Publisher::make_request(NodeId node) {
  if (needs_new_round_) return std::nullopt;
  const Peer& peer = peers_[node];
  Call call{round_number_, {generation_, records_.get_digest(), published_digest_}};
  call.request.publication_count = publication_count_;
  call.request.node_id_count = records_.get_members().changes.node_id_count;
  if (peer.is_admissible) call.request.admitted_incarnation = peer.unadmitted_incarnation;
  const bool is_current = peer.digest == call.request.digest;
  if (peer.round_number == round_number_ &&
      ((is_current && !peer.is_admissible) || peer.status != PublishStatus::kAccepted))
    return std::nullopt;
  if (is_current) return call;
  auto step =
      std::ranges::find(steps_, peer.digest, [](const auto& sized) { return sized.first.base_digest; });
  if (step == steps_.end()) call.request.comparison = make_comparison(peer.inventory);
  for (; step != steps_.end(); ++step) call.request.steps.push_back(step->first);
  return call;
}

RecordComparison Publisher::make_comparison(const std::optional<RecordInventory>& inventory) const {
  RecordComparison comparison{records_.get_members(), read_revision_};
  if (!inventory) return comparison;
  RecordOffer& offer = comparison.offer;
  if (inventory->placement_digest != records_.get_placement_digest())
    offer.placement = records_.get_placement();
  if (inventory->cluster_digest != records_.get_cluster_digest())
    offer.cluster_record = records_.get_cluster_record();
  std::vector<std::pair<JobId, std::uint64_t>> differing_jobs;
  std::ranges::set_difference(records_.get_job_digests(), inventory->job_digests,
                              std::back_inserter(differing_jobs));
  // From a random job on, because a large one that keeps changing must not fill every offer.
  const std::size_t first_index = draw_id_() % std::max<std::size_t>(differing_jobs.size(), 1);
  for (std::size_t count = 0, size = 0; count < differing_jobs.size() && size < kMaxOfferBytes; ++count) {
    const JobId job_id = differing_jobs[(first_index + count) % differing_jobs.size()].first;
    size += estimate_size(offer.jobs.emplace_back(*records_.find_job(job_id)));
    comparison.requested_job_ids.push_back(job_id);
  }
  for (const auto& [job_id, digest] : inventory->job_digests) {
    if (records_.find_job(job_id) == nullptr) comparison.requested_job_ids.push_back(job_id);
  }
  return comparison;
}

void Publisher::handle_reply(NodeId node, std::uint64_t round_number, const PublishReply& reply) {
  Peer& peer = peers_[node];
  if (round_number < peer.round_number) return;
  const bool is_same_process = reply.unadmitted_incarnation == peer.unadmitted_incarnation;
  peer = {round_number,
          reply.status,
          reply.digest,
          reply.inventory,
          reply.disk_error.empty(),
          reply.unadmitted_incarnation,
          is_same_process ? peer.first_round_number : round_number_ + 1,
          is_same_process && peer.is_admissible};
  if (needs_new_round_ || reply.status == PublishStatus::kHigherGeneration) return;
  const std::uint64_t base_digest = records_.get_digest();
  RecordChanges changes;
  if (reply.inventory) learn_members(reply.inventory->members, changes);
  const std::pair cluster_digests(records_.get_placement_digest(), records_.get_cluster_digest());
  for (const JobId job_id : merge_offer(reply.offer, records_, changes)) unread_ids_.insert(job_id);
  if (cluster_digests != std::pair(records_.get_placement_digest(), records_.get_cluster_digest()))
    has_unread_cluster_state_ = true;
  add_step(base_digest, std::move(changes));
}

/// Takes a list whose write etcd has lost. An etcd that lacks a completed change is a fork, and must not
/// continue the members' records.
void Publisher::learn_members(MemberList members, RecordChanges& changes) {
  const MemberList& own = records_.get_members();
  if (members.members.empty() || (members.generation != generation_ && !own.members.empty())) return;
  if (own.members.empty() && !members.changes.covers_node_ids(required_id_count_)) return;
  members.generation = generation_;
  if (compare_member_lists(own, members) != ListRelation::kNewer) return;
  merge_members(members, changes);
  needs_new_round_ = true;
}

void Publisher::add_step(std::uint64_t base_digest, RecordChanges changes) {
  if (changes.empty()) return;
  std::size_t size = 0;
  for (const RecordChange& change : changes) size += estimate_size(change);
  steps_.emplace_back(ChangeStep{base_digest, std::move(changes)}, size);
  std::size_t total_size = 0;
  for (const auto& [step, step_size] : steps_) total_size += step_size;
  while (steps_.size() > kMaxStepCount || total_size > kMaxOfferBytes) {
    total_size -= steps_.front().second;
    steps_.pop_front();
  }
}

std::set<NodeId> Publisher::list_members() const {
  const MemberList& list = records_.get_members();
  std::set<NodeId> members = list.members.empty() ? initial_members_ : list.members;
  members.insert(list.previous_members.begin(), list.previous_members.end());
  return members;
}

std::set<NodeId> Publisher::list_acknowledged_nodes() const {
  std::set<NodeId> nodes;
  const std::uint64_t digest = records_.get_digest();
  for (const auto& [node, peer] : peers_) {
    if (peer.round_number == round_number_ && peer.status == PublishStatus::kAccepted &&
        peer.digest == digest && peer.has_synced)
      nodes.insert(nodes.end(), node);
  }
  return nodes;
}

std::set<NodeId> Publisher::select_admitted_nodes(std::set<NodeId> nodes) const {
  std::erase_if(nodes, [&](NodeId node) {
    const auto peer = peers_.find(node);
    return peer == peers_.end() || !peer->second.has_synced || peer->second.unadmitted_incarnation != 0 ||
           peer->second.status != PublishStatus::kAccepted;
  });
  return nodes;
}

std::map<NodeId, PublishStatus> Publisher::list_refusals() const {
  std::map<NodeId, PublishStatus> refusals;
  for (const auto& [node, peer] : peers_) {
    if (peer.status != PublishStatus::kAccepted) refusals.emplace(node, peer.status);
  }
  return refusals;
}

bool Publisher::is_majority(const std::set<NodeId>& nodes) const {
  const MemberList& list = records_.get_members();
  return list.members.empty() ? MemberList{.members = initial_members_}.has_majority(nodes)
                              : list.has_majority(nodes);
}

bool Publisher::has_majority() const {
  if (needs_new_round_) return false;
  const std::set<NodeId> nodes = list_acknowledged_nodes();
  // Before the first member list, no store has anything to forget.
  if (records_.get_members().members.empty()) return is_majority(nodes);
  return is_majority(select_admitted_nodes(nodes)) || std::ranges::includes(nodes, list_members());
}

void Publisher::admit_stores() {
  for (auto& [node, peer] : peers_)
    peer.is_admissible |= peer.unadmitted_incarnation != 0 && peer.first_round_number <= round_number_;
}

bool Publisher::has_waiting_store() const {
  return std::ranges::any_of(peers_, [](const auto& entry) {
    return entry.second.unadmitted_incarnation != 0 && !entry.second.is_admissible;
  });
}

bool Publisher::finish_round() {
  if (!is_majority(select_admitted_nodes(list_acknowledged_nodes()))) {
    // Stores that restart one after another could each have forgotten the same promise.
    const auto has_restarted = [&](NodeId node) {
      const Peer& peer = peers_[node];
      return peer.unadmitted_incarnation != 0 && peer.first_round_number > round_number_;
    };
    if (records_.get_members().members.empty() || std::ranges::none_of(list_members(), has_restarted))
      admit_stores();
    needs_new_round_ = true;
    return false;
  }
  const bool has_read_everything = unread_ids_.empty() && !has_unread_cluster_state_;
  MemberList list = records_.get_members();
  if (has_read_everything && !list.members.empty() && !lacks_members_ && !outdated_placement_revision_ &&
      restorations_.empty()) {
    published_digest_ = records_.get_digest();
    ++publication_count_;
    admit_stores();
    return true;
  }
  needs_new_round_ = true;
  if (!has_read_everything) return false;
  // A majority has contributed to these records. One member could offer an end that was never published.
  if (list.members.empty()) {
    list.members = initial_members_;
    list.changes = initial_changes_;
    list.changes.add_change(draw_id_());
    lacks_members_ = true;
  }
  if (lacks_members_) database_.write_members(list, members_revision_);
  if (outdated_placement_revision_)
    database_.restore_placement(records_.get_placement(), *outdated_placement_revision_);
  for (const auto& [job_id, restoration] : restorations_) database_.restore_job(restoration);
  return false;
}

const StoredJob* Publisher::find_job(const std::string& name) const {
  for (const JobId job_id : records_.list_job_ids(name)) {
    if (!unadopted_ids_.contains(job_id)) return records_.find_job(job_id);
  }
  return nullptr;
}

PublicationResult Publisher::make_result(const std::string& job_name) const {
  PublicationResult result{read_revision_, restoration_revision_};
  const StoredJob* job = find_job(job_name);
  if (job == nullptr) return result;
  result.job_id = job->header.id;
  result.stage = job->header.stage;
  const auto progress = job->entries.find(kProgressKey);
  result.job_revision =
      std::max(job->header.revision, progress == job->entries.end() ? 0 : progress->second.revision);
  return result;
}

bool Publisher::change_members(std::set<NodeId> members) {
  MemberList list = records_.get_members();
  // No publication could admit the stores of a list in which they are needed for a majority.
  const std::set<NodeId> admitted_nodes = select_admitted_nodes(members);
  std::erase_if(members,
                [&](NodeId node) { return !list.members.contains(node) && !admitted_nodes.contains(node); });
  if (list.is_changing()) {
    list.previous_members.clear();
    list.changes.add_change(std::exchange(list.changes.next_id, 0));
  } else if (members != list.members && MemberList{.members = members}.has_majority(admitted_nodes)) {
    list.previous_members = std::exchange(list.members, members);
    list.changes.next_id = draw_id_();
    list.changes.node_id_count = std::max(list.changes.node_id_count, std::uint64_t{*members.rbegin()} + 1);
  } else {
    return false;
  }
  database_.write_members(list, members_revision_);
  return true;
}

}  // namespace dfamin
