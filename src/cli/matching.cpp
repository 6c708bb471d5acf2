// `dfamin run` and `dfamin diff`.
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>
#include <variant>

#include "automaton/byte_mapping.h"
#include "base/machine.h"
#include "base/ordered_pipeline.h"
#include "base/units.h"
#include "cli/local_commands.h"
#include "cli/shared_options.h"
#include "cli/standard_streams.h"
#include "cli/table_options.h"
#include "matching/mapped_matcher.h"
#include "matching/payload_scan.h"
#include "matching/rule_diff.h"
#include "matching/table_matcher.h"

namespace dfamin {
namespace {

struct MatcherOptions {
  TextOptions text;
  TablePaths tables;
  bool are_labels_rule_ids = false;
  bool are_symbols_bytes = false;
  unsigned thread_count = 1;
  bool is_json = false;
};

struct RunOptions : MatcherOptions {
  std::string automaton;
  std::vector<std::string> payloads;
};

/// One automaton of `diff`, with the tables that replace the common ones.
struct DiffSide {
  std::string automaton;
  TablePaths tables;
};

struct DiffOptions : MatcherOptions {
  DiffSide old_side;
  DiffSide new_side;
  std::uint64_t memory_mib = 0;
};

void add_matcher_options(CLI::App& command, const std::string& owner, MatcherOptions& options) {
  add_table_options(command, options.tables, "for " + owner);
  command.add_flag("--labels-are-rule-ids", options.are_labels_rule_ids,
                   "Without a label table, take each nonzero label as a rule ID");
  command.add_flag("--symbols-are-bytes", options.are_symbols_bytes,
                   "Without byte classes, take each byte as the symbol of that number");
  add_text_options(command, options.text);
  add_thread_option(command, options.thread_count);
  command.add_flag("--json", options.is_json, "Print the report as JSON");
}

void require_one_standard_input(const std::vector<std::string>& paths) {
  if (std::ranges::count(paths, kStandardStreamPath) > 1)
    throw InvalidInputError("standard input is named more than once");
}

/// Throws unless `table_path` is empty or one of the automata needs it.
void require_used_table(const std::string& table_path, bool is_used) {
  if (table_path.empty() || is_used) return;
  throw InvalidInputError(
      fmt::format("{}: label table is not used: an input of shard or .dfz files has its own rules, and an "
                  "automaton takes one table",
                  table_path));
}

bool has_own_rules(const Input& input) {
  return input.shards || (input.mapped && input.mapped->get_tables().label_table);
}

std::unique_ptr<Matcher> load_matcher(Input& input, const TablePaths& paths, const MatcherOptions& options) {
  auto [label_table, byte_classes] = read_input_tables(input, paths);
  if (!label_table && !options.are_labels_rule_ids) {
    throw InvalidInputError(fmt::format(
        "{}: automaton has labels but no rule IDs; add --label-table FILE or --labels-are-rule-ids",
        input.files[0]));
  }
  const ByteClasses classes = select_byte_classes(
      byte_classes,
      {input.get_symbol_count(), !input.symbol_names.empty(), input.is_att(), options.are_symbols_bytes},
      input.files[0],
      input.is_att()
          ? "add --byte-classes FILE"
          : "add --byte-classes FILE, or --symbols-are-bytes if each byte is the symbol of that number");
  if (input.mapped)
    return make_mapped_matcher(input.mapped, std::move(label_table), paths.label_table, classes);
  return make_table_matcher(take_automaton(input, options.thread_count), std::move(label_table),
                            paths.label_table, classes);
}

void run_payloads(const RunOptions& options) {
  std::vector<std::string> paths = options.payloads;
  paths.insert(paths.end(), {options.automaton, options.tables.label_table, options.tables.byte_classes});
  require_one_standard_input(paths);
  Input input = open_automaton({options.automaton}, options.text, options.thread_count);
  require_used_table(options.tables.label_table, !has_own_rules(input));
  const std::unique_ptr matcher = load_matcher(input, options.tables, options);

  std::vector<std::vector<RuleId>> results;
  OrderedPipeline<std::monostate, std::vector<RuleId>> pipeline(
      options.thread_count, [&](std::vector<RuleId> rule_ids) { results.push_back(std::move(rule_ids)); });
  for (const std::string& path : options.payloads)
    pipeline.submit_task([&](std::monostate& /*scratch*/) { return scan_payload(*matcher, path); });
  pipeline.drain_results();

  nlohmann::ordered_json payloads = nlohmann::ordered_json::array();
  for (std::size_t index = 0; index < results.size(); ++index) {
    payloads.push_back({{"path", options.payloads[index]}, {"rule_ids", results[index]}});
    if (options.is_json) continue;
    fmt::print("{}: {}\n", options.payloads[index],
               results[index].empty() ? "no match" : fmt::to_string(fmt::join(results[index], " ")));
  }
  if (options.is_json) print_report({{"payloads", payloads}}, options.is_json);
}

void print_changes(std::span<const ChangedRule> changes, bool is_json) {
  nlohmann::ordered_json changed_rules = nlohmann::ordered_json::array();
  for (const auto& [rule_id, payload, is_reported_by_new] : changes) {
    const std::string hex = absl::BytesToHexString(payload);
    const std::string side = is_reported_by_new ? "new" : "old";
    changed_rules.push_back({{"rule_id", rule_id}, {"payload", hex}, {"reported_by", side}});
    if (is_json) continue;
    fmt::print("rule {}: only the {} automaton reports it for \"{}\" (hex {})\n", rule_id, side,
               absl::CEscape(payload), hex.empty() ? "empty" : hex);
  }
  if (is_json) {
    print_report({{"changed_rules", changed_rules}}, is_json);
  } else if (changes.empty()) {
    fmt::print("no rule has changed\n");
  }
}

void run_diff(const DiffOptions& options) {
  const auto& [old_path, old_tables] = options.old_side;
  const auto& [new_path, new_tables] = options.new_side;
  require_one_standard_input({old_path, new_path, old_tables.label_table, new_tables.label_table,
                              options.tables.label_table, old_tables.byte_classes, new_tables.byte_classes,
                              options.tables.byte_classes});
  bool uses_common_table = false;
  std::uint64_t table_bytes = 0;
  Input old_input = open_automaton({old_path}, options.text, options.thread_count);
  Input new_input = open_automaton({new_path}, options.text, options.thread_count);
  if (!options.tables.byte_classes.empty() && old_tables.byte_classes.empty() &&
      new_tables.byte_classes.empty())
    require_common_numbering(old_input, new_input, options.tables.byte_classes, options.text.dialect);
  const auto load_side = [&](const DiffSide& side, Input& input) {
    TablePaths tables = side.tables;
    require_used_table(tables.label_table, !has_own_rules(input));
    if (tables.byte_classes.empty()) tables.byte_classes = options.tables.byte_classes;
    if (tables.label_table.empty() && !has_own_rules(input)) {
      tables.label_table = options.tables.label_table;
      uses_common_table = true;
    }
    const Shape& shape = input.parts[0].shape;
    if (!input.mapped)
      table_bytes += shape.state_count * get_table_row_size(shape.symbol_count, IdWidth::k32);
    // Each table alone is checked when it is allocated.
    if (table_bytes > get_available_memory_bytes()) {
      throw OutOfMemoryError(
          fmt::format("{}: out of memory: the tables need at least {}, but this machine has {}",
                      side.automaton, format_bytes(static_cast<double>(table_bytes)),
                      format_bytes(static_cast<double>(get_available_memory_bytes()))));
    }
    return load_matcher(input, tables, options);
  };
  const std::unique_ptr old_matcher = load_side(options.old_side, old_input);
  const std::unique_ptr new_matcher = load_side(options.new_side, new_input);
  require_used_table(options.tables.label_table, uses_common_table);

  // A quarter is left to the system and to other processes.
  const std::uint64_t pair_bytes = options.memory_mib != 0
                                       ? options.memory_mib << 20
                                       : (get_available_memory_bytes() - table_bytes) / 4 * 3;
  const std::vector<ChangedRule> changes = find_changed_rules(*old_matcher, *new_matcher, pair_bytes);
  print_changes(changes, options.is_json);
  if (changes.empty()) return;
  flush_standard_output();
  throw ChangedRulesError(
      fmt::format("{} {} changed", changes.size(), changes.size() == 1 ? "rule has" : "rules have"));
}

}  // namespace

void add_run_command(CLI::App& app) {
  const auto options = std::make_shared<RunOptions>();
  CLI::App* command = app.add_subcommand("run", "Report the rules that payloads match");
  command->add_option("AUTOMATON", options->automaton, "File or directory of one automaton")->required();
  command->add_option("PAYLOAD", options->payloads, "Files of bytes, or - for standard input")->required();
  add_matcher_options(*command, "the automaton", *options);
  command->callback([options] { run_payloads(*options); });
}

void add_diff_command(CLI::App& app) {
  const auto options = std::make_shared<DiffOptions>();
  CLI::App* command = app.add_subcommand("diff", "Report the rules that match other payloads than before");
  command->add_option("OLD", options->old_side.automaton, "File or directory of one automaton")->required();
  command->add_option("NEW", options->new_side.automaton, "File or directory of one automaton")->required();
  add_matcher_options(*command, "both automata", *options);
  add_table_options(*command, options->old_side.tables, "for OLD", "--old-");
  add_table_options(*command, options->new_side.tables, "for NEW", "--new-");
  command
      ->add_option("--memory-mib", options->memory_mib,
                   "Memory for pairs of states (default: 3/4 of what the automata leave)")
      ->check(CLI::Range(std::uint64_t{1}, std::uint64_t{1} << 32));
  command->callback([options] { run_diff(*options); });
}

}  // namespace dfamin
