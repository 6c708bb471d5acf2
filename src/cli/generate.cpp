#include <fmt/core.h>
#include <xxhash.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "automaton/digest.h"
#include "base/machine.h"
#include "base/symbolic_links.h"
#include "cli/local_commands.h"
#include "generate/generator.h"
#include "generate/shard_output.h"
#include "interchange/automaton_writer.h"

namespace dfamin {
namespace {

/// The only element of `inputs` is the family.
struct GenerateOptions : LocalOptions {
  GeneratorOptions generator;
  std::string part = "0/1";
  std::string output;
  ShardLayout shard_layout = ShardLayout::kByTarget;
};

/// Stands in for the digest of the automaton, which the writer of one part does not know.
std::uint64_t hash_generator_options(const GeneratorOptions& options) {
  const std::string fields =
      fmt::format("{} {} {} {} {} {} {}", options.family, options.state_count, options.symbol_count,
                  options.seed, options.reduction, options.depth, static_cast<int>(options.numbering));
  return XXH3_64bits(fields.data(), fields.size());
}

/// Each returns the fields that it adds to the report.
nlohmann::ordered_json write_part(const GenerateOptions& options, const Generator& generator,
                                  PartSelector part) {
  const Shape shape = generator.get_shape();
  const StateRange range = part.get_range(shape.state_count);
  const auto produce_rows = [&](StateNumber first_state, auto& rows) {
    generator.generate_rows(first_state, rows.get_row_count(), rows);
  };
  TextOptions text{.must_keep_states = true};
  if (part.count > 1) text.attachments.result_digest = hash_generator_options(options.generator);
  // A reader detects a truncated table, so standard output need not wait for the last row.
  AutomatonWriter writer(
      options.output, shape, range, options.thread_count, text,
      is_standard_output(options.output) ? AtomicFile::stream_to_standard_output() : nullptr);
  for (StateNumber remaining_count = range.row_count; remaining_count > 0;) {
    const StateNumber row_count = std::min(remaining_count, StateNumber{1} << get_chunk_bits(shape));
    if (get_id_width(shape.state_count) == IdWidth::k32) {
      writer.add_rows<std::uint32_t>(row_count, produce_rows);
    } else {
      writer.add_rows<std::uint64_t>(row_count, produce_rows);
    }
    remaining_count -= row_count;
  }
  writer.commit_file();
  return {{"first_state", range.first_state}, {"row_count", range.row_count}};
}

nlohmann::ordered_json write_shard(const GenerateOptions& options, const Generator& generator,
                                   PartSelector part) {
  const auto [header, digest_share] =
      write_generated_shard(options.output, generator, part, options.shard_layout, options.thread_count);
  return {{"match_count", header.match_count},
          {"transition_count", header.transition_count},
          {"digest_share", format_digest(digest_share)}};
}

void run_generate(GenerateOptions options) {
  options.generator.family = options.inputs.at(0);
  options.generator.memory_limit_bytes = get_available_memory_bytes();
  const PartSelector part = parse_part_selector(options.part);
  const std::unique_ptr<Generator> generator = make_generator(options.generator);
  nlohmann::ordered_json report = {{"state_count", generator->get_shape().state_count},
                                   {"minimal_state_count", generator->get_minimal_state_count()},
                                   {"symbol_count", generator->get_shape().symbol_count}};
  const auto write_file = has_shard_extension(options.output) ? write_shard : write_part;
  report.update(write_file(options, *generator, part));
  print_report(report, options.is_json);
}

}  // namespace

void add_generate_command(CLI::App& app) {
  const auto options = std::make_shared<GenerateOptions>();
  GeneratorOptions& generator = options->generator;
  CLI::App* command = app.add_subcommand("generate", "Write a test automaton whose minimal size is known");
  add_local_options(*command, *options, "FAMILY");
  command->get_option("FAMILY")
      ->description("Kind of automaton")
      ->expected(1)
      ->check(CLI::IsMember(list_families()));
  command->add_option("--states", generator.state_count, "Number of states of the whole automaton")
      ->check(CLI::Range(std::int64_t{0}, std::numeric_limits<std::int64_t>::max()).description(""))
      ->required();
  command
      ->add_option("-o,--output", options->output,
                   "Output file, whose extension selects the format, or - for a table")
      ->required();
  command->option_defaults()->always_capture_default();
  command->add_option("--part", options->part, "Write only part I (from 0) of N")->type_name("I/N");
  command->add_option("--seed", generator.seed, "Random seed");
  command->add_option("--symbols", generator.symbol_count, "Number of symbols");
  command->add_option("--reduction", generator.reduction, "Reachable states per minimal state, 1 to 1000");
  command->add_option("--depth", generator.depth, "Moore rounds of counter, literal, layered and mixed");
  command
      ->add_option_function<std::string>(
          "--numbering",
          [&generator](const std::string& name) { generator.numbering = get_state_numberings().at(name); },
          "Order of the states")
      ->default_str("native")
      ->check(CLI::IsMember(get_state_numberings()));
  command
      ->add_option_function<std::string>(
          "--shard-layout",
          [&layout = options->shard_layout](const std::string& name) {
            layout = name == "source" ? ShardLayout::kBySource : ShardLayout::kByTarget;
          },
          "For a shard file: which end of its transitions is in the part")
      ->default_str("target")
      ->check(CLI::IsMember({"source", "target"}));
  command->callback([options] { run_generate(*options); });
}

}  // namespace dfamin
