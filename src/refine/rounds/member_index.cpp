#include "refine/rounds/member_index.h"

#include <boost/unordered/unordered_flat_map.hpp>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A round is wide if it touches at least one in this many states.
constexpr std::size_t kMaxScannedSpacing = 12;
/// If one in this many states moves in a round, the sorted list lasts as many rounds as it costs scans.
constexpr std::size_t kMinMovedSpacing = 40;
constexpr std::size_t kMembersPerLine = 64 / sizeof(BlockMembership);
constexpr std::size_t kScanPrefetchDistance = 512;
constexpr Position kEndPosition(UINT32_MAX);

}  // namespace

Buffer<TouchedState> BlockMemberIndex::find_remainders(std::span<const BlockMembership> members,
                                                       const RoundKeys& keys,
                                                       std::span<const BlockId> blocks) {
  const bool is_list_durable = std::exchange(moved_count_, 0) * kMinMovedSpacing < members.size();
  if (blocks.empty()) return {};
  const std::size_t touched_count = keys.touched_count;
  keys.for_each_state_page([&](std::span<const TouchedState> states) {
    for (const TouchedState state : states) is_touched_.set_bit(state.position);
  });
  const bool scans_members = 2 * touched_count >= members.size() ||
                             (!is_list_durable && touched_count * kMaxScannedSpacing >= members.size());
  if (scans_members) {
    Buffer<TouchedState> remainders = scan_remainders(members, blocks);
    is_touched_ = Bitmap(members.size());
    return remainders;
  }
  Buffer<TouchedState> remainders = look_up_remainders(members, blocks);
  keys.for_each_state_page([&](std::span<const TouchedState> states) {
    for (const TouchedState state : states) is_touched_.get_word(state.position / Bitmap::kWordBits) = 0;
  });
  return remainders;
}

Buffer<TouchedState> BlockMemberIndex::scan_remainders(std::span<const BlockMembership> members,
                                                       std::span<const BlockId> blocks) const {
  const unsigned filter_bits = std::min<unsigned>(get_bit_width(blocks.size()) + 4, 32);
  Bitmap filter(std::size_t{1} << filter_bits);
  boost::unordered_flat_map<StateId, std::uint32_t> block_indexes(blocks.size());
  for (std::uint32_t index = 0; index < blocks.size(); ++index) {
    filter.set_bit(hash_to_slot(blocks[index], filter_bits));
    block_indexes.emplace(blocks[index], index);
  }
  Buffer<TouchedState> remainders;
  std::array<Position, Bitmap::kWordBits> candidates{};
  for (std::size_t first = 0; first < members.size(); first += Bitmap::kWordBits) {
    for (std::size_t offset = 0; offset < Bitmap::kWordBits; offset += kMembersPerLine)
      __builtin_prefetch(&members[std::min(first + kScanPrefetchDistance + offset, members.size() - 1)]);
    std::uint64_t untouched_bits = ~is_touched_.get_word(first / Bitmap::kWordBits);
    if (members.size() - first < Bitmap::kWordBits)
      untouched_bits &= (std::uint64_t{1} << (members.size() - first)) - 1;
    std::size_t count = 0;
    for_each_bit(untouched_bits, first, [&](std::size_t position) {
      candidates[count] = Position(position);
      count += static_cast<std::size_t>(filter.test_bit(hash_to_slot(members[position].block, filter_bits)));
    });
    for (const Position position : std::span(candidates).first(count)) {
      if (const auto found = block_indexes.find(members[position].block); found != block_indexes.end())
        remainders.push_back({position, found->second});
    }
  }
  return remainders;
}

Buffer<TouchedState> BlockMemberIndex::look_up_remainders(std::span<const BlockMembership> members,
                                                          std::span<const BlockId> blocks) {
  sort_entries(members);
  // In ascending order, consecutive binary searches share their cache lines.
  Buffer<SortKey<BlockId, std::uint32_t>> indexed_blocks(blocks.size());
  for (std::uint32_t index = 0; index < blocks.size(); ++index)
    indexed_blocks[index] = {blocks[index], index};
  sort_keys(indexed_blocks);
  Buffer<std::uint64_t> indexed_positions;
  for (const auto pair : indexed_blocks) {
    for (const Entry entry : find_entries(members, pair.get_high())) {
      if (!is_touched_.test_bit(entry.get_low()))
        indexed_positions.push_back(pack_pair(entry.get_low(), pair.get_low()));
    }
  }
  sort_keys(indexed_positions);
  Buffer<TouchedState> remainders(indexed_positions.size());
  std::ranges::transform(indexed_positions, remainders.begin(), [](std::uint64_t pair) {
    return TouchedState{Position(get_high(pair)), get_low(pair)};
  });
  return remainders;
}

void BlockMemberIndex::sort_entries(std::span<const BlockMembership> members) {
  if (entries_.empty()) {
    entries_.reserve(
        std::ranges::count_if(members,
                              [](const BlockMembership& member) { return can_split(member.size_class); }) +
        members.size() / 4 + 1);
    entries_.push_back({kRootBlock, kEndPosition});  // An end marker, so that the list is not empty.
    for (Position position{}; position < members.size(); ++position) {
      if (can_split(members[position].size_class)) entries_.push_back({members[position].block, position});
    }
    sorted_count_ = 0;
  }
  sort_keys(std::span(entries_).subspan(sorted_count_));
  sorted_count_ = entries_.size();
}

/// The stale entries of `block` become end markers, which keep the list sorted and are not visited again.
std::span<const BlockMemberIndex::Entry> BlockMemberIndex::find_entries(
    std::span<const BlockMembership> members, BlockId block) {
  const Entry end_marker(block, kEndPosition);
  Entry* kept = std::lower_bound(entries_.begin(), entries_.end(), Entry(block, Position{}));
  Entry* const first = kept;
  Entry* const end = std::find_if(first, entries_.end(), [&](Entry entry) { return entry >= end_marker; });
  // Without a branch, the cache misses overlap.
  for (const Entry entry : std::span(first, end)) {
    *kept = entry;
    kept += static_cast<std::size_t>(members[entry.get_low()].block == block);
  }
  std::fill(kept, end, end_marker);
  return {first, kept};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
