#include "rows/input_segments.h"
#include "rows/row_codec.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {
namespace {

constexpr Shape kShape{300, 2, 0};

Bytes make_valid_segment() {
  PackedRows packed;
  pack_rows({kShape.symbol_count, {0, 1}, {5, 5, 5, 299}}, packed);
  SegmentBuilder builder;
  builder.add_piece(294, 2, encode_rows(packed, /*compress=*/false));
  builder.add_piece(296, 2, encode_rows(packed, /*compress=*/true));
  return builder.take_segment();
}

}  // namespace

void fuzz_input(ByteReader input) {
  const bool is_mutation = read_below(input, 2) != 0;
  Bytes segment = is_mutation ? make_valid_segment() : Bytes(input.get_remaining());
  if (is_mutation) mutate_bytes(input, segment);
  const StateRange range = validate_input_segment(segment, kShape, {}).summary.range;
  require_property(range.first_state < range.get_end_state() && range.get_end_state() <= kShape.state_count);
}

}  // namespace dfamin
