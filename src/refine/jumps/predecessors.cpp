#include "refine/jumps/predecessors.h"

namespace dfamin {

bool Predecessors::visit_transitions(std::span<const LocalIndex> targets, Visitor visit) const {
  Outbox<StateId> outbox(shard.rank_count);
  for (const LocalIndex index : targets) {
    for (const Rank rank : subscriptions.get_subscribers(index))
      outbox[rank].push_back(shard.get_state(index));
  }
  const Delivery<StateId> delivery =
      exchange_records(shard.communicator, outbox, {.summary = {targets.empty() ? 0U : 1U}});
  for (const Buffer<StateId>& message : delivery.messages) {
    for (const StateId target : message) {
      for (const EdgeIndex& edges : indexes) {
        edges.for_each_source(target, [&](StateId source, const SymbolSet& symbols) {
          visit(shard.placement.locate_state(source).index, target, symbols);
        });
      }
    }
  }
  return sum_summaries(delivery.summaries, 0) != 0;
}

}  // namespace dfamin
