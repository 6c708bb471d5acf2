// An output file carries no certificate, so its minimality is checked by minimizing the input again. Its
// equivalence to the input is checked directly, by code that the minimizer does not use.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "automaton/digest.h"
#include "automaton/equivalence.h"
#include "automaton/input_segment.h"
#include "automaton/stored_automaton.h"
#include "base/memory_store.h"
#include "cli/local_commands.h"
#include "engine/local_engine.h"

namespace dfamin {
namespace {

struct VerifyOptions : LocalOptions {
  std::vector<std::string> outputs;
};

nlohmann::ordered_json make_rejection(const std::string& reason) {
  return {{"verified", false}, {"reason", reason}};
}

nlohmann::ordered_json check_output(SegmentStore& store, const StoredInput& input, const Automaton& output,
                                    unsigned thread_count) {
  if (output.shape.symbol_count != input.automaton.shape.symbol_count) {
    return make_rejection(fmt::format("output has symbol_count {}, expected {}", output.shape.symbol_count,
                                      input.automaton.shape.symbol_count));
  }
  if (const auto word = find_distinguishing_word(load_automaton(store, input.automaton), output)) {
    nlohmann::ordered_json report = make_rejection(fmt::format(
        "output is not equivalent: the word [{}] gives label {} in the input and {} in the output",
        fmt::join(word->symbols, " "), word->left_label, word->right_label));
    report.update(
        {{"word", word->symbols}, {"input_label", word->left_label}, {"output_label", word->right_label}});
    return report;
  }
  const Checkpoint result = minimize_in_process(store, input.automaton, input.checksum, thread_count, {},
                                                [](const Progress& /*progress*/) {})
                                .checkpoint;
  const StoredAutomaton& expected = result.quotient.output;
  if (output.shape.state_count != expected.shape.state_count) {
    return make_rejection(fmt::format("output is equivalent but not minimal: it has {} states, expected {}",
                                      output.shape.state_count, expected.shape.state_count));
  }
  if (output != load_automaton(store, expected)) {
    return make_rejection(
        "output is equivalent and minimal, but its states are not numbered in order of their smallest "
        "reachable input state");
  }
  return {{"verified", true},
          {"minimal_state_count", output.shape.state_count},
          {"digest", format_digest(result.digest)}};
}

void run_verify(const VerifyOptions& options) {
  const std::vector<Part> input_parts = open_automaton(options.inputs);
  const std::vector<Part> output_parts = open_automaton(options.outputs);
  MemoryStore store;
  const StoredInput input = store_parts(store, input_parts, {options.thread_count});
  const Automaton output =
      load_automaton(store, store_parts(store, output_parts, {options.thread_count}).automaton);
  const nlohmann::ordered_json report = check_output(store, input, output, options.thread_count);
  print_report(report, options.is_json);
  if (report.contains("reason")) throw VerificationError(report.at("reason").get<std::string>());
}

}  // namespace

void add_verify_command(CLI::App& app) {
  const auto options = std::make_shared<VerifyOptions>();
  CLI::App* command =
      app.add_subcommand("verify", "Check that an output is the minimal automaton of an input");
  add_local_options(*command, *options, "--input");
  command->add_option("--output", options->outputs, "Part files of the result, or directories of them")
      ->required();
  command->callback([options] { run_verify(*options); });
}

}  // namespace dfamin
