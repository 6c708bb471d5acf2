// The ID types. The code that uses them is compiled once for each IdWidth (docs/design/architecture.md), and
// this is the only file that may test DFAMIN_ID_BITS. Code that is compiled once gets the 32-bit types.
#pragma once

#include <concepts>
#include <cstdint>
#include <limits>
#include <type_traits>
#include <utility>

#include "automaton/types.h"
#include "base/hash.h"
#include "base/packed_integer.h"

#if defined(DFAMIN_ID_BITS) && DFAMIN_ID_BITS == 64
#define DFAMIN_ID_NAMESPACE id64
namespace dfamin::inline id64 {
inline constexpr IdWidth kIdWidth = IdWidth::k64;
}
#else
#define DFAMIN_ID_NAMESPACE id32
namespace dfamin::inline id32 {
inline constexpr IdWidth kIdWidth = IdWidth::k32;
}
#endif

// GCC has no such warning, so it takes effect in clang-tidy and in the `fuzz` preset.
#if defined(DFAMIN_REJECTS_NARROWING) && defined(__clang__)
#pragma clang diagnostic error "-Wshorten-64-to-32"
#endif

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A state of the whole automaton.
using StateId = std::conditional_t<kIdWidth == IdWidth::k64, std::uint64_t, std::uint32_t>;
/// A number of states or blocks of the whole automaton.
using StateCount = StateId;
/// A bound on the length of a path. A state's number can serve as one.
using SearchDepth = StateId;
/// One of the above as a field of a record with 32-bit fields, which must have no padding.
using PackedId = std::conditional_t<kIdWidth == IdWidth::k64, PackedUint64, std::uint32_t>;
/// Has the bits of two IDs.
using DoubleId = std::conditional_t<kIdWidth == IdWidth::k64, Uint128, std::uint64_t>;

inline constexpr StateId kNoState = std::numeric_limits<StateId>::max();
inline constexpr SearchDepth kUnvisitedDepth = std::numeric_limits<SearchDepth>::max();
inline constexpr auto kMaxStateCount = static_cast<StateCount>(get_max_state_count(kIdWidth));
inline constexpr std::size_t kWordsPerId = kIdWidth == IdWidth::k64 ? 2 : 1;

using DenseRows = BasicDenseRows<StateId>;
using Automaton = BasicAutomaton<StateId>;

/// Whether narrow_cast accepts `value` as a std::uint32_t.
constexpr bool fits_32_bits(auto value) {
  if constexpr (kIdWidth == IdWidth::k64 && sizeof(value) == sizeof(std::uint64_t))
    return !overflows_32_bits(static_cast<std::uint64_t>(value));
  return std::in_range<std::uint32_t>(+value);
}

/// Converts a `value` that must fit `Integer`. Throws std::overflow_error otherwise, except in a release
/// build with 32-bit IDs, where no ID is too large.
template <typename Integer = std::uint32_t>
constexpr Integer narrow_cast(auto value) {
#ifdef NDEBUG
  constexpr bool kIsChecked = kIdWidth == IdWidth::k64;
#else
  constexpr bool kIsChecked = true;
#endif
  constexpr bool kHas32Bits = std::same_as<Integer, std::uint32_t>;
  if (kIsChecked && !(kHas32Bits ? fits_32_bits(value) : std::in_range<Integer>(+value))) [[unlikely]]
    throw_narrowing_error(value, std::numeric_limits<Integer>::max());
  return static_cast<Integer>(value);
}

/// For a state, a block or a count of a Shape, a Piece or a Checkpoint.
constexpr StateId to_id(StateNumber number) { return narrow_cast<StateId>(number); }

/// Returns element `index` of the array of the 32-bit words of `ids`.
constexpr std::uint32_t get_id_word(const StateId* ids, std::size_t index) {
  return get_low_bits(ids[index / kWordsPerId] >> 32 * (index % kWordsPerId));
}

/// A Shape with the ID types.
struct IdShape {
  /// Throws std::overflow_error if `shape` needs wider IDs.
  static constexpr IdShape narrow_shape(const Shape& shape) {
    if (shape.state_count > kMaxStateCount) throw_narrowing_error(shape.state_count, kMaxStateCount);
    return {to_id(shape.state_count), shape.symbol_count, to_id(shape.start_state)};
  }
  constexpr operator Shape() const { return {state_count, symbol_count, start_state}; }

  StateCount state_count = 0;
  std::uint32_t symbol_count = 0;
  StateId start_state = 0;
};

/// Returns `states` as indexes of an array that has fewer than 2^32 elements. The result may be in `storage`.
template <std::same_as<StateId> Id>
std::span<const std::uint32_t> view_as_indexes(std::span<const Id> states, Buffer<std::uint32_t>& storage) {
  if constexpr (std::same_as<Id, std::uint32_t>) {
    return states;
  } else {
    storage.resize(states.size());
    std::ranges::transform(states, storage.begin(), narrow_cast<std::uint32_t, Id>);
    return storage;
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
