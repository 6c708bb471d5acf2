#include "cluster/provisioning/hosts_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <regex>

#include "base/errors.h"
#include "interchange/line_reader.h"

namespace dfamin {
namespace {

constexpr std::string_view kHostColumnNames[] = {
    "host",     "hosts",   "hostname",  "hostnames", "address", "addresses", "addr",
    "ip",       "ips",     "ipaddress", "fqdn",      "name",    "node",      "nodes",
    "nodename", "machine", "machines",  "server",    "servers", "host:port", "host[:port]"};
constexpr std::string_view kZoneColumnNames[] = {"zone",   "[zone]", "az", "availabilityzone", "rack",
                                                 "region", "site",   "dc", "datacenter",       "location"};

bool is_column_name(std::span<const std::string_view> names, std::string field) {
  std::erase(field, '_');
  return std::ranges::count(names, absl::AsciiStrToLower(field)) > 0;
}

}  // namespace

HostEntry parse_host_entry(const std::string& text) {
  constexpr std::size_t kMaxLength = 400;
  static const std::regex kPattern(
      R"((?:(\w[\w.-]*)|\[([0-9a-fA-F:.]+)\])(?::(\d{1,9}))?(?:[ \t]+([\w./-]+))?)");
  std::smatch match;
  in6_addr address{};
  if (text.size() > kMaxLength || !std::regex_match(text, match, kPattern) ||
      (match[2].matched && inet_pton(AF_INET6, match.str(2).c_str(), &address) != 1)) {
    throw InvalidInputError(fmt::format("\"{}\" is not of the form HOST[:PORT] [ZONE]",
                                        absl::CHexEscape(text.substr(0, kMaxLength))));
  }
  HostEntry entry{.host = absl::AsciiStrToLower(match.str(1) + match.str(2)), .zone = match.str(4)};
  if (match[3].matched) {
    const int port = std::stoi(match.str(3));
    if (port < 1 || port > UINT16_MAX)
      throw InvalidInputError(fmt::format("port is {}, expected 1 to {}", port, UINT16_MAX));
    entry.api_port = port;
  }
  return entry;
}

std::vector<HostEntry> read_hosts_file(const std::filesystem::path& file) {
  std::vector<HostEntry> entries;
  for (LineReader reader(file); reader.read_line();) {
    const std::string_view line = reader.get_line();
    const std::vector<std::string> fields = absl::StrSplit(std::string(line.substr(0, line.find('#'))),
                                                           absl::ByAnyChar(" \t,;\""), absl::SkipEmpty());
    if (fields.empty()) continue;
    if (is_column_name(kHostColumnNames, fields[0])) {
      if (fields.size() == 2 && is_column_name(kZoneColumnNames, fields[1])) continue;
      reader.reject_line(
          fmt::format("{} looks like a header, expected HOST[:PORT] [ZONE]; remove it, or give a "
                      "host of this name a port",
                      quote_text(line)));
    }
    try {
      entries.push_back(parse_host_entry(absl::StrJoin(fields, " ")));
    } catch (const InvalidInputError& error) {
      reader.reject_line(error.what());
    }
  }
  if (entries.empty()) throw InvalidInputError(fmt::format("{} lists no host", file.string()));
  return entries;
}

}  // namespace dfamin
