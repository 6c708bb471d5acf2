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

/// Opens files and directories. Throws InvalidInputError unless they are parts.
std::vector<Part> open_part_files(const std::vector<std::filesystem::path>& paths);

/// Throws InvalidInputError unless the automaton of `part` fits 32-bit states.
void require_32_bit_states(const Part& part);

inline TableShape export_shape(const Shape& shape) {
  return {to_id(shape.state_count), shape.symbol_count, to_id(shape.start_state)};
}

inline Shape import_shape(const TableShape& shape) {
  return {shape.state_count, shape.symbol_count, shape.start_state};
}

/// Returns a part without rows, which messages call `name`. Throws InvalidInputError.
Part make_part(const std::string& name, const Shape& shape, StateRange range);

/// As make_part, for all of `table`. Also checks the sizes of its arrays.
Part make_table_part(const Table& table);

/// Throws InvalidInputError unless `targets` are the valid targets of the states `range` of `part`.
template <typename Id>
void validate_targets(const Part& part, StateRange range, std::span<const Id> targets);

/// Returns the valid rows of `table` in the chunk that begins at `first_state`. Throws InvalidInputError.
DenseRows copy_chunk(const Part& part, const Table& table, StateId first_state);

/// Returns a table whose rows copy_rows_to_table will set.
Table allocate_table(const Shape& shape);
void copy_rows_to_table(StateId first_state, const DenseRows& rows, Table& table);

}  // namespace dfamin
