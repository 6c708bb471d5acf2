#include "refine/hash_coefficients.h"

#include "automaton/sha256.h"
#include "base/serialization.h"

namespace dfamin {

Uint128 draw_hash_coefficient(const RefineOptions& options, std::uint64_t index) {
  if (options.seed == kFirstSeed) {
    const std::uint64_t counter = (std::uint64_t{kFirstSeed} << 32) + 2 * (index + 1);
    return Uint128{mix_bits(mix_bits(counter))} << 64 | mix_bits(mix_bits(counter + 1));
  }
  // A short seed would not do: an input can be varied until its hash gives a seed that it defeats.
  ByteWriter writer;
  writer.write_value(options.input_hash);
  writer.write_value(options.seed);
  writer.write_value(index);
  return std::bit_cast<std::array<Uint128, 2>>(compute_sha256(writer.take_bytes()))[0];
}

}  // namespace dfamin
