#include "base/record_codec.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {
namespace {

bool is_round_trip_exact(ByteSpan records, std::uint32_t word_count, RecordCoding coding) {
  try {
    return decode_records(encode_records(records, word_count, coding)) == Bytes(records);
  } catch (const CorruptDataError&) {
    return false;
  }
}

}  // namespace

void fuzz_input(ByteReader input) {
  const std::size_t word_count = 1 + read_below(input, 5);
  const ByteSpan bytes = input.get_remaining();
  for (const RecordCoding coding : {RecordCoding::kCompact, RecordCoding::kStable})
    require_property(is_round_trip_exact(bytes.subspan(bytes.size() % (4 * word_count)), word_count, coding));
  decode_records(bytes);
}

}  // namespace dfamin
