#include "automaton/stored_numbers.h"

namespace dfamin {

void write_number(ByteWriter& writer, StateNumber number, IdWidth width) {
  if (width == IdWidth::k32 && number > UINT32_MAX) throw_narrowing_error(number, UINT32_MAX);
  writer.write_bytes(std::as_bytes(std::span(&number, 1)).first(get_id_bytes(width)));
}

void write_shape(ByteWriter& writer, const Shape& shape, IdWidth width) {
  write_number(writer, shape.state_count, width);
  writer.write_value(shape.symbol_count);
  write_number(writer, shape.start_state, width);
}

void write_segments(ByteWriter& writer, std::span<const DatasetSegment> segments, IdWidth width) {
  for (const DatasetSegment& entry : segments) {
    writer.write_value(entry.segment);
    write_number(writer, entry.first_state, width);
    write_number(writer, entry.end_state, width);
    writer.write_value(entry.piece_count);
    writer.write_value(entry.permuted_piece_count);
  }
}

void write_dataset(ByteWriter& writer, const Dataset& dataset, IdWidth width) {
  writer.write_value<std::uint64_t>(dataset.size());
  write_segments(writer, dataset, width);
}

StateNumber read_number(ByteReader& reader, IdWidth width) {
  return width == IdWidth::k32 ? reader.read_value<std::uint32_t>() : reader.read_value<std::uint64_t>();
}

Shape read_shape(ByteReader& reader, IdWidth width) {
  return {read_number(reader, width), reader.read_value<std::uint32_t>(), read_number(reader, width)};
}

DatasetSegment read_segment(ByteReader& reader, IdWidth width) {
  return {reader.read_value<SegmentRef>(), read_number(reader, width), read_number(reader, width),
          reader.read_value<std::uint32_t>(), reader.read_value<std::uint32_t>()};
}

Dataset read_dataset(ByteReader& reader, IdWidth width) {
  Dataset dataset;
  for (auto count = reader.read_value<std::uint64_t>(); count > 0; --count)
    dataset.push_back(read_segment(reader, width));
  return dataset;
}

}  // namespace dfamin
