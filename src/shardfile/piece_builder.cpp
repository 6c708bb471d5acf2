#include "shardfile/piece_builder.h"

#include "base/sort.h"

namespace dfamin {
namespace {

constexpr unsigned kSlotBits = 18;
constexpr std::size_t kPrefetchDistance = 16;

UserId get_source(Uint128 run) { return static_cast<UserId>(run >> 64); }

auto get_entry(const TransitionRecord& record) {
  return std::pair<std::uint32_t, UserId>(record.symbol, record.target_id);
}

}  // namespace

void PieceBuilder::build_pieces(std::span<const TransitionRecord> records, DuplicateCheck& duplicates,
                                absl::FunctionRef<void(const ShardPiece&)> consume) {
  runs_.clear();
  for (std::uint32_t first = 0, end = 0; first < records.size(); first = end) {
    const UserId source = records[first].source_id;
    while (end < records.size() && records[end].source_id == source) ++end;
    runs_.push_back(Uint128{source} << 64 | pack_pair(first, end - first));
  }
  if (!std::ranges::is_sorted(runs_)) sort_keys(runs_);
  const auto get_records = [&](std::size_t index) {
    const auto position = static_cast<std::uint64_t>(runs_[std::min(index, runs_.size() - 1)]);
    return records.subspan(get_high(position), get_low(position));
  };

  clear_piece();
  for (std::size_t first = 0, end = 0; first < runs_.size(); first = end) {
    for (; end < runs_.size() && get_source(runs_[end]) == get_source(runs_[first]); ++end)
      __builtin_prefetch(get_records(end + kPrefetchDistance).data());
    std::span group = get_records(first);
    if (end - first > 1 ||
        std::ranges::adjacent_find(group, std::greater_equal(), &TransitionRecord::symbol) != group.end()) {
      group_.clear();
      for (std::size_t index = first; index < end; ++index) group_.append(get_records(index));
      sort_group(duplicates);
      group = group_;
    }
    while (!(group = group.subspan(append_run(group))).empty()) {
      consume(piece_);
      clear_piece();
    }
  }
  if (!piece_.sources.empty()) consume(piece_);
}

void PieceBuilder::sort_group(DuplicateCheck& duplicates) {
  std::ranges::sort(group_, {}, get_entry);
  std::size_t size = 1;
  for (const TransitionRecord& record : std::span(group_).subspan(1)) {
    if (get_entry(record) == get_entry(group_[size - 1])) {
      duplicates.add_duplicate(record);
    } else {
      group_[size++] = record;
    }
  }
  group_.resize(size);
}

std::size_t PieceBuilder::append_run(std::span<const TransitionRecord> records) {
  const std::size_t offset = piece_.codes.size();
  const std::size_t capacity =
      std::min(kMaxPieceRecordCount - offset, kMaxPieceEntryCount - piece_.symbols.size());
  // Only a run that fits no piece is cut.
  if (records.size() > capacity && offset > 0) return 0;
  records = records.first(std::min(records.size(), capacity));
  piece_.codes.resize(offset + records.size());
  // The loop then calls nothing, and keeps its pointers in registers.
  std::size_t entry_count = piece_.symbols.size();
  piece_.symbols.resize(entry_count + records.size());
  piece_.targets.resize(entry_count + records.size());
  std::uint16_t* const slots = slots_.data();
  std::uint16_t* const symbols = piece_.symbols.data();
  UserId* const targets = piece_.targets.data();
  std::ranges::transform(records, &piece_.codes[offset], [&](const TransitionRecord& record) {
    const auto [symbol, target] = get_entry(record);
    std::uint32_t slot = hash_to_slot((target ^ target >> 29) * 0xD6E8FEB86659FD93 + symbol, kSlotBits);
    for (; slots[slot] != 0; slot = (slot + 1) % (1 << kSlotBits)) {
      const std::uint16_t entry = slots[slot] - 1;
      if (((targets[entry] ^ target) | (symbols[entry] ^ symbol)) == 0) [[likely]]
        return entry;
    }
    symbols[entry_count] = static_cast<std::uint16_t>(symbol);
    targets[entry_count] = target;
    slots[slot] = static_cast<std::uint16_t>(++entry_count);
    return static_cast<std::uint16_t>(entry_count - 1);
  });
  piece_.symbols.resize(entry_count);
  piece_.targets.resize(entry_count);
  piece_.sources.push_back(records[0].source_id);
  piece_.run_ends.push_back(static_cast<std::uint32_t>(piece_.codes.size()));
  return records.size();
}

void PieceBuilder::clear_piece() {
  piece_.sources.clear();
  piece_.run_ends.clear();
  piece_.codes.clear();
  piece_.symbols.clear();
  piece_.targets.clear();
  slots_.assign(1 << kSlotBits, 0);
}

}  // namespace dfamin
