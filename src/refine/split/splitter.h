#pragma once

#include "refine/context.h"
#include "refine/split/block_split.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What a rank keeps from one BlockSplit to the next.
struct Splitter {
  /// `context` and `block_table` outlive the splitter.
  Splitter(const RefineContext& context, BlockTable& block_table)
      : coefficients(context.options, context.shard.shape.symbol_count),
        store(context.shard.memory),
        collector(context.shard, context.options, block_table.get_layout(), store),
        scope{context.shard, context.options, block_table, grouper, store} {}

  /// Returns the keys of round 0. States with label 0 stay untouched, and so form the remainder of the root
  /// block. `find_position(index)` returns nothing for an unreachable state. `get_member` is that of
  /// KeyCollector::add_states.
  RoundKeys collect_label_keys(InputRows& input, auto find_position, auto get_member) {
    std::array<StateFingerprint, StateFingerprint::kMaxBatchSize> states;
    std::size_t count = 0;
    input.for_each_label(scope.shard, [&](LocalIndex index, Label label) {
      const Uint128 sum = coefficients.hash_label(label);
      if (sum == 0) return;
      if (const std::optional<Position> position = find_position(index))
        states[count++] = StateFingerprint::truncate_sum(sum, *position);
      if (count == states.size()) collector.add_states({states.data(), std::exchange(count, 0)}, get_member);
    });
    collector.add_states({states.data(), count}, get_member);
    return collector.take_keys();
  }

  FingerprintCoefficients coefficients;
  SpillStore store;
  KeyGrouper grouper;
  KeyCollector collector;
  SplitScope scope;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
