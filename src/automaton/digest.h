// Order-independent sums over an automaton. The sums of disjoint ranges add up modulo 2^64.
#pragma once

#include <array>
#include <cstdint>
#include <string>

#include "automaton/digest_formula.h"
#include "automaton/packed_rows.h"
#include "base/hash.h"

namespace dfamin {

/// The digest of an automaton is digest_shape plus digest_rows of all its rows (docs/formats.md). The share
/// of a range is the digest of its rows, plus digest_shape if it has state 0.
std::uint64_t digest_shape(const Shape& shape);
std::uint64_t digest_rows(StateId first_state, const DenseRows& rows,
                          DigestFormula formula = DigestFormula::kCurrent);

/// The digest of one piece of a state map. Unlike the others, it depends on the division into pieces.
std::uint64_t digest_state_map(StateId first_state, std::span<const StateId> output_states);

/// The transition checksum of `rows`, labels included. Part readers compute the same sum from the records of
/// the user's file, before any conversion, and the verifier compares the two.
std::uint64_t checksum_rows(StateId first_state, const DenseRows& rows);

/// The same sums over `table`, which holds rows as in a table part: a label, then `symbol_count` targets.
std::uint64_t digest_table(StateId first_state, std::uint32_t symbol_count,
                           std::span<const std::uint32_t> table,
                           DigestFormula formula = DigestFormula::kCurrent);
std::uint64_t checksum_table(StateId first_state, std::uint32_t symbol_count,
                             std::span<const std::uint32_t> table);

/// The same for a `table` with one row for each of any `states`.
std::uint64_t digest_table(std::span<const StateId> states, std::span<const std::uint32_t> table,
                           DigestFormula formula = DigestFormula::kCurrent);
std::uint64_t checksum_table(std::span<const StateId> states, std::span<const std::uint32_t> table);

/// Odd pseudo-random numbers: one for the label, then one per symbol.
extern const std::array<std::uint32_t, 1 + kMaxSymbolCount> kChecksumCoefficients;

/// The terms of the transition checksum. The factors are odd, so that any single wrong value changes the sum.
inline std::uint64_t get_checksum_factor(StateId state) { return mix_bits(state) | 1; }
inline std::uint64_t hash_transition(std::size_t symbol, StateId target) {
  return std::uint64_t{kChecksumCoefficients[1 + symbol]} * (target + 1);
}

/// Returns 16 lower-case hexadecimal digits.
std::string format_digest(std::uint64_t digest);
/// Throws InvalidInputError unless `text` is 16 hexadecimal digits.
std::uint64_t parse_digest(std::string_view text);

/// Throws InvalidInputError, whose message ends with `remedy`, unless the digests are equal.
void require_input_digest(std::uint64_t actual, std::uint64_t expected, std::string_view remedy = {});

}  // namespace dfamin
