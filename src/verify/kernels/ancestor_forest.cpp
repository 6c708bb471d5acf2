#include "verify/kernels/ancestor_forest.h"

#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// A child reads its parent's source of its own birth round, and no later record.
RuleMask select_inherited_rules(const RuleIndex& rules, const AncestorNode& child, RuleMask parent_rules) {
  return parent_rules & rules.select_rules_until(child.birth - 1);
}

}  // namespace

void AncestorForest::resize_arrays(std::size_t node_count, std::size_t record_count) {
  if (node_count >= kHasDistance) throw_narrowing_error(node_count, kHasDistance - 1);
  if (record_count > UINT32_MAX) throw_narrowing_error(record_count, UINT32_MAX);
  const auto resize_array = [](auto& array, std::size_t size, std::size_t spare_count) {
    array.resize(size + spare_count);
    array.resize(size);
  };
  resize_array(nodes, node_count, 1);
  resize_array(record_keys, record_count, kRecordPadding);
  resize_array(record_values, record_count, kRecordPadding);
}

void AncestorForest::set_records(std::size_t first_record, std::span<const Record> records) {
  std::uint32_t* key = record_keys.data() + first_record;
  std::uint64_t* value = record_values.data() + first_record;
  for (const Record& record : records) {
    *key++ = record.key.get_bits();
    *value++ = record.value;
  }
}

void AncestorForest::append_padding() {
  nodes.push_back({kNoState, kRootBirth, 0, narrow_cast(record_keys.size())});
  record_keys.append(std::array<std::uint32_t, kRecordPadding>{});
  record_values.append(std::array<std::uint64_t, kRecordPadding>{});
}

void AncestorForest::prefetch_ancestors(std::span<NodeHandle> handles) const {
  for (const NodeHandle handle : handles) prefetch_to_l2(&nodes[handle & ~kHasDistance]);
  for (const NodeHandle handle : handles) prefetch_to_l2(&nodes[nodes[handle & ~kHasDistance].parent_index]);
  if (record_rules.empty()) return;
  std::size_t marked_count = 0;
  for (const NodeHandle handle : handles) {
    handles[marked_count] = handle & ~kHasDistance;
    marked_count += handle / kHasDistance;
  }
  for (const std::uint32_t index : handles.first(marked_count)) {
    prefetch_to_l2(&record_rules[index]);
    prefetch_to_l2(&nodes[index + 1]);
    prefetch_to_l2(&nodes[nodes[index].parent_index + 1]);
  }
  // Not in a lambda: GCC deletes the calls of a function that only prefetches.
  for (int level = 0; level < 2; ++level) {
    for (std::uint32_t& index : handles.first(marked_count)) {
      const std::size_t first = nodes[index].first_record;
      prefetch_to_l2(&record_keys[first]);
      prefetch_to_l2(&record_keys[first + kRecordPadding - 1]);
      prefetch_to_l2(&record_values[first]);
      prefetch_to_l2(&record_values[nodes[index + 1].first_record]);
      index = nodes[index].parent_index;
      prefetch_to_l2(&nodes[index]);
    }
  }
}

void AncestorForest::find_own_rules(std::uint32_t first, std::uint32_t end) {
  if (record_rules.empty()) return;
  // A loop over the records of each node would have an unpredictable length. The rules of a node ascend, so
  // a prefix XOR has the bit of each record whose predecessor has another.
  constexpr std::uint32_t kGroupSize = 1024;
  const auto get_bit = [&](std::size_t record) {
    return get_rule_bit(record_keys[record] >> RecordKey::kRuleShift);
  };
  Buffer<RuleMask> prefixes;
  while (first < end) {
    const std::uint32_t group_end = first + std::min(kGroupSize, end - first);
    const std::size_t offset = nodes[first].first_record;
    prefixes.resize(nodes[group_end].first_record - offset + 1);
    RuleMask prefix = 0;
    RuleMask previous_bit = 0;
    for (std::size_t index = 0; index < prefixes.size(); ++index) {
      const RuleMask bit = get_bit(offset + index);
      prefixes[index] = prefix ^= bit & ~std::exchange(previous_bit, bit);
    }
    for (; first < group_end; ++first) {
      const std::size_t first_record = nodes[first].first_record;
      const auto has_records = static_cast<std::uint32_t>(nodes[first + 1].first_record != first_record);
      const std::size_t last_record = nodes[first + 1].first_record - has_records;
      record_rules[first] = (get_bit(first_record) & -has_records) |
                            (prefixes[first_record - offset] ^ prefixes[last_record - offset]);
    }
  }
}

void AncestorForest::inherit_rules(const RuleIndex& rules, std::uint32_t first, std::uint32_t end) {
  if (record_rules.empty()) return;
  // Whether an ancestor has inherited its own rules yet does not change the result.
  const auto access_rules = [&](std::uint32_t index) { return std::atomic_ref(record_rules[index]); };
  struct Search {
    std::uint32_t origin;
    std::uint32_t ancestor;
  };
  // Level by level, the cache misses of a group overlap.
  std::array<Search, 512> searches;
  while (first < end) {
    std::size_t count = std::min<std::size_t>(searches.size(), end - first);
    for (std::size_t index = 0; index < count; ++index, ++first) searches[index] = {first, first};
    while (count != 0) {
      for (const Search search : std::span(searches.data(), std::exchange(count, 0))) {
        const AncestorNode& child = nodes[search.ancestor];
        const RuleMask inherited = select_inherited_rules(
            rules, child, access_rules(child.parent_index).load(std::memory_order_relaxed));
        const std::atomic_ref own = access_rules(search.origin);
        own.store(own.load(std::memory_order_relaxed) | inherited, std::memory_order_relaxed);
        searches[count] = {search.origin, child.parent_index};
        count += static_cast<std::size_t>(nodes[child.parent_index].parent_index != child.parent_index);
      }
    }
  }
}

void AncestorForest::inherit_rules_backwards(const RuleIndex& rules) {
  RuleMask* masks = record_rules.data();
  for (std::size_t index = record_rules.size(); index-- > 0;)
    masks[index] |= select_inherited_rules(rules, nodes[index], masks[nodes[index].parent_index]);
}

void AncestorForest::add_marks(const RuleIndex& rules, std::span<const RoundRange> ranges,
                               std::span<NodeHandle> indexes) const {
  if (record_rules.empty()) return;
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    prefetch_to_l2(&record_rules[indexes[std::min(index + kPrefetchDistance, indexes.size() - 1)]]);
    const RuleMask read_rules = rules.select_rules_from(ranges[index].get_first_round()) &
                                rules.select_rules_until(ranges[index].get_last_round());
    indexes[index] |= static_cast<NodeHandle>(
                          (record_rules[indexes[index]] & read_rules & rules.get_distance_rules()) != 0) *
                      kHasDistance;
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
