#include "refine/rounds/change_forwarder.h"

namespace dfamin {
namespace {

/// This many requests from each rank take about as long as a small exchange on hundreds of machines.
constexpr std::uint64_t kMaxRequestCount = 32768;
/// The sum of the loads may be this many times the request limit. It overestimates the busiest owner's share.
constexpr std::uint32_t kTotalLoadFactor = 8;
/// From one round to the next, a load may double and grow by the request limit divided by this.
constexpr std::uint32_t kLoadGrowthDivisor = 16;

/// Among ranks that share memory, an exchange costs less than the requests that would save it.
std::uint32_t choose_request_limit(const RoundState& state) {
  if (state.shard.profile.shares_memory) return 0;
  return std::min(std::uint64_t{state.options.forward_request_count} * state.shard.rank_count,
                  kMaxRequestCount);
}

}  // namespace

ChangeForwarder::ChangeForwarder(const RoundState& state)
    : state_(state), request_limit_(choose_request_limit(state)) {}

/// Calls `visit(key_index, state, subscribers)`.
template <typename Visit>
void ChangeForwarder::for_each_touched_state(Visit visit) const {
  for (const TouchedState& touched : state_.round_keys.touched_states) {
    const StateId state = state_.members[touched.position].state;
    visit(touched.key_index, state,
          state_.subscriptions.get_subscribers(state_.shard.placement.locate_state(state).index));
  }
}

void ChangeForwarder::count_requests(std::span<const KeyRoute> routes) {
  const std::uint32_t load_limit = 2 * load_ + request_limit_ / kLoadGrowthDivisor;
  load_ = kTotalLoadFactor * request_limit_;
  is_withholding_ = true;
  if (!state_.is_indexed || state_.round_keys.touched_states.size() >= request_limit_) return;

  Buffer<std::uint32_t> counts(state_.shard.rank_count, 0);
  std::uint64_t total_count = 0;
  for_each_touched_state([&](std::uint32_t key_index, StateId, std::span<const CompactRank> subscribers) {
    counts[routes[key_index].owner] += subscribers.size();
    total_count += subscribers.size();
  });
  if (total_count >= request_limit_) return;
  load_ = std::ranges::max(counts);
  is_withholding_ = load_ > load_limit;
}

Outbox<ForwardRequest> ChangeForwarder::list_requests(std::span<const KeyRoute> routes) const {
  Outbox<ForwardRequest> requests(state_.shard.rank_count);
  if (is_withholding_) return requests;
  for_each_touched_state(
      [&](std::uint32_t key_index, StateId state, std::span<const CompactRank> subscribers) {
        const KeyRoute& route = routes[key_index];
        for (const Rank subscriber : subscribers)
          requests[route.owner].push_back({route.index, state, subscriber});
      });
  return requests;
}

void ChangeForwarder::predict_next_round(std::uint64_t total_load) {
  is_profitable_ = total_load < std::uint64_t{kTotalLoadFactor} * request_limit_;
}

Outbox<Change> forward_changes(std::span<const Buffer<ForwardRequest>> requests,
                               std::span<const Buffer<Assignment>> assignments) {
  Outbox<Change> changes(requests.size());
  for (Rank source = 0; source < requests.size(); ++source) {
    for (const ForwardRequest& request : requests[source]) {
      const StateId offset_plus_one = assignments[source][request.key_index].offset_plus_one;
      if (offset_plus_one != 0) changes[request.subscriber].push_back({request.state, offset_plus_one - 1});
    }
  }
  return changes;
}

}  // namespace dfamin
