// client.toml.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace dfamin {

/// Self-contained: refers to no other file.
struct ClientConfig {
  std::vector<std::string> endpoints;  ///< API URLs, in the order of node IDs.
  std::string ca_certificate;          ///< PEM text, for CURLOPT_CAINFO_BLOB.
  std::string token;                   ///< Sent as `Authorization: Bearer TOKEN`.
  std::uint32_t added_node = 0;        ///< The node ID of the latest `cluster add`, or 0.
};

/// Throws InvalidInputError, also for an unknown key.
ClientConfig load_client_config(const std::filesystem::path& file);

/// Writes `file` atomically, with mode 0600.
void save_client_config(const ClientConfig& config, const std::filesystem::path& file);

}  // namespace dfamin
