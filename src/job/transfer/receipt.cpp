#include "job/transfer/receipt.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

#include "automaton/stored_numbers.h"

namespace dfamin {
namespace {

constexpr std::uint64_t kTokenVersion = 3;

// A token is a StoredSegment, with the state numbers of the job's shape, and its hash_token.

Bytes encode_segment(const StoredSegment& segment, const Shape& shape) {
  static_assert(Serializable<StoredSegment> && offsetof(StoredSegment, extent) == 0);
  ByteWriter writer;
  write_segments(writer, {&segment.extent, 1}, get_id_width(shape.state_count));
  writer.write_bytes(std::as_bytes(std::span(&segment, 1)).subspan(sizeof segment.extent));
  return writer.take_bytes();
}

std::uint64_t hash_token(ByteSpan segment, JobId job_id, const Shape& shape) {
  ByteWriter writer;
  writer.write_bytes(segment);
  writer.write_value(job_id);
  write_shape(writer, shape, get_id_width(shape.state_count));
  const Bytes bytes = writer.take_bytes();
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), kTokenVersion);
}

StoredSegment decode_receipt(const SegmentReceipt& receipt, JobId job_id, const Shape& shape) {
  if (const std::optional segment = find_stored_segment(receipt, job_id, shape)) return *segment;
  throw InvalidInputError(
      fmt::format("state {}: receipt was not issued for this job and header", receipt.first_state));
}

}  // namespace

SegmentReceipt issue_receipt(const StoredSegment& segment, JobId job_id, const Shape& shape) {
  Bytes token = encode_segment(segment, shape);
  const std::uint64_t hash = hash_token(token, job_id, shape);
  token.append(std::as_bytes(std::span(&hash, 1)));
  return {segment.extent.first_state, segment.extent.end_state, segment.digest, segment.hash,
          absl::WebSafeBase64Escape(std::string(view_as_text(token)))};
}

std::optional<StoredSegment> find_stored_segment(const SegmentReceipt& receipt, JobId job_id,
                                                 const Shape& shape) {
  std::string bytes;
  if (!absl::WebSafeBase64Unescape(receipt.token, &bytes) || bytes.size() < sizeof(std::uint64_t))
    return std::nullopt;
  const std::size_t segment_size = bytes.size() - sizeof(std::uint64_t);
  const ByteSpan token = view_as_bytes(bytes);
  if (ByteReader(token.subspan(segment_size)).read_value<std::uint64_t>() !=
      hash_token(token.first(segment_size), job_id, shape))
    return std::nullopt;
  ByteReader reader(token.first(segment_size));
  StoredSegment segment{read_segment(reader, get_id_width(shape.state_count))};
  std::ranges::copy(reader.get_remaining(),
                    std::as_writable_bytes(std::span(&segment, 1)).begin() + sizeof segment.extent);
  return segment;
}

PartRecord assemble_part(const FinishedPart& part, JobId job_id) {
  PartRecord stored{
      .range = part.range, .is_hashed = true, .members = part.members, .max_unchecked_label = 0};
  RowHash state_hash;
  RowHash position_hash;
  for (const SegmentReceipt& receipt : part.receipts) {
    const StoredSegment segment = decode_receipt(receipt, job_id, part.range.shape);
    stored.segments.push_back(segment.extent);
    stored.patch_count += segment.patch_count;
    stored.run_count += segment.run_count;
    stored.extra_patch_count += segment.extra_patch_count;
    stored.max_unchecked_label = std::max(stored.max_unchecked_label, static_cast<Label>(segment.max_label));
    stored.checksum += segment.checksum;
    stored.digest += segment.digest;
    stored.hash += segment.hash;
    state_hash += segment.state_hash;
    position_hash += segment.position_hash;
  }
  std::ranges::sort(stored.segments, {}, &DatasetSegment::first_state);

  // No node sees the bytes of a shard file. Its record checksum shows whether the last segments are missing.
  if (part.range.is_shard()) {
    stored.digest = part.digest_share;
    stored.hash = part.hash;
    stored.ids = part.ids;
  }
  StateNumber covered_end = part.range.is_shard() ? 0 : part.range.first_state;
  const auto require_adjacent = [&](StateNumber state) {
    if (state != covered_end) {
      throw InvalidInputError(
          fmt::format("state {}: the part's segments have a gap or overlap", std::min(state, covered_end)));
    }
  };
  for (const DatasetSegment& segment : stored.segments) {
    require_adjacent(segment.first_state);
    covered_end = segment.end_state;
  }
  if (!part.range.is_shard()) require_adjacent(part.range.get_end_state());
  if (stored.segments.empty()) require_adjacent(covered_end + 1);
  if (state_hash != position_hash) {
    throw InvalidInputError(fmt::format("part at state {}: its segments repeat a state and lack another",
                                        part.range.first_state));
  }
  if (stored.checksum != part.checksum || stored.hash != part.hash) {
    throw InvalidInputError(fmt::format("part at state {}: the stored rows have another checksum or hash",
                                        part.range.first_state));
  }
  return stored;
}

}  // namespace dfamin
