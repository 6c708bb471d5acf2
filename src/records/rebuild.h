// Collects the content of a new etcd from the record stores. No clock and no sockets. See journal/rebuild.md.
//
// 1. Survey: ask all stores, and stop if the answers would not suffice. Nothing has changed so far.
// 2. Promise: the stores sync a higher generation, and refuse older publications from then on.
// 3. Fetch the records, once for each distinct content.
// 4. Confirm: ask again, and count only the stores whose process and promise are unchanged. A store that
//    forgot its promise during step 2 could otherwise be counted here, and also complete an old publication.
//    The imported records then admit these stores.
#pragma once

#include <limits>

#include "records/store_query.h"

namespace dfamin {

/// Repeating the rebuild helps only after more nodes have started, or with other options.
class RebuildRefusedError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

/// A fault or another rebuild has interfered, so a further attempt may succeed.
class RebuildInterruptedError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

struct RebuildOptions {
  std::int64_t min_counter = 0;  ///< The new generation has a higher one.
  std::uint64_t nonce = 0;       ///< Random, and not 0.
  /// How many members may have been rolled back, and look merely rebooted. At most a minority count.
  std::size_t max_rollback_count = std::numeric_limits<std::size_t>::max();
  bool accepts_data_loss = false;
  /// More nodes may start, so a loss is accepted only if none is silent.
  bool awaits_silent_nodes = false;
  /// No operator has asked for it, so it overrules no change of the members.
  bool is_automatic = false;
};

/// What to write to the new etcd.
struct RebuiltRecords {
  MemberList members;  ///< Has the new generation.
  /// The silent members that `members` omits, because the others would not be a majority.
  std::set<NodeId> dropped_members;
  std::set<NodeId> confirmed_nodes;  ///< Those that have answered the last step.
  PlacementRecord placement;
  ClusterRecord cluster_record;
  std::vector<StoredJob> jobs;  ///< With distinct names. Includes the tombstones.
  bool may_have_lost_records = false;
};

/// Returns why the stores of `reports` may all lack a published record of `members`, or nothing if one has
/// it.
std::optional<std::string> find_loss_risk(const MemberList& members,
                                          const std::map<NodeId, StoreReport>& reports,
                                          const RebuildOptions& options);

/// One attempt. The caller sends the queries of each step, and passes on the replies, until there is a
/// result.
class Rebuild {
 public:
  /// `nodes` are all that may have a store.
  Rebuild(const std::set<NodeId>& nodes, RebuildOptions options);

  /// Empty once there is a result.
  const std::map<NodeId, StoreQuery>& get_queries() const { return queries_; }
  /// `reports` are the replies to get_queries, without those of silent nodes. An exception ends the attempt:
  /// RebuildRefusedError or RebuildInterruptedError.
  void finish_step(std::map<NodeId, StoreReport> reports);
  const std::optional<RebuiltRecords>& get_result() const { return result_; }

 private:
  enum class RebuildStep : std::uint8_t { kSurvey, kPromise, kClusterRecords, kJobs, kConfirm };
  using Reports = std::map<NodeId, StoreReport>;

  void finish_survey(const Reports& reports);
  void finish_promises(Reports reports);
  void merge_cluster_records(const Reports& reports);
  void merge_jobs(Reports& reports);
  void finish_confirmation(Reports reports);

  void begin_step(RebuildStep step, const Reports& recipients, const StoreQuery& query);
  bool check_loss_risk(const Reports& reports) const;
  void require_unchanged_stores(const Reports& reports) const;
  bool may_be_fork(const StoreReport& report) const;

  const std::set<NodeId> nodes_;
  const RebuildOptions options_;
  RebuildStep step_ = RebuildStep::kSurvey;
  std::map<NodeId, StoreQuery> queries_;
  Generation generation_;
  MemberList members_;
  Reports promises_;
  RecordSet records_;
  std::optional<RebuiltRecords> result_;
};

}  // namespace dfamin
