// The readers of the two part layouts, and their common errors.
#pragma once

#include "automaton/part_reader.h"
#include "automaton/part_stream.h"

namespace dfamin {

/// Both throw InvalidInputError with a message that names the file and the state.
[[noreturn]] void reject_state(const Part& part, StateId state, std::string_view reason);
[[noreturn]] void reject_target(const Part& part, StateId state, std::uint32_t symbol, StateId target);

/// `size` is the number of uncompressed bytes after the header, and `is_truncated` that of the PartStream.
void validate_table_size(const Part& part, std::uint64_t size, bool is_truncated);
void validate_edge_list_size(const Part& part, std::uint64_t size, bool is_truncated);

/// As read_part.
void read_table(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                const PieceConsumer& consume);
void read_edge_list(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
                    const PieceConsumer& consume);

/// Returns `thread_count`, or less if `part` is too small to repay starting that many threads.
unsigned limit_thread_count(const Part& part, unsigned thread_count);

/// Returns the states of `part` from `state` up to the next multiple of 2^`bits`.
inline StateRange get_aligned_range(const Part& part, StateId state, unsigned bits) {
  const std::uint64_t boundary = ((std::uint64_t{state} >> bits) + 1) << bits;
  return {state, static_cast<StateId>(std::min<std::uint64_t>(boundary, part.range.get_end_state()) - state)};
}

struct EdgeRecord {
  StateId source;
  std::uint32_t symbol;
  StateId target;
};

}  // namespace dfamin
