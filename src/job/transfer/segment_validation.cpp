#include "job/transfer/segment_validation.h"

#include <fmt/core.h>

#include "api/part_ranges.h"
#include "engine/engine.h"
#include "rows/dispatch.h"
#include "shardfile/keyed_hash.h"
#include "shardfile/shard_segments.h"

namespace dfamin {
namespace {

StoredSegment validate_rows(ByteSpan segment, const PartRange& part, std::uint64_t checksum,
                            const RowHashKey& key, DigestFormula formula) {
  const ValidSegment valid =
      get_row_operations(part.shape).validate_input_segment(segment, part.shape, key, formula);
  const SegmentSummary& summary = valid.summary;
  if (valid.min_state < part.first_state || valid.max_state >= part.get_end_state())
    throw CorruptDataError(fmt::format("rows from state {} exceed the part", summary.range.first_state));
  if (summary.checksum != checksum)
    throw CorruptDataError(fmt::format("checksum is {:016x}, expected {:016x}", summary.checksum, checksum));
  return {{{},
           summary.range.first_state,
           summary.range.get_end_state(),
           summary.piece_count,
           summary.permuted_piece_count},
          summary.patch_count,
          checksum,
          valid.digest,
          valid.hash,
          valid.state_hash,
          valid.position_hash,
          /*run_count=*/0,
          /*extra_patch_count=*/0,
          valid.max_label};
}

StoredSegment validate_records(ByteSpan segment, const PartRange& part, const RowHashKey& key) {
  const ValidShardSegment valid = validate_shard_segment(segment, part.shape.symbol_count);
  if (valid.pieces.get_end_state() > get_max_state_count(IdWidth::k32))
    throw CorruptDataError("file has too many pieces");
  return {.extent = {{},
                     valid.pieces.first_state,
                     valid.pieces.get_end_state(),
                     static_cast<std::uint32_t>(valid.pieces.row_count)},
          .patch_count = valid.record_count,
          .checksum = valid.checksum,
          .hash = compute_keyed_hash(key, segment),
          .run_count = valid.entry_count,
          .max_label = 0};
}

}  // namespace

StoredSegment validate_segment(ByteSpan segment, const PartRange& part, std::uint64_t checksum,
                               const RowHashKey& key, DigestFormula formula, bool needs_estimates) try {
  if (part.is_shard()) return validate_records(segment, part, key);
  StoredSegment valid = validate_rows(segment, part, checksum, key, formula);
  if (needs_estimates) {
    valid.run_count = get_engine_operations(part.shape).estimate_run_count(segment, part.shape);
    valid.extra_patch_count =
        get_engine_operations(part.shape).estimate_extra_patch_count(segment, part.shape);
  }
  return valid;
} catch (const CorruptDataError& error) {
  throw InvalidInputError(fmt::format(
      "{}: invalid segment: {}",
      part.is_shard() ? describe_shard(part, "new").path : describe_part(part, "new").path, error.what()));
}

}  // namespace dfamin
