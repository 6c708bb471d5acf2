#include "automaton/row_codec.h"

#include "base/serialization.h"

namespace dfamin {

Bytes encode_rows(const PackedRows& packed, bool /*compress*/) {
  ByteWriter writer;
  writer.write_array(packed.labels);
  writer.write_array(packed.references);
  writer.write_array(packed.patch_offsets);
  writer.write_array(packed.patch_targets);
  writer.write_array(packed.patch_symbols);
  writer.write_array(packed.symbol_sets);
  return writer.take_bytes();
}

void decode_rows(ByteSpan encoded, std::uint32_t symbol_count, PackedRows& packed) {
  ByteReader reader(encoded);
  packed.symbol_count = symbol_count;
  packed.labels = reader.read_array<Buffer<Label>>();
  packed.references = reader.read_array<Buffer<std::uint16_t>>();
  packed.patch_offsets = reader.read_array<Buffer<std::uint32_t>>();
  packed.patch_targets = reader.read_array<Buffer<StateId>>();
  packed.patch_symbols = reader.read_array<Buffer<std::uint16_t>>();
  packed.symbol_sets = reader.read_array<Buffer<SymbolSet>>();
}

}  // namespace dfamin
