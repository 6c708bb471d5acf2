#include "etcd/supervisor/local_member.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include "base/machine.h"
#include "config/credentials.h"
#include "etcd/client/revision_offset.h"
#include "etcd/supervisor/identity_marker.h"
#include "net/rpc.h"

namespace dfamin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KnownMember, address, member_id, is_learner)

namespace {

constexpr MethodId kGetVoterReportMethod = 201;
constexpr MethodId kRequestBootstrapMethod = 203;
constexpr unsigned kMaxEtcdThreadCount = 4;
constexpr std::chrono::seconds kImportCallTimeout{20};
constexpr std::chrono::milliseconds kImportProbeTimeout{500};

struct MembersFile {
  std::vector<KnownMember> members;
  std::string bootstrap_token;
};

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MembersFile, members, bootstrap_token)

/// A marker that predates the validity of the CA is of an earlier cluster: joining this one needs TLS.
bool may_own_unnamed_marker(const NodeConfig& config) {
  struct stat marker = {};
  return stat(NodeFiles(config).unnamed_joined_marker.c_str(), &marker) == 0 &&
         marker.st_mtime >= get_validity_start(read_file(config.credentials.ca_file));
}

}  // namespace

std::vector<VoterReport> fetch_voter_reports(Transport& transport, const std::vector<NodeAddress>& nodes,
                                             std::chrono::milliseconds timeout) {
  std::vector<NodeId> peers;
  for (const NodeAddress& node : nodes) {
    transport.set_peer_address(node.id, node.get_peer_address());
    peers.push_back(node.id);
  }
  std::vector<VoterReport> reports;
  for (auto& reply : call_peers<VoterReport>(transport, peers, kGetVoterReportMethod, {}, timeout))
    reports.push_back(std::move(reply.second));
  return reports;
}

void request_bootstrap(Transport& transport, NodeId node_id) {
  call_peers<bool>(transport, {node_id}, kRequestBootstrapMethod, {}, kReportTimeout);
}

std::vector<KnownMember> get_initial_members(const NodeConfig& config) {
  std::vector<KnownMember> members;
  for (const NodeAddress& address : config.get_initial_voter_addresses()) members.push_back({address});
  return members;
}

LocalMember::LocalMember(const NodeConfig& config, std::uint64_t incarnation, Transport& transport,
                         std::function<void(VoterReport&)> complete_report)
    : config_(config),
      files_(config),
      program_(find_etcd_program(config.etcd_binary)),
      transport_(transport),
      complete_report_(std::move(complete_report)),
      generation_(read_state_record<Generation>(files_.member_generation).value_or(Generation{})),
      report_{.node_id = config.address.id,
              .incarnation = incarnation,
              .log = read_raft_log(files_.etcd_directory)} {
  std::filesystem::remove_all(files_.import_directory);
  if (std::filesystem::exists(files_.superseded_marker)) report_.log = {};
  if (report_.log.position.index == 0) {
    revoke_marker(files_);
  } else {
    report_.disk = inspect_disk();
    if (const auto stored = read_state_record<MembersFile>(files_.members)) {
      report_.members = stored->members;
      report_.bootstrap_token = stored->bootstrap_token;
    }
  }
  const bool can_record = can_record_formation(config);
  report_.needs_bootstrap_request = !can_record;
  report_.are_voters_restored = report_.disk == DiskState::kReplaced && are_recorded_voters_restored(config);
  // An installation replaces the record beside node.toml by the operator's copy, which has no voters.
  const bool is_reinstalled =
      read_state_record<VoterList>(files_.config_formation_record).value_or(VoterList{}).addresses.empty();
  if (!can_record || report_.disk == DiskState::kReplaced ||
      (report_.disk == DiskState::kRebooted && is_reinstalled)) {
    std::ranges::copy_if(config.seeds, std::back_inserter(report_.added_seeds),
                         [&](const NodeAddress& seed) { return seed.id >= config.initial_hosts.size(); });
  }
  serve_calls(transport, kGetVoterReportMethod, [this] { return get_report(); });
  serve_calls(transport, kRequestBootstrapMethod, [this] { return is_bootstrap_requested_ = true; });
}

LocalMember::~LocalMember() {
  transport_.unregister_handler(kGetVoterReportMethod);
  transport_.unregister_handler(kRequestBootstrapMethod);
}

