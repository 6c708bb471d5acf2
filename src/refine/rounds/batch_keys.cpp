#include "refine/rounds/batch_keys.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

StepKeys BatchKeys::route_keys(const RoundKeys& keys) {
  Step& step = steps_.emplace_back(Step{{}, narrow_cast(routes_.size()), keys.key_count});
  step.states.reserve(keys.touched_count);
  std::uint32_t page_start = 0;
  for (std::size_t page = 0; page < keys.key_pages.size(); page_start += keys.key_pages[page++].size()) {
    for (const auto [position, key_index] : keys.state_pages[page]) {
      step.states.push_back({position, page_start + key_index});
      scope_.partition.link_member(position, step.first_key + page_start + key_index);
    }
  }

  const BlockLayout& layout = scope_.partition.get_layout();
  routes_.resize(routes_.size() + keys.key_count);
  const auto route_matching_keys = [&](bool selects_linked) {
    Outbox<Key> outbox(key_counts_.size());
    Route* route = routes_.data() + step.first_key;
    for (const Buffer<Key>& page : keys.key_pages) {
      for (Key key : page) {
        if (key.is_linked() == selects_linked) {
          *route = selects_linked ? routes_[key.order]
                                  : Route{layout.get_block(key.order), layout.get_order_owner(key.order), 0};
          if (selects_linked) key.order = route->index;
          key.fingerprint[2] &= ~Key::kLinkFlag;
          outbox[route->owner].push_back(key);
          route->index = key_counts_[route->owner]++;
        }
        ++route;
      }
    }
    return outbox;
  };
  return {route_matching_keys(/*selects_linked=*/false), route_matching_keys(/*selects_linked=*/true)};
}

void BatchKeys::restore_blocks() {
  for (const Step& step : steps_) {
    for (const auto [position, key_index] : step.states)
      scope_.partition.unlink_member(position, routes_[step.first_key + key_index].old_block);
  }
}

PendingMessages BatchKeys::apply_assignments(const Outbox<Assignment>& assignments,
                                             std::span<const Buffer<RemainderMove>> moves) {
  PendingMessages pending;
  const auto record_changes = scope_.make_change_recorder(pending);
  Buffer<Assignment> step_assignments;
  for (std::size_t index = 0; index < moves.size(); ++index) {
    Step& step = steps_[index];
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
