#include "rows/row_digest.h"

#include <cstring>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "rows/row_digest.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE {

/// Returns the checksum terms of `values`, whose rows have `symbol_count` targets, each after a label if
/// `has_labels`. The rows are those of `states` or, if that is null, from `first_state` on. The compiler
/// vectorizes it.
std::uint64_t checksum_columns(StateNumber first_state, const StateId* states,
                               std::span<const StateId> values, std::size_t symbol_count, bool has_labels) {
  std::uint64_t checksum = 0;
  for (const StateId* row = values.data(); row != values.data() + values.size(); row += symbol_count) {
    std::uint64_t row_sum = has_labels ? hash_label(narrow_cast<Label>(*row++)) : 0;
    for (std::size_t symbol = 0; symbol < symbol_count; ++symbol)
      row_sum += hash_transition(symbol, row[symbol]);
    checksum += get_checksum_factor(states != nullptr ? *states++ : first_state++) * row_sum;
  }
  return checksum;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dfamin::inline DFAMIN_ID_NAMESPACE {

HWY_EXPORT(checksum_columns);

namespace {

/// Whether a table has the bytes of a file.
constexpr bool kHasFileLayout = sizeof(StateId) == sizeof(Label);

Bytes convert_table(const Shape& shape, std::span<const StateId> table) {
  const std::size_t row_words = 1 + shape.symbol_count;
  const IdWidth width = get_id_width(shape.state_count);
  Bytes bytes(table.size() / row_words * get_table_row_size(shape.symbol_count, width));
  std::byte* end = bytes.data();
  const auto append_value = [&](auto value) {
    std::memcpy(std::exchange(end, end + sizeof value), &value, sizeof value);
  };
  for (; !table.empty(); table = table.subspan(row_words)) {
    append_value(narrow_cast<Label>(table[0]));
    for (const StateId target : table.subspan(1, shape.symbol_count))
      width == IdWidth::k32 ? append_value(get_low_bits(target)) : append_value(std::uint64_t{target});
  }
  return bytes;
}

}  // namespace

constexpr std::array<std::uint32_t, 1 + kMaxSymbolCount> kChecksumCoefficients = [] {
  std::array<std::uint32_t, 1 + kMaxSymbolCount> coefficients{};
  for (std::size_t index = 0; index < coefficients.size(); ++index)
    coefficients[index] = get_low_bits(mix_bits(~index)) | 1;
  return coefficients;
}();

Bytes encode_table(const Shape& shape, Buffer<StateId> table) {
  return kHasFileLayout ? std::move(table).reinterpret_as<std::byte>() : convert_table(shape, table);
}

std::uint64_t digest_table(const Shape& shape, StateNumber first_state, std::span<const StateId> table,
                           DigestFormula formula) {
  if (kHasFileLayout) return digest_file_rows(shape, first_state, std::as_bytes(table), formula);
  return digest_file_rows(shape, first_state, convert_table(shape, table), formula);
}

std::uint64_t digest_rows(const Shape& shape, StateNumber first_state, const DenseRows& rows,
                          DigestFormula formula) {
  // Hashing a row right after copying it would stall on store forwarding.
  constexpr std::size_t kBatchRowCount = 32;
  std::uint64_t digest = 0;
  for (std::size_t first = 0; first < rows.get_row_count(); first += kBatchRowCount) {
    digest +=
        digest_table(shape, first_state + first,
                     rows.copy_table(first, std::min(kBatchRowCount, rows.get_row_count() - first)), formula);
  }
  return digest;
}

std::uint64_t digest_table(const Shape& shape, std::span<const StateId> states,
                           std::span<const StateId> table, DigestFormula formula) {
  const Bytes converted = kHasFileLayout ? Bytes() : convert_table(shape, table);
  const ByteSpan rows = kHasFileLayout ? std::as_bytes(table) : converted;
  const std::size_t row_size = get_table_row_size(shape.symbol_count, get_id_width(shape.state_count));
  std::uint64_t digest = 0;
  for (std::size_t row = 0; row < states.size(); ++row)
    digest += digest_file_rows(shape, states[row], rows.subspan(row * row_size, row_size), formula);
  return digest;
}

std::uint64_t checksum_labels(StateNumber first_state, std::span<const Label> labels) {
  std::uint64_t checksum = 0;
  for (const Label label : labels) checksum += get_checksum_factor(first_state++) * hash_label(label);
  return checksum;
}

std::uint64_t checksum_rows(StateNumber first_state, const DenseRows& rows) {
  return checksum_labels(first_state, rows.labels) +
         HWY_DYNAMIC_DISPATCH(checksum_columns)(first_state, nullptr, rows.targets, rows.symbol_count,
                                                /*has_labels=*/false);
}

std::uint64_t checksum_table(StateNumber first_state, std::uint32_t symbol_count,
                             std::span<const StateId> table) {
  return HWY_DYNAMIC_DISPATCH(checksum_columns)(first_state, nullptr, table, symbol_count,
                                                /*has_labels=*/true);
}

std::uint64_t checksum_table(std::span<const StateId> states, std::span<const StateId> table) {
  const std::uint32_t symbol_count = states.empty() ? 0 : narrow_cast(table.size() / states.size() - 1);
  return HWY_DYNAMIC_DISPATCH(checksum_columns)(0, states.data(), table, symbol_count, /*has_labels=*/true);
}

std::uint64_t checksum_packed_rows(std::span<const StateId> states, const PackedRows& rows) {
  std::uint64_t checksum = 0;
  unpack_batches(rows, states, [&](std::span<const StateId> batch_states, std::span<const StateId> table) {
    checksum += checksum_table(batch_states, table);
  });
  return checksum;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
#endif
