#include "generate/generator.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "base/errors.h"
#include "base/units.h"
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

void require_table_memory(const GeneratorOptions& options, std::uint64_t bytes, std::string_view purpose) {
  if (bytes <= options.memory_limit_bytes) return;
  throw InvalidInputError(
      fmt::format("even one part of {} states needs {} of memory, but only {} are available: {}",
                  format_count(options.state_count), format_bytes(bytes),
                  format_bytes(options.memory_limit_bytes), purpose));
}

void require_label_count(const GeneratorOptions& options, std::uint64_t label_count) {
  if (label_count <= std::numeric_limits<Label>::max()) return;
  throw InvalidInputError(
      fmt::format("depth is {}, which needs {} labels for {} states; expected a greater one", options.depth,
                  label_count, options.state_count));
}

void Generator::generate_rows(StateNumber first_state, std::size_t row_count, DenseRows64& rows) const {
  rows.resize_rows(row_count, get_shape().symbol_count);
  if (row_count > 0) fill_rows(first_state, rows);
}

void Generator::generate_rows(StateNumber first_state, std::size_t row_count, DenseRows32& rows) const {
  constexpr std::size_t kBatchTargetCount = 1 << 14;  // Stays in the second-level cache.
  rows.resize_rows(row_count, IdShape::narrow_shape(get_shape()).symbol_count);
  const std::size_t batch_size = kBatchTargetCount / rows.symbol_count;
  DenseRows64 batch;
  for (std::size_t row = 0; row < row_count; row += batch_size) {
    generate_rows(first_state + row, std::min(batch_size, row_count - row), batch);
    std::ranges::copy(batch.labels, &rows.labels[row]);
    std::ranges::transform(batch.targets, rows.get_row(row).data(),
                           [](StateNumber target) { return to_id(target); });
  }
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
  check_range("state_count", options.state_count, 1, get_max_state_count(IdWidth::k64));
  check_range("symbol_count", options.symbol_count, family->min_symbol_count, kMaxSymbolCount);
  check_range("reduction", options.reduction, 1, kMaxReduction);
  check_range("depth", options.depth, 1, kMaxStateCount);
  return renumber_states(family->make_generator(options), options);
}

}  // namespace dfamin
