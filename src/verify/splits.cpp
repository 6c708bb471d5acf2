#include "verify/splits.h"

#include <hwy/contrib/sort/vqsort.h>

#include "verify/failure_propagation.h"
#include "verify/keyed_hash.h"
#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

/// A rank sends at most this many splits of one parent directly to the parent's owner.
constexpr std::size_t kMaxDirectSplitCount = 16;

/// `get_entry(index)` returns a SplitCount::get_key and a child count. Sums the counts of adjacent equal
/// keys.
template <typename GetEntry>
Buffer<SplitCount> combine_counts(std::size_t entry_count, GetEntry get_entry) {
  Buffer<SplitCount> splits(entry_count);
  std::size_t split_count = 0;
  std::uint64_t previous_key = join_words(kNoState, 0);
  std::uint32_t sum = 0;
  for (std::size_t index = 0; index < entry_count; ++index) {
    const auto [key, child_count] = get_entry(index);
    // A product replaces an unpredictable branch.
    const auto is_repeated = static_cast<std::uint32_t>(std::exchange(previous_key, key) == key);
    sum = is_repeated * sum + child_count;
    split_count += 1 - is_repeated;
    splits[split_count - 1] = {static_cast<StateId>(key >> 32), static_cast<std::uint32_t>(key), sum};
  }
  splits.resize(split_count);
  return splits;
}

/// Returns the number of local children of each split, in ascending order of SplitCount::get_key.
Buffer<SplitCount> count_local_children(std::span<const Lineage> lineage) {
  Buffer<std::uint64_t> keys(lineage.size());
  std::ranges::transform(lineage, keys.begin(),
                         [](Lineage child) { return join_words(child.parent, child.birth_round); });
  hwy::Sorter()(keys.data(), keys.size(), hwy::SortAscending());
  if (!keys.empty() && keys.back() >> 32 == kNoState) keys.resize(keys.size() - 1);  // The root.
  return combine_counts(keys.size(), [&](std::size_t index) { return std::pair(keys[index], 1U); });
}

/// Returns the sums of the counts in `messages`, in ascending order of SplitCount::get_key.
Buffer<SplitCount> merge_counts(std::vector<Buffer<SplitCount>> messages) {
  std::size_t count = 0;
  for (const Buffer<SplitCount>& message : messages) count += message.size();
  Buffer<hwy::K64V64> pairs(count);
  hwy::K64V64* end = pairs.data();
  for (Buffer<SplitCount>& message : messages) {
    for (const SplitCount& split : std::exchange(message, {})) *end++ = {split.child_count, split.get_key()};
  }
  hwy::Sorter()(pairs.data(), pairs.size(), hwy::SortAscending());
  return combine_counts(count,
                        [&](std::size_t index) { return std::pair(pairs[index].key, pairs[index].value); });
}

/// Collective. Returns the splits of the local states, given this rank's `counts` of children. Those of a
/// parent with children in many rounds are first combined on ranks chosen by hash, so that its owner receives
/// each once and not once per rank.
Buffer<SplitCount> send_to_parents(const Context& context, Buffer<SplitCount> counts) {
  const Shard& shard = context.shard;
  if (shard.rank_count == 1) return counts;
  Outbox<SplitCount> direct(shard.rank_count);
  Outbox<SplitCount> indirect(shard.rank_count);
  for (Buffer<SplitCount>& message : direct) message.reserve(counts.size() / shard.rank_count * 9 / 8);
  const auto send_directly = [&](SplitCount split) {
    const StateLocation owner = context.numbering.locate_state(split.parent);
    direct[owner.rank].push_back({owner.index, split.round, split.child_count});
  };
  StateId previous_parent = kNoState;
  std::size_t split_count = 0;
  for (const SplitCount& split : std::exchange(counts, {})) {
    split_count = std::exchange(previous_parent, split.parent) == split.parent ? split_count + 1 : 1;
    if (split_count > kMaxDirectSplitCount) {
      indirect[mix_bits(split.get_key()) % shard.rank_count].push_back(split);
    } else {
      send_directly(split);
    }
  }
  std::ranges::for_each(merge_counts(exchange_records(shard.communicator, indirect).messages), send_directly);
  return merge_counts(exchange_records(shard.communicator, direct).messages);
}

}  // namespace

Splits::Splits(const Context& context, Buffer<Lineage> lineage)
    : lineage_(std::move(lineage)), splits_(send_to_parents(context, count_local_children(lineage_))) {
  for (const Chunk& range : context.numbering.get_ranges()) {
    for (const SplitCount& split : select_splits(range)) {
      const Lineage& origin = lineage_[split.parent];
      if (split.round > origin.birth_round || origin.parent == kNoState) continue;
      fail_check("in the lineage, a child of round {} is not younger than its parent, output state {}",
                 split.round, range.first_state + (split.parent - range.first_index));
    }
  }
}

std::span<const SplitCount> Splits::select_splits(const Chunk& range) const {
  return {std::ranges::lower_bound(splits_, range.first_index, {}, &SplitCount::parent),
          std::ranges::lower_bound(splits_, range.first_index + range.state_count, {}, &SplitCount::parent)};
}

void Splits::list_parts(const Chunk& range, PieceParts& parts) const {
  const std::span<const SplitCount> splits = select_splits(range);
  const std::span<const Lineage> lineage = std::span(lineage_).subspan(range.first_index, range.state_count);
  const std::uint32_t root_row = std::ranges::find(lineage, kNoState, &Lineage::parent) - lineage.begin();
  const auto count_births_before = [=](std::uint32_t row) {
    return row - static_cast<std::uint32_t>(row > root_row);
  };
  parts.list.resize(count_births_before(lineage.size()) + splits.size());
  parts.first_index = range.first_index + (splits.data() - splits_.data());

  // A merge without unpredictable branches. At first, `offsets` counts only the splits.
  parts.offsets.assign(lineage.size() + 1, 0);
  for (std::uint32_t index = 0; index < splits.size(); ++index) {
    const SplitCount split = splits[index];
    const std::uint32_t row = split.parent - range.first_index;
    parts.list[count_births_before(row + 1) + index] = {row, split.round, range.first_state + row,
                                                        split.child_count};
    parts.offsets[row + 1] = index + 1;
  }
  std::uint32_t split_count = 0;
  for (std::uint32_t row = 0; row < lineage.size(); ++row) {
    split_count = std::max(split_count, parts.offsets[row]);
    const std::uint32_t offset = parts.offsets[row] = count_births_before(row) + split_count;
    if (row != root_row) parts.list[offset] = {row, lineage[row].birth_round, lineage[row].parent, 0};
  }
  parts.offsets.back() = parts.list.size();
}

}  // namespace dfamin::verify
