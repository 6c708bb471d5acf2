#pragma once

#include <stop_token>

#include "job/publication/etcd_record_database.h"
#include "job/publication/member_exchange.h"
#include "job/publication/publication_client.h"

namespace dfamin {

/// Runs the publications of one term of this node as the coordinator, and decides what they read. Not
/// thread-safe.
class PublicationTerm {
 public:
  /// `records` are those of the node's store.
  PublicationTerm(const NodeContext& node, const Coordinator& coordinator, RecordSet records,
                  std::shared_ptr<WakeupSignal> wakeup, std::stop_token stop_token);

  const Coordinator& get_coordinator() const { return coordinator_; }

  /// Completes one publication for all `demands`. A periodic one also reads what the mirror shows to have
  /// changed, the running jobs, and its share of the comparison of all jobs. Throws UnavailableError.
  void publish_records(std::span<const PublicationDemand> demands, bool is_periodic);

  // These four require that publish_records has just returned.
  PublicationResult make_result(const PublicationDemand& demand) const;
  /// Updates kPublishedPlacementKey.
  void announce_placement();
  /// See kPublicationRequestPrefix.
  void answer_operator_requests();
  /// Advances the member list. Returns whether the next publication should follow at once.
  bool advance_members();

  /// Whether a publication is awaited: of a changed placement log, to be admitted, or for the operator.
  bool is_publication_awaited() const;

  /// Lets the nodes outside the majority catch up. Does not block.
  void exchange_messages();

  std::size_t get_member_count() const { return publisher_.get_records().get_members().members.size(); }
  /// Names the jobs that cannot be adopted, and the nodes that refuse the records.
  std::vector<std::string> list_problems() const;

 private:
  void prepare_first_list(PublicationScope& scope);
  void add_demand(const PublicationDemand& demand, PublicationScope& scope) const;
  void add_periodic_reads(PublicationScope& scope);
  bool has_cluster_record_changed() const;
  std::string describe_missing_majority() const;

  const NodeContext node_;
  const Coordinator coordinator_;
  const std::shared_ptr<WakeupSignal> wakeup_;
  const std::stop_token stop_token_;
  EtcdRecordDatabase database_;
  Publisher publisher_;
  MemberExchange exchange_;
  std::set<NodeId> receivers_;
  std::vector<KeyValue> operator_requests_;  ///< Those that precede the latest publication.
  std::uint64_t periodic_count_ = 0;
  Revision compared_change_revision_ = 0;
};

}  // namespace dfamin
