#include "rows/row_codec.h"
#include "rows/row_set.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {
namespace {

DenseRows expand_rows(ByteSpan encoded, std::uint32_t symbol_count, StateId stale_target) {
  PackedRows packed;
  decode_rows(encoded, symbol_count, packed);
  DenseRows rows{.targets = Buffer<StateId>(packed.get_row_count() * symbol_count, stale_target)};
  unpack_rows(packed, rows);
  return rows;
}

bool is_encoding_of(ByteSpan encoded, const DenseRows& rows) {
  try {
    return expand_rows(encoded, rows.symbol_count, 0) == rows;
  } catch (const CorruptDataError&) {
    return false;
  }
}

/// Where find_stored_targets and decode_rows both accept `encoded`, they return the same targets.
void compare_stored_targets(ByteSpan encoded, std::uint32_t symbol_count) {
  PackedRows packed;
  const StateId* first_target = find_stored_targets(encoded, symbol_count, packed);
  if (first_target == nullptr) return;
  const Buffer<StateId> targets(std::span(first_target, packed.patch_offsets.back()));
  decode_rows(encoded, symbol_count, packed);
  require_property(targets == packed.patch_targets);
}

/// A permuted piece restores its rows, and is safe to decode after any `mutations`.
void check_permuted_piece(const PackedRows& packed, const DenseRows& rows, bool compress,
                          ByteReader mutations) {
  const auto row_count = static_cast<StateId>(rows.get_row_count());
  RowSetCodec codec({kMaxStateCount, rows.symbol_count});
  Bytes encoded = encode_permuted_piece({list_states(7, row_count), packed}, compress);
  require_property(codec.unpack_piece({0, row_count, {.bytes = encoded}}).rows == rows);
  mutate_bytes(mutations, encoded);
  codec.unpack_piece({0, row_count, {.bytes = encoded}});
}

}  // namespace

void fuzz_input(ByteReader input) {
  const std::uint32_t symbol_count = 1 + read_below(input, 140);
  const bool compress = read_below(input, 2) != 0;
  const bool is_permuted = read_below(input, 2) != 0;
  const ByteReader mutations(input.read_bytes(read_below(input, 16)));
  DenseRows rows;
  rows.resize_rows(std::min<std::size_t>(input.get_remaining().size() / (1 + symbol_count), 4096),
                   symbol_count);
  for (Label& label : rows.labels) label = input.read_value<std::uint8_t>();
  for (StateId& target : rows.targets) target = input.read_value<std::uint8_t>() * 0x01000193U;
  PackedRows packed;
  pack_rows(rows, packed);
  if (is_permuted) return check_permuted_piece(packed, rows, compress, mutations);
  Bytes encoded = encode_rows(packed, compress);
  require_property(is_encoding_of(encoded, rows));

  mutate_bytes(mutations, encoded);
  compare_stored_targets(encoded, symbol_count);
  // Rows that are accepted define every target.
  require_property(expand_rows(encoded, symbol_count, 0) == expand_rows(encoded, symbol_count, 1));
}

}  // namespace dfamin
