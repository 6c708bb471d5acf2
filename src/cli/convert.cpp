#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "automaton/digest.h"
#include "cli/local_commands.h"
#include "cli/table_options.h"
#include "interchange/automaton_writer.h"
#include "interchange/output_path.h"
#include "interchange/sidecar_tables.h"
#include "rows/dispatch.h"

namespace dfamin {
namespace {

struct ConvertOptions : InputOptions {
  OutputPaths paths;
  TablePaths tables;
};

void run_convert(const ConvertOptions& options) {
  repair_sidecars(options.paths.output);  // It may be the input.
  const Input input = open_automaton(options.inputs, options.text, options.thread_count);
  const Shape shape = input.parts[0].shape;
  TextOptions text = make_output_options(input, options.text);
  text.must_keep_states = true;
  DerivedFiles derived_files = prepare_output_tables(input, options.tables, options.paths, text);
  AutomatonWriter writer(options.paths.output, shape, {0, shape.state_count}, options.thread_count, text);
  std::uint64_t digest = digest_shape(shape);
  for (const Part& part : input.parts) {
    digest += get_row_operations(shape).read_part_pieces(
        part, {options.thread_count}, [&](const Piece& piece) { writer.add_piece(piece); });
  }
  writer.commit_file(digest, std::move(derived_files));
  nlohmann::ordered_json report = describe_input(input);
  report["digest"] = format_digest(digest);
  print_report(report, options.is_json);
}

}  // namespace

void add_convert_command(CLI::App& app) {
  const auto options = std::make_shared<ConvertOptions>();
  CLI::App* command = app.add_subcommand("convert", "Write an automaton as one file in another format");
  add_input_options(*command, *options);
  command
      ->add_option("-o,--output", options->paths.output,
                   "Output file, whose extension selects the format, or - for standard output")
      ->required();
  add_table_conversion_options(*command, options->tables, options->paths);
  command->callback([options] { run_convert(*options); });
}

}  // namespace dfamin
