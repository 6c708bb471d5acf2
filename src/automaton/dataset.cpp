#include "automaton/dataset.h"

#include <fmt/core.h>

#include <algorithm>

#include "automaton/row_codec.h"
#include "base/format_version.h"

namespace dfamin {
namespace {

/// Clients parse segments too. So a new encoding of pieces gets a new PieceForm, and not a new version.
constexpr FormatVersion kSegmentFormat{"segment", 2};
constexpr std::size_t kFullSegmentBytes = 4 << 20;
constexpr std::size_t kReadBatchBytes = 16 << 20;

/// A segment is a DirectoryHeader, a DirectoryEntry per piece, and the pieces without gaps.
struct DirectoryHeader {
  std::uint32_t version;
  std::uint32_t piece_count;
};

struct DirectoryEntry {
  StateId first_state;
  StateId row_count;
  std::uint32_t size;
};

std::uint64_t get_directory_size(std::uint32_t piece_count) {
  return sizeof(DirectoryHeader) + piece_count * sizeof(DirectoryEntry);
}

/// Appends to `pieces` those of `segment`, which starts with the bytes `prefix`.
void parse_directory(ByteSpan prefix, const SegmentRef& segment, std::vector<PieceLocation>& pieces) {
  ByteReader reader(prefix);
  const auto header = reader.read_value<DirectoryHeader>();
  kSegmentFormat.require_readable(header.version);
  std::uint64_t offset = get_directory_size(header.piece_count);
  std::uint64_t end_state = 0;
  for (std::uint32_t index = 0; index < header.piece_count; ++index) {
    const auto entry = reader.read_value<DirectoryEntry>();
    const bool is_ascending = entry.first_state >= end_state;
    end_state = std::uint64_t{entry.first_state} + entry.row_count;
    if (!is_ascending || entry.row_count == 0 || end_state > kMaxStateCount) {
      throw CorruptDataError(fmt::format("segment has an invalid piece of {} rows at state {}",
                                         entry.row_count, entry.first_state));
    }
    pieces.push_back({entry.first_state, entry.row_count, {segment, offset, entry.size}});
    offset += entry.size;
  }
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
    ranges.push_back({segment.segment, 0, get_directory_size(segment.piece_count)});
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

void SegmentBuilder::add_piece(StateId first_state, StateId row_count, ByteSpan encoded) {
  assert(row_count > 0 && first_state >= extent_.end_state);
  if (extent_.piece_count++ == 0) extent_.first_state = first_state;
  extent_.end_state = first_state + row_count;
  directory_.write_value(DirectoryEntry{first_state, row_count, static_cast<std::uint32_t>(encoded.size())});
  payload_.append(encoded);
}

bool SegmentBuilder::is_full() const {
  return get_directory_size(extent_.piece_count) + payload_.size() >= kFullSegmentBytes;
}

Bytes SegmentBuilder::take_segment() {
  const DirectoryHeader header{kSegmentFormat.current, extent_.piece_count};
  Bytes segment;
  segment.reserve(get_directory_size(header.piece_count) + payload_.size());
  segment.append(std::as_bytes(std::span(&header, 1)));
  segment.append(directory_.take_bytes());
  segment.append(payload_);
  payload_.clear();
  extent_ = {};
  return segment;
}

Bytes encode_row_segment(StateId first_state, const PackedRows& rows, bool compress) {
  ByteWriter writer;
  writer.write_value(DirectoryHeader{kSegmentFormat.current, 1});
  writer.write_value(DirectoryEntry{});
  encode_rows(rows, compress, writer);
  Bytes segment = writer.take_bytes();
  const DirectoryEntry entry{first_state, static_cast<StateId>(rows.get_row_count()),
                             static_cast<std::uint32_t>(segment.size() - get_directory_size(1))};
  std::memcpy(&segment[sizeof(DirectoryHeader)], &entry, sizeof entry);
  return segment;
}

void DatasetWriter::add_piece(StateId first_state, StateId row_count, ByteSpan encoded) {
  if (first_state < builder_.get_extent().end_state) flush_segment();
  builder_.add_piece(first_state, row_count, encoded);
  if (builder_.is_full()) flush_segment();
}

void DatasetWriter::add_rows(StateId first_state, const PackedRows& rows, bool compress) {
  const StateId row_count = rows.get_row_count();
  if (store_.is_remote()) return add_piece(first_state, row_count, encode_rows(rows, compress));
  writes_.push_back(store_.put_segment(encode_row_segment(first_state, rows, compress), retention_));
  segments_.push_back({{}, first_state, first_state + row_count, /*piece_count=*/1});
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
