// Order-independent sums over an automaton. The sums of disjoint ranges add up modulo 2^64.
#pragma once

#include <cstdint>
#include <string>

#include "automaton/types.h"

namespace dfamin {

/// The digest of an automaton is digest_shape plus digest_rows of all its rows (docs/formats.md).
std::uint64_t digest_shape(const Shape& shape);
std::uint64_t digest_rows(StateId first_state, const DenseRows& rows);

/// The transition checksum of `rows`, labels included. Part readers compute the same sum from the records of
/// the user's file, before any conversion, and the verifier compares the two.
std::uint64_t checksum_rows(StateId first_state, const DenseRows& rows);

/// Returns 16 lower-case hexadecimal digits.
std::string format_digest(std::uint64_t digest);

}  // namespace dfamin
