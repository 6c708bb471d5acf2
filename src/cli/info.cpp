#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "automaton/digest.h"
#include "automaton/part_reader.h"
#include "cli/local_commands.h"

namespace dfamin {
namespace {

void run_info(const InputOptions& options) {
  const Input input = open_automaton(options.inputs, options.text);
  const Shape shape = input.parts[0].shape;
  std::uint64_t digest = digest_shape(shape);
  const auto digest_piece = [](const DenseRows& rows, PackedRows& /*scratch*/, InputPiece& piece) {
    piece.digest = digest_rows(piece.range.first_state, rows);
  };
  for (const Part& part : input.parts) {
    read_part(part, {options.thread_count}, digest_piece,
              [&](const InputPiece& piece) { digest += piece.digest; });
  }
  nlohmann::ordered_json report = describe_input(input);
  report.update({{"start_state", shape.start_state},
                 {"part_count", input.parts.size()},
                 {"digest", format_digest(digest)}});
  print_report(report, options.is_json);
}

}  // namespace

void add_info_command(CLI::App& app) {
  const auto options = std::make_shared<InputOptions>();
  CLI::App* command = app.add_subcommand("info", "Validate an automaton, and report its size and digest");
  add_input_options(*command, *options);
  command->callback([options] { run_info(*options); });
}

}  // namespace dfamin
