#include "library/boundary.h"

#include <fmt/core.h>

#include "automaton/part_layouts.h"
#include "interchange/input_files.h"
#include "rows/row_digest.h"

namespace dfamin {
namespace {

void require_size(const Part& part, std::string_view name, std::size_t size, std::size_t expected_size) {
  if (size != expected_size) {
    throw InvalidInputError(
        fmt::format("{}: {} has {} elements, expected {}", part.path, name, size, expected_size));
  }
}

}  // namespace

std::vector<Part> open_part_files(const std::vector<std::filesystem::path>& paths) {
  const InputFiles files = find_input_files(std::vector<std::string>(paths.begin(), paths.end()));
  if (files.format != InputFormat::kPart) {
    throw InvalidInputError(fmt::format("{}: file is {}, expected a part; use dfamin convert", files.paths[0],
                                        files.format == InputFormat::kShard ? "a shard file" : "text"));
  }
  return open_parts(files.paths);
}

void require_32_bit_states(const Part& part) {
  if (part.shape.state_count <= kMaxStateCount) return;
  throw InvalidInputError(fmt::format("{}: state_count is {}, expected at most {} for 32-bit states",
                                      part.path, part.shape.state_count, kMaxStateCount));
}

Part make_part(const std::string& name, const Shape& shape, StateRange range) {
  Part part{name, shape, range};
  validate_parts({&part, 1});
  return part;
}

Part make_table_part(const Table& table) {
  Part part = make_part("table", import_shape(table.shape), {0, table.shape.state_count});
  require_32_bit_states(part);
  require_size(part, "labels", table.labels.size(), part.shape.state_count);
  require_size(part, "targets", table.targets.size(), table.labels.size() * part.shape.symbol_count);
  return part;
}

template <typename Id>
void validate_targets(const Part& part, StateRange range, std::span<const Id> targets) {
  const std::uint32_t symbol_count = part.shape.symbol_count;
  require_size(part, "targets", targets.size(), std::size_t{range.row_count} * symbol_count);
  if (targets.empty() || std::ranges::max(targets) < part.shape.state_count) return;
  const std::size_t index = std::ranges::max_element(targets) - targets.begin();
  reject_target(part, range.first_state + index / symbol_count, index % symbol_count, targets[index]);
}

template void validate_targets(const Part&, StateRange, std::span<const std::uint32_t>);
template void validate_targets(const Part&, StateRange, std::span<const std::uint64_t>);

DenseRows copy_chunk(const Part& part, const Table& table, StateId first_state) {
  const StateRange range = get_aligned_range(part, first_state, get_chunk_bits(part.shape));
  const std::size_t symbol_count = part.shape.symbol_count;
  const std::span targets =
      std::span(table.targets).subspan(first_state * symbol_count, range.row_count * symbol_count);
  validate_targets(part, range, targets);
  return {part.shape.symbol_count,
          Buffer<Label>(std::span(table.labels).subspan(first_state, range.row_count)),
          Buffer<StateId>(targets)};
}

Table allocate_table(const Shape& shape) {
  return {export_shape(shape), std::vector<Label>(shape.state_count),
          std::vector<StateId>(std::size_t{shape.state_count} * shape.symbol_count)};
}

void copy_rows_to_table(StateId first_state, const DenseRows& rows, Table& table) {
  std::ranges::copy(rows.labels, &table.labels[first_state]);
  std::ranges::copy(rows.targets, &table.targets[std::size_t{first_state} * rows.symbol_count]);
}

std::uint64_t abi1::compute_digest(const Table& table) {
  return convert_errors([&] {
    const Part part = make_table_part(table);
    std::uint64_t digest = digest_shape(part.shape);
    for (StateId state = 0; state < part.shape.state_count;) {
      const DenseRows rows = copy_chunk(part, table, state);
      digest += digest_rows(part.shape, state, rows);
      state += rows.get_row_count();
    }
    return digest;
  });
}

}  // namespace dfamin
