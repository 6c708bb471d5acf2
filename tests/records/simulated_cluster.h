// Real record stores and publishers, with disks in memory and messages that the test delivers.
#pragma once

#include <memory>
#include <random>

#include "records/publisher.h"
#include "records/record_store.h"
#include "tests/records/simulated_etcd.h"

namespace dfamin {

/// Keeps only the encoded changes, so that a restart shows any that the store has failed to save.
struct MemoryLog : RecordLog {
  StoreContent load_content() override { return content; }
  void save_content(const StoreContent& new_content, const RecordChanges& changes) override;
  void rewrite_content(const StoreContent& new_content) override;
  bool is_damaged() override { return false; }

  StoreContent content;
  bool is_failing = false;
};

struct SimulatedNode {
  /// Discards what is not on the disk.
  void restart_process() { store = std::make_unique<RecordStore>(log, ++incarnation); }
  /// `disk` is the verdict of the marker.
  void replace_disk(StoreContent content, DiskState disk = DiskState::kReplaced);
  bool is_admitted() const { return log.content.state.is_admitted(); }

  MemoryLog log;
  std::uint64_t incarnation = 1;
  std::unique_ptr<RecordStore> store = std::make_unique<RecordStore>(log, incarnation);
};

/// Never learns that its term has ended, except from etcd.
struct SimulatedCoordinator {
  SimulatedCoordinator(SimulatedEtcd& etcd, RecordSet records, std::mt19937_64& random)
      : database(etcd), publisher(database, std::move(records), [&random] { return random() | 1; }) {}

  SimulatedDatabase database;
  Publisher publisher;
};

class SimulatedCluster {
 public:
  /// The first `member_count` nodes become the members with the first publication.
  SimulatedCluster(NodeId node_count, NodeId member_count, std::uint64_t seed = 1);

  std::set<NodeId> list_nodes() const;
  /// Lets a store count although it has missed the first publication.
  void admit_all_stores();
  /// Starts a term with the records of `node`, or with none.
  std::shared_ptr<SimulatedCoordinator> elect_coordinator(std::optional<NodeId> node = std::nullopt);
  PublicationScope make_scope(std::set<std::string> job_names) const;

  /// Passes one request through its encoding to `node`.
  PublishReply deliver_request(NodeId node, const PublishRequest& request);

  /// Delivers the requests for `reachable_nodes` until there are none.
  void exchange_messages(Publisher& publisher, const std::set<NodeId>& reachable_nodes);
  /// Runs rounds in which only `reachable_nodes` reply, and all of them do. Returns whether the publication
  /// has completed, and so has admitted them.
  bool publish_records(SimulatedCoordinator& coordinator, const std::set<NodeId>& reachable_nodes,
                       const PublicationScope& scope);
  /// Likewise with all nodes, and a read of all jobs.
  bool publish_all(SimulatedCoordinator& coordinator);
  /// Makes and publishes both writes of a change, in which only `reachable_nodes` reply.
  bool change_members(SimulatedCoordinator& coordinator, const std::set<NodeId>& members,
                      const std::set<NodeId>& reachable_nodes);

  std::mt19937_64 random;
  SimulatedEtcd etcd;
  std::vector<SimulatedNode> nodes;
  std::set<NodeId> initial_members;
  std::size_t request_byte_count = 0;
};

}  // namespace dfamin
