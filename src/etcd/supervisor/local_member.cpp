#include "etcd/supervisor/local_member.h"

#include <fmt/format.h>

#include "base/machine.h"
#include "etcd/supervisor/disk_seal.h"
#include "net/rpc.h"

namespace dfamin {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KnownMember, address, member_id, is_learner)

namespace {

constexpr MethodId kGetVoterReportMethod = 201;
constexpr unsigned kMaxEtcdThreadCount = 4;
constexpr std::chrono::milliseconds kReportTimeout{1500};

/// A member's name is its peer URL without the characters that etcd's --initial-cluster syntax reserves.
std::string get_member_name(std::string peer_url) {
  std::ranges::replace_if(
      peer_url,
      [](unsigned char character) {
        return std::isalnum(character) == 0 && character != '.' && character != '-';
      },
      '_');
  return peer_url;
}

std::string format_initial_cluster(const std::vector<EtcdMember>& members) {
  std::vector<std::string> assignments(members.size());
  std::ranges::transform(members, assignments.begin(), [](const EtcdMember& member) {
    return get_member_name(member.peer_url) + "=" + member.peer_url;
  });
  return fmt::format("--initial-cluster={}", fmt::join(assignments, ","));
}

std::vector<std::string> make_etcd_arguments(const NodeConfig& config) {
  NodeAddress listen_address = config.address;
  listen_address.host =
      config.listen_host == kAllAddresses ? "0.0.0.0" : config.listen_host;  // Go adds IPv6.
  std::vector<std::string> arguments{
      "--name=" + get_member_name(config.address.get_etcd_peer_url()),
      "--data-dir=" + NodeFiles(config).etcd_directory.string(),
      "--listen-client-urls=" + listen_address.get_etcd_client_url(),
      "--listen-peer-urls=" + listen_address.get_etcd_peer_url(),
      "--advertise-client-urls=" + config.address.get_etcd_client_url(),
      "--initial-advertise-peer-urls=" + config.address.get_etcd_peer_url(),
      // The CA signs only nodes, so matching a peer's source address by reverse DNS would add nothing.
      "--experimental-peer-skip-client-san-verification",
      "--pre-vote",
      // The check refuses a learner while any voter is down. plan_member_removal protects the quorum instead.
      "--strict-reconfig-check=false",
      "--auto-compaction-retention=5m",
      "--snapshot-count=10000",
      "--max-wals=2",
      fmt::format("--quota-backend-bytes={}", kEtcdQuotaBytes),
      fmt::format("--max-txn-ops={}", 2 * kMaxTransactionOperations),
      fmt::format("--max-request-bytes={}", kMaxTransactionBytes),
      "--logger=zap",
      "--log-level=error",
  };
  for (const char* prefix : {"--", "--peer-"}) {
    arguments.push_back(fmt::format("{}client-cert-auth", prefix));
    arguments.push_back(fmt::format("{}trusted-ca-file={}", prefix, config.credentials.ca_file.string()));
    arguments.push_back(fmt::format("{}cert-file={}", prefix, config.credentials.certificate_file.string()));
    arguments.push_back(fmt::format("{}key-file={}", prefix, config.credentials.key_file.string()));
  }
  return arguments;
}

}  // namespace

std::vector<KnownMember> get_initial_members(const NodeConfig& config) {
  std::vector<KnownMember> members;
  for (const NodeAddress& address : config.get_initial_voter_addresses()) members.push_back({address});
  return members;
}

LocalMember::LocalMember(const NodeConfig& config, std::uint64_t incarnation, Transport& transport)
    : config_(config),
      files_(config),
      etcd_binary_(find_executable(config.etcd_binary)),
      transport_(transport),
      report_{.node_id = config.address.id,
              .incarnation = incarnation,
              .log = read_raft_log(files_.etcd_directory)} {
  if (report_.log.position.index == 0) {
    revoke_seal(files_);
  } else {
    report_.disk = inspect_seal(files_);
    if (const std::optional<nlohmann::json> stored = read_state_file(files_.members)) {
      stored->at("members").get_to(report_.members);
      stored->at("bootstrap_token").get_to(report_.bootstrap_token);
    }
  }
  serve_calls(transport, kGetVoterReportMethod, [this] { return get_report(); });
}

