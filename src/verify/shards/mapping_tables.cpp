#include "verify/shards/mapping_tables.h"

#include "shardfile/stored_mapping.h"
#include "verify/failure_propagation.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

void visit_table_pieces(const Shard& shard, std::span<const PieceLocation> pieces, const auto& visit) {
  for (auto piece = pieces.begin(); SharedBytes & encoded : read_pieces(shard.store, pieces)) {
    visit(Piece{piece->first_state, piece->row_count, std::move(encoded)});
    ++piece;
  }
}

Buffer<UserId> read_ids(const Shard& shard, std::span<const PieceLocation> pieces, std::uint64_t& digest) {
  Buffer<UserId> ids;
  visit_table_pieces(shard, pieces, [&](const Piece& piece) {
    ids.append(decode_id_piece(piece));
    digest += digest_ids(piece.first_state, std::span(ids).last(piece.row_count));
  });
  return ids;
}

LabelTable read_sets(const Shard& shard, std::span<const PieceLocation> pieces, std::uint64_t& digest) {
  LabelTable sets;
  visit_table_pieces(shard, pieces, [&](const Piece& piece) {
    digest += decode_label_piece(piece, narrow_cast(sets.get_labels().size() + 1), sets);
  });
  return sets;
}

}  // namespace

IdTable::IdTable(const Shard& shard, std::span<const PieceLocation> pieces, std::uint64_t id_count)
    : ids_(read_ids(shard, pieces, digest_)),
      uses_(ids_.size(), 0),
      table_(
          shard, pieces, id_count,
          [&](std::size_t index, Buffer<std::uint64_t>& key) { key.assign(1, ids_[index]); }, "IDs") {}

Buffer<UserId> IdTable::fetch_ids(std::span<const SortedTable::Request> requests, std::uint64_t& counter) {
  const auto answer = [&](std::size_t index, std::uint64_t use) {
    if ((uses_[index] & use & kHasRow) != 0) fail_check("state {} has two rows", format_user_id(ids_[index]));
    uses_[index] |= use;
    return ids_[index];
  };
  return table_.fetch_replies<UserId>(requests, answer, counter);
}

void IdTable::check_uses() const {
  for (std::size_t index = 0; index < ids_.size(); ++index) {
    if ((uses_[index] & kHasRow) == 0) fail_check("state {} has no row", format_user_id(ids_[index]));
    if ((uses_[index] & (kIsMentioned | kHasEmptyRow)) == kHasEmptyRow)
      fail_check("state {} is in no record", format_user_id(ids_[index]));
  }
}

RuleSetTable::RuleSetTable(const Shard& shard, std::span<const PieceLocation> pieces,
                           std::uint64_t label_count, RecordHasher& hasher)
    : sets_(read_sets(shard, pieces, digest_)),
      hashes_(sets_.get_labels().size(), {}),
      is_used_(hashes_.size()),
      table_(
          shard, pieces, label_count,
          [&](std::size_t index, Buffer<std::uint64_t>& key) {
            key.resize(get_rules(index).size());
            std::ranges::copy(get_rules(index), key.begin());
          },
          "rule sets") {
  for (std::size_t index = 0; index < hashes_.size(); ++index) {
    for (const RuleId rule_id : get_rules(index)) hashes_[index] += hasher.hash_rule(rule_id);
  }
}

Buffer<RecordHash> RuleSetTable::fetch_hashes(std::span<const SortedTable::Request> requests) {
  const auto answer = [&](std::size_t index, std::uint64_t rule_id) {
    if (rule_id != kNoRule && !std::ranges::binary_search(get_rules(index), rule_id))
      fail_check("a repetition has the rule {}, which its state lacks", rule_id);
    is_used_[index] = true;
    return hashes_[index];
  };
  std::uint64_t counter = 0;
  return table_.fetch_replies<RecordHash>(requests, answer, counter);
}

void RuleSetTable::check_uses() const {
  if (std::ranges::count(is_used_, false) != 0) fail_check("a label has no state");
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
