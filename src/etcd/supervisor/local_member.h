#pragma once

#include <atomic>
#include <mutex>

#include "base/clock.h"
#include "base/process.h"
#include "config/node_files.h"
#include "etcd/supervisor/etcd_command.h"
#include "etcd/supervisor/start_gate.h"

namespace dfamin {

inline constexpr std::chrono::milliseconds kReportTimeout{1500};

/// Whether the stopped member has not yet learned of its promotion to a voter.
bool is_stored_member_learner(const NodeFiles& files);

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
  /// Starts with a new directory, after add_learner has returned `members`.
  void start_as_learner(const std::vector<EtcdMember>& members);
  /// Starts from the existing directory.
  void restart_process();
  /// Likewise, but drops all other members from the configuration, and listens on get_recovery_address.
  void start_recovery();
  void stop_process();
  /// May overlap other calls, and does not block. No effect while the process is being started or stopped.
  void kill_process();
  /// Returns true once, after the process has exited by itself.
  bool reap_process();

  /// Stops the process and reports an empty directory, but keeps the files.
  void discard_member();
  /// Requires that the process is stopped.
  void erase_directory();
  /// Declares that the member has caught up with a quorum.
  void mark_intact();
  /// Clears VoterReport::are_voters_restored.
  void confirm_voters();
  /// Makes the stopped member pass the start gate.
  void mark_rebooted();
  void record_leader(bool has_leader);
  void record_members(const std::vector<KnownMember>& members);
  void clear_bootstrap_request() { is_bootstrap_requested_ = false; }

 private:
  DiskState inspect_disk() const;
  void create_directory();
  void start_process(std::vector<std::string> extra_arguments, bool is_recovery = false);
  void update_report(const std::function<void(VoterReport&)>& change);

  const NodeConfig& config_;
  const NodeFiles files_;
  const EtcdProgram program_;
  Transport& transport_;
  const std::function<void(VoterReport&)> complete_report_;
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
