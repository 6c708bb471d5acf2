#include "automaton/row_codec.h"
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

}  // namespace

void fuzz_input(ByteReader input) {
  const std::uint32_t symbol_count = 1 + input.read_value<std::uint8_t>() % 140;
  const bool compress = input.read_value<std::uint8_t>() % 2 != 0;
  const ByteReader mutations(input.read_bytes(input.read_value<std::uint8_t>() % 16));
  DenseRows rows;
  rows.resize_rows(std::min<std::size_t>(input.get_remaining().size() / (1 + symbol_count), 4096),
                   symbol_count);
  for (Label& label : rows.labels) label = input.read_value<std::uint8_t>();
  for (StateId& target : rows.targets) target = input.read_value<std::uint8_t>() * 0x01000193U;
  PackedRows packed;
  pack_rows(rows, packed);
  Bytes encoded = encode_rows(packed, compress);
  require_property(is_encoding_of(encoded, rows));

  // Rows that are accepted define every target.
  mutate_bytes(mutations, encoded);
  require_property(expand_rows(encoded, symbol_count, 0) == expand_rows(encoded, symbol_count, 1));
}

}  // namespace dfamin
