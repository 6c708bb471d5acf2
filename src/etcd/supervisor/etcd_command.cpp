#include "etcd/supervisor/etcd_command.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/process.h"
#include "config/node_files.h"

namespace dfamin {
namespace {

/// etcd 3.3 has no learners, without which a voter cannot be replaced safely.
constexpr unsigned kMinMinorVersion = 4;
/// Before it, a single member, as after each rebuild, can lose acknowledged writes (etcd issue 14370).
constexpr unsigned kMinPatchVersion = 21;
/// In an earlier 3.5, a crash during defragmentation makes revisions inconsistent (etcd pull request 14730).
constexpr unsigned kMinPatchVersionOf35 = 6;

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

}  // namespace

EtcdProgram find_etcd_program(const std::filesystem::path& etcd_binary) {
  EtcdProgram program{std::filesystem::absolute(find_executable(etcd_binary))};
  const std::string output = read_process_output({program.path, "--version"});
  const std::string first_line = output.substr(0, output.find('\n'));
  const std::vector<std::string> fields = absl::StrSplit(first_line, '.');
  unsigned patch_version = 0;
  if (fields.size() < 3 || fields[0] != "etcd Version: 3" ||
      !absl::SimpleAtoi(fields[1], &program.minor_version) ||
      !absl::SimpleAtoi(fields[2].substr(0, fields[2].find_first_of("-+")), &patch_version) ||
      std::pair(program.minor_version, patch_version) < std::pair(kMinMinorVersion, kMinPatchVersion)) {
    throw InvalidInputError(
        fmt::format("etcd_binary: `{} --version` prints '{}', expected etcd 3.{}.{} or a later 3.x",
                    program.path.string(), first_line, kMinMinorVersion, kMinPatchVersion));
  }
  if (program.minor_version == 5 && patch_version < kMinPatchVersionOf35) {
    throw InvalidInputError(
        fmt::format("etcd_binary: `{} --version` prints '{}', which can corrupt its database in a crash; "
                    "install etcd 3.5.{} or later",
                    program.path.string(), first_line, kMinPatchVersionOf35));
  }
  return program;
}

std::string format_initial_cluster(const std::vector<EtcdMember>& members) {
  std::vector<std::string> assignments(members.size());
  std::ranges::transform(members, assignments.begin(), [](const EtcdMember& member) {
    return get_member_name(member.peer_url) + "=" + member.peer_url;
  });
  return fmt::format("--initial-cluster={}", fmt::join(assignments, ","));
}

NodeAddress get_import_address(NodeAddress address) {
  std::swap(address.etcd_client_port, address.etcd_peer_port);
  return address;
}

std::vector<std::string> make_etcd_command(const EtcdProgram& program, const NodeConfig& config,
                                           bool is_import) {
  NodeAddress listen_address = is_import ? get_import_address(config.address) : config.address;
  listen_address.host =
      config.listen_host == kAllAddresses ? "0.0.0.0" : config.listen_host;  // Go adds IPv6.
  const NodeFiles files(config);
  std::vector<std::string> arguments{
      program.path,
      "--name=" + get_member_name(config.address.get_etcd_peer_url()),
      "--data-dir=" + (is_import ? files.import_directory : files.etcd_directory).filename().string(),
      "--listen-client-urls=" + listen_address.get_etcd_client_url(),
      "--listen-peer-urls=" + listen_address.get_etcd_peer_url(),
      "--advertise-client-urls=" + config.address.get_etcd_client_url(),
      "--initial-advertise-peer-urls=" + config.address.get_etcd_peer_url(),
      // The CA signs only nodes, so matching a peer's source address by reverse DNS would add nothing.
      program.minor_version < 6 ? "--experimental-peer-skip-client-san-verification"
                                : "--peer-skip-client-san-verification",
      "--pre-vote",
      // The check refuses a learner while any voter is down. plan_member_removal protects the quorum instead.
      "--strict-reconfig-check=false",
      "--auto-compaction-retention=5m",
      "--snapshot-count=10000",
      "--max-wals=2",
      fmt::format("--quota-backend-bytes={}", kEtcdQuotaBytes),
      fmt::format("--max-txn-ops={}", 2 * kMaxTransactionOperations),
      fmt::format("--max-request-bytes={}", kMaxRequestBytes),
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

}  // namespace dfamin
