#include "config/node_config.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include "api/config_file.h"
#include "base/file.h"
#include "base/machine.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

constexpr int kMebibyteShift = 20;
constexpr std::uint32_t kMinimumLeaseSeconds = 2;
constexpr std::size_t kMinimumTokenLength = 16;

NodeAddress read_address(TomlReader& reader) {
  return {.id = reader.read_value<NodeId>("id"),
          .host = reader.read_value<std::string>("host"),
          .api_port = reader.read_value<std::uint16_t>("api_port"),
          .peer_port = reader.read_value<std::uint16_t>("peer_port"),
          .etcd_client_port = reader.read_value<std::uint16_t>("etcd_client_port"),
          .etcd_peer_port = reader.read_value<std::uint16_t>("etcd_peer_port")};
}

toml::table make_address_table(const NodeAddress& address) {
  return toml::table{{"id", address.id},
                     {"host", address.host},
                     {"api_port", address.api_port},
                     {"peer_port", address.peer_port},
                     {"etcd_client_port", address.etcd_client_port},
                     {"etcd_peer_port", address.etcd_peer_port}};
}

void read_resources(TomlReader& reader, NodeConfig& config) {
  config.nodes_per_host = reader.read_count("nodes_per_host", 1, 1);
  config.thread_count = reader.read_value("threads", 0U);
  if (config.thread_count == 0)
    config.thread_count = std::max(1U, get_available_core_count() / config.nodes_per_host);
  config.memory_limit_bytes = std::uint64_t{reader.read_value("memory_limit_mib", 0U)} << kMebibyteShift;
  if (config.memory_limit_bytes == 0)
    config.memory_limit_bytes = get_available_memory_bytes() / config.nodes_per_host;
  config.warm_memory_bytes = std::uint64_t{reader.read_value("warm_memory_mib", 0U)} << kMebibyteShift;
  if (config.warm_memory_bytes > config.memory_limit_bytes / 2)
    reader.reject_key("warm_memory_mib", "must be at most half of memory_limit_mib");
  config.disk_reserve_bytes =
      std::uint64_t{reader.read_count("disk_reserve_mib", config.disk_reserve_bytes >> kMebibyteShift, 0)}
      << kMebibyteShift;
}

void read_paths(TomlReader& reader, NodeConfig& config) {
  config.data_directory = reader.read_path("data_directory", config.data_directory);
  config.runtime_directory = reader.read_path("runtime_directory", config.runtime_directory);
  if (*fs::relative(config.runtime_directory, config.data_directory).begin() != "..") {
    reader.reject_key("runtime_directory", "must be outside data_directory");
  }
  config.etcd_binary = reader.read_value("etcd_binary", config.etcd_binary.string());
  if (config.etcd_binary.has_parent_path()) config.etcd_binary = reader.read_path("etcd_binary", {});
  if (!reader.read_value("trace_directory", std::string()).empty())
    config.trace_directory = reader.read_path("trace_directory", {});
  config.credentials = {reader.read_path("ca_file", config.credentials.ca_file),
                        reader.read_path("certificate_file", config.credentials.certificate_file),
                        reader.read_path("key_file", config.credentials.key_file)};
}

void read_seeds(TomlReader& reader, NodeConfig& config) {
  for (TomlReader& seed : reader.read_array<TomlReader>("seeds")) {
    config.seeds.push_back(read_address(seed));
    seed.reject_unknown_keys();
  }
  config.initial_voters = reader.read_array<NodeId>("initial_voters");
  for (const NodeId voter : config.initial_voters) {
    if (std::ranges::find(config.seeds, voter, &NodeAddress::id) == config.seeds.end()) {
      reader.reject_key("initial_voters", fmt::format("names node {}, which is not among the seeds", voter));
    }
  }
}

std::vector<std::string> read_tokens(TomlReader& reader, const std::string& key) {
  auto tokens = reader.read_values<std::string>(key);
  if (std::ranges::any_of(tokens,
                          [](const std::string& token) { return token.size() < kMinimumTokenLength; }))
    reader.reject_key(key, fmt::format("is shorter than {} characters", kMinimumTokenLength));
  return tokens;
}

AccessTokens read_access_tokens(TomlReader& reader) {
  AccessTokens tokens{read_tokens(reader, "client_token"), read_tokens(reader, "read_only_token")};
  if (tokens.client.empty()) reader.reject_key("client_token", "is missing");
  if (std::ranges::find_first_of(tokens.read_only, tokens.client) != tokens.read_only.end())
    reader.reject_key("read_only_token", "equals a client_token");
  return tokens;
}

void insert_tokens(toml::table& table, const char* key, const std::vector<std::string>& tokens) {
  if (tokens.size() == 1) table.insert(key, tokens.front());
  if (tokens.size() > 1) table.insert(key, make_toml_array(tokens));
}

