#include "verify/splits.h"

#include <hwy/contrib/sort/vqsort.h>

#include <numeric>

#include "verify/keyed_hash.h"
#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

struct SplitCount {
  StateId parent;  ///< The local index in a message to the parent's owner, and otherwise the state.
  std::uint32_t round;
  std::uint32_t child_count;

  std::uint64_t get_key() const { return join_words(parent, round); }
};

/// A rank sends at most this many splits of one parent directly to the parent's owner.
constexpr std::size_t kMaxDirectSplitCount = 16;

/// Calls `visit(split)` with the local children of each split, in ascending order of SplitCount::get_key.
template <typename Visit>
void count_local_children(std::span<const Lineage> lineage, Visit visit) {
  Buffer<std::uint64_t> keys;
  keys.reserve(lineage.size());
  for (const Lineage& child : lineage) {
    if (child.parent != kNoState) keys.push_back(join_words(child.parent, child.birth_round));
  }
  hwy::Sorter()(keys.data(), keys.size(), hwy::SortAscending());
  for (std::uint32_t first = 0, end = 0; first < keys.size(); first = end) {
    while (end < keys.size() && keys[end] == keys[first]) ++end;
    visit(SplitCount{static_cast<StateId>(keys[first] >> 32), static_cast<std::uint32_t>(keys[first]),
                     end - first});
  }
}

/// Collective. Returns the child counts of the local states, by source rank. Those of a parent with children
/// in many rounds are first combined on ranks chosen by hash, so that its owner receives each once and not
/// once per rank.
std::vector<Buffer<SplitCount>> send_to_parents(const Context& context, std::span<const Lineage> lineage) {
  const Shard& shard = context.shard;
  Outbox<SplitCount> direct(shard.rank_count);
  Outbox<SplitCount> indirect(shard.rank_count);
  for (Buffer<SplitCount>& message : direct) message.reserve(lineage.size() / shard.rank_count * 9 / 8);
  const auto send_directly = [&](SplitCount split) {
    const StateLocation owner = context.numbering.locate_state(split.parent);
    direct[owner.rank].push_back({owner.index, split.round, split.child_count});
  };
  StateId previous_parent = kNoState;
  std::size_t split_count = 0;
  count_local_children(lineage, [&](SplitCount split) {
    split_count = std::exchange(previous_parent, split.parent) == split.parent ? split_count + 1 : 1;
    if (split_count > kMaxDirectSplitCount && shard.rank_count > 1) {
      indirect[mix_bits(split.get_key()) % shard.rank_count].push_back(split);
    } else {
      send_directly(split);
    }
  });
  Buffer<SplitCount> splits = concatenate_messages(exchange_records(shard.communicator, indirect));
  std::ranges::sort(splits, {}, &SplitCount::get_key);
  for (std::size_t index = 0; index < splits.size(); ++index) {
    if (index + 1 < splits.size() && splits[index + 1].get_key() == splits[index].get_key()) {
      splits[index + 1].child_count += splits[index].child_count;
    } else {
      send_directly(splits[index]);
    }
  }
  return exchange_records(shard.communicator, direct).messages;
}

/// Merges `messages` into ascending order of parent, with a counting sort.
Buffer<SplitCount> group_by_parent(std::vector<Buffer<SplitCount>> messages, std::size_t parent_count) {
  if (messages.size() == 1) return std::move(messages[0]);
  Buffer<std::uint32_t> offsets(parent_count + 1, 0);
  for (const Buffer<SplitCount>& message : messages) {
    for (const SplitCount& split : message) ++offsets[split.parent + 1];
  }
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  Buffer<SplitCount> splits(offsets.back());
  for (const Buffer<SplitCount>& message : messages) {
    for (const SplitCount& split : message) splits[offsets[split.parent]++] = split;
  }
  return splits;
}

/// Appends one part for each round of `splits`, which are those of the state `parent`.
void append_parent_parts(StateId parent, std::span<SplitCount> splits, Buffer<SplitPart>& parts) {
  if (!std::ranges::is_sorted(splits, {}, &SplitCount::round))
    std::ranges::sort(splits, {}, &SplitCount::round);
  for (std::size_t index = 0; index < splits.size(); ++index) {
    if (index == 0 || splits[index].round != splits[index - 1].round)
      parts.push_back({splits[index].round, parent, 0});
    parts.back().child_count += splits[index].child_count;
  }
}

}  // namespace

SplitParts find_split_parts(const Context& context, std::span<const Lineage> lineage) {
  Buffer<SplitCount> splits = group_by_parent(send_to_parents(context, lineage), lineage.size());
  SplitParts result;
  result.offsets.reserve(lineage.size() + 1);
  result.parts.reserve(lineage.size() + splits.size());
  SplitCount* end = splits.begin();
  for (const Chunk& range : context.numbering.get_ranges()) {
    for (StateId row = 0; row < range.state_count; ++row) {
      result.offsets.push_back(result.parts.size());
      const Lineage& origin = lineage[range.first_index + row];
      if (origin.parent != kNoState) result.parts.push_back({origin.birth_round, origin.parent, 0});
      SplitCount* first = end;
      while (end != splits.end() && end->parent == range.first_index + row) ++end;
      append_parent_parts(range.first_state + row, {first, end}, result.parts);
    }
  }
  result.offsets.push_back(result.parts.size());
  return result;
}

}  // namespace dfamin::verify
