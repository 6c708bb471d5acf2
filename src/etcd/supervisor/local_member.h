#pragma once

#include <atomic>
#include <mutex>

#include "base/clock.h"
#include "base/process.h"
#include "config/node_files.h"
#include "etcd/supervisor/etcd_command.h"
#include "etcd/supervisor/etcd_import.h"
#include "etcd/supervisor/voter_report.h"

namespace dfamin {

inline constexpr std::chrono::milliseconds kReportTimeout{1500};

/// A node's etcd member: its process, its directory, and the report that peers can ask for.
/// Calls must not overlap. The process dies with the thread that started it.
class LocalMember {
 public:
  /// Throws as find_etcd_program does. `complete_report` adds the node's state to a report, on any thread.
  LocalMember(const NodeConfig& config, std::uint64_t incarnation, Transport& transport,
              std::function<void(VoterReport&)> complete_report);
  ~LocalMember();

  VoterReport get_report() const;
  /// Asks all `members` but this one.
  std::vector<VoterReport> collect_peer_reports(const std::vector<KnownMember>& members);

  /// Starts with a new directory as one of the initial voters. `token` determines all IDs of the new cluster.
  void start_as_bootstrap_member(const std::string& token, const std::vector<VoterReport>& counted_peers);
  /// Starts with a new directory, after add_learner has returned the `members` of `generation`.
  void start_as_learner(const std::vector<EtcdMember>& members, Generation generation);
  /// Starts from the existing directory.
  void restart_process();
  /// Stops the process, and replaces the directory by that of a new etcd with this one member, and the
  /// content of `prepare_import`. Keeps the directory if that throws, or the new member does not start.
  void replace_database(const ImportSource& prepare_import);
  void stop_process();
  /// May overlap other calls, and does not block. No effect while the process is being started or stopped.
  void kill_process();
  /// Returns true once, after the process has exited by itself.
  bool reap_process();

  /// Whether the directory belongs to a fork, or precedes the rebuild of `generation`.
  bool is_superseded(Generation generation) const;
  /// Kills the process if it runs. Keeps the database as NodeFiles::discarded_database.
  void erase_directory();
  /// Declares that the member has caught up with a quorum.
  void mark_intact();
  /// Clears VoterReport::are_voters_restored.
  void confirm_voters();
  void record_leader(bool has_leader);
  void record_members(const std::vector<KnownMember>& members);
  void clear_bootstrap_request() { is_bootstrap_requested_ = false; }

 private:
  DiskState inspect_disk() const;
  void create_directory(Generation generation);
  void await_import_member(EtcdClientOptions options);
  void start_process(std::vector<std::string> extra_arguments, bool is_import = false);
  void update_report(const std::function<void(VoterReport&)>& change);

  const NodeConfig& config_;
  const NodeFiles files_;
  const EtcdProgram program_;
  Transport& transport_;
  const std::function<void(VoterReport&)> complete_report_;
  Generation generation_;     // Of the directory.
  std::mutex process_mutex_;  // Guards process_.
  std::optional<ChildProcess> process_;
  std::atomic<bool> is_bootstrap_requested_ = false;
  mutable std::mutex mutex_;  // Guards report_.
  VoterReport report_;
};

/// Returns the reports of the `nodes` that answer, in the order of their IDs.
std::vector<VoterReport> fetch_voter_reports(Transport& transport, const std::vector<NodeAddress>& nodes,
                                             std::chrono::milliseconds timeout = kReportTimeout);

/// Sets VoterReport::is_bootstrap_requested on a node, if that answers.
void request_bootstrap(Transport& transport, NodeId node_id);

std::vector<KnownMember> get_initial_members(const NodeConfig& config);

}  // namespace dfamin
