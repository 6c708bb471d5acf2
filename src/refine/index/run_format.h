// The encoding of a run (edge_runs.h) as an *entry* of the edge index.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

#include "base/bits.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// The transitions on a set of symbols from the states at the positions [`first`, `end`) into one target.
struct IndexedRun {
  std::uint32_t first;
  std::uint32_t end;
  std::uint32_t symbol_set;  ///< An index into EdgeIndex::get_symbol_sets.
};

/// Points into an array of entries of 4 to 8 bytes, which ends with a sentinel of 8 bytes that starts a
/// target.
struct EntryPointer {
  static_assert(std::endian::native == std::endian::little);

  /// The bits beyond `entry_bytes` are arbitrary.
  std::uint64_t operator[](std::size_t index) const {
    std::uint64_t entry = 0;
    std::memcpy(&entry, bytes + index * entry_bytes, sizeof entry);
    return entry;
  }
  bool starts_target() const { return (*bytes & std::byte{1}) != std::byte{}; }
  EntryPointer operator+(std::size_t count) const { return {bytes + count * entry_bytes, entry_bytes}; }

  const std::byte* bytes;
  std::size_t entry_bytes;
};

/// From its lowest bit, an entry has a flag that marks the first run of a target, the length minus 1, the
/// first position, the symbol set, and the low bits of the target. Small enough to stay in registers.
struct RunFormat {
  static constexpr unsigned kLengthBits = 7;
  static constexpr std::uint32_t kMaxLength = 1U << kLengthBits;
  static constexpr unsigned kPositionShift = 1 + kLengthBits;

  RunFormat() = default;
  RunFormat(unsigned position_bits, unsigned set_bits)
      : set_shift(kPositionShift + position_bits),
        target_shift(set_shift + set_bits),
        position_mask(narrow_cast((std::uint64_t{1} << position_bits) - 1)),
        set_mask((1U << set_bits) - 1) {}

  /// Returns the bits between the flag and the target.
  std::uint64_t pack_run(std::uint64_t first, std::uint32_t length, std::uint64_t symbol_set) const {
    return (symbol_set << set_shift | first << kPositionShift) >> 1 | (length - 1);
  }

  // A load for each field takes fewer instructions than shifting one word.
  std::size_t get_position(EntryPointer entry) const {
    std::uint32_t word = 0;
    std::memcpy(&word, entry.bytes + kPositionShift / 8, sizeof word);
    return word & position_mask;
  }
  static std::size_t get_length(EntryPointer entry) {
    return std::to_integer<std::size_t>(*entry.bytes) / 2 + 1;
  }
  std::uint32_t get_symbol_set(EntryPointer entry) const {
    return get_low_bits(entry[0] >> set_shift) & set_mask;
  }

  IndexedRun get_run(EntryPointer entry) const {
    const std::uint32_t first = narrow_cast(get_position(entry));
    return {first, narrow_cast(first + get_length(entry)), get_symbol_set(entry)};
  }

  unsigned set_shift = 0;
  unsigned target_shift = 0;
  std::uint32_t position_mask = 0;
  std::uint32_t set_mask = 0;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
