// How a cluster stores and exchanges the records of shard files (docs/design/shard-grouping.md).
#pragma once

#include <array>

#include "shardfile/shard_file.h"

namespace dfamin {

/// A match is stored as a transition on this symbol, with its rule as the target.
inline constexpr std::uint32_t kMatchSymbol = kMaxSymbolCount;

inline constexpr std::size_t kMaxPieceRecordCount = 1 << 19;
inline constexpr std::size_t kMaxPieceEntryCount = UINT16_MAX;

/// The first bytes of an encoded piece.
struct ShardPieceHeader {
  /// A target counts once for each entry, so that one with a large share of the records has little weight.
  std::uint64_t get_weight() const {
    return std::uint64_t{record_count} + (has_matches != 0 ? 0 : entry_count);
  }

  std::uint16_t version = 1;
  std::uint16_t has_matches = 0;  ///< A piece has either matches or transitions.
  std::uint32_t record_count = 0;
  std::uint32_t source_count = 0;
  std::uint32_t entry_count = 0;
  UserId first_source = 0;
  UserId last_source = 0;
  /// Sources and targets that each stand for an equal share of the weight. It only balances the ranks.
  std::array<UserId, 8> sample{};
};

/// Records that are grouped by source. Each is a source and an *entry*, which is a symbol and a target.
struct ShardPiece {
  /// Returns the offsets in `codes` of the records of `sources[index]`.
  std::pair<std::uint32_t, std::uint32_t> get_run(std::size_t index) const {
    return {index == 0 ? 0 : run_ends[index - 1], run_ends[index]};
  }
  bool has_matches() const { return !symbols.empty() && symbols[0] == kMatchSymbol; }

  Buffer<UserId> sources;          ///< Distinct and ascending.
  Buffer<std::uint32_t> run_ends;  ///< One for each source.
  Buffer<std::uint16_t> codes;     ///< The index of the entry of each record.
  // The entries, in order of first use. Each is used.
  Buffer<std::uint16_t> symbols;
  Buffer<UserId> targets;
};

Bytes encode_shard_piece(const ShardPiece& piece);

// These throw CorruptDataError or UnsupportedVersionError.
ShardPieceHeader read_piece_header(ByteSpan encoded);
/// Overwrites `piece`, and checks all of its invariants and the range of the symbols.
void decode_shard_piece(ByteSpan encoded, std::uint32_t symbol_count, ShardPiece& piece);
/// The same, but sets only `sources`, `symbols` and `targets`.
void decode_piece_ids(ByteSpan encoded, std::uint32_t symbol_count, ShardPiece& piece);

/// Overwrites `slice` with the records of the sources [`first_index`, `end_index`) of `piece`.
void slice_piece(const ShardPiece& piece, std::size_t first_index, std::size_t end_index, ShardPiece& slice);

/// The *record checksum* is the sum of these terms. An uploader computes it before any coding.
std::uint64_t checksum_records(std::span<const TransitionRecord> records);
std::uint64_t checksum_piece(const ShardPiece& piece);

}  // namespace dfamin
