#include "cluster/provisioning/hosts_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <fstream>
#include <regex>

#include "base/errors.h"

namespace dfamin {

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
  std::ifstream stream(file);
  if (!stream) throw InvalidInputError(fmt::format("cannot read the hosts file {}", file.string()));
  std::vector<HostEntry> entries;
  std::string line;
  for (int line_number = 1; std::getline(stream, line); ++line_number) {
    line = line.substr(0, line.find('#'));
    const std::string text(absl::StripAsciiWhitespace(absl::StripPrefix(line, "\xEF\xBB\xBF")));
    try {
      if (!text.empty()) entries.push_back(parse_host_entry(text));
    } catch (const InvalidInputError& error) {
      throw InvalidInputError(fmt::format("{}, line {}: {}", file.string(), line_number, error.what()));
    }
  }
  if (entries.empty()) throw InvalidInputError(fmt::format("{} lists no host", file.string()));
  return entries;
}

}  // namespace dfamin
