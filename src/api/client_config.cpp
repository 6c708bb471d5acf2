#include "api/client_config.h"

#include <absl/strings/numbers.h>

#include <sstream>

#include "api/config_file.h"
#include "base/file.h"

namespace dfamin {
namespace {

/// A comment, because clients of 0.4.0 reject an unknown key.
constexpr std::string_view kAddedNodePrefix = "# added_node =";

}  // namespace

ClientConfig load_client_config(const std::filesystem::path& file) {
  TomlReader reader = parse_config_file(file);
  ClientConfig config;
  config.endpoints = reader.read_array<std::string>("endpoints");
  if (config.endpoints.empty()) reader.reject_key("endpoints", "is missing or empty");
  constexpr std::string_view kScheme = "https://";
  for (std::string& endpoint : config.endpoints) {
    endpoint.resize(endpoint.find_last_not_of('/') + 1);
    // With a path, every request would get the 404 that stands for an unknown job.
    if (!endpoint.starts_with(kScheme) || endpoint.find_first_of("/?#", kScheme.size()) != std::string::npos)
      reader.reject_key("endpoints", fmt::format("has '{}', expected https://HOST:PORT", endpoint));
  }
  config.ca_certificate = reader.read_value<std::string>("ca_certificate");
  config.token = reader.read_value<std::string>("token");
  std::istringstream lines(read_file(file));
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(kAddedNodePrefix) &&
        !absl::SimpleAtoi(line.substr(kAddedNodePrefix.size()), &config.added_node))
      reader.reject_key("added_node", "is not a node ID");
  }
  reader.reject_unknown_keys();
  return config;
}

void save_client_config(const ClientConfig& config, const std::filesystem::path& file) {
  write_config_file(
      toml::table{{"endpoints", make_toml_array(config.endpoints)},
                  {"ca_certificate", config.ca_certificate},
                  {"token", config.token}},
      file, config.added_node == 0 ? "" : fmt::format("{} {}\n", kAddedNodePrefix, config.added_node));
}

}  // namespace dfamin
