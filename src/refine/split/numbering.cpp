#include "refine/split/numbering.h"

#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Assignment::size_class for a new block and for a retained subblock: of one member, light, and heavy.
constexpr std::array<std::array<SizeClass, 3>, 2> kSizeClasses{
    {{SizeClass::kLeaf, SizeClass::kLight, SizeClass::kHeavy},
     {SizeClass::kSingleton, SizeClass::kLight, SizeClass::kLight}}};

}  // namespace

// Most blocks have one or two subblocks. Nested loops would mispredict once per block, so this one is flat.
Buffer<Assignment> assign_subblocks(const KeyGroups& groups, std::span<const NumberingDecision> decisions,
                                    StateCount heavy_block_size) {
  const std::span<const Subblock> subblocks = groups.subblocks;
  Buffer<Assignment> assignments(subblocks.size() + groups.omitted_block_count);
  std::fill(assignments.begin() + subblocks.size(), assignments.end(), kUnchangedAssignment);
  std::size_t tally = 0;
  StateCount numbered_count = 0;  // In this tally, as is the following.
  StateCount retained_count = 0;
  for (std::size_t index = 0; index < subblocks.size(); ++index) {
    const auto [sort_key, size] = subblocks[index];
    const bool is_first = sort_key != subblocks[std::max<std::size_t>(index, 1) - 1].sort_key;
    tally += static_cast<std::size_t>(is_first);
    const NumberingDecision decision = decisions[tally];
    retained_count = select_value<StateCount>(is_first, 0, retained_count);
    const StateCount is_retained =
        select_value<StateCount>(size == groups.tallies[tally].largest_subblock_size,
                                 decision.has_retained_subblock - retained_count, 0U);
    retained_count += is_retained;
    numbered_count = select_value<StateCount>(is_first, 0, numbered_count) + 1 - is_retained;
    const std::size_t size_level = select_value<std::size_t>(size > 1, size < heavy_block_size ? 1 : 2, 0);
    assignments[index] = Assignment{decision.base * (1 - is_retained),
                                    (decision.earlier_child_count + numbered_count) * (1 - is_retained),
                                    kSizeClasses[is_retained][size_level]};
  }
  return assignments;
}

Outbox<Assignment> assign_keys(const KeyGroups& groups, std::span<const Assignment> subblock_assignments) {
  Outbox<Assignment> assignments(groups.key_counts.size());
  groups.for_each_source([&](Rank source, std::span<const std::uint32_t> subblocks) {
    gather_values(subblock_assignments, subblocks, std::identity{}, assignments[source]);
  });
  return assignments;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
