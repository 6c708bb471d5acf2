#include "verify/checks/lineage.h"

#include "verify/kernels/ancestry.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

void check_root_count(const Totals& totals) {
  if (totals.root_count != 1) fail_check("the lineage has {} roots, expected 1", totals.root_count);
}

Splits check_lineage(const Context& context) {
  const StateCount state_count = context.layout.get_shape().state_count;
  Buffer<Lineage> lineage;
  lineage.reserve(context.layout.get_local_count());
  Totals& own_totals = context.progress.totals;
  context.reader.visit_records<Lineage>(
      context.task.quotient.lineage, [&](const Chunk& range, std::span<const Lineage> stored) {
        lineage.append(stored);
        for (RowOffset row = 0; row < range.state_count; ++row) {
          const StateId parent = stored[row].parent;
          const std::uint32_t birth_round = stored[row].birth_round;
          if (parent == kNoState) {
            ++own_totals.root_count;
          } else if (parent >= state_count || birth_round > kMaxRound) {
            fail_check("output state {} has parent {} and birth_round {}, expected at most {} and {}",
                       range.first_state + row, parent, birth_round, state_count - 1, kMaxRound);
          }
        }
      });
  // list_subblocks allows one root.
  if (own_totals.root_count > 1) check_root_count(own_totals);

  // Births descend along parents, so there is no cycle, and every path ends at a root.
  Splits splits(context, std::move(lineage));
  const auto check_births = [](const SplitPart& part, std::span<const Lineage> origins) {
    for (const SplitCount& split : part.splits) {
      const Lineage& origin = origins[split.parent - part.first_state];
      if (split.round > origin.birth_round || origin.parent == kNoState) continue;
      fail_check("in the lineage, a child of round {} is not younger than its parent, output state {}",
                 split.round, StateId{split.parent});
    }
  };
  splits.for_each_part<Lineage>([&](const Chunk& range) { return splits.select_lineage(range); },
                                check_births);
  return splits;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
