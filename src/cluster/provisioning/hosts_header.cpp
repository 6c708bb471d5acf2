#include "cluster/provisioning/hosts_header.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <regex>

#include "base/errors.h"
#include "interchange/csv_parser.h"

namespace dfamin {

std::optional<HostsColumn> find_hosts_column(std::string name) {
  constexpr std::size_t kMaxNameLength = 60;
  static const std::string kAttribute = "(ip|ipv4|ipv6|dns|fqdn|name|address|addr|endpoint)";
  static const std::regex kHost(
      "(private|public|internal|external|primary)?((host|node|machine|server|instance|"
      "computer|vm)|(host|node|machine|server|instance|computer|vm|worker)?" +
      kAttribute + "{1,2})(e?s)?|workers|hostport");
  static const std::regex kZone(
      "(placement)?((availability)?zone|az|rack|region|site|dc|datacent(er|re)|location|(fault|failure)"
      "domain)"
      "(name|id|s)?");
  if (name.empty() || name.starts_with("Unnamed: ")) return HostsColumn::kUnnamed;
  if (name.size() > kMaxNameLength) return std::nullopt;
  if (is_free_text_column(name)) return HostsColumn::kFreeText;
  std::erase_if(name,
                [](char byte) { return std::string_view(" _.-:[]").find(byte) != std::string_view::npos; });
  absl::AsciiStrToLower(&name);
  if (std::regex_match(name, kHost)) return HostsColumn::kHost;
  if (std::regex_match(name, kZone)) return HostsColumn::kZone;
  if (name == "port" || name == "apiport") return HostsColumn::kPort;
  return std::nullopt;
}

std::vector<HostsColumn> parse_hosts_header(std::span<const std::string> names) {
  const auto reject_header = [](std::string_view reason) {
    throw InvalidInputError(
        fmt::format("{}, expected the columns host, and optionally port, zone and notes; if this line is a "
                    "node, give its host a port",
                    reason));
  };
  std::vector<HostsColumn> columns;
  for (const std::string& name : names) {
    const std::optional column = find_hosts_column(name);
    if (!column) reject_header(fmt::format("header has the unknown column {}", quote_text(name)));
    if (*column < HostsColumn::kFreeText && std::ranges::count(columns, *column) > 0)
      reject_header(fmt::format("header column {} repeats an earlier one", quote_text(name)));
    columns.push_back(*column);
  }
  if (std::ranges::count(columns, HostsColumn::kHost) == 0) reject_header("header has no host column");
  return columns;
}

}  // namespace dfamin
