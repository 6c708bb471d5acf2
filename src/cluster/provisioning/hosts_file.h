#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace dfamin {

/// One node: `HOST[:PORT] [ZONE]`. An IPv6 address is written in brackets.
struct HostEntry {
  std::string host;
  std::optional<std::uint16_t> api_port;
  std::string zone;

  bool operator==(const HostEntry&) const = default;
};

/// Throws InvalidInputError, also for a zone that is likely a port or another host, unless `text` has a port.
HostEntry parse_host_entry(const std::string& text);

/// Reads one entry per line, or a table with a header (docs/reference/hosts-file.md). Ignores blank lines
/// and comments from `#`. Throws InvalidInputError with the line number.
std::vector<HostEntry> read_hosts_file(const std::filesystem::path& file);

}  // namespace dfamin
