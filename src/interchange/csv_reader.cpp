#include <fmt/format.h>

#include "automaton/table_memory.h"
#include "interchange/csv.h"
#include "interchange/csv_parser.h"

namespace dfamin {
namespace {

using Paths = std::vector<std::string>;

template <typename Visit>
void visit_rows(const Paths& paths, Visit visit) {
  for (const std::string& path : paths) {
    CsvParser parser(path);
    while (const std::optional row = parser.parse_row()) visit(*row, parser.get_reader());
  }
}

[[noreturn]] void reject_files(const Paths& paths, std::string_view reason) {
  throw InvalidInputError(
      fmt::format("{}{}: {}", paths[0], paths.size() > 1 ? " and the other parts" : "", reason));
}

Paths find_label_files(const Paths& edge_paths) {
  Paths label_paths;
  for (const std::string& path : edge_paths) {
    std::error_code ignored;
    if (std::filesystem::exists(get_label_path(path), ignored)) label_paths.push_back(get_label_path(path));
  }
  if (label_paths.empty()) {
    reject_files(edge_paths,
                 fmt::format("labels are missing, expected {} or an input with the header state,label",
                             get_label_path(edge_paths[0])));
  }
  return label_paths;
}

/// Sets the labels, the state count and the start state of `automaton`.
void read_labels(const Paths& paths, Automaton& automaton) {
  std::uint64_t row_count = 0;
  StateId state_count = 1;
  visit_rows(paths, [&](const CsvRow& row, const LineReader& /*reader*/) {
    ++row_count;
    state_count = std::max(state_count, row.state + 1);
  });
  // If there are more states than rows, one of the first `row_count` + 1 states has no row.
  std::vector<bool> has_label(std::min<std::uint64_t>(state_count, row_count + 1));
  Buffer<Label> labels(has_label.size());
  std::optional<StateId> start_state;
  visit_rows(paths, [&](const CsvRow& row, const LineReader& reader) {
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
    reject_files(paths, fmt::format("state {} has no label, expected a row for every state",
                                    missing - has_label.begin()));
  }
  const auto has_start_column = [](const std::string& path) {
    return CsvParser(path).has_column(&CsvRow::start);
  };
  if (!start_state && std::ranges::any_of(paths, has_start_column))
    reject_files(paths, "no state has start 1");
  automaton.shape = {.state_count = state_count, .start_state = start_state.value_or(0)};
  automaton.rows.labels = std::move(labels);
}

/// Validates the states of the edges, and returns the symbol count.
std::uint32_t scan_edges(const Paths& paths, StateId state_count) {
  std::uint64_t edge_count = 0;
  std::uint32_t symbol_count = 1;
  visit_rows(paths, [&](const CsvRow& row, const LineReader& reader) {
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
    reject_files(paths,
                 fmt::format("transitions are missing: there are {} rows for {} states and symbols 0 to {}",
                             edge_count, state_count, symbol_count - 1));
  }
  return symbol_count;
}

void read_edges(const Paths& paths, const Shape& shape, DenseRows& rows) {
  rows.symbol_count = shape.symbol_count;
  reserve_table(rows, shape.state_count, paths[0]);
  rows.targets.assign(std::size_t{shape.state_count} * shape.symbol_count, kNoState);
  visit_rows(paths, [&](const CsvRow& row, const LineReader& reader) {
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
    reject_files(paths, fmt::format("state {}: transition on symbol {} is missing",
                                    index / shape.symbol_count, index % shape.symbol_count));
  }
}

}  // namespace

Automaton read_csv(std::span<const std::string> paths) {
  Paths edge_paths;
  Paths label_paths;
  for (const std::string& path : paths)
    (CsvParser(path).is_label_file() ? label_paths : edge_paths).push_back(path);
  if (edge_paths.empty()) {
    reject_files(label_paths, "edges are missing, expected an input with the header source,symbol,target");
  }
  Automaton automaton;
  read_labels(label_paths.empty() ? find_label_files(edge_paths) : label_paths, automaton);
  automaton.shape.symbol_count = scan_edges(edge_paths, automaton.shape.state_count);
  read_edges(edge_paths, automaton.shape, automaton.rows);
  return automaton;
}

}  // namespace dfamin
