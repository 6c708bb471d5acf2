#include "rows/legacy_streams.h"

#include "rows/byte_streams.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

Buffer<std::uint16_t> decompress_legacy_numbers(ByteReader& reader, std::size_t max_count) {
  Buffer<std::uint16_t> numbers;
  decompress_varints(reader, max_count, numbers,
                     [](std::size_t /*index*/, std::uint64_t code) { return code; });
  return numbers;
}

// Code 0 stands for the first symbol set that is still unused.
Buffer<std::uint16_t> decompress_legacy_symbols(ByteReader& reader, std::uint32_t symbol_count,
                                                std::size_t max_count) {
  const auto get_symbol = [next_set = symbol_count](std::size_t /*index*/, std::uint64_t code) mutable {
    // New sets are unpredictable, so a mask replaces the branch.
    const auto is_next_set = static_cast<std::uint32_t>(code == 0);
    next_set += is_next_set;
    return code - 1 + (next_set & -is_next_set);
  };
  Buffer<std::uint16_t> symbols;
  decompress_varints(reader, max_count, symbols, get_symbol);
  return symbols;
}

// A code is the difference from the greatest earlier target or, if it is odd, from the last target of the
// patch symbol that had an odd code.
void decompress_legacy_targets(ByteReader& reader, const PackedRows& packed, Buffer<std::uint32_t>& targets) {
  Buffer<std::uint32_t> last_targets(packed.symbol_count + packed.symbol_sets.size(), 0);
  const auto get_target = [symbols = packed.patch_symbols.data(), last_targets = last_targets.data(),
                           max_target = 0U](std::size_t patch, std::uint64_t code) mutable {
    std::uint32_t& last_target = last_targets[symbols[patch]];
    const std::uint32_t mask = -get_low_bits(code & 1);  // A branch would be unpredictable.
    const std::uint32_t target =
        decode_zigzag(get_low_bits(code >> 1)) + (max_target ^ ((max_target ^ last_target) & mask));
    last_target ^= (last_target ^ target) & mask;
    max_target = std::max(max_target, target);
    return target;
  };
  decompress_varints(reader, packed.patch_symbols.size(), targets, get_target);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
