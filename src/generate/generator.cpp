#include "generate/generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "base/errors.h"
#include "generate/families.h"
#include "generate/numbering.h"
#include "rows/ids.h"

namespace dfamin {
namespace {

struct Family {
  std::string_view name;
  std::unique_ptr<Generator> (*make_generator)(const GeneratorOptions&);
  std::uint32_t min_symbol_count = 1;
};

constexpr std::array kFamilies = {
    Family{"ids", make_ids_generator, 4},      Family{"sink", make_sink_generator},
    Family{"random", make_random_generator},   Family{"counter", make_counter_generator},
    Family{"literal", make_literal_generator}, Family{"layered", make_layered_generator},
    Family{"cycle", make_cycle_generator},     Family{"fibonacci", make_fibonacci_generator},
    Family{"mixed", make_mixed_generator, 4},  Family{"product", make_product_generator, 4},
};

void check_range(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return;
  throw InvalidInputError(fmt::format("{} is {}, expected {} to {}", name, value, minimum, maximum));
}

}  // namespace

void Generator::generate_rows(StateId first_state, StateId row_count, DenseRows& rows) const {
  rows.symbol_count = get_shape().symbol_count;
  rows.labels.resize(row_count);
  rows.targets.resize(std::size_t{row_count} * rows.symbol_count);
  if (row_count > 0) fill_rows(first_state, rows);
}

Automaton Generator::generate_automaton() const {
  Automaton automaton{.shape = get_shape()};
  generate_rows(0, automaton.shape.state_count, automaton.rows);
  return automaton;
}

const std::map<std::string, StateNumbering>& get_state_numberings() {
  static const std::map<std::string, StateNumbering> kNumberings = {
      {"native", StateNumbering::kNative},          {"breadth-first", StateNumbering::kBreadthFirst},
      {"depth-first", StateNumbering::kDepthFirst}, {"interleaved", StateNumbering::kInterleaved},
      {"hashed", StateNumbering::kHashed},          {"sharded", StateNumbering::kSharded}};
  return kNumberings;
}

std::vector<std::string> list_families() {
  std::vector<std::string> names(kFamilies.size());
  std::ranges::transform(kFamilies, names.begin(), &Family::name);
  return names;
}

std::unique_ptr<Generator> make_generator(const GeneratorOptions& options) {
  const auto* family = std::ranges::find(kFamilies, options.family, &Family::name);
  if (family == kFamilies.end()) {
    throw InvalidInputError(
        fmt::format("family is '{}', expected one of {}", options.family, fmt::join(list_families(), ", ")));
  }
  check_range("state_count", options.state_count, 1, kMaxStateCount);
  check_range("symbol_count", options.symbol_count, family->min_symbol_count, kMaxSymbolCount);
  check_range("reduction", options.reduction, 1, kMaxReduction);
  check_range("depth", options.depth, 1, kMaxStateCount);
  return renumber_states(family->make_generator(options), options);
}

}  // namespace dfamin
