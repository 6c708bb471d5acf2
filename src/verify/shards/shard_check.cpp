#include "verify/shards/shard_check.h"

#include "base/record_codec.h"
#include "shard/segment_scan.h"
#include "verify/failure_propagation.h"
#include "verify/shards/row_records.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

constexpr std::uint64_t kMaxBatchBytes = 192 << 20;
constexpr std::size_t kReadBatchPieceCount = 8;

enum DatasetIndex : std::uint8_t { kRows, kRepetitions, kStateIds, kLabelTable };

void check_shape(const Shard& shard, const ShardCheckTask& task) {
  const Shape& shape = task.rows.automaton.shape;
  const StateNumber id_count = task.mapping.id_count;
  const bool has_dead_state =
      shape.state_count == id_count + 1 && task.shards.shape.allows_missing_transitions;
  if (shape != Shape(shard.shape) || shape.symbol_count != task.shards.shape.symbol_count ||
      (shape.state_count != id_count && !has_dead_state) || shape.start_state >= id_count)
    fail_check("the grouped rows have a wrong shape");
}

/// Collective. Returns the hash of all stored records.
RecordHash hash_stored_records(const Shard& shard, const ShardCheckTask& task, RecordHasher& hasher) {
  RowTotals totals;
  ShardPiece decoded;
  scan_segments(shard, task.shards.segments, "checking records", task.batch_bytes / 4,
                [&](const Piece& piece) {
                  decode_shard_piece(piece.encoded.bytes, shard.shape.symbol_count, decoded);
                  totals.hash += hasher.hash_piece(decoded);
                  totals.checksum += checksum_piece(decoded);
                });
  totals = all_reduce_value(shard.communicator, totals);
  if (totals.checksum != task.shards.checksum) {
    fail_check("the stored records have checksum {:016x}, expected {:016x}", totals.checksum,
               task.shards.checksum);
  }
  return totals.hash;
}

/// A piece that has the position of no piece of rows is ignored, which can only fail the check.
Buffer<Repetition> read_repetitions(const Shard& shard, std::span<const PieceLocation> pieces,
                                    const PieceLocation& rows) {
  const auto piece = std::ranges::lower_bound(pieces, rows.first_state, {}, &PieceLocation::first_state);
  if (piece == pieces.end() || piece->first_state != rows.first_state) return {};
  return decode_records(read_pieces(shard.store, {piece, 1})[0].bytes).reinterpret_as<Repetition>();
}

/// Collective.
RowTotals hash_rows(const Shard& shard, const ShardCheckTask& task, std::span<const PieceLocation> pieces,
                    std::span<const PieceLocation> repetitions, RowRecordHasher& hasher) {
  std::vector<SharedBytes> encoded;
  std::size_t index = 0;
  for (std::size_t first_index = 0;; first_index = index) {
    shard.report_step({"checking grouped rows", index, pieces.size()});
    for (; index < pieces.size() && hasher.get_batch_bytes() <= std::min(task.batch_bytes, kMaxBatchBytes);
         ++index) {
      if (index % kReadBatchPieceCount == 0)
        encoded = read_pieces(shard.store,
                              pieces.subspan(index, std::min(kReadBatchPieceCount, pieces.size() - index)));
      const PieceLocation& piece = pieces[index];
      hasher.add_piece({piece.first_state, piece.row_count, encoded[index % kReadBatchPieceCount]},
                       read_repetitions(shard, repetitions, piece));
    }
    if (hasher.hash_batch(index - first_index) == 0)
      return all_reduce_value(shard.communicator, hasher.get_totals());
  }
}

void check_start(const Shard& shard, const ShardCheckTask& task, IdTable& ids) {
  const SortedTable::Request request{shard.shape.start_state, kIsMentioned};
  std::uint64_t counter = 0;
  for (const UserId id : ids.fetch_ids({&request, shard.rank == 0 ? 1U : 0U}, counter)) {
    if (id != task.shards.shape.start_id) fail_check("the start state has the ID {}", format_user_id(id));
  }
}

TableDigests run_checks(const Shard& shard, const ShardCheckTask& task) {
  check_shape(shard, task);
  const StoredMapping& mapping = task.mapping;
  RecordHasher hasher(shard.communicator);
  const RecordHash record_hash = hash_stored_records(shard, task, hasher);

  const auto get_rank = [&](std::size_t dataset, StateNumber position) {
    if (dataset == kLabelTable) return static_cast<Rank>(mix_bits(position) % shard.rank_count);
    return shard.placement.locate_state(std::min<StateNumber>(position, shard.shape.state_count - 1)).rank;
  };
  const auto pieces = distribute_pieces(
      shard,
      std::array{&task.rows.automaton.rows, &mapping.repetitions, &mapping.state_ids, &mapping.label_table},
      get_rank);
  IdTable ids(shard, pieces[kStateIds], mapping.id_count);
  RuleSetTable sets(shard, pieces[kLabelTable], mapping.label_count, hasher);
  check_start(shard, task, ids);
  RowRecordHasher row_hasher(shard, mapping, hasher, ids, sets);
  const RowTotals rows = hash_rows(shard, task, pieces[kRows], pieces[kRepetitions], row_hasher);

  ids.check_uses();
  sets.check_uses();
  const std::uint64_t dead_state_count = shard.shape.state_count - mapping.id_count;
  if (rows.dead_row_count != dead_state_count || (rows.incomplete_row_count > 0) != (dead_state_count > 0))
    fail_check("the dead state is missing, repeated or not needed");
  if (rows.checksum != task.rows.checksum)
    fail_check("the grouped rows have checksum {:016x}, expected {:016x}", rows.checksum, task.rows.checksum);
  if (rows.hash != record_hash)
    fail_check("the grouped rows stand for other records than those of the shards");
  return all_reduce_value(shard.communicator, TableDigests{ids.get_digest(), sets.get_digest()});
}

}  // namespace
}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify

template <>
dfamin::TableDigests dfamin::verify_shard_rows<dfamin::kIdWidth>(const RankEnvironment& environment,
                                                                 const ShardCheckTask& task) {
  TableDigests digests;
  verify::run_with_failure_propagation(
      Shard(environment), [&](const Shard& shard) { digests = verify::run_checks(shard, task); });
  return digests;
}
