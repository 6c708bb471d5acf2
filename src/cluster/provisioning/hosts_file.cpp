#include "cluster/provisioning/hosts_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <arpa/inet.h>
#include <fmt/core.h>

#include <map>
#include <regex>
#include <set>

#include "base/errors.h"
#include "base/numbers.h"
#include "cluster/provisioning/cluster_directory.h"
#include "cluster/provisioning/hosts_header.h"
#include "config/node_config.h"
#include "interchange/csv_parser.h"

namespace dfamin {
namespace {

using Cells = std::vector<std::string>;
using enum HostsColumn;

constexpr std::string_view kRemedy = "begin the file with the header host,zone, or give the host a port";

constexpr std::uint16_t kMinUnprivilegedPort = 1024;

/// An MPI hosts file may have 80 slots too, so that port needs a column.
bool is_likely_port(std::uint16_t number) { return number == 443 || number >= kMinUnprivilegedPort; }

bool has_digit(std::string_view text) { return std::ranges::any_of(text, absl::ascii_isdigit); }

std::string remove_digits(std::string text) {
  std::erase_if(text, absl::ascii_isdigit);
  return text;
}

bool is_ip_address(const std::string& text) {
  in6_addr address{};
  return inet_pton(text.find(':') == std::string::npos ? AF_INET : AF_INET6, text.c_str(), &address) == 1;
}

HostEntry parse_entry_syntax(const std::string& text) {
  constexpr std::size_t kMaxLength = 400;
  static const std::regex kPattern(
      R"((?:(\w[\w.-]*)|\[([0-9a-fA-F:.]+)\])(?::(\d{1,9}))?(?:[ \t]+([\w./-]+))?)");
  std::smatch match;
  if (text.size() > kMaxLength || !std::regex_match(text, match, kPattern) ||
      (match[2].matched && (!is_ip_address(match.str(2)) || match.str(2).find(':') == std::string::npos))) {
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
  // A resolver reads "7" as 0.0.0.7, and "010" as octal.
  if (remove_digits(entry.host).find_first_not_of('.') == std::string::npos && !is_ip_address(entry.host))
    throw InvalidInputError(fmt::format("host {} is neither a name nor an IPv4 address", entry.host));
  if (is_null(entry.host) && !entry.api_port)
    throw InvalidInputError(
        fmt::format("host {} is a missing value; a host of this name needs a port", entry.host));
  return entry;
}

/// For a port that no header declares. MPI writes HOST:SLOT_COUNT, and a list for ssh has HOST:22.
void reject_doubtful_port(const HostEntry& entry) {
  const std::uint16_t port = entry.api_port.value_or(kMinUnprivilegedPort);
  if (is_likely_port(port)) return;
  throw InvalidInputError(
      fmt::format("port {0} may be a slot count or the port of another service; remove :{0}, or if the node "
                  "is to listen on it, use a hosts file with the columns host,port",
                  port));
}

/// For a second field that no header declares to be the zone.
void reject_doubtful_zone(const HostEntry& entry) {
  static const std::regex kZeroFraction(R"(\.0+$)");
  if (entry.api_port) return;
  const std::uint16_t number =
      parse_number<std::uint16_t>(std::regex_replace(entry.zone, kZeroFraction, "")).value_or(0);
  if (number == 80 || is_likely_port(number)) {
    throw InvalidInputError(
        fmt::format("zone {} may be a port, expected HOST:PORT; if it is a zone, {}", entry.zone, kRemedy));
  }
  const std::string zone = absl::AsciiStrToLower(entry.zone);
  if (zone != entry.host && (is_ip_address(zone) || remove_digits(zone) == remove_digits(entry.host))) {
    throw InvalidInputError(fmt::format(
        "zone {} may be a host, expected one host per line; if it is a zone, {}", entry.zone, kRemedy));
  }
}

Cells split_words(std::string_view line) {
  return absl::StrSplit(std::string(line), absl::ByAnyChar(" \t,;|\""), absl::SkipEmpty());
}

class HostsReader {
 public:
  explicit HostsReader(const std::filesystem::path& file) : path_(file), reader_(InputFile(file)) {}

  std::vector<HostEntry> read_entries() {
    while (reader_.read_line()) read_line();
    if (entries_.empty()) throw InvalidInputError(fmt::format("{} lists no host", path_));
    if (columns_.empty()) reject_unknown_header();
    return std::move(entries_);
  }

 private:
  /// Adds the line number to the errors of `parse`.
  auto parse_at_line(auto parse) const try { return parse(); } catch (const InvalidInputError& error) {
    reader_.reject_line(error.what());
  }

  /// A comment begins a word. Below a header, "#1" is part of a cell such as "rack #1".
  std::string remove_comment(std::string_view line) const {
    for (std::size_t index = line.find('#'); index != std::string_view::npos;
         index = line.find('#', index + 1)) {
      const bool is_in_cell = separator_ != ' ' && has_digit(line.substr(index + 1, 1));
      if (index == 0 || (absl::ascii_isblank(line[index - 1]) && !is_in_cell))
        return std::string(line.substr(0, index));
    }
    return std::string(line);
  }

  void read_line() {
    const std::string line = remove_comment(reader_.get_line());
    const Cells words = split_words(line);
    if (words.empty()) return read_comment();
    if (words[0] == "sep=" || words == header_words_) return;
    if (is_header(words)) return read_header(line);
    if (entries_.size() == kMaxNodeCount)
      reader_.reject_line(fmt::format("too many hosts, a cluster has at most {} nodes", kMaxNodeCount));
    // The separators of the plain form may differ from line to line.
    const bool is_plain =
        columns_.empty() || columns_ == std::vector{kHost} || columns_ == std::vector{kHost, kZone};
    if (is_plain && (line.find_first_of(",;|") == line.find_first_not_of(" \t\"") ||
                     (!columns_.empty() && line.starts_with('\t')))) {
      reader_.reject_line("host column is empty");
    }
    if (swapped_header_line_ > 0 && columns_.empty() && words.size() > 1) {
      reject_line(path_, swapped_header_line_,
                  "comment may be a header with the zone before the host; remove the # or the line");
    }
    const std::string text = is_plain ? absl::StrJoin(words, " ") : join_cells();
    const bool has_zone_column = std::ranges::count(columns_, kZone) > 0;
    add_entry(parse_at_line([&] {
      HostEntry entry = has_zone_column ? parse_entry_syntax(text) : parse_host_entry(text);
      if (!has_port_cell_) reject_doubtful_port(entry);
      return entry;
    }));
    if (entries_.size() == 1) first_line_ = {line, reader_.get_line_number()};
  }

  void read_comment() {
    static const std::regex kSpreadsheetError(R"(\s{0,8}#(N/A|[A-Z][A-Z/0]{2,8}[!?]))");
    const std::string_view line = reader_.get_line();
    if (std::regex_search(line.begin(), line.end(), kSpreadsheetError,
                          std::regex_constants::match_continuous))
      reader_.reject_line(fmt::format("{} is an error value of a spreadsheet", quote_text(line)));
    if (!columns_.empty() && columns_[0] == kFreeText && line.starts_with('#') &&
        split_words(line).size() > 1)
      reader_.reject_line(
          "line may be a comment or a node whose notes begin with #; quote the notes, or remove it");
    const Cells words = split_words(line.substr(line.find('#') + 1));
    if (entries_.empty() && words.size() == 2 && find_hosts_column(words[0]) == kZone &&
        find_hosts_column(words[1]) == kHost && !words[1].ends_with('s')) {
      swapped_header_line_ = reader_.get_line_number();
    }
  }

  bool is_header(const Cells& words) const {
    if (!columns_.empty() && columns_[0] != kHost) return false;
    if (find_hosts_column(words[0]) == kHost || absl::AsciiStrToLower(words[0]) == "zone") return true;
    // A zone may be named like a column, as in "worker-1 dc".
    const bool is_host = has_digit(words[0]) && (absl::ascii_isdigit(words[0].back()) ||
                                                 words[0].find_first_of(".-") != std::string::npos);
    if (!columns_.empty() || words.size() == 1 || is_host) return false;
    const auto is_column_name = [](const std::string& word) { return find_hosts_column(word).has_value(); };
    return entries_.empty() ? std::ranges::any_of(words, is_column_name)
                            : std::ranges::all_of(words, is_column_name);
  }

  void read_header(const std::string& line) {
    if (!entries_.empty() || !columns_.empty()) {
      reader_.reject_line(fmt::format(
          "header {} follows other text; start those lines with #, or give a host of this name a port",
          quote_text(line)));
    }
    header_words_ = split_words(line);
    static const std::set<std::string> kLikelyHosts = {"node",     "machine", "server", "instance",
                                                       "computer", "vm",      "dns"};
    if (header_words_.size() == 1 && kLikelyHosts.contains(header_words_[0])) {
      reader_.reject_line(fmt::format(
          "{} may be a header or a host; write the header host, or give the host a port", quote_text(line)));
    }
    const std::size_t separator_index = line.find_first_of(",;|\t");
    if (separator_index != std::string::npos) separator_ = line[separator_index];
    Cells names = separator_ == ' ' ? header_words_ : absl::StrSplit(line, separator_);
    for (std::string& name : names) name = unquote_field(name);
    // Tabs may align the columns, or follow the last one.
    if (separator_ == '\t') names.erase(std::remove(names.begin() + 1, names.end(), ""), names.end());
    while (names.back().empty()) names.pop_back();
    if (separator_ == ' ' && find_hosts_column(line) == kHost) names = {line};
    columns_ = parse_at_line([&] { return parse_hosts_header(names); });
    if (separator_ != ' ') return;
    const LineReader::Fields fields = reader_.split_at_whitespace();
    space_columns_.emplace(reader_.get_line(), fields.first(std::min(fields.size(), columns_.size())),
                           std::ranges::count(columns_, kFreeText) > 0);
  }

  /// Returns the current row of a table as HOST[:PORT] [ZONE].
  std::string join_cells() {
    LineReader::Fields fields = reader_.split_quoted_fields(separator_);
    if (space_columns_) {
      const auto comment = std::ranges::find_if(fields, [](auto field) { return field.starts_with('#'); });
      fields = space_columns_->select_cells(reader_, {fields.begin(), comment});
    }
    std::map<HostsColumn, std::string> cells;
    for (std::size_t index = 0; index < fields.size(); ++index) {
      const bool continues_notes = index >= columns_.size() && space_columns_ && columns_.back() == kFreeText;
      const HostsColumn column = index < columns_.size() ? columns_[index]
                                 : continues_notes       ? kFreeText
                                                         : kUnnamed;
      const std::string cell(
          unquote_field(index + 1 < fields.size() ? fields[index] : remove_comment(fields[index])));
      if (column == kUnnamed && !cell.empty() && (index > 0 || !is_numeral(cell)))
        reader_.reject_line(
            fmt::format("column {} has the value {} but no name", index + 1, quote_text(cell)));
      if (column < kFreeText && cell.find_first_of(" \t") != std::string::npos)
        reader_.reject_line(
            fmt::format("column {} has the value {}, expected no spaces", index + 1, quote_text(cell)));
      cells[column] = cell;
    }
    if (cells[kHost].empty()) reader_.reject_line("host column is empty");
    has_port_cell_ = !is_null(cells[kPort]);
    if (has_port_cell_)
      cells[kHost] +=
          fmt::format(":{}", cell_parser_.parse_integer(reader_, cells[kPort], "port", UINT16_MAX));
    return cells[kHost] + (cells[kZone].empty() ? "" : " ") + cells[kZone];
  }

  void add_entry(const HostEntry& entry) {
    for (const HostEntry& other : entries_) {
      if (other.zone != entry.zone && absl::EqualsIgnoreCase(other.zone, entry.zone))
        reader_.reject_line(fmt::format("zones {} and {} differ only in case", other.zone, entry.zone));
      if (columns_.empty() && other.host == entry.host && other.zone != entry.zone && !entry.api_port &&
          !other.zone.empty() && !entry.zone.empty() && !is_loopback_host(entry.host)) {
        reader_.reject_line(
            fmt::format("host {} is in the zones {} and {}, so the columns may be exchanged; if not, {}",
                        entry.host, other.zone, entry.zone, kRemedy));
      }
    }
    entries_.push_back(entry);
  }

  /// A plain word in the first line cannot be told from a column name in any language.
  void reject_unknown_header() const {
    static const std::regex kGeneratedName(
        R"((column|col|field|_c)_?[01] \1_?[12]|v1 v2|(column|field|_c)_?[01] )");
    const HostEntry& first = entries_[0];
    if (entries_.size() == 1 || first.api_port || is_loopback_host(first.host)) return;
    const bool is_word = !has_digit(first.host) && first.host.find_first_of(".:") == std::string::npos;
    if (!is_word && !std::regex_match(first.host + " " + absl::AsciiStrToLower(first.zone), kGeneratedName))
      return;
    const auto& [line, line_number] = first_line_;
    reject_line(
        path_, line_number,
        fmt::format(
            "{} may be an unknown header; if it is one, write host,zone instead, and if it is a node, {}",
            quote_text(line), kRemedy));
  }

  std::string path_;
  LineReader reader_;
  CellParser cell_parser_;
  bool has_port_cell_ = false;  ///< Of the current row.
  std::vector<HostEntry> entries_;

  // The header, if there is one.
  Cells header_words_;
  std::vector<HostsColumn> columns_;
  char separator_ = ' ';
  std::optional<SpaceColumns> space_columns_;

  // Evidence of a header that was not recognized.
  std::pair<std::string, std::uint64_t> first_line_;  ///< The text and the line number of `entries_[0]`.
  std::uint64_t swapped_header_line_ = 0;
};

}  // namespace

HostEntry parse_host_entry(const std::string& text) {
  HostEntry entry = parse_entry_syntax(text);
  reject_doubtful_zone(entry);
  return entry;
}

std::vector<HostEntry> read_hosts_file(const std::filesystem::path& file) {
  return HostsReader(file).read_entries();
}

}  // namespace dfamin