VoterReport LocalMember::get_report() const {
  std::unique_lock lock(mutex_);
  VoterReport report = report_;
  lock.unlock();
  report.is_bootstrap_requested = is_bootstrap_requested_;
  complete_report_(report);
  report.has_joined = report.recorded_voters.revision > 0 || has_formation_record(config_) ||
                      std::filesystem::exists(files_.state);
  report.has_only_unnamed_marker = !report.has_joined && may_own_unnamed_marker(config_);
  report.has_joined |= report.has_only_unnamed_marker;
  return report;
}

DiskState LocalMember::inspect_disk() const {
  const DiskState disk = inspect_marker(files_);
  return disk == DiskState::kRebooted && config_.no_disk_rollback ? DiskState::kIntact : disk;
}

std::vector<VoterReport> LocalMember::collect_peer_reports(const std::vector<KnownMember>& members) {
  std::vector<NodeAddress> peers;
  for (const KnownMember& member : members) {
    if (member.address.id != config_.address.id) peers.push_back(member.address);
  }
  return fetch_voter_reports(transport_, peers);
}

void LocalMember::start_as_bootstrap_member(const std::string& token,
                                            const std::vector<VoterReport>& counted_peers) {
  create_directory({});
  update_report([&](VoterReport& report) {
    report.bootstrap_token = token;
    for (const VoterReport& peer : counted_peers) report.bootstrap_incarnations.push_back(peer.incarnation);
  });
  record_members(get_initial_members(config_));
  std::vector<EtcdMember> members;
  for (const NodeAddress& address : config_.get_initial_voter_addresses())
    members.push_back({.peer_url = address.get_etcd_peer_url()});
  start_process(
      {format_initial_cluster(members), "--initial-cluster-state=new", "--initial-cluster-token=" + token});
}

void LocalMember::start_as_learner(const std::vector<EtcdMember>& members, Generation generation) {
  create_directory(generation);
  start_process({format_initial_cluster(members), "--initial-cluster-state=existing"});
}

void LocalMember::restart_process() {
  // With "existing", etcd exits instead of creating a cluster if its directory has vanished.
  start_process({"--initial-cluster-state=existing"});
}

void LocalMember::replace_database(const ImportSource& prepare_import) {
  namespace fs = std::filesystem;
  // The last step writes there, and a failure after the promises would leave the cluster without an etcd.
  try {
    const fs::path probe_file = config_.runtime_directory / "import-probe";
    write_file_atomically(probe_file, "probe");
    fs::remove(probe_file);
  } catch (const std::system_error& error) {
    throw UnavailableError(
        fmt::format("{}; if the runtime directory was deleted, restart the node", error.what()));
  }
  kill_process();  // A leader would first try to hand over.
  stop_process();
  const absl::Cleanup remove_import = [this] {
    stop_process();
    std::error_code error;
    fs::remove_all(files_.import_directory, error);
  };
  create_private_directory(files_.import_directory);
  start_process(
      {format_initial_cluster({{.peer_url = config_.address.get_etcd_peer_url()}}),
       "--initial-cluster-state=new", "--initial-cluster-token=" + generate_token(kClusterTokenBytes)},
      /*is_import=*/true);
  const EtcdClientOptions options{.endpoints = {get_import_address(config_.address).get_etcd_client_url()},
                                  .credentials = config_.credentials,
                                  .timeout = kImportCallTimeout};
  await_import_member(options);
  const EtcdImport content = prepare_import();
  const Generation generation = content.history.generation;
  EtcdClient(options).commit_transaction({.on_success = make_generation_writes(generation)});
  EtcdClient etcd(options);
  content.write_records(etcd);
  const std::uint64_t member_id = fetch_member_status(etcd).member_id;
  stop_process();

  const std::vector<KnownMember> members{{config_.address, member_id}};
  write_state_file(files_.import_directory / files_.members.filename(), MembersFile{members});
  write_state_file(files_.import_directory / files_.member_generation.filename(), generation);
  erase_directory();
  fs::rename(files_.import_directory, files_.etcd_directory);
  sync_directory(config_.data_directory);
  generation_ = generation;
  update_report([&](VoterReport& report) { report.members = members; });
  record_leader(false);
  mark_intact();
}

