// Conversions between the public types and the internal ones.
#pragma once

#include "automaton/part.h"
#include "dfamin/table.h"
#include "rows/ids.h"

namespace dfamin {

/// Returns the result of `function`, and converts its exceptions to the public ones.
template <typename Function>
auto convert_errors(const Function& function) {
  try {
    return function();
  } catch (const InvalidInputError& error) {
    throw InputError(error.what());
  } catch (const AbortedError& error) {
    throw CancelledError(error.what());
  }
}

template <typename Writer>
std::unique_ptr<Writer> take_open_writer(std::unique_ptr<Writer>& pointer) {
  if (!pointer) throw InvalidInputError("writer was committed, was moved or has failed");
  return std::move(pointer);
}

/// Calls `function` with the writer, and converts its exceptions. One of them leaves `pointer` null.
template <typename Writer>
void use_open_writer(std::unique_ptr<Writer>& pointer, const auto& function) {
  convert_errors([&] {
    std::unique_ptr writer = take_open_writer(pointer);
    function(*writer);
    pointer = std::move(writer);
  });
}

inline TableShape export_shape(const Shape& shape) {
  const IdShape narrow_shape = IdShape::narrow_shape(shape);
  return {narrow_shape.state_count, narrow_shape.symbol_count, narrow_shape.start_state};
}

/// Returns a part without rows, which messages call `name`. Throws InvalidInputError.
Part make_part(const std::string& name, const TableShape& shape, StateRange range);

/// As make_part, for all of `table`. Also checks the sizes of its arrays.
Part make_table_part(const Table& table);

/// Throws InvalidInputError unless `targets` are the valid targets of the states `range` of `part`.
void validate_targets(const Part& part, StateRange range, std::span<const StateId> targets);

/// Returns the valid rows of `table` in the chunk that begins at `first_state`. Throws InvalidInputError.
DenseRows copy_chunk(const Part& part, const Table& table, StateId first_state);

/// Returns a table whose rows copy_rows_to_table will set.
Table allocate_table(const Shape& shape);
void copy_rows_to_table(StateId first_state, const DenseRows& rows, Table& table);

}  // namespace dfamin
