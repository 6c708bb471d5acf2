#include "refine/rounds/batch_keys.h"

namespace dfamin {

BatchKeys::BatchKeys(const RoundScope& scope, IndexedBuffer<Position, std::uint32_t>& last_keys)
    : scope_(scope), last_keys_(last_keys), key_counts_(scope.shard.rank_count, 0) {}

void BatchKeys::link_keys(std::span<const StateFingerprint> states, std::span<Key> keys) const {
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const std::uint32_t last_key = last_keys_[states[index].position];
    keys[index].order = select_value(last_key != kNoState, last_key, keys[index].order);
    keys[index].fingerprint[2] |= select_value(last_key != kNoState, Key::kLinkFlag, 0U);
  }
}

StepKeys BatchKeys::route_keys(const RoundKeys& keys) {
  Step& step = steps_.emplace_back(Step{{}, static_cast<std::uint32_t>(routes_.size()), keys.key_count});
  step.states.reserve(keys.touched_count);
  std::uint32_t page_start = 0;
  for (std::size_t page = 0; page < keys.key_pages.size(); page_start += keys.key_pages[page++].size()) {
    for (const auto [position, key_index] : keys.state_pages[page]) {
      step.states.push_back({position, page_start + key_index});
      last_keys_[position] = step.first_key + page_start + key_index;
    }
  }

  routes_.resize(routes_.size() + keys.key_count);
  const auto route_matching_keys = [&](bool selects_linked) {
    Outbox<Key> outbox(key_counts_.size());
    Route* route = routes_.data() + step.first_key;
    for (Key key : keys.key_pages | std::views::join) {
      if (key.is_linked() == selects_linked) {
        const Rank owner = selects_linked ? routes_[key.order].owner
                                          : scope_.partition.get_layout().get_order_owner(key.order);
        if (selects_linked) key.order = routes_[key.order].index;
        key.fingerprint[2] &= ~Key::kLinkFlag;
        outbox[owner].push_back(key);
        *route = {owner, key_counts_[owner]++};
      }
      ++route;
    }
    return outbox;
  };
  return {route_matching_keys(/*selects_linked=*/false), route_matching_keys(/*selects_linked=*/true)};
}

PendingMessages BatchKeys::apply_assignments(const Outbox<Assignment>& assignments,
                                             std::span<const Buffer<RemainderMove>> moves) {
  PendingMessages pending;
  const auto record_changes = scope_.make_change_recorder(pending);
  Buffer<Assignment> step_assignments;
  for (std::size_t index = 0; index < steps_.size(); ++index) {
    Step& step = steps_[index];
    for (const TouchedState state : step.states) last_keys_[state.position] = kNoState;
    if (index >= moves.size()) continue;
    step_assignments.resize(step.key_count);
    std::ranges::transform(std::span(routes_).subspan(step.first_key, step.key_count),
                           step_assignments.begin(),
                           [&](Route route) { return assignments[route.owner][route.index]; });
    pending.changes.clear();
    scope_.partition.move_remainders(moves[index], {&step.states, 1}, record_changes);
    scope_.partition.apply_assignments(step.states, step_assignments, record_changes);
  }
  return pending;
}

}  // namespace dfamin
