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

/// Throws InvalidInputError.
HostEntry parse_host_entry(const std::string& text);

/// Reads one entry per line. The fields may also be separated and quoted as in CSV. Ignores blank lines,
/// comments from `#` and a header such as "host zone". Throws InvalidInputError with the line number.
std::vector<HostEntry> read_hosts_file(const std::filesystem::path& file);

}  // namespace dfamin
