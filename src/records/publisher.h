#pragma once

#include <deque>
#include <functional>

#include "records/answer_check.h"
#include "records/publication_messages.h"
#include "records/record_database.h"

namespace dfamin {

/// What a publication reads from etcd, besides the members and the placement.
struct PublicationScope {
  DatabaseQuery query;
  bool compares_all_jobs = false;    ///< Reads each job whose head or tombstone differs from the records.
  std::set<NodeId> initial_members;  ///< Used if neither etcd nor a majority of them has a member list.
  MemberChanges initial_changes;     ///< Those that precede the list of `initial_members`.
  /// VoterList::get_required_id_count of etcd's voters. A stored list that does not cover it is of a fork.
  std::uint64_t required_id_count = 0;
};

/// The coordinator's side of the publications of one term. The caller repeats these steps:
///
/// 1. begin_round reads etcd.
/// 2. make_request and handle_reply exchange messages with all nodes, until has_majority.
/// 3. finish_round completes the publication, or adopts records and asks for another round.
///
/// A store that may have forgotten a promise or a record counts in no majority until it is admitted. That
/// takes a round which began after its first reply, and which a majority of admitted stores or all members
/// have acknowledged: one of them would have had what it forgot.
///
/// It may abandon a round at any time. Not thread-safe. Methods that use the database throw its errors.
class Publisher {
 public:
  /// `records` only save reads and messages: any that a RecordStore had are valid, and so are none.
  /// `draw_id` returns random numbers.
  Publisher(RecordDatabase& database, RecordSet records, std::function<std::uint64_t()> draw_id)
      : database_(database), records_(std::move(records)), draw_id_(std::move(draw_id)) {}

  void begin_round(const PublicationScope& scope);

  struct Call {
    std::uint64_t round_number = 0;
    PublishRequest request;
  };
  /// Returns nothing if `node` has acknowledged the present records in this round, or has refused them.
  std::optional<Call> make_request(NodeId node);
  /// `round_number` is that of the Call. Replies may be late, and in any order.
  void handle_reply(NodeId node, std::uint64_t round_number, const PublishReply& reply);

  /// Whether a reply has made this round futile, so that the caller should begin another.
  bool needs_new_round() const { return needs_new_round_; }
  /// Whether enough stores have synced exactly the present records, for requests of this round, to complete
  /// the publication or to admit stores.
  bool has_majority() const;
  /// Requires has_majority. Returns whether the publication is complete.
  bool finish_round();

  /// Whether the next completed publication would admit a store.
  bool has_waiting_store() const;

  /// Requires that the last round has completed a publication. Makes the next write towards the member list
  /// `members`, and returns false if none is needed. A node is added only once it is admitted.
  bool change_members(std::set<NodeId> members);

  const RecordSet& get_records() const { return records_; }
  /// The nodes whose acknowledgments count.
  std::set<NodeId> list_members() const;
  /// The nodes that have synced the present records in this round.
  std::set<NodeId> list_acknowledged_nodes() const;
  /// Those of `nodes` whose latest reply shows that they are admitted.
  std::set<NodeId> select_admitted_nodes(std::set<NodeId> nodes) const;
  /// The nodes whose latest reply was a refusal.
  std::map<NodeId, PublishStatus> list_refusals() const;
  /// Of etcd at the read of this round.
  Revision get_read_revision() const { return read_revision_; }
  /// Returns null if no job has `name`, apart from unadopted ones.
  const StoredJob* find_job(const std::string& name) const;
  /// Requires that the last round has completed a publication. The result has no `latest_change_revision`.
  PublicationResult make_result(const std::string& job_name) const;
  /// Jobs that etcd lacks, and whose segments the placement log cannot locate.
  const std::set<JobId>& get_unadopted_ids() const { return unadopted_ids_; }

 private:
  struct Peer {
    std::uint64_t round_number = 0;  ///< Of the latest reply.
    PublishStatus status = PublishStatus::kAccepted;
    std::optional<std::uint64_t> digest;
    std::optional<RecordInventory> inventory;
    bool has_synced = false;
    std::uint64_t unadmitted_incarnation = 0;
    std::uint64_t first_round_number = 0;  ///< The first that began after a reply of that incarnation.
    bool is_admissible = false;
  };

  bool is_majority(const std::set<NodeId>& nodes) const;
  void admit_stores();
  void compare_all_jobs(DatabaseQuery& query);
  /// Returns the jobs that etcd has neither under their names nor as tombstones.
  std::set<JobId> read_database(DatabaseQuery query, std::set<JobId> job_ids, bool adopts_jobs);
  void merge_cluster_state(const DatabaseSnapshot& snapshot, RecordChanges& changes);
  void merge_members(const MemberList& members, RecordChanges& changes);
  void plan_restoration(const StoredJob& job, const JobReading& reading);
  void plan_adoption(const StoredJob& job, const std::set<std::string>& used_names);
  void learn_members(MemberList members, RecordChanges& changes);
  void add_step(std::uint64_t base_digest, RecordChanges changes);
  RecordComparison make_comparison(const std::optional<RecordInventory>& inventory) const;

  RecordDatabase& database_;
  RecordSet records_;
  const std::function<std::uint64_t()> draw_id_;
  std::deque<std::pair<ChangeStep, std::size_t>> steps_;  ///< The latest ones, with their sizes.
  std::map<NodeId, Peer> peers_;
  std::uint64_t published_digest_ = 0;
  std::uint64_t publication_count_ = 0;
  bool has_compared_all_jobs_ = false;
  std::set<JobId> unread_ids_;            ///< Jobs that etcd may lack, so that the next round must read them.
  bool has_unread_cluster_state_ = true;  ///< Likewise for the placement and the cluster record.
  std::set<JobId> unadopted_ids_;

  // The state of the present round.
  std::uint64_t round_number_ = 0;
  bool needs_new_round_ = true;
  std::set<NodeId> initial_members_;
  MemberChanges initial_changes_;
  std::uint64_t required_id_count_ = 0;
  Generation generation_;
  Revision read_revision_ = 0;
  Revision restoration_revision_ = 0;
  Revision members_revision_ = 0;
  bool lacks_members_ = false;
  std::optional<Revision> outdated_placement_revision_;
  std::map<JobId, JobRestoration> restorations_;
};

}  // namespace dfamin
