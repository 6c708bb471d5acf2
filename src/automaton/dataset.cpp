#include "automaton/dataset.h"

#include <fmt/core.h>

#include <algorithm>

#include "automaton/stored_numbers.h"
#include "base/format_version.h"

namespace dfamin {
namespace {

/// Clients parse segments too. So a new encoding of pieces gets a new PieceForm, and not a new version.
constexpr FormatVersion kSegmentFormat{"segment", 3, 2};
/// A segment whose states fit 32 bits has this version.
constexpr std::uint32_t kId32Version = 2;
constexpr std::size_t kFullSegmentBytes = 4 << 20;
constexpr std::size_t kReadBatchBytes = 16 << 20;

/// A segment is a DirectoryHeader, then the `first_state`, the `row_count` and the 32-bit size of each piece,
/// and then the pieces without gaps.
struct DirectoryHeader {
  std::uint32_t version;
  std::uint32_t piece_count;
};

std::uint64_t get_directory_size(std::uint32_t piece_count, IdWidth width) {
  return sizeof(DirectoryHeader) + piece_count * (2 * get_id_bytes(width) + sizeof(std::uint32_t));
}

std::uint64_t get_directory_size(const DatasetSegment& extent) {
  return get_directory_size(extent.piece_count, get_id_width(extent.end_state));
}

/// Requires ascending `pieces`, of whose ranges only the size counts.
Bytes encode_directory(std::span<const PieceLocation> pieces) {
  const IdWidth width =
      get_id_width(pieces.empty() ? 0 : pieces.back().first_state + pieces.back().row_count);
  ByteWriter writer;
  writer.write_value(DirectoryHeader{width == IdWidth::k32 ? kId32Version : kSegmentFormat.current,
                                     static_cast<std::uint32_t>(pieces.size())});
  for (const PieceLocation& piece : pieces) {
    write_number(writer, piece.first_state, width);
    write_number(writer, piece.row_count, width);
    writer.write_value(static_cast<std::uint32_t>(piece.range.size));
  }
  return writer.take_bytes();
}

/// Appends to `pieces` those of `segment`, which starts with the bytes `prefix`.
void parse_directory(ByteSpan prefix, const SegmentRef& segment, std::vector<PieceLocation>& pieces) {
  ByteReader reader(prefix);
  const auto header = reader.read_value<DirectoryHeader>();
  const IdWidth width =
      kSegmentFormat.require_readable(header.version) == kId32Version ? IdWidth::k32 : IdWidth::k64;
  const StateNumber max_end_state = get_max_state_count(width);
  std::uint64_t offset = get_directory_size(header.piece_count, width);
  std::uint64_t end_state = 0;
  for (std::uint32_t index = 0; index < header.piece_count; ++index) {
    const StateNumber first_state = read_number(reader, width);
    const StateNumber row_count = read_number(reader, width);
    const auto size = reader.read_value<std::uint32_t>();
    if (first_state < end_state || row_count == 0 || first_state > max_end_state ||
        row_count > max_end_state - first_state) {
      throw CorruptDataError(
          fmt::format("segment has an invalid piece of {} rows at state {}", row_count, first_state));
    }
    end_state = first_state + row_count;
    pieces.push_back({first_state, row_count, {segment, offset, size}});
    offset += size;
  }
  // Readers derive the size of the directory from DatasetSegment::end_state.
  if (width != get_id_width(end_state))
    throw CorruptDataError(
        fmt::format("segment has version {}, but ends at state {}", header.version, end_state));
  if (offset != segment.size) {
    throw CorruptDataError(
        fmt::format("segment has {} bytes, but its directory describes {}", segment.size, offset));
  }
}

}  // namespace

std::vector<PieceLocation> read_piece_locations(SegmentStore& store,
                                                std::span<const DatasetSegment> segments) {
  std::vector<SegmentRange> ranges;
  for (const DatasetSegment& segment : segments) {
    ranges.push_back({segment.segment, 0, get_directory_size(segment)});
  }
  const std::vector<SharedBytes> directories = store.read_ranges(ranges);
  std::vector<PieceLocation> pieces;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    parse_directory(directories[index].bytes, segments[index].segment, pieces);
  }
  std::ranges::sort(pieces, {}, &PieceLocation::first_state);
  return pieces;
}

