#pragma once

#include <thread>

#include "job/publication/member_exchange.h"
#include "job/publication/publication_client.h"
#include "records/record_store.h"

namespace dfamin {

class PublicationTerm;

/// While this node is the coordinator, publishes etcd's records each second and on demand. All demands that
/// are waiting share one publication.
class PublicationService {
 public:
  PublicationService(const NodeContext& node, RecordStore& store);
  ~PublicationService();

 private:
  struct Waiter {
    PublicationDemand demand;
    Responder responder;
    std::optional<Revision> required_change_revision;  ///< See PublicationResult.
  };

  void run_loop(const std::stop_token& stop_token);
  void update_term(const std::stop_token& stop_token);
  /// Runs a publication if one is due. Returns the time of the next check.
  Clock::time_point run_due_publication();
  void publish_for(std::vector<Waiter> waiters, bool is_periodic);
  std::vector<Waiter> take_waiters();
  std::vector<std::string> list_problems() const;

  const NodeContext node_;
  RecordStore& store_;
  const std::shared_ptr<WakeupSignal> wakeup_ = std::make_shared<WakeupSignal>();

  mutable std::mutex mutex_;  ///< Guards the members of this group.
  std::vector<Waiter> waiters_;
  Revision published_term_ = 0;             ///< The fencing token of the latest completed publication.
  Revision published_change_revision_ = 0;  ///< Its `latest_change_revision`.
  std::vector<std::string> problems_;
  std::string error_;               ///< Of the latest publication, or empty.
  Clock::time_point success_time_;  ///< Of the latest publication, or else the start of the term.

  // Only `thread_` uses this group.
  std::unique_ptr<PublicationTerm> term_;
  bool has_failed_ = false;
  Clock::time_point next_periodic_time_;
  Clock::time_point next_demand_time_;

  std::jthread thread_;
};

}  // namespace dfamin