void LocalMember::await_import_member(EtcdClientOptions options) {
  const auto deadline = Clock::now() + std::exchange(options.timeout, kImportProbeTimeout);
  for (;; options.timeout += kImportProbeTimeout) {
    try {
      EtcdClient etcd(options);
      return confirm_quorum(etcd);
    } catch (const UnavailableError&) {
      if (const std::lock_guard lock(process_mutex_); process_->has_exited())
        throw UnavailableError("the new etcd member has exited, as it does on a full disk");
      if (Clock::now() >= deadline) throw;
    }
  }
}

void LocalMember::kill_process() {
  const std::unique_lock lock(process_mutex_, std::try_to_lock);
  if (lock && process_) process_->kill_process();
}

void LocalMember::stop_process() {
  const std::lock_guard lock(process_mutex_);
  process_.reset();
  update_report([](VoterReport& report) { report.is_running = report.has_leader = false; });
}

bool LocalMember::reap_process() {
  if (const std::lock_guard lock(process_mutex_); !process_ || !process_->has_exited()) return false;
  stop_process();
  const RaftLogSummary log = read_raft_log(files_.etcd_directory);
  const DiskState disk = log.position.index == 0 ? DiskState::kEmpty : inspect_disk();
  update_report([&](VoterReport& report) {
    report.log = log;
    report.disk = disk;
  });
  return true;
}

bool LocalMember::is_superseded(Generation generation) const {
  // The directories of the recoveries of release 0.4.0 record no generation.
  return std::filesystem::exists(files_.superseded_marker) ||
         (generation.nonce != 0 && generation > generation_ &&
          std::filesystem::exists(files_.etcd_directory));
}

void LocalMember::erase_directory() {
  kill_process();  // A leader would first try to hand over.
  stop_process();
  revoke_marker(files_);
  update_report(
      [](VoterReport& report) { report = {.node_id = report.node_id, .incarnation = report.incarnation}; });
  // An earlier one remains only while it has jobs that nothing else has. A rebuilt one has none.
  if (const std::filesystem::path database = files_.etcd_directory / "member/snap/db";
      generation_.nonce == 0 && std::filesystem::is_regular_file(database) &&
      !std::filesystem::exists(files_.discarded_database)) {
    std::filesystem::rename(database, files_.discarded_database);
    sync_directory(config_.data_directory);
  }
  std::filesystem::remove_all(files_.etcd_directory);
}

void LocalMember::mark_intact() {
  mark_etcd_directory(files_);
  update_report([](VoterReport& report) { report.disk = DiskState::kIntact; });
  confirm_voters();
}

void LocalMember::confirm_voters() {
  update_report([](VoterReport& report) {
    report.are_voters_restored = false;
    report.added_seeds.clear();
  });
}

void LocalMember::record_leader(bool has_leader) {
  RaftLogSummary log = get_report().log;
  if (!has_leader || log.position.index == 0) log = read_raft_log(files_.etcd_directory);
  update_report([&](VoterReport& report) {
    report.log = log;
    report.has_leader = has_leader;
  });
}

void LocalMember::record_members(const std::vector<KnownMember>& members) {
  const VoterReport previous = get_report();
  if (members == previous.members) return;
  update_report([&](VoterReport& report) { report.members = members; });
  write_state_file(files_.members, MembersFile{members, previous.bootstrap_token});
}

void LocalMember::create_directory(Generation generation) {
  erase_directory();
  create_private_directory(files_.etcd_directory);
  if (generation.nonce != 0) write_state_file(files_.member_generation, generation);
  generation_ = generation;
  mark_intact();
}

void LocalMember::start_process(std::vector<std::string> extra_arguments, bool is_import) {
  std::vector<std::string> arguments = make_etcd_command(program_, config_, is_import);
  std::ranges::move(extra_arguments, std::back_inserter(arguments));
  const std::lock_guard lock(process_mutex_);
  // ETCD_* variables of the operator's shell must not reach etcd. More Go threads would only spin.
  process_.emplace(arguments,
                   std::vector<std::string>{fmt::format(
                       "GOMAXPROCS={}", std::min(kMaxEtcdThreadCount, get_available_core_count()))},
                   config_.data_directory);
  update_report([](VoterReport& report) { report.is_running = true; });
}

void LocalMember::update_report(const std::function<void(VoterReport&)>& change) {
  const std::lock_guard lock(mutex_);
  change(report_);
}

}  // namespace dfamin
