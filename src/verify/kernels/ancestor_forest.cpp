#include "verify/kernels/ancestor_forest.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

void AncestorForest::prefetch_ancestors(std::span<NodeHandle> indexes) const {
  const auto prefetch_parents = [&](bool prefetches_records) {
    for (NodeHandle& index : indexes) {
      if (prefetches_records) __builtin_prefetch(records.data() + nodes[index].first_record);
      index = nodes[index].parent_index;
      __builtin_prefetch(&nodes[index]);
    }
  };
  for (NodeHandle& index : indexes) __builtin_prefetch(&nodes[index &= ~kHasDistance]);
  if (records.empty()) return prefetch_parents(false);
  // Closures split a block in many steps, so their lineages are deeper.
  constexpr int kLevelCount = 4;
  for (int level = 0; level < kLevelCount; ++level) prefetch_parents(true);
}

void AncestorForest::mark_distances(std::span<const RoundRule> rules, std::uint32_t first,
                                    std::uint32_t end) {
  if (has_distance.empty()) return;
  Buffer<Birth> distance_births;  // By rule.
  for (const RoundRule& rule : rules)
    distance_births.push_back(rule.rule == JumpRule::kDistance ? get_birth(rule.round) : UINT32_MAX);
  struct Search {
    std::uint32_t origin;
    std::uint32_t ancestor;
    Birth last_birth;  ///< A child reads its parent's source of its own birth round, and no later record.
  };
  // Level by level, the cache misses of a group overlap.
  std::array<Search, 256> searches;
  while (first < end) {
    std::size_t count = std::min<std::size_t>(searches.size(), end - first);
    for (std::size_t index = 0; index < count; ++index, ++first)
      searches[index] = {first, first, UINT32_MAX - 1};
    while (count != 0) {
      const std::span<const Search> level(searches.data(), std::exchange(count, 0));
      for (const Search& search : level)
        __builtin_prefetch(records.data() + nodes[search.ancestor].first_record);
      for (const Search search : level) {
        const AncestorNode& node = nodes[search.ancestor];
        const bool is_found = std::ranges::any_of(get_records(&node), [&](const Record& record) {
          return distance_births[record.key.get_rule_index()] <= search.last_birth;
        });
        has_distance[search.origin] = is_found ? 1 : 0;
        __builtin_prefetch(&nodes[node.parent_index]);
        searches[count] = {search.origin, node.parent_index, node.birth};
        count += static_cast<std::size_t>(!is_found && node.birth != kRootBirth);
      }
    }
  }
}

void AncestorForest::add_marks(std::span<NodeHandle> indexes) const {
  if (has_distance.empty()) return;
  for (NodeHandle& index : indexes) index |= has_distance[index] * kHasDistance;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
