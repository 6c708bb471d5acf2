#include "shardfile/duplicate_check.h"

#include <fmt/core.h>

namespace dfamin {
namespace {

/// `source_index` is where the search starts, and is advanced to the source of `record`.
bool find_record(const ShardPiece& piece, const TransitionRecord& record, std::size_t& source_index) {
  while (source_index < piece.sources.size() && piece.sources[source_index] != record.source_id)
    ++source_index;
  if (source_index == piece.sources.size()) return false;
  const auto [first, end] = piece.get_run(source_index);
  using Entry = std::pair<std::uint32_t, UserId>;
  return std::ranges::binary_search(
      std::span(piece.codes).first(end).subspan(first), Entry(record.symbol, record.target_id), {},
      [&](std::uint16_t code) { return Entry(piece.symbols[code], piece.targets[code]); });
}

}  // namespace

void DuplicateCheck::add_piece(const ShardPiece& piece) {
  std::size_t source_index = 0;
  while (confirmed_count_ < pending_.size() && find_record(piece, pending_[confirmed_count_], source_index))
    checksum_ += checksum_records({&pending_[confirmed_count_++], 1});
  if (confirmed_count_ < pending_.size()) return;
  pending_.clear();
  confirmed_count_ = 0;
}

std::uint64_t DuplicateCheck::get_checksum() const {
  if (pending_.empty()) return checksum_;
  throw VerificationError(fmt::format("the upload has dropped a record of state {} that is no duplicate",
                                      format_user_id(pending_[confirmed_count_].source_id)));
}

}  // namespace dfamin