void visit_pieces(SegmentStore& store, std::span<const DatasetSegment> segments,
                  const std::function<void(const Piece&)>& visit) {
  const std::vector<PieceLocation> pieces = read_piece_locations(store, segments);
  for (auto piece = pieces.begin(); piece != pieces.end();) {
    std::vector<SegmentRange> ranges;
    std::size_t batch_bytes = 0;
    for (auto next = piece; next != pieces.end() && batch_bytes < kReadBatchBytes; ++next) {
      batch_bytes += ranges.emplace_back(next->range).size;
    }
    for (SharedBytes& encoded : store.read_ranges(ranges)) {
      visit({piece->first_state, piece->row_count, std::move(encoded)});
      ++piece;
    }
  }
}

std::vector<Piece> parse_segment(const SharedBytes& segment) {
  std::vector<PieceLocation> locations;
  parse_directory(segment.bytes, {.size = segment.bytes.size()}, locations);
  std::vector<Piece> pieces;
  pieces.reserve(locations.size());
  for (const auto& [first_state, row_count, range] : locations) {
    pieces.push_back(
        {first_state, row_count, {segment.owner, segment.bytes.subspan(range.offset, range.size)}});
  }
  return pieces;
}

void SegmentBuilder::add_piece(StateNumber first_state, StateNumber row_count, ByteSpan encoded) {
  assert(row_count > 0 && first_state >= extent_.end_state);
  if (extent_.piece_count++ == 0) extent_.first_state = first_state;
  extent_.end_state = first_state + row_count;
  pieces_.push_back({first_state, row_count, {.size = encoded.size()}});
  payload_.append(encoded);
}

bool SegmentBuilder::is_full(std::size_t next_piece_bytes) const {
  const std::size_t next_size =
      get_directory_size(extent_.piece_count + 1, IdWidth::k64) + payload_.size() + next_piece_bytes;
  return get_directory_size(extent_) + payload_.size() >= kFullSegmentBytes ||
         (extent_.piece_count > 0 && next_size > kMaxSegmentBytes);
}

Bytes SegmentBuilder::take_segment() {
  Bytes segment = encode_directory(pieces_);
  segment.reserve(segment.size() + payload_.size());
  segment.append(payload_);
  pieces_.clear();
  payload_.clear();
  extent_ = {};
  return segment;
}

Bytes encode_piece_segment(StateRange range, const PieceWriter& write_piece) {
  PieceLocation piece{range.first_state, range.row_count};
  ByteWriter writer;
  writer.write_bytes(encode_directory({&piece, 1}));
  write_piece(writer);
  Bytes segment = writer.take_bytes();
  piece.range.size = segment.size() - get_directory_size(1, get_id_width(range.get_end_state()));
  std::ranges::copy(encode_directory({&piece, 1}), segment.begin());
  return segment;
}

void DatasetWriter::add_piece(StateNumber first_state, StateNumber row_count, ByteSpan encoded) {
  if (first_state < builder_.get_extent().end_state || builder_.is_full(encoded.size())) flush_segment();
  builder_.add_piece(first_state, row_count, encoded);
  if (builder_.is_full()) flush_segment();
}

void DatasetWriter::add_piece(StateRange range, const PieceWriter& write_piece) {
  if (store_.is_remote()) {
    ByteWriter piece;
    write_piece(piece);
    return add_piece(range.first_state, range.row_count, piece.take_bytes());
  }
  writes_.push_back(store_.put_segment(encode_piece_segment(range, write_piece), retention_));
  segments_.push_back({{}, range.first_state, range.get_end_state(), /*piece_count=*/1});
}

void DatasetWriter::flush_segment() {
  const DatasetSegment extent = builder_.get_extent();
  if (extent.piece_count == 0) return;
  writes_.push_back(store_.put_segment(builder_.take_segment(), retention_));
  segments_.push_back(extent);
}

Dataset DatasetWriter::take_segments() {
  flush_segment();
  for (std::size_t index = 0; index < writes_.size(); ++index)
    segments_[index].segment = writes_[index].get();
  writes_.clear();
  return std::exchange(segments_, {});
}

}  // namespace dfamin
