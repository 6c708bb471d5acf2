#pragma once

#include <string>
#include <vector>

#include "rows/part_reader.h"

namespace dfamin {

/// Reads the part files `inputs` into one uncompressed table.
inline Automaton read_automaton(const std::vector<std::string>& inputs) {
  const std::vector<Part> parts = open_parts(inputs);
  validate_coverage(parts);
  const Shape shape = parts[0].shape;
  DenseRows table{shape.symbol_count, Buffer<Label>(shape.state_count),
                  Buffer<StateId>(std::size_t{shape.state_count} * shape.symbol_count)};
  const auto copy_rows = [&](const DenseRows& rows, PackedRows&, InputPiece& piece) {
    std::ranges::copy(rows.labels, &table.labels[piece.range.first_state]);
    std::ranges::copy(rows.targets, table.get_row(piece.range.first_state).data());
  };
  for (const Part& part : parts) read_part(part, {}, copy_rows, [](const InputPiece&) {});
  return {shape, std::move(table)};
}

}  // namespace dfamin
