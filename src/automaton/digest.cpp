#include "automaton/digest.h"

#include <fmt/core.h>

#include <charconv>

#include "base/errors.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "automaton/digest.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::HWY_NAMESPACE {

/// Returns the checksum terms of `values`, whose rows have one value per coefficient. The compiler vectorizes
/// it.
std::uint64_t checksum_columns(StateId state, std::span<const std::uint32_t> values,
                               std::span<const std::uint32_t> coefficients) {
  std::uint64_t checksum = 0;
  for (std::size_t offset = 0; offset < values.size(); offset += coefficients.size()) {
    std::uint64_t row_sum = 0;
    for (std::size_t column = 0; column < coefficients.size(); ++column) {
      row_sum += std::uint64_t{coefficients[column]} * (values[offset + column] + 1);
    }
    checksum += get_checksum_factor(state++) * row_sum;
  }
  return checksum;
}

}  // namespace dfamin::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin {

HWY_EXPORT(checksum_columns);

namespace {

/// Adds up `sum_table(first_state, symbol_count, rows)` over the runs of consecutive `states`.
std::uint64_t sum_runs(std::span<const StateId> states, std::span<const std::uint32_t> table,
                       const auto& sum_table) {
  if (states.empty()) return 0;
  const std::size_t row_words = table.size() / states.size();
  std::uint64_t sum = 0;
  for (std::size_t first = 0, end = 1; first < states.size(); first = end++) {
    while (end < states.size() && states[end] == states[end - 1] + 1) ++end;
    sum +=
        sum_table(states[first], row_words - 1, table.subspan(first * row_words, (end - first) * row_words));
  }
  return sum;
}

}  // namespace

constexpr std::array<std::uint32_t, 1 + kMaxSymbolCount> kChecksumCoefficients = [] {
  std::array<std::uint32_t, 1 + kMaxSymbolCount> coefficients{};
  for (std::size_t index = 0; index < coefficients.size(); ++index)
    coefficients[index] = mix_bits(~index) | 1;
  return coefficients;
}();

std::uint64_t digest_shape(const Shape& shape) {
  const std::array<std::uint32_t, 5> header_words = {shape.symbol_count, shape.state_count, 0,
                                                     shape.start_state, 0};
  return XXH3_64bits(header_words.data(), sizeof header_words);
}

std::uint64_t digest_table(StateId first_state, std::uint32_t symbol_count,
                           std::span<const std::uint32_t> table, DigestFormula formula) {
  const std::size_t row_words = 1 + symbol_count;
  const bool is_rehashed = formula == DigestFormula::kCurrent && has_weak_seed(symbol_count);
  std::uint64_t digest = 0;
  for (StateId state = first_state; !table.empty(); table = table.subspan(row_words), ++state) {
    const std::array<std::uint64_t, 2> words = {
        XXH3_64bits_withSeed(table.data(), row_words * sizeof(std::uint32_t), state), state};
    digest += is_rehashed ? XXH3_64bits(words.data(), sizeof words) : words[0];
  }
  return digest;
}

std::uint64_t digest_rows(StateId first_state, const DenseRows& rows, DigestFormula formula) {
  // Hashing a row right after copying it would stall on store forwarding.
  constexpr std::size_t kBatchRowCount = 32;
  std::uint64_t digest = 0;
  for (std::size_t first = 0; first < rows.get_row_count(); first += kBatchRowCount) {
    digest +=
        digest_table(first_state + first, rows.symbol_count,
                     rows.copy_table(first, std::min(kBatchRowCount, rows.get_row_count() - first)), formula);
  }
  return digest;
}

std::uint64_t checksum_table(StateId first_state, std::uint32_t symbol_count,
                             std::span<const std::uint32_t> table) {
  return HWY_DYNAMIC_DISPATCH(checksum_columns)(first_state, table,
                                                std::span(kChecksumCoefficients).first(1 + symbol_count));
}

std::uint64_t checksum_rows(StateId first_state, const DenseRows& rows) {
  const auto coefficients = std::span(kChecksumCoefficients).subspan(1, rows.symbol_count);
  return checksum_table(first_state, 0, rows.labels) +
         HWY_DYNAMIC_DISPATCH(checksum_columns)(first_state, rows.targets, coefficients);
}

std::uint64_t digest_table(std::span<const StateId> states, std::span<const std::uint32_t> table,
                           DigestFormula formula) {
  return sum_runs(states, table, [&](auto... run) { return digest_table(run..., formula); });
}

std::uint64_t checksum_table(std::span<const StateId> states, std::span<const std::uint32_t> table) {
  return sum_runs(states, table, [](auto... run) { return checksum_table(run...); });
}

std::uint64_t digest_state_map(StateId first_state, std::span<const StateId> output_states) {
  return XXH3_64bits_withSeed(output_states.data(), output_states.size_bytes(), first_state);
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
  throw InvalidInputError(fmt::format("input_digest is {}, expected {}: a part is stale or damaged{}",
                                      format_digest(actual), format_digest(expected), remedy));
}

}  // namespace dfamin
#endif
