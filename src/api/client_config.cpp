#include "api/client_config.h"

#include "api/config_file.h"

namespace dfamin {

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
  config.added_node = reader.read_value<std::uint32_t>("added_node", 0);
  reader.reject_unknown_keys();
  return config;
}

void save_client_config(const ClientConfig& config, const std::filesystem::path& file) {
  toml::table table{{"endpoints", make_toml_array(config.endpoints)},
                    {"ca_certificate", config.ca_certificate},
                    {"token", config.token}};
  if (config.added_node != 0) table.insert("added_node", config.added_node);
  write_config_file(table, file);
}

}  // namespace dfamin
