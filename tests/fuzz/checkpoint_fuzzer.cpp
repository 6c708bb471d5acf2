// The slice table of a stored checkpoint, and the checkpoint in it.
#include "base/memory_store.h"
#include "checkpoint/checkpoint.h"
#include "job/records/checkpoint_store.h"
#include "tests/fuzz/fuzz_target.h"

namespace dfamin {
namespace {

void require_round_trip(const Checkpoint& checkpoint, SegmentStore& store, SliceWriter& writer) noexcept {
  const Checkpoint restored =
      decode_checkpoint(read_slices(store, writer.write_slices(encode_checkpoint(checkpoint))));
  require_property(encode_checkpoint(restored) == encode_checkpoint(checkpoint));
}

}  // namespace

void fuzz_input(ByteReader input) {
  Checkpoint original{.log = {{}}, .block_counts = {2, 5}};
  original.input.rows.resize(2);
  original.quotient.rules.push_back({1, JumpRule::kPathHash, {{.symbol = 2, .next_lane = 0}}});
  MemoryStore store;
  SliceWriter writer(store, Retention::kScratch);
  SegmentRef segment = writer.write_slices(encode_checkpoint(original));
  // The second segment refers to the slices of the first.
  if (read_below(input, 2) != 0) segment = writer.write_slices(encode_checkpoint(original));

  const Checkpoint checkpoint =
      decode_checkpoint(read_slices(store, store_mutated_segment(input, store, segment)));
  require_property(!get_phase_name(checkpoint.progress.phase).empty());
  require_round_trip(checkpoint, store, writer);
}

}  // namespace dfamin
