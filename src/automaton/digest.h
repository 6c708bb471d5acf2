// Order-independent sums over an automaton. The sums of disjoint ranges add up modulo 2^64. rows/row_digest.h
// computes them for rows in memory.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "automaton/digest_formula.h"
#include "automaton/types.h"

namespace dfamin {

/// The digest of an automaton is digest_shape plus the digest of all its rows (docs/reference/formats.md).
/// The share of a range is the digest of its rows, plus digest_shape if it has state 0.
std::uint64_t digest_shape(const Shape& shape);

/// `table` holds rows as in a table part of the version that writers choose for `shape`.
std::uint64_t digest_file_rows(const Shape& shape, StateNumber first_state, ByteSpan table,
                               DigestFormula formula);

/// The digest of one piece of a state map, a contiguous range. Unlike the others, it depends on the division
/// into pieces, and on the IdWidth of the engine.
std::uint64_t digest_state_map_bytes(StateNumber first_state, ByteSpan output_states);
std::uint64_t digest_state_map(StateNumber first_state, const auto& output_states) {
  return digest_state_map_bytes(first_state, std::as_bytes(std::span(output_states)));
}

/// Returns 16 lower-case hexadecimal digits.
std::string format_digest(std::uint64_t digest);
/// Throws InvalidInputError unless `text` is 16 hexadecimal digits.
std::uint64_t parse_digest(std::string_view text);

/// Throws InvalidInputError, whose message ends with `remedy`, unless the digests are equal.
void require_input_digest(std::uint64_t actual, std::uint64_t expected, std::string_view remedy = {});

/// Throws CorruptDataError if `expected_digest` is set and is not the `digest` of the file `path`.
void require_digest(const std::string& path, std::uint64_t digest,
                    std::optional<std::uint64_t> expected_digest);

}  // namespace dfamin
