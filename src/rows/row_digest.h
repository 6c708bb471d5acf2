// The digest (automaton/digest.h) and the transition checksum of rows in memory.
//
// A *table* has a label and then `symbol_count` targets for each row, all as StateId.
#pragma once

#include <array>

#include "automaton/digest.h"
#include "rows/packed_rows.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Returns the rows of `table` as in a table part of the version that writers choose for `shape`.
Bytes encode_table(const Shape& shape, Buffer<StateId> table);

std::uint64_t digest_rows(const Shape& shape, StateNumber first_state, const DenseRows& rows,
                          DigestFormula formula = DigestFormula::kCurrent);
std::uint64_t digest_table(const Shape& shape, StateNumber first_state, std::span<const StateId> table,
                           DigestFormula formula = DigestFormula::kCurrent);
/// `table` has one row for each of any `states`.
std::uint64_t digest_table(const Shape& shape, std::span<const StateId> states,
                           std::span<const StateId> table, DigestFormula formula = DigestFormula::kCurrent);

/// The transition checksum of `rows`, labels included. Part readers compute the same sum from the records of
/// the user's file, before any conversion, and the verifier compares the two.
std::uint64_t checksum_rows(StateNumber first_state, const DenseRows& rows);
/// The terms of the labels alone.
std::uint64_t checksum_labels(StateNumber first_state, std::span<const Label> labels);
std::uint64_t checksum_table(StateNumber first_state, std::uint32_t symbol_count,
                             std::span<const StateId> table);
std::uint64_t checksum_table(std::span<const StateId> states, std::span<const StateId> table);
std::uint64_t checksum_packed_rows(std::span<const StateId> states, const PackedRows& rows);

/// Odd pseudo-random numbers: one for the label, then one per symbol.
extern const std::array<std::uint32_t, 1 + kMaxSymbolCount> kChecksumCoefficients;

/// The terms of the transition checksum. The factors are odd, so that any single wrong value changes the sum.
inline std::uint64_t get_checksum_factor(StateNumber state) { return mix_bits(state) | 1; }
inline std::uint64_t hash_label(Label label) { return std::uint64_t{kChecksumCoefficients[0]} * (label + 1); }
inline std::uint64_t hash_transition(std::size_t symbol, StateId target) {
  return std::uint64_t{kChecksumCoefficients[1 + symbol]} * (target + 1);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
