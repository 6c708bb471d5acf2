// The header of a hosts file.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace dfamin {

enum class HostsColumn { kHost, kPort, kZone, kFreeText, kUnnamed };

/// Ignores case, spaces and punctuation. Returns nothing for an unknown name.
std::optional<HostsColumn> find_hosts_column(std::string name);

/// Returns the column of each of `names`. Throws InvalidInputError for an unknown or repeated name, or if
/// none is that of the host.
std::vector<HostsColumn> parse_hosts_header(std::span<const std::string> names);

}  // namespace dfamin