toml::array make_seed_array(const std::vector<NodeAddress>& seeds) {
  toml::array array;
  for (const NodeAddress& seed : seeds) array.push_back(make_address_table(seed));
  return array;
}

std::string make_url(const std::string& host, std::uint16_t port) {
  const bool is_ipv6 = host.find(':') != std::string::npos;
  return fmt::format("https://{}:{}", is_ipv6 ? "[" + host + "]" : host, port);
}

}  // namespace

std::string NodeAddress::get_api_url() const { return make_url(host, api_port); }
std::string NodeAddress::get_etcd_client_url() const { return make_url(host, etcd_client_port); }
std::string NodeAddress::get_etcd_peer_url() const { return make_url(host, etcd_peer_port); }

std::vector<NodeAddress> NodeConfig::get_initial_voter_addresses() const {
  std::vector<NodeAddress> addresses = seeds;
  std::erase_if(addresses,
                [this](const NodeAddress& seed) { return std::ranges::count(initial_voters, seed.id) == 0; });
  return addresses;
}

NodeConfig load_node_config(const fs::path& file) {
  TomlReader reader = parse_config_file(file);
  NodeConfig config{.file = fs::absolute(file)};
  config.cluster_name = reader.read_value<std::string>("cluster_name");
  if (config.cluster_name.find('/') != std::string::npos)
    reader.reject_key("cluster_name", "contains a slash");
  config.address = read_address(reader);
  config.listen_host = reader.read_value("listen_host", config.listen_host);
  config.zone = reader.read_value("zone", config.zone);
  config.tokens = read_access_tokens(reader);
  config.failure_timeout = std::chrono::seconds(
      reader.read_count("failure_timeout_seconds", config.failure_timeout.count(), kMinimumLeaseSeconds));
  config.upload_expiry =
      std::chrono::seconds(reader.read_count("upload_expiry_seconds", config.upload_expiry.count(), 1));
  reader.read_value("repair_delay_seconds", 0U);  // Releases up to 0.4.0 wrote it. It has no effect.
  config.no_disk_rollback = reader.read_value("no_disk_rollback", false);
  read_resources(reader, config);
  read_paths(reader, config);
  read_seeds(reader, config);
  config.initial_hosts = reader.read_array<std::string>("initial_hosts");
  reader.reject_unknown_keys();
  return config;
}

AccessTokens load_access_tokens(const fs::path& file) {
  TomlReader reader = parse_config_file(file);
  return read_access_tokens(reader);
}

void save_node_config(const NodeConfig& config, const fs::path& file) {
  toml::table table = make_address_table(config.address);
  table.insert("cluster_name", config.cluster_name);
  table.insert("listen_host", config.listen_host);
  table.insert("zone", config.zone);
  table.insert("threads", config.thread_count);
  table.insert("memory_limit_mib", static_cast<std::int64_t>(config.memory_limit_bytes >> kMebibyteShift));
  if (config.warm_memory_bytes != 0)
    table.insert("warm_memory_mib", static_cast<std::int64_t>(config.warm_memory_bytes >> kMebibyteShift));
  table.insert("nodes_per_host", config.nodes_per_host);
  table.insert("data_directory", config.data_directory.string());
  table.insert("runtime_directory", config.runtime_directory.string());
  table.insert("etcd_binary", config.etcd_binary.string());
  if (!config.trace_directory.empty()) table.insert("trace_directory", config.trace_directory.string());
  table.insert("ca_file", config.credentials.ca_file.string());
  table.insert("certificate_file", config.credentials.certificate_file.string());
  table.insert("key_file", config.credentials.key_file.string());
  insert_tokens(table, "client_token", config.tokens.client);
  insert_tokens(table, "read_only_token", config.tokens.read_only);
  table.insert("failure_timeout_seconds", config.failure_timeout.count());
  table.insert("upload_expiry_seconds", config.upload_expiry.count());
  table.insert("disk_reserve_mib", static_cast<std::int64_t>(config.disk_reserve_bytes >> kMebibyteShift));
  if (config.no_disk_rollback) table.insert("no_disk_rollback", true);
  table.insert("initial_hosts", make_toml_array(config.initial_hosts));
  table.insert("initial_voters", make_toml_array(config.initial_voters));
  table.insert("seeds", make_seed_array(config.seeds));
  write_config_file(std::move(table), file);
}

void replace_seeds(const std::vector<NodeAddress>& seeds, const fs::path& file) {
  toml::table table = toml::parse(read_file(file));
  table.erase("initial_voters");
  table.insert_or_assign("seeds", make_seed_array(seeds));
  write_config_file(std::move(table), file);
}

TransportOptions make_transport_options(const NodeConfig& config) {
  TransportOptions options;
  options.node_id = config.address.id;
  options.listen_address = {config.listen_host, config.address.peer_port};
  options.credentials = config.credentials;
  options.program_version = config.program_version;
  return options;
}

}  // namespace dfamin
