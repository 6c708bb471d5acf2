#include "automaton/record_piece.h"

#include <fmt/core.h>

#include <map>
#include <numeric>

#include "automaton/record_run.h"

namespace dfamin {

Bytes encode_record_piece(const RecordPiece& piece) {
  std::map<RecordColumn, Buffer<KeyedValue>> columns;
  for (std::uint32_t row = 0; row + 1 < piece.offsets.size(); ++row) {
    for (const CertificateRecord& record : piece.get_records(row))
      columns[{record.round, record.kind, record.lane}].push_back({row, record.value});
  }
  Bytes encoded;
  for (const auto& [column, values] : columns) append_run(encoded, column, values);
  return encoded;
}

RecordPiece decode_record_piece(ByteSpan encoded, std::size_t row_count) {
  std::multimap<RecordColumn, Buffer<KeyedValue>> runs;
  // Element `row` + 1 is first the count of the row before, then the next index of `row`, and at last its
  // end.
  Buffer<std::uint32_t> offsets(row_count + 2, 0);
  std::uint64_t record_count = 0;
  for (ByteReader reader(encoded); !reader.get_remaining().empty();) {
    const RecordRun run = read_run(reader);
    const Buffer<KeyedValue>& values = runs.emplace(run.column, run.decode_values())->second;
    record_count += values.size();
    for (const KeyedValue& value : values) {
      if (value.key >= row_count)
        throw CorruptDataError(fmt::format("record has row {}, expected less than {}", value.key, row_count));
      ++offsets[value.key + std::size_t{2}];
    }
  }
  if (record_count > UINT32_MAX)
    throw CorruptDataError(fmt::format("piece has {} records, expected less than 2^32", record_count));
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  Buffer<CertificateRecord> records(record_count);
  for (const auto& [column, values] : runs) {
    for (const auto [row, value] : values)
      records[offsets[row + std::size_t{1}]++] = {column.round, column.kind, column.lane, value};
  }
  offsets.resize(row_count + 1);
  return {std::move(offsets), std::move(records)};
}

}  // namespace dfamin
