#include "verify/splits.h"

#include <hwy/contrib/sort/vqsort.h>

#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

/// The `key` is the parent in the upper half and the round in the lower. The `value` counts children.
using SplitCount = hwy::K64V64;

/// A rank sends at most this many splits of one parent directly to the parent's owner.
constexpr std::size_t kMaxDirectSplitCount = 16;

StateId get_parent(const SplitCount& split) { return split.key >> 32; }

/// Sorts `splits`, and adds up those with equal keys.
void combine_splits(Buffer<SplitCount>& splits) {
  hwy::Sorter()(splits.data(), splits.size(), hwy::SortAscending());
  std::size_t count = 0;
  for (const SplitCount& split : splits) {
    if (count > 0 && splits[count - 1].key == split.key) {
      splits[count - 1].value += split.value;
    } else {
      splits[count++] = split;
    }
  }
  splits.resize(count);
}

Buffer<SplitCount> count_local_children(std::span<const Lineage> lineage) {
  Buffer<std::uint64_t> keys;
  keys.reserve(lineage.size());
  for (const Lineage& child : lineage) {
    if (child.parent != kNoState) keys.push_back(std::uint64_t{child.parent} << 32 | child.birth_round);
  }
  hwy::Sorter()(keys.data(), keys.size(), hwy::SortAscending());
  Buffer<SplitCount> splits;
  splits.reserve(keys.size());
  for (const std::uint64_t key : keys) {
    if (splits.empty() || splits.back().key != key) splits.push_back({.value = 0, .key = key});
    ++splits.back().value;
  }
  return splits;
}

/// Sends the sorted `splits` to their parents' owners. Those of a parent with children in many rounds are
/// first combined on ranks chosen by hash, so that its owner receives each once and not once per rank.
Buffer<SplitCount> send_to_parents(const Context& context, Buffer<SplitCount> splits) {
  const Shard& shard = context.shard;
  Outbox<SplitCount> direct(shard.rank_count);
  Outbox<SplitCount> indirect(shard.rank_count);
  const auto send_directly = [&](const SplitCount& split) {
    direct[context.numbering.locate_state(get_parent(split)).rank].push_back(split);
  };
  for (std::size_t index = 0; index < splits.size(); ++index) {
    if (index >= kMaxDirectSplitCount &&
        get_parent(splits[index - kMaxDirectSplitCount]) == get_parent(splits[index])) {
      indirect[mix_bits(splits[index].key) % shard.rank_count].push_back(splits[index]);
    } else {
      send_directly(splits[index]);
    }
  }
  splits = concatenate_messages(exchange_records(shard.communicator, indirect));
  combine_splits(splits);
  std::ranges::for_each(splits, send_directly);
  splits = concatenate_messages(exchange_records(shard.communicator, direct));
  combine_splits(splits);
  return splits;
}

}  // namespace

SplitParts find_split_parts(const Context& context, std::span<const Lineage> lineage) {
  Buffer<SplitCount> splits = count_local_children(lineage);
  if (context.shard.rank_count > 1) splits = send_to_parents(context, std::move(splits));

  SplitParts result;
  result.offsets.reserve(lineage.size() + 1);
  result.parts.reserve(lineage.size() + splits.size());
  const SplitCount* split = splits.begin();
  for (const Chunk& range : context.numbering.get_ranges()) {
    for (StateId row = 0; row < range.state_count; ++row) {
      result.offsets.push_back(result.parts.size());
      const Lineage& origin = lineage[range.first_index + row];
      if (origin.parent != kNoState) result.parts.push_back({origin.birth_round, origin.parent, 0});
      for (; split != splits.end() && get_parent(*split) == range.first_state + row; ++split) {
        result.parts.push_back({static_cast<std::uint32_t>(split->key), get_parent(*split),
                                static_cast<std::uint32_t>(split->value)});
      }
    }
  }
  result.offsets.push_back(result.parts.size());
  return result;
}

}  // namespace dfamin::verify