LocalMember::~LocalMember() { transport_.unregister_handler(kGetVoterReportMethod); }

VoterReport LocalMember::get_report() const {
  const std::lock_guard lock(mutex_);
  VoterReport report = report_;
  report.has_joined = std::filesystem::exists(files_.joined_marker) || std::filesystem::exists(files_.state);
  return report;
}

std::vector<VoterReport> LocalMember::collect_peer_reports(const std::vector<KnownMember>& members) {
  std::vector<NodeId> peers;
  for (const KnownMember& member : members) {
    if (member.address.id == config_.address.id) continue;
    transport_.set_peer_address(member.address.id, member.address.get_peer_address());
    peers.push_back(member.address.id);
  }
  std::vector<VoterReport> reports;
  for (auto& reply : call_peers<VoterReport>(transport_, peers, kGetVoterReportMethod, {}, kReportTimeout))
    reports.push_back(std::move(reply.second));
  return reports;
}

void LocalMember::start_as_bootstrap_member(const std::string& token,
                                            const std::vector<VoterReport>& counted_peers) {
  create_directory();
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

void LocalMember::start_as_learner(const std::vector<EtcdMember>& members) {
  create_directory();
  start_process({format_initial_cluster(members), "--initial-cluster-state=existing"});
}

void LocalMember::restart_process(bool as_only_voter) {
  // With "existing", etcd exits instead of creating a cluster if its directory has vanished.
  start_process({"--initial-cluster-state=existing", fmt::format("--force-new-cluster={}", as_only_voter)});
}

void LocalMember::stop_process() {
  process_.reset();
  update_report([](VoterReport& report) { report.is_running = report.has_leader = false; });
}

bool LocalMember::reap_process() {
  if (!process_ || !process_->has_exited()) return false;
  stop_process();
  const RaftLogSummary log = read_raft_log(files_.etcd_directory);
  const DiskState disk = log.position.index == 0 ? DiskState::kEmpty : inspect_seal(files_);
  update_report([&](VoterReport& report) {
    report.log = log;
    report.disk = disk;
  });
  return true;
}

void LocalMember::erase_directory() {
  revoke_seal(files_);
  update_report(
      [](VoterReport& report) { report = {.node_id = report.node_id, .incarnation = report.incarnation}; });
  std::filesystem::remove_all(files_.etcd_directory);
}

void LocalMember::mark_intact() {
  seal_etcd_directory(files_);
  update_report([](VoterReport& report) { report.disk = DiskState::kIntact; });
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
  write_state_file(files_.members, {{"members", members}, {"bootstrap_token", previous.bootstrap_token}});
}

void LocalMember::create_directory() {
  erase_directory();
  create_private_directory(files_.etcd_directory);
  mark_intact();
}

void LocalMember::start_process(std::vector<std::string> extra_arguments) {
  std::vector<std::string> arguments = make_etcd_arguments(config_);
  arguments.insert(arguments.begin(), etcd_binary_);
  std::ranges::move(extra_arguments, std::back_inserter(arguments));
  // ETCD_* variables of the operator's shell must not reach etcd. More Go threads would only spin.
  process_.emplace(arguments,
                   std::vector<std::string>{fmt::format(
                       "GOMAXPROCS={}", std::min(kMaxEtcdThreadCount, get_available_core_count()))});
  update_report([](VoterReport& report) { report.is_running = true; });
}

void LocalMember::update_report(const std::function<void(VoterReport&)>& change) {
  const std::lock_guard lock(mutex_);
  change(report_);
}

}  // namespace dfamin
