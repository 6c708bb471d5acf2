#include "job/transfer/receipt.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {

void fuzz_input(ByteReader input) {
  constexpr JobId kJobId = 7;
  constexpr PartRange kRange{.shape = {300, 2, 0}, .first_state = 100, .row_count = 50};
  constexpr StoredSegment kSegment{
      .extent = {{{1, 2, 3}, 4096}, 100, 150, 1}, .patch_count = 60, .checksum = 9};
  SegmentReceipt receipt = issue_receipt(kSegment, kJobId, kRange.shape);
  Bytes token(view_as_bytes(receipt.token));
  token.resize(token.size() - read_below(input, 4));
  token.append(input.read_bytes(read_below(input, 4)));
  mutate_bytes(input, token);
  receipt.token = view_as_text(token);

  const PartRecord part = assemble_part({kRange, kSegment.checksum, {receipt}}, kJobId);
  require_property(part.segments.at(0).segment == kSegment.extent.segment);
  require_property(part.patch_count == kSegment.patch_count);
}

}  // namespace dfamin
