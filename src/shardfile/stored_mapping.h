// What a cluster stores about shard files, besides the rows made of them (docs/design/shard-grouping.md).
// The decoders throw CorruptDataError.
#pragma once

#include "automaton/dataset.h"
#include "shardfile/shard_file.h"

namespace dfamin {

/// The uploaded records.
struct StoredShards {
  ShardShape shape;
  Dataset segments;            ///< See shard_segments.h.
  std::uint64_t checksum = 0;  ///< The record checksum, computed from the user's files.
};

/// Relates stored rows to the records. The verifier trusts none of it.
struct StoredMapping {
  StateNumber id_count = 0;
  std::uint64_t label_count = 0;
  Dataset state_ids;    ///< The ID of each state below `id_count`.
  Dataset label_table;  ///< The rules of each label. Label 1 is at position 0.
  Dataset repetitions;  ///< Each piece has the range of the piece of rows that it describes.
};

/// The stored records have one transition or match `count` + 1 times.
struct Repetition {
  std::uint32_t row;     ///< In its piece.
  std::uint32_t symbol;  ///< kMatchSymbol for a match.
  RuleId rule_id;        ///< 0 for a transition.
  std::uint32_t count;

  auto get_key() const { return std::tuple(row, symbol, rule_id); }
};

/// Of the states or the labels of a piece.
inline constexpr std::size_t kMaxMappingPieceSize = 1 << 15;

Bytes encode_id_piece(std::span<const UserId> ids);
Buffer<UserId> decode_id_piece(const Piece& piece);
/// The digest of the IDs is the sum of this over their pieces. It has one term for each ID.
std::uint64_t digest_ids(StateNumber first_state, std::span<const UserId> ids);

/// Requires that `table` has `label_count` labels from `first_label` on.
Bytes encode_label_piece(const LabelTable& table, Label first_label, std::size_t label_count);
/// Appends the labels of `piece`, each with ascending rules, to `table`, from `first_label` on. Returns
/// their share of the digest of the label table, which has one term for each rule of each position.
std::uint64_t decode_label_piece(const Piece& piece, Label first_label, LabelTable& table);

}  // namespace dfamin
