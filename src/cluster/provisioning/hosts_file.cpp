#include "cluster/provisioning/hosts_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <regex>

#include "base/errors.h"
#include "config/node_config.h"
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

bool is_header(const std::vector<std::string>& fields) {
  return is_column_name(kHostColumnNames, fields[0]) || absl::AsciiStrToLower(fields[0]) == "zone" ||
         (fields.size() > 1 && is_column_name(kZoneColumnNames, fields[0]) &&
          is_column_name(kHostColumnNames, fields[1]));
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
  bool has_header = false;
  for (LineReader reader{InputFile(file)}; reader.read_line();) {
    const std::string line(reader.get_line().substr(0, reader.get_line().find('#')));
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::ByAnyChar(" \t,;\""), absl::SkipEmpty());
    if (fields.empty() || fields[0] == "sep=") continue;
    if (is_header(fields)) {
      if (fields.size() != 2 || !is_column_name(kZoneColumnNames, fields[1])) {
        reader.reject_line(
            fmt::format("{} is a header other than \"host zone\", expected HOST[:PORT] [ZONE]; a host of "
                        "this name needs a port",
                        quote_text(line)));
      }
      if (!has_header && !entries.empty())
        reader.reject_line("header follows other text; start those lines with #");
      has_header = true;
      continue;
    }
    if (line.find_first_of(",;") == line.find_first_not_of(" \t\"") ||
        (has_header && line.starts_with('\t'))) {
      reader.reject_line("host column is empty");
    }
    if (entries.size() == kMaxNodeCount)
      reader.reject_line(fmt::format("too many hosts, a cluster has at most {} nodes", kMaxNodeCount));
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
