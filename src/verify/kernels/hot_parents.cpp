#include "verify/kernels/hot_parents.h"

#include "base/hash.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

constexpr unsigned kMaxGroupCountBits = 19;
/// A hot group has more splits than this for each of its states, and than the smallest rank's states divided
/// by the next value.
constexpr std::uint64_t kMaxSplitsPerState = 8;
constexpr std::uint64_t kRankStateDivisor = 32;

std::uint64_t get_max_cold_count(const Shard& shard, unsigned group_bits) {
  const RankShares& shares = shard.placement.get_shares();
  std::uint64_t total_share = 0;
  MemoryShare min_share = kFullShare;
  for (Rank rank = 0; rank < shard.rank_count; ++rank) {
    total_share += shares.get_share(rank);
    min_share = std::min(min_share, shares.get_share(rank));
  }
  const std::uint64_t min_state_count =
      std::uint64_t{shard.shape.state_count} * min_share / std::max<std::uint64_t>(total_share, 1);
  return std::max(kMaxSplitsPerState << group_bits, min_state_count / kRankStateDivisor);
}

}  // namespace

HotParents::HotParents(const Context& context)
    : shard_(context.shard),
      groups_{std::max(shard_.chunk_bits + kMaxGroupCountBits, get_bit_width(shard_.shape.state_count)) -
              kMaxGroupCountBits},
      split_counts_((context.layout.get_shape().state_count >> groups_.bits) + 1, 0) {
  groups_.is_member.resize(split_counts_.size());
}

void HotParents::find_hot_groups() {
  Outbox<GroupCount> outbox(shard_.rank_count);
  for (std::uint32_t group = 0; group < split_counts_.size(); ++group) {
    if (split_counts_[group] != 0)
      outbox[group % shard_.rank_count].push_back({group, std::exchange(split_counts_[group], 0)});
  }
  for (const Buffer<GroupCount>& message : exchange_records(shard_.communicator, outbox).messages) {
    for (const auto [group, split_count] : message) split_counts_[group] += split_count;
  }
  const std::uint64_t max_cold_count = get_max_cold_count(shard_, groups_.bits);
  for (std::uint32_t group = 0; group < split_counts_.size(); ++group) {
    if (split_counts_[group] > max_cold_count) hot_groups_.push_back({group, split_counts_[group]});
  }
  split_counts_ = {};
  hot_groups_ = concatenate_messages(announce_records<GroupCount>(shard_.communicator, hot_groups_).messages);
  std::ranges::sort(hot_groups_, {}, &GroupCount::group);
  for (const auto [group, split_count] : hot_groups_) {
    groups_.is_member[group] = true;
    offsets_.push_back(offsets_.back() + split_count);
  }
}

bool HotParents::has_hot_state(const Chunk& range) const {
  const GroupCount* group =
      std::ranges::lower_bound(hot_groups_, range.first_state >> groups_.bits, {}, &GroupCount::group);
  return range.state_count != 0 && group != hot_groups_.end() &&
         StateNumber{group->group} << groups_.bits < range.first_state + range.state_count;
}

// The groups are laid end to end and cut into one range for each rank, so a rank needs the rows of few
// groups.
Rank HotParents::find_holder(StateId parent, std::uint32_t round) const {
  const GroupCount* group =
      std::ranges::lower_bound(hot_groups_, parent >> groups_.bits, {}, &GroupCount::group);
  const std::uint64_t offset =
      offsets_[group - hot_groups_.begin()] + mix_bits(fold_pair(parent, round)) % group->split_count;
  return shard_.placement.get_shares().find_owner(
      static_cast<std::uint64_t>((DoubleId{offset} << 32) / offsets_.back()), 32);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
