#include "automaton/record_run.h"

#include "base/record_codec.h"
#include "base/varint.h"

namespace dfamin {

Buffer<KeyedValue> RecordRun::decode_values() const {
  return decode_records(encoded_values).reinterpret_as<KeyedValue>();
}

void append_run(Bytes& output, RecordColumn column, std::span<const KeyedValue> values) {
  const Bytes encoded = encode_records(values);
  const std::array<std::uint64_t, 4> fields{column.round, static_cast<std::uint16_t>(column.kind),
                                            column.lane, encoded.size()};
  std::array<std::byte, 2 * sizeof fields> header;
  std::byte* end = header.data();
  for (const std::uint64_t field : fields) end = write_varint(field, end);
  output.append({header.data(), end});
  output.append(encoded);
}

RecordRun read_run(ByteReader& reader) {
  const RecordColumn column{static_cast<std::uint32_t>(read_varint(reader)),
                            static_cast<RecordKind>(read_varint(reader)),
                            static_cast<std::uint16_t>(read_varint(reader))};
  return {column, reader.read_bytes(read_varint(reader))};
}

}  // namespace dfamin
