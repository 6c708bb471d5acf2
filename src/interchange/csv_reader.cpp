#include <fmt/format.h>

#include "automaton/table_memory.h"
#include "base/symbolic_links.h"
#include "interchange/content_hash.h"
#include "interchange/csv.h"
#include "interchange/csv_parser.h"
#include "interchange/partition_directories.h"
#include "interchange/sidecar_search.h"
#include "interchange/start_state.h"

namespace dfamin {
namespace {

using Files = std::vector<InputFile>;

template <typename Visit>
void visit_rows(const Files& files, Visit visit) {
  for (const InputFile& file : files) {
    CsvParser parser(file);
    while (const std::optional row = parser.parse_row()) visit(*row, parser.get_reader());
  }
}

[[noreturn]] void reject_files(const Files& files, std::string_view reason) {
  throw InvalidInputError(
      fmt::format("{}{}: {}", files[0].path, files.size() > 1 ? " and the other parts" : "", reason));
}

bool has_start_column(const InputFile& file) { return CsvParser(file).has_column(&CsvRow::start); }

/// Sets the labels, the state count and the start state of `automaton`.
void read_labels(const Files& files, Automaton& automaton) {
  std::uint64_t row_count = 0;
  StateId state_count = 1;
  visit_rows(files, [&](const CsvRow& row, const LineReader& /*reader*/) {
    ++row_count;
    state_count = std::max(state_count, row.state + 1);
  });
  // If there are more states than rows, one of the first `row_count` + 1 states has no row.
  std::vector<bool> has_label(std::min<std::uint64_t>(state_count, row_count + 1));
  Buffer<Label> labels(has_label.size());
  std::optional<StateId> start_state;
  visit_rows(files, [&](const CsvRow& row, const LineReader& reader) {
    if (row.state >= labels.size()) return;
    if (has_label[row.state] && labels[row.state] != row.label) {
      reader.reject_line(
          fmt::format("state {} has labels {} and {}", row.state, labels[row.state], row.label));
    }
    has_label[row.state] = true;
    labels[row.state] = row.label;
    if (row.start == 0) return;
    if (start_state.value_or(row.state) != row.state) {
      reader.reject_line(fmt::format("states {} and {} both have start 1", *start_state, row.state));
    }
    start_state = row.state;
  });
  if (const auto missing = std::find(has_label.begin(), has_label.end(), false); missing != has_label.end()) {
    reject_files(files, fmt::format("state {} has no label, expected a row for every state",
                                    missing - has_label.begin()));
  }
  if (!start_state && std::ranges::any_of(files, has_start_column))
    reject_files(files, "no state has start 1");
  automaton.shape = {.state_count = state_count, .start_state = start_state.value_or(0)};
  automaton.rows.labels = std::move(labels);
}

/// Validates the states of the edges, and returns the symbol count.
std::uint32_t scan_edges(const Files& files, StateId state_count) {
  std::uint64_t edge_count = 0;
  std::uint32_t symbol_count = 1;
  visit_rows(files, [&](const CsvRow& row, const LineReader& reader) {
    if (const StateId state = std::max(row.state, row.target); state >= state_count) {
      reader.reject_line(
          fmt::format("state {} has no label: the label rows end at state {}", state, state_count - 1));
    }
    ++edge_count;
    symbol_count = std::max(symbol_count, row.symbol + 1);
  });
  // One wrong symbol must not cause the allocation of a table that is far larger than the files.
  constexpr std::uint64_t kMaxMissingEdgeCount = 1 << 24;
  if (std::uint64_t{state_count} * symbol_count > edge_count + kMaxMissingEdgeCount) {
    reject_files(files,
                 fmt::format("transitions are missing: there are {} rows for {} states and symbols 0 to {}",
                             edge_count, state_count, symbol_count - 1));
  }
  return symbol_count;
}

void read_edges(const Files& files, const Shape& shape, DenseRows& rows) {
  rows.symbol_count = shape.symbol_count;
  reserve_table(rows, shape.state_count, files[0].path);
  rows.targets.assign(std::size_t{shape.state_count} * shape.symbol_count, kNoState);
  visit_rows(files, [&](const CsvRow& row, const LineReader& reader) {
    reader.require_unchanged_file(std::max(row.state, row.target) < shape.state_count &&
                                  row.symbol < shape.symbol_count);
    StateId& target = rows.get_row(row.state)[row.symbol];
    if (target != kNoState && target != row.target) {
      reader.reject_line(describe_nondeterminism(row.state, std::to_string(row.symbol), target, row.target));
    }
    target = row.target;
  });
  const std::size_t index = std::ranges::find(rows.targets, kNoState) - rows.targets.begin();
  if (index < rows.targets.size()) {
    reject_files(files, fmt::format("state {}: transition on symbol {} is missing",
                                    index / shape.symbol_count, index % shape.symbol_count));
  }
}

/// Without a start column, the start state is 0 only if nothing in the input contradicts that.
void validate_default_start(const Files& edge_files, const Files& label_files, const Automaton& automaton) {
  for (const Files* files : {&edge_files, &label_files})
    std::ranges::for_each(*files, CsvParser::reject_start_in_title);
  const StateId state = find_better_start_state(automaton);
  if (state == kNoState) return;
  reject_files(label_files,
               fmt::format("start column is missing, and state 0 is unlikely to be the start state: it leads "
                           "only to label {}, unlike the unreachable state {}; add the column start",
                           automaton.rows.labels[automaton.rows.get_row(0)[0]], state));
}

}  // namespace

std::vector<std::string> find_label_files(std::span<const std::string> paths) {
  const auto is_label_file = [](const std::string& path) {
    return CsvParser(InputFile(path)).is_label_file();
  };
  if (std::ranges::any_of(paths, is_label_file)) return {};
  std::vector<std::string> label_paths;
  for (const std::string& path : paths) {
    if (path == kStandardStreamPath) continue;
    const auto has_label_file = [](const std::string& name) {
      return has_directory_entry(get_label_path(name));
    };
    if (std::ranges::none_of(follow_links(path), has_label_file)) continue;
    const std::size_t index = label_paths.size();
    for (const std::string& label_path : find_sidecars(path, SidecarKind::kLabelFile)) {
      if (!is_label_file(label_path))
        throw InvalidInputError(
            fmt::format("{}: labels are missing, expected the header state,label", label_path));
      if (label_paths.size() == index) label_paths.push_back(label_path);
      if (has_equal_content(label_paths[index], label_path)) continue;
      throw InvalidInputError(fmt::format("{}: its label files {} and {} differ; remove the outdated one",
                                          path, label_paths[index], label_path));
    }
  }
  return label_paths;
}

Automaton read_csv(std::span<const std::string> paths) {
  Files edge_files;
  Files label_files;
  for (const InputFile& file : Files(paths.begin(), paths.end()))
    (CsvParser(file).is_label_file() ? label_files : edge_files).push_back(file);
  if (edge_files.empty()) {
    reject_files(label_files, "edges are missing, expected an input with the header source,symbol,target");
  }
  if (label_files.empty()) {
    reject_files(edge_files,
                 fmt::format("labels are missing, expected {} or an input with the header state,label",
                             get_label_path(edge_files[0].path)));
  }
  Automaton automaton;
  read_labels(label_files, automaton);
  validate_partitions(edge_files, label_files, automaton.shape.state_count);
  automaton.shape.symbol_count = scan_edges(edge_files, automaton.shape.state_count);
  read_edges(edge_files, automaton.shape, automaton.rows);
  if (std::ranges::none_of(label_files, has_start_column))
    validate_default_start(edge_files, label_files, automaton);
  return automaton;
}

}  // namespace dfamin
