#include "shard/shard_io.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <map>

#include "base/record_codec.h"
#include "base/trailing_bytes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

template <typename Item>
struct DatasetItem {
  std::uint64_t dataset;
  Item item;
};

/// A column whose records are not whole words is stored as it is.
bool is_encoded(std::size_t record_size) { return record_size % sizeof(std::uint32_t) == 0; }

std::uint64_t hash_piece(const Piece& piece) {
  return XXH3_64bits_withSeed(piece.encoded.bytes.data(), piece.encoded.bytes.size(), piece.first_state);
}

}  // namespace

LoadedPiece::LoadedPiece(Piece piece) : Piece(std::move(piece)), hash(hash_piece(*this)) {}

bool LoadedPiece::is_intact() const { return spilled || hash == hash_piece(*this); }

void LoadedPiece::spill_bytes(ScratchWriter& writer) {
  if (spilled) return;
  std::optional<ScratchRecord> record = writer.append_record(encoded.bytes);
  // The checksums of the record replace `hash`. A changed piece stays, for the verifier to reject.
  if (!record || !is_intact()) return;
  spilled = std::move(record);
  encoded = {};
}

PieceLists read_directories(const Shard& shard, std::span<const Dataset* const> datasets) {
  Outbox<DatasetItem<DatasetSegment>> assignments(shard.rank_count);
  for (std::size_t dataset = 0; dataset < datasets.size() && shard.rank == 0; ++dataset) {
    const Dataset& segments = *datasets[dataset];
    for (std::size_t index = 0; index < segments.size(); ++index)
      assignments[index * shard.rank_count / segments.size()].push_back({dataset, segments[index]});
  }
  assignments = exchange_records(shard.communicator, assignments).messages;
  // Each read waits for its slowest node, so all directories share one.
  Dataset assigned;
  std::multimap<decltype(SegmentRef::locator), std::uint64_t> segment_datasets;
  for (const auto& [dataset, segment] : assignments[0]) {
    if (!segment_datasets.contains(segment.segment.locator)) assigned.push_back(segment);
    segment_datasets.emplace(segment.segment.locator, dataset);
  }

  PieceLists lists(datasets.size());
  for (const PieceLocation& piece : read_piece_locations(shard.store, assigned)) {
    for (auto [entry, end] = segment_datasets.equal_range(piece.range.segment.locator); entry != end; ++entry)
      lists[entry->second].push_back(piece);
  }
  return lists;
}

PieceLists route_pieces(const Shard& shard, std::span<const std::vector<PieceLocation>> lists,
                        const PieceRouter& get_rank) {
  Outbox<DatasetItem<PieceLocation>> outbox(shard.rank_count);
  for (std::size_t dataset = 0; dataset < lists.size(); ++dataset) {
    for (const PieceLocation& piece : lists[dataset])
      outbox.at(get_rank(dataset, piece.first_state)).push_back({dataset, piece});
  }
  PieceLists pieces(lists.size());
  for (const auto& message : exchange_records(shard.communicator, outbox).messages) {
    for (const auto& [dataset, piece] : message) pieces[dataset].push_back(piece);
  }
  for (std::vector<PieceLocation>& list : pieces) std::ranges::sort(list, {}, &PieceLocation::first_state);
  return pieces;
}

void require_range_coverage(std::span<const Chunk> ranges, std::span<const PieceLocation> pieces) {
  auto piece = pieces.begin();
  for (const Chunk& range : ranges) {
    const StateId end_state = range.first_state + range.state_count;
    for (StateNumber state = range.first_state; state < end_state; state += (piece++)->row_count) {
      if (piece == pieces.end() || piece->first_state != state || piece->row_count > end_state - state) {
        throw CorruptDataError(fmt::format("dataset has no valid piece that starts at state {}", state));
      }
    }
  }
  if (piece != pieces.end()) {
    throw CorruptDataError(fmt::format("dataset has an extra piece at state {}", piece->first_state));
  }
}

