// What the commands that work on files in this process have in common.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/file.h"
#include "cli/commands.h"
#include "interchange/input.h"
#include "interchange/output_path.h"

namespace dfamin {

struct LocalOptions {
  std::vector<std::string> inputs;
  unsigned thread_count = 1;
  bool is_json = false;
};

/// Adds `--threads`, `--json`, and the list of inputs under `input_option`.
void add_local_options(CLI::App& command, LocalOptions& options, const std::string& input_option = "INPUT");

/// For a command whose inputs are files.
struct InputOptions : LocalOptions {
  TextOptions text;
};

void add_input_options(CLI::App& command, InputOptions& options, const std::string& input_option = "INPUT");

/// Opens the one whole automaton that `inputs` hold. Throws InvalidInputError.
Input open_automaton(const std::vector<std::string>& inputs, const TextOptions& options,
                     unsigned thread_count);

/// Returns all rows of `input`, which comes from open_automaton, and removes its parts.
Automaton32 take_automaton(Input& input, unsigned thread_count);

/// Returns the options for an output that has the symbols of `input`.
TextOptions make_output_options(const Input& input, TextOptions options);

/// Returns the report fields for the size of `input`.
nlohmann::ordered_json describe_input(const Input& input);

/// Prints the object `report` to standard output, as JSON or as one "name: value" line per field. If
/// standard output has received a file, the report goes to standard error.
void print_report(const nlohmann::ordered_json& report, bool is_json);

}  // namespace dfamin
