// After its header, a piece has these columns: the gaps between the sources, the symbols, each target XOR the
// previous one, the lengths of the runs, and the codes. The first use of an entry has the code 0, and any
// later one its index plus 1. With long runs, the codes are one frame instead of two byte planes.
#include "shardfile/shard_piece.h"

#include <fmt/core.h>

#include <numeric>

#include "base/format_version.h"
#include "base/hash.h"
#include "base/trailing_bytes.h"
#include "shardfile/byte_planes.h"

namespace dfamin {
namespace {

constexpr FormatVersion kPieceFormat{"shard piece", 1};

void require(bool condition, std::string_view reason) {
  if (!condition) throw CorruptDataError(fmt::format("piece of shard records {}", reason));
}

/// Returns a reader of the columns that follow.
ByteReader decode_ids(ByteSpan encoded, const ShardPieceHeader& header, std::uint32_t symbol_count,
                      ShardPiece& piece) {
  ByteReader reader(encoded.subspan(sizeof header));
  read_planes(reader, header.source_count, piece.sources);
  UserId source = header.first_source;
  bool is_ascending = true;
  for (std::size_t index = 0; index < piece.sources.size(); ++index) {
    const UserId previous = std::exchange(source, source + piece.sources[index]);
    is_ascending &= index == 0 ? source == previous : source > previous;
    piece.sources[index] = source;
  }
  require(is_ascending && source == header.last_source, "has sources that do not ascend");

  read_planes(reader, header.entry_count, piece.symbols);
  read_planes(reader, header.entry_count, piece.targets);
  bool is_in_range = true;
  UserId target = 0;
  for (std::size_t entry = 0; entry < header.entry_count; ++entry) {
    piece.targets[entry] = target ^= piece.targets[entry];
    is_in_range &= header.has_matches != 0 ? piece.symbols[entry] == kMatchSymbol && target <= UINT32_MAX
                                           : piece.symbols[entry] < symbol_count;
  }
  require(is_in_range, "has a symbol or a rule out of range");
  return reader;
}

/// Similar rows then repeat sequences of codes, which zstd finds once instead of in each plane.
bool has_long_runs(const ShardPieceHeader& header) { return header.record_count > 4 * header.source_count; }

/// Takes one pseudo-random position from each stratum of the weight.
void draw_sample(const ShardPiece& piece, ShardPieceHeader& header) {
  const std::uint64_t weight = header.get_weight();
  for (std::size_t stratum = 0; stratum < header.sample.size(); ++stratum) {
    const std::uint64_t jitter =
        mix_bits(header.first_source + mix_bits(header.last_source + stratum)) % weight;
    const std::uint64_t position = (stratum * weight + jitter) / header.sample.size();
    header.sample[stratum] = position < header.record_count
                                 ? piece.sources[position * header.source_count / header.record_count]
                                 : piece.targets[position - header.record_count];
  }
}

std::uint64_t hash_source(UserId source) { return mix_bits(source) | 1; }
std::uint64_t hash_entry(std::uint64_t symbol, UserId target) {
  return mix_bits(target + symbol * 0xD6E8FEB86659FD93);
}

}  // namespace

Bytes encode_shard_piece(const ShardPiece& piece) {
  const bool is_empty = piece.sources.empty();
  ByteWriter writer;
  ShardPieceHeader header{.version = kPieceFormat.current,
                          .has_matches = piece.has_matches(),
                          .record_count = static_cast<std::uint32_t>(piece.codes.size()),
                          .source_count = static_cast<std::uint32_t>(piece.sources.size()),
                          .entry_count = static_cast<std::uint32_t>(piece.symbols.size()),
                          .first_source = is_empty ? 0 : piece.sources[0],
                          .last_source = is_empty ? 0 : piece.sources.back()};
  if (!is_empty && !piece.codes.empty()) draw_sample(piece, header);
  writer.write_value(header);
  Buffer<UserId> ids(piece.sources.size());
  std::adjacent_difference(piece.sources.begin(), piece.sources.end(), ids.begin());
  if (!is_empty) ids[0] = 0;
  write_planes(writer, ids);
  write_planes(writer, piece.symbols);
  ids.resize(piece.targets.size());
  std::adjacent_difference(piece.targets.begin(), piece.targets.end(), ids.begin(), std::bit_xor());
  write_planes(writer, ids);
  Buffer<std::uint32_t> run_lengths(piece.run_ends.size());
  std::adjacent_difference(piece.run_ends.begin(), piece.run_ends.end(), run_lengths.begin());
  write_planes(writer, run_lengths);

  Buffer<std::uint16_t> codes(piece.codes.size());
  unsigned used_count = 0;
  std::ranges::transform(piece.codes, codes.begin(), [&](unsigned code) {
    const bool is_first_use = code == used_count;
    used_count += is_first_use ? 1 : 0;
    return static_cast<std::uint16_t>(is_first_use ? 0 : code + 1);
  });
  if (has_long_runs(header)) {
    write_frame(writer, std::as_bytes(std::span(codes)), /*level=*/3);
  } else {
    write_planes(writer, codes);
  }
  return writer.take_bytes();
}

ShardPieceHeader read_piece_header(ByteSpan encoded) {
  const auto header = ByteReader(encoded).read_value<ShardPieceHeader>();
  kPieceFormat.require_readable(header.version);
  require(header.record_count <= kMaxPieceRecordCount && header.source_count <= header.record_count &&
              header.entry_count <= std::min<std::size_t>(header.record_count, kMaxPieceEntryCount) &&
              header.has_matches <= 1,
          "has invalid counts");
  return header;
}

void decode_piece_ids(ByteSpan encoded, std::uint32_t symbol_count, ShardPiece& piece) {
  decode_ids(encoded, read_piece_header(encoded), symbol_count, piece);
}

void decode_shard_piece(ByteSpan encoded, std::uint32_t symbol_count, ShardPiece& piece) {
  const ShardPieceHeader header = read_piece_header(encoded);
  ByteReader reader = decode_ids(encoded, header, symbol_count, piece);
  read_planes(reader, header.source_count, piece.run_ends);
  std::uint64_t end = 0;
  bool has_empty_run = false;
  for (std::uint32_t& length : piece.run_ends) {
    has_empty_run |= length == 0;
    length = static_cast<std::uint32_t>(end += length);
  }
  require(!has_empty_run && end == header.record_count, "has invalid runs");

  if (has_long_runs(header)) {
    piece.codes =
        read_frame(reader, header.record_count * sizeof(std::uint16_t)).reinterpret_as<std::uint16_t>();
  } else {
    read_planes(reader, header.record_count, piece.codes);
  }
  unsigned used_count = 0;
  bool is_in_range = true;
  for (std::uint16_t& code : piece.codes) {
    const unsigned stored = code;
    is_in_range &= stored <= used_count;
    code = static_cast<std::uint16_t>(stored == 0 ? used_count : stored - 1);
    used_count += stored == 0 ? 1 : 0;
  }
  require(is_in_range && used_count == header.entry_count, "has a code out of range");
  reject_trailing_bytes(reader, "piece of shard records");
}

void slice_piece(const ShardPiece& piece, std::size_t first_index, std::size_t end_index, ShardPiece& slice) {
  constexpr std::uint16_t kUnused = UINT16_MAX;
  thread_local Buffer<std::uint16_t> new_codes(kMaxPieceEntryCount, kUnused);
  const std::uint32_t first_offset = piece.get_run(first_index).first;
  const auto codes = std::span(piece.codes).first(piece.run_ends[end_index - 1]).subspan(first_offset);
  // No allocation may fail while `new_codes` has entries.
  slice.sources = Buffer<UserId>(std::span(piece.sources).first(end_index).subspan(first_index));
  slice.run_ends.resize(slice.sources.size());
  slice.codes.resize(codes.size());
  slice.symbols.resize(std::min(codes.size(), piece.symbols.size()));
  slice.targets.resize(slice.symbols.size());
  for (std::size_t index = first_index; index < end_index; ++index)
    slice.run_ends[index - first_index] = piece.run_ends[index] - first_offset;
  std::uint16_t entry_count = 0;
  std::ranges::transform(codes, slice.codes.begin(), [&, table = new_codes.data()](std::uint16_t code) {
    if (table[code] != kUnused) return table[code];
    slice.symbols[entry_count] = piece.symbols[code];
    slice.targets[entry_count] = piece.targets[code];
    return table[code] = entry_count++;
  });
  for (const std::uint16_t code : codes) new_codes[code] = kUnused;
  slice.symbols.resize(entry_count);
  slice.targets.resize(entry_count);
}

std::uint64_t checksum_records(std::span<const TransitionRecord> records) {
  std::uint64_t sum = 0;
  for (const TransitionRecord& record : records)
    sum += hash_source(record.source_id) * hash_entry(record.symbol, record.target_id);
  return sum;
}

std::uint64_t checksum_piece(const ShardPiece& piece) {
  Buffer<std::uint64_t> entry_hashes(piece.symbols.size());
  std::ranges::transform(piece.symbols, piece.targets, entry_hashes.begin(), hash_entry);
  std::uint64_t sum = 0;
  for (std::size_t index = 0, offset = 0; index < piece.sources.size(); ++index) {
    std::uint64_t run_sum = 0;
    for (; offset < piece.run_ends[index]; ++offset) run_sum += entry_hashes[piece.codes[offset]];
    sum += hash_source(piece.sources[index]) * run_sum;
  }
  return sum;
}

}  // namespace dfamin
