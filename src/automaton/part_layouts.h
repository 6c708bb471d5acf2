// The sizes and the errors of the two part layouts.
#pragma once

#include "automaton/part.h"

namespace dfamin {

/// Both throw InvalidInputError with a message that names the file and the state.
[[noreturn]] void reject_state(const Part& part, StateNumber state, std::string_view reason);
[[noreturn]] void reject_target(const Part& part, StateNumber state, std::uint32_t symbol,
                                StateNumber target);

/// `size` is the number of uncompressed bytes after the header, and `is_truncated` that of the PartStream.
void validate_table_size(const Part& part, std::uint64_t size, bool is_truncated);
void validate_edge_list_size(const Part& part, std::uint64_t size, bool is_truncated);

/// Returns `thread_count`, or less if `part` is too small to repay starting that many threads, or if they
/// would take over a 16th of the available memory.
unsigned limit_thread_count(const Part& part, unsigned thread_count);

/// Returns the states of `part` from `state` up to the next multiple of 2^`bits`.
inline StateRange get_aligned_range(const Part& part, StateNumber state, unsigned bits) {
  return {state, std::min(((state >> bits) + 1) << bits, part.range.get_end_state()) - state};
}

/// `Id` is std::uint32_t in version 1, and PackedUint64 in version 2.
template <typename Id>
struct BasicEdgeRecord {
  Id source;
  std::uint32_t symbol;
  Id target;
};

inline std::size_t get_edge_record_size(const Part& part) {
  return 2 * get_id_bytes(part.format.id_width) + sizeof(std::uint32_t);
}

inline std::size_t get_row_size(const Part& part) {
  return get_table_row_size(part.shape.symbol_count, part.format.id_width);
}

inline std::uint64_t get_labels_size(StateRange range) { return range.row_count * sizeof(Label); }

}  // namespace dfamin
