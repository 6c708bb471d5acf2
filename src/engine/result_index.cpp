#include "engine/result_index.h"

#include "automaton/stored_numbers.h"
#include "base/record_codec.h"

namespace dfamin {

void add_index_piece(std::span<const VerifiedPiece> entries, DatasetWriter& writer) {
  const StateNumber first_state = entries.front().location.first_state;
  const StateNumber end_state = entries.back().location.first_state + entries.back().location.row_count;
  ByteWriter records;
  for (const auto& [location, digest] : entries) {
    write_number(records, location.first_state, get_id_width(end_state));
    write_number(records, location.row_count, get_id_width(end_state));
    records.write_value(location.range);
    records.write_value(digest);
  }
  const Bytes bytes = records.take_bytes();
  writer.add_piece(
      first_state, end_state - first_state,
      encode_records(bytes, bytes.size() / entries.size() / sizeof(std::uint32_t), RecordCoding::kStable));
  writer.flush_segment();
}

Buffer<VerifiedPiece> read_result_index(SegmentStore& store, std::span<const DatasetSegment> segments) {
  std::vector<SegmentRange> ranges;
  for (const DatasetSegment& segment : segments) ranges.push_back({segment.segment, 0, segment.segment.size});
  Buffer<VerifiedPiece> entries;
  for (const SharedBytes& content : store.read_ranges(ranges)) {
    for (const Piece& piece : parse_segment(content)) {
      const IdWidth width = get_id_width(piece.first_state + piece.row_count);
      const Bytes records = decode_records(piece.encoded.bytes);
      for (ByteReader reader(records); !reader.get_remaining().empty();) {
        entries.push_back(
            {{read_number(reader, width), read_number(reader, width), reader.read_value<SegmentRange>()},
             reader.read_value<std::uint64_t>()});
      }
    }
  }
  return entries;
}

}  // namespace dfamin
