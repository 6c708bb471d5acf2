#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "automaton/byte_mapping.h"
#include "cli/local_commands.h"
#include "cli/table_options.h"
#include "engine/result_check.h"
#include "interchange/att.h"
#include "interchange/input_files.h"
#include "interchange/line_reader.h"
#include "interchange/symbol_table.h"
#include "rows/row_digest.h"

namespace dfamin {
namespace {

struct VerifyOptions : InputOptions {
  std::vector<std::string> outputs;
  TablePaths tables;
};

/// Returns `word` as it is spelled in the files of `input`.
std::vector<std::string> get_symbol_names(const std::vector<std::uint32_t>& word, const Input& input) {
  const std::uint32_t first_number = input.is_att() ? 1 : 0;
  std::vector<std::string> names(word.size());
  std::ranges::transform(word, names.begin(), [&](std::uint32_t symbol) {
    return input.symbol_names.empty() ? std::to_string(first_number + symbol) : input.symbol_names[symbol];
  });
  return names;
}

nlohmann::ordered_json describe_fault(const ResultFault& fault, const Input& input) {
  nlohmann::ordered_json report = {
      {"verified", false}, {"failed_check", fault.check}, {"reason", fault.reason}};
  if (const std::optional<DistinguishingWord>& word = fault.word) {
    const std::vector<std::string> names = get_symbol_names(word->symbols, input);
    report["reason"] = fmt::format("{}: the word [{}] gives label {} in the input and {} in the output",
                                   fault.reason, fmt::join(names, " "), word->left_label, word->right_label);
    report["word"] = word->symbols;
    if (input.is_att() || !input.symbol_names.empty()) report["word_names"] = names;
    report["input_label"] = word->left_label;
    report["output_label"] = word->right_label;
  }
  return report;
}

[[noreturn]] void report_fault(const ResultFault& fault, const Input& input, bool is_json) {
  const nlohmann::ordered_json report = describe_fault(fault, input);
  print_report(report, is_json);
  throw VerificationError(report.at("reason").get<std::string>());
}

/// Opens the output, and reports a fault unless its symbols are those of `input`. Parts and edge lists
/// without names are compared by symbol number.
Input open_output(const VerifyOptions& options, const Input& input) {
  const bool has_names = !input.symbol_names.empty();
  const SymbolNames names =
      has_names ? input.symbol_names : make_numeral_names(input.parts[0].shape.symbol_count);
  Input output;
  if (find_input_files(options.outputs).format == InputFormat::kAtt) {
    try {
      output = open_automaton(options.outputs,
                              {options.text.dialect, names, options.text.symbol_aliases,
                               /*lossy_table_path=*/"", /*may_renumber_states=*/true},
                              options.thread_count);
    } catch (const UnknownSymbolError& error) {
      report_fault({has_names || !is_numeral(error.symbol) ? "symbol_names" : "symbol_count",
                    fmt::format("output has the symbol {}, which the input lacks{}", quote_text(error.symbol),
                                has_names ? "" : "; the input has only symbol numbers")},
                   input, options.is_json);
    }
  } else {
    output = open_automaton(options.outputs, {options.text.dialect}, options.thread_count);
  }
  // For foma, the readers have decoded the tables, and the remaining escapes are literal.
  const auto decode_name = [&](const std::string& name) {
    return options.text.dialect == AttDialect::kFoma ? name : decode_symbol_name(name, options.text.dialect);
  };
  const auto [expected, actual] =
      std::ranges::mismatch(names, output.symbol_names, {}, decode_name, decode_name);
  if ((has_names || input.is_att()) && expected != names.end() && actual != output.symbol_names.end()) {
    report_fault(
        {"symbol_names", fmt::format("symbol {} of the output is {}, expected {}", expected - names.begin(),
                                     quote_text(*actual), quote_text(*expected))},
        input, options.is_json);
  }
  return output;
}

/// Returns the tables that the .dfz `output` must have, and warns of any other that it has.
RuleTables read_expected_tables(const Input& input, const Input& output, const TablePaths& paths) {
  RuleTables expected = read_input_tables(input, paths);
  const RuleTables& actual = output.mapped->get_tables();
  if (!expected.byte_classes && actual.byte_classes && input.mapped &&
      has_byte_symbols({input.get_symbol_count(), !input.symbol_names.empty()}))
    expected.byte_classes = make_identity_classes(input.get_symbol_count());
  if (actual.label_table && !expected.label_table)
    spdlog::warn("{}: its label table is not checked without --label-table", output.files[0]);
  if (actual.byte_classes && !expected.byte_classes)
    spdlog::warn("{}: its byte classes are not checked without --byte-classes", output.files[0]);
  return expected;
}

/// Compares the tables of a .dfz `output`, whose states have `labels`, with those that the input has.
std::optional<ResultFault> find_table_fault(const RuleTables& expected, const Input& output,
                                            std::span<const Label> labels) {
  if (!output.mapped) return std::nullopt;
  const RuleTables& actual = output.mapped->get_tables();
  for (const Label label : labels) {
    if (!expected.label_table) break;
    if (!actual.label_table)
      return ResultFault{"label_table", "output does not have the label table of the input"};
    const std::span expected_rules = expected.label_table->find_rules(label);
    const std::span rules = actual.label_table->find_rules(label);
    if (std::ranges::equal(rules, expected_rules)) continue;
    return ResultFault{"label_table",
                       fmt::format("label {} of the output has the rules [{}], expected [{}]", label,
                                   fmt::join(rules, " "), fmt::join(expected_rules, " "))};
  }
  if (expected.byte_classes && actual.byte_classes != expected.byte_classes)
    return ResultFault{"byte_classes", "output does not have the byte classes of the input"};
  return std::nullopt;
}

void run_verify(const VerifyOptions& options) {
  Input input = open_automaton(options.inputs, options.text, options.thread_count);
  Input output = open_output(options, input);
  if (!output.mapped && !options.tables.is_empty()) {
    throw InvalidInputError(
        fmt::format("{}: only a .dfz output has tables to compare with --label-table and --byte-classes",
                    output.files[0]));
  }
  const RuleTables tables =
      output.mapped ? read_expected_tables(input, output, options.tables) : RuleTables();
  Automaton original = take_automaton(input, options.thread_count);
  Automaton result = take_automaton(output, options.thread_count);
  // The tools that write AT&T text, and this program too, renumber its states.
  ResultCheckOptions check{options.thread_count, /*should_check_numbering=*/!output.is_att()};
  if (input.shards) {
    check.format_input_state = [&ids = input.shards->state_ids](StateNumber state) {
      return state < ids.size() ? format_user_id(ids[state]) : "(the added dead state)";
    };
  }
  const nlohmann::ordered_json report = {
      {"verified", true},
      {"numbering_checked", check.should_check_numbering},
      {"minimal_state_count", result.shape.state_count},
      {"digest", format_digest(digest_shape(result.shape) + digest_rows(result.shape, 0, result.rows))}};
  const std::optional table_fault = find_table_fault(tables, output, result.rows.labels);
  const std::optional fault = find_result_fault(std::move(original), std::move(result), check);
  if (fault) report_fault(*fault, input, options.is_json);
  if (table_fault) report_fault(*table_fault, input, options.is_json);
  print_report(report, options.is_json);
}

}  // namespace

void add_verify_command(CLI::App& app) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App* command =
      app.add_subcommand("verify", "Check that an output is the minimal automaton of an input");
  add_input_options(*command, *options, "--input");
  command->add_option("--output", options->outputs, "Files of the result, or directories of them")
      ->required();
  add_table_options(*command, options->tables, "that a .dfz output must have");
  command->callback([options] { run_verify(*options); });
}

}  // namespace dfamin
