#include "verify/shards/transition_check.h"

#include "collective/collectives.h"
#include "shard/segment_scan.h"
#include "shardfile/shard_piece.h"

namespace dfamin {
namespace {

struct TransitionTotals {
  TransitionTotals operator+(const TransitionTotals& other) const {
    return {checksum_balance + other.checksum_balance, mention_count + other.mention_count,
            std::min(min_target, other.min_target), std::max(max_target, other.max_target)};
  }

  std::uint64_t checksum_balance = 0;  ///< The expected record checksum, less that of the pieces.
  std::uint64_t mention_count = 0;     ///< Positive if a record has the source, also as its target.
  UserId min_target = UINT64_MAX;      ///< Above `max_target` if the transition has no record.
  UserId max_target = 0;
};

void add_piece(const ShardPiece& piece, UserId source_id, std::uint32_t symbol, TransitionTotals& totals) {
  totals.checksum_balance -= checksum_piece(piece);
  if (!piece.has_matches()) totals.mention_count += std::ranges::count(piece.targets, source_id);
  const UserId* source = std::ranges::find(piece.sources, source_id);
  if (source == piece.sources.end()) return;
  ++totals.mention_count;
  for (auto [offset, end] = piece.get_run(source - piece.sources.begin()); offset < end; ++offset) {
    const std::uint16_t entry = piece.codes[offset];
    if (piece.symbols[entry] != symbol) continue;
    totals.min_target = std::min(totals.min_target, piece.targets[entry]);
    totals.max_target = std::max(totals.max_target, piece.targets[entry]);
  }
}

}  // namespace

std::optional<std::string> find_transition_fault(const RankEnvironment& environment,
                                                 const StoredShards& shards, UserId source_id,
                                                 std::uint32_t symbol, std::uint64_t batch_bytes) {
  if (symbol >= shards.shape.symbol_count) return std::nullopt;
  TransitionTotals totals{environment.communicator.get_rank() == 0 ? shards.checksum : 0};
  ShardPiece decoded;
  scan_segments(environment, shards.segments, "checking an invalid transition", batch_bytes / 4,
                [&](const Piece& piece) {
                  decode_shard_piece(piece.encoded.bytes, shards.shape.symbol_count, decoded);
                  add_piece(decoded, source_id, symbol, totals);
                });
  totals = all_reduce_value(environment.communicator, totals);
  if (totals.checksum_balance != 0)
    throw VerificationError("the stored records do not have the checksum of the shard files");
  if (totals.min_target < totals.max_target)
    return describe_conflict({source_id, symbol, totals.max_target}, totals.min_target);
  const bool is_state = totals.mention_count > 0 || source_id == shards.shape.start_id;
  if (totals.min_target > totals.max_target && is_state && !shards.shape.allows_missing_transitions)
    return describe_missing_transition(source_id, symbol, /*missing_count=*/0);
  return std::nullopt;
}

}  // namespace dfamin
