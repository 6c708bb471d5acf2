// Derives benchmark inputs from given automata: products, and other numberings of the states.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <thread>

#include "bench/support/read_automaton.h"
#include "bench/support/run_tool.h"
#include "generate/numbering.h"
#include "rows/part_writer.h"

namespace dfamin {
namespace {

class TableGenerator final : public Generator {
 public:
  explicit TableGenerator(Automaton automaton) : automaton_(std::move(automaton)) {}

  Shape get_shape() const override { return automaton_.shape; }
  StateNumber get_minimal_state_count() const override {
    throw std::logic_error("the minimal size of a table is unknown");
  }

 private:
  void fill_rows(StateNumber first_state, DenseRows64& rows) const override {
    rows = convert_rows<StateNumber>(automaton_.rows.copy_rows(first_state, rows.get_row_count()));
  }

  Automaton automaton_;
};

/// Returns the automaton of the union of two rule sets, in breadth-first order. Transitions to states beyond
/// `max_state_count` lead to the start. `second` reads each symbol modulo its own symbol count.
Automaton multiply_automata(const Automaton& first, const Automaton& second, StateId max_state_count) {
  using StatePair = std::pair<StateId, StateId>;
  std::vector<StatePair> pairs = {{first.shape.start_state, second.shape.start_state}};
  boost::unordered_flat_map<StatePair, StateId> states = {{pairs[0], 0}};
  boost::unordered_flat_map<std::pair<Label, Label>, Label> labels = {{{0, 0}, 0}};
  DenseRows rows{.symbol_count = first.shape.symbol_count};
  for (std::size_t state = 0; state < pairs.size(); ++state) {
    const auto [first_state, second_state] = pairs[state];
    const std::pair label_pair(first.rows.labels[first_state], second.rows.labels[second_state]);
    rows.labels.push_back(labels.try_emplace(label_pair, labels.size()).first->second);
    for (std::uint32_t symbol = 0; symbol < rows.symbol_count; ++symbol) {
      const StatePair target(first.rows.get_row(first_state)[symbol],
                             second.rows.get_row(second_state)[symbol % second.shape.symbol_count]);
      if (pairs.size() < max_state_count && states.try_emplace(target, pairs.size()).second)
        pairs.push_back(target);
      const auto entry = states.find(target);
      rows.targets.push_back(entry == states.end() ? 0 : entry->second);
    }
  }
  return {{static_cast<StateId>(pairs.size()), first.shape.symbol_count, 0}, std::move(rows)};
}

void write_automaton(const Generator& generator, const std::string& path) {
  const Shape shape = generator.get_shape();
  const std::unique_ptr<PartSink> writer =
      create_part_writer(path, shape, {0, shape.state_count}, std::thread::hardware_concurrency());
  for (StateId remaining_count = shape.state_count; remaining_count > 0;) {
    const StateId row_count = std::min(remaining_count, StateId{1} << get_chunk_bits(shape));
    writer->add_rows(row_count, [&](StateId first_state, DenseRows& rows) {
      generator.generate_rows(first_state, rows.get_row_count(), rows);
    });
    remaining_count -= row_count;
  }
  writer->commit_file();
}

int run_command(int argc, char** argv) {
  std::vector<std::string> inputs;
  std::string output;
  StateId max_state_count = 1'000'000;
  GeneratorOptions options;
  CLI::App app("Writes an automaton, or the product of two, in a given numbering.");
  app.add_option("INPUT", inputs, "One or two automata, each in one part file")->required()->expected(1, 2);
  app.add_option("-o,--output", output, "Output part file")->required();
  app.add_option("--states", max_state_count, "Largest size of a product")->capture_default_str();
  app.add_option("--numbering", options.numbering, "Order of the states")
      ->transform(CLI::CheckedTransformer(get_state_numberings()));
  app.add_option("--seed", options.seed, "Seed of the numbering");
  CLI11_PARSE(app, argc, argv);

  Automaton automaton = read_automaton({inputs[0]});
  if (inputs.size() == 2)
    automaton = multiply_automata(automaton, read_automaton({inputs[1]}), max_state_count);
  options.state_count = automaton.shape.state_count;
  write_automaton(*renumber_states(std::make_unique<TableGenerator>(std::move(automaton)), options), output);
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace dfamin

int main(int argc, char** argv) { return dfamin::run_tool(dfamin::run_command, argc, argv); }
