#include "automaton/digest.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <charconv>

#include "base/errors.h"
#include "base/serialization.h"
#if defined(__x86_64__) && __has_include(<xxh_x86dispatch.h>)
#include <xxh_x86dispatch.h>  // Selects the widest vector instructions at run time.
#endif

namespace dfamin {

std::uint64_t digest_shape(const Shape& shape) {
  ByteWriter writer;
  writer.write_value(shape.symbol_count);
  writer.write_value(std::array{shape.state_count, shape.start_state});
  const Bytes header_fields = writer.take_bytes();
  return XXH3_64bits(header_fields.data(), header_fields.size());
}

std::uint64_t digest_file_rows(const Shape& shape, StateNumber first_state, ByteSpan table,
                               DigestFormula formula) {
  const std::size_t row_size = get_table_row_size(shape.symbol_count, get_id_width(shape.state_count));
  const bool is_rehashed = formula == DigestFormula::kCurrent && has_weak_seed(shape.symbol_count);
  std::uint64_t digest = 0;
  for (StateNumber state = first_state; !table.empty(); table = table.subspan(row_size), ++state) {
    const std::array<std::uint64_t, 2> words = {XXH3_64bits_withSeed(table.data(), row_size, state), state};
    digest += is_rehashed ? XXH3_64bits(words.data(), sizeof words) : words[0];
  }
  return digest;
}

std::uint64_t digest_state_map_bytes(StateNumber first_state, ByteSpan output_states) {
  return XXH3_64bits_withSeed(output_states.data(), output_states.size(), first_state);
}

std::string format_digest(std::uint64_t digest) { return fmt::format("{:016x}", digest); }

std::uint64_t parse_digest(std::string_view text) {
  std::uint64_t digest = 0;
  if (text.size() != 2 * sizeof digest ||
      std::from_chars(text.begin(), text.end(), digest, 16).ptr != text.end())
    throw InvalidInputError(fmt::format("digest is \"{:.40}\", expected 16 hexadecimal digits", text));
  return digest;
}

void require_input_digest(std::uint64_t actual, std::uint64_t expected, std::string_view remedy) {
  if (actual == expected) return;
  throw InvalidInputError(fmt::format(
      "input_digest is {}, expected {}: the expected digest is wrong, or a part is stale or damaged{}",
      format_digest(actual), format_digest(expected), remedy));
}

void require_digest(const std::string& path, std::uint64_t digest,
                    std::optional<std::uint64_t> expected_digest) {
  if (expected_digest && digest != *expected_digest) {
    throw CorruptDataError(fmt::format("{}: digest is {}, expected {}", path, format_digest(digest),
                                       format_digest(*expected_digest)));
  }
}

}  // namespace dfamin