PieceLists route_to_owners(const Shard& shard, std::span<const std::vector<PieceLocation>> lists) {
  PieceLists owned_lists = route_pieces(shard, lists, [&](std::size_t /*dataset*/, StateNumber state) {
    return find_piece_owner(shard, state);
  });
  for (const std::vector<PieceLocation>& pieces : owned_lists) require_chunk_coverage(shard, pieces);
  return owned_lists;
}

PieceLists locate_owned_pieces(const Shard& shard, std::span<const Dataset* const> datasets) {
  return route_to_owners(shard, read_directories(shard, datasets));
}

std::vector<PieceLocation> locate_owned_pieces(const Shard& shard, const Dataset& dataset) {
  return std::move(locate_owned_pieces(shard, std::array{&dataset})[0]);
}

std::vector<SharedBytes> read_pieces(SegmentStore& store, std::span<const PieceLocation> pieces) {
  std::vector<SegmentRange> ranges(pieces.size());
  std::ranges::transform(pieces, ranges.begin(), &PieceLocation::range);
  return store.read_ranges(ranges);
}

void collect_segments(const Shard& shard, DatasetWriter& writer, Dataset& dataset) {
  collect_segments(shard, std::array{&writer}, std::array{&dataset});
}

void collect_segments(const Shard& shard, std::span<DatasetWriter* const> writers,
                      std::span<Dataset* const> datasets) {
  ByteWriter report;
  for (DatasetWriter* writer : writers) report.write_array(writer->take_segments());
  for (const Bytes& message : shard.communicator.gather_bytes(report.take_bytes())) {
    ByteReader reader(message);
    for (Dataset* dataset : datasets)
      std::ranges::copy(reader.read_array<Dataset>(), std::back_inserter(*dataset));
    reject_trailing_bytes(reader, "report of stored segments");
  }
}

Bytes decode_column_piece(const PieceLocation& piece, ByteSpan encoded, std::size_t record_size) {
  Bytes records = is_encoded(record_size) ? decode_records(encoded) : Bytes(encoded);
  if (records.size() != piece.row_count * record_size) {
    throw CorruptDataError(fmt::format("column piece at state {} has {} bytes, expected {} records of {}",
                                       piece.first_state, records.size(), piece.row_count, record_size));
  }
  return records;
}

std::vector<Bytes> read_columns(const Shard& shard, std::span<const Dataset* const> datasets,
                                std::size_t record_size) {
  return read_located_columns(shard, locate_owned_pieces(shard, datasets), record_size);
}

std::vector<Bytes> read_located_columns(const Shard& shard, std::span<const std::vector<PieceLocation>> lists,
                                        std::size_t record_size) {
  std::vector<PieceLocation> all_pieces;
  for (const std::vector<PieceLocation>& pieces : lists)
    all_pieces.insert(all_pieces.end(), pieces.begin(), pieces.end());
  std::vector<SharedBytes> contents = read_pieces(shard.store, all_pieces);
  auto content = contents.begin();
  std::vector<Bytes> columns;
  for (const std::vector<PieceLocation>& pieces : lists) {
    Bytes& column = columns.emplace_back();
    column.reserve(shard.local_state_count * record_size);
    for (const PieceLocation& piece : pieces)
      column.append(decode_column_piece(piece, std::exchange(*content++, {}).bytes, record_size));
  }
  return columns;
}

void append_column(const Shard& shard, ByteSpan records, std::size_t record_size, DatasetWriter& writer) {
  for (const Chunk& chunk : shard.chunks) {
    const ByteSpan piece = records.subspan(chunk.first_index * record_size, chunk.state_count * record_size);
    writer.add_piece(
        chunk.first_state, chunk.state_count,
        is_encoded(record_size)
            ? encode_records(piece, narrow_cast(record_size / sizeof(std::uint32_t)), RecordCoding::kStable)
            : piece);
  }
  writer.flush_segment();
}

Dataset write_column_bytes(const Shard& shard, ByteSpan records, std::size_t record_size,
                           Retention retention) {
  DatasetWriter writer(shard.store, retention);
  append_column(shard, records, record_size, writer);
  Dataset dataset;
  collect_segments(shard, writer, dataset);
  return dataset;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
