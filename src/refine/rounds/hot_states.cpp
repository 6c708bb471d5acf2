#include "refine/rounds/hot_states.h"

#include <absl/container/flat_hash_map.h>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

using BestCandidates = absl::flat_hash_map<StateId, PivotCandidate>;

/// A hash breaks ties, so that no numbering of the states is a bad case.
void add_candidate(BestCandidates& best_candidates, PivotCandidate candidate) {
  const auto get_priority = [](PivotCandidate other) {
    return std::pair(other.in_degree, mix_bits(other.state));
  };
  PivotCandidate& best = best_candidates.try_emplace(candidate.block, candidate).first->second;
  best = std::ranges::max(best, candidate, {}, get_priority);
}

}  // namespace

HotStates::HotStates(const RefineContext& context, std::span<const EdgeIndex> indexes,
                     const Subscriptions& subscriptions, const RankPartition& partition,
                     std::span<const StateId> pivots)
    : shard_(context.shard),
      indexes_(indexes),
      subscriptions_(subscriptions),
      partition_(partition),
      min_in_degree_(std::uint64_t{context.options.hot_degree_factor} * shard_.shape.symbol_count),
      is_hot_(partition.get_members().size()) {
  for (LocalIndex index{}; index < shard_.local_state_count; ++index) {
    if (subscriptions.get_in_degree(index) < min_in_degree_) continue;
    positions_.push_back(partition.get_local_position(index));
    is_hot_.set_bit(positions_.back());
  }
  sort_keys(std::span(positions_));
  is_pivot_.assign(positions_.size(), false);
  target_degrees_.assign(positions_.size(), 0);
  add_pivots(pivots);
  total_count_ = all_reduce_value<StateId>(shard_.communicator, positions_.size());
}

Outbox<PivotCandidate> HotStates::list_candidates() const {
  BestCandidates best_candidates;
  for (const Position position : positions_) {
    const BlockMembership member = partition_.get_members()[position];
    const StateId state = partition_.get_state(position);
    if (can_split(member.size_class))
      add_candidate(best_candidates, {member.block, get_in_degree(state), state});
  }
  Outbox<PivotCandidate> outbox(shard_.rank_count);
  for (const auto& [block, candidate] : best_candidates)
    outbox[partition_.get_layout().locate_block(candidate.block).rank].push_back(candidate);
  return outbox;
}

Outbox<StateId> HotStates::elect_pivots(const Outbox<PivotCandidate>& candidates) const {
  BestCandidates best_candidates;
  for (const Buffer<PivotCandidate>& message : candidates) {
    for (const PivotCandidate candidate : message) add_candidate(best_candidates, candidate);
  }
  Outbox<StateId> outbox(shard_.rank_count);
  for (const auto& [block, candidate] : best_candidates)
    outbox[shard_.placement.locate_state(candidate.state).rank].push_back(candidate.state);
  return outbox;
}

Buffer<StateId> HotStates::add_pivots(std::span<const StateId> pivots) {
  Buffer<StateId> new_pivots;
  for (const StateId state : pivots) {
    if (!std::exchange(is_pivot_[find_index(partition_.get_position(state))], true))
      new_pivots.push_back(state);
  }
  return new_pivots;
}

void HotStates::add_changes(std::span<const BatchChange> changes) {
  Buffer<BatchChange> hot_changes;
  std::ranges::copy_if(changes, std::back_inserter(hot_changes),
                       [](const BatchChange& change) { return change.in_degree != 0; });
  Position first_position{};
  for (const EdgeIndex& edges : indexes_) {
    edges.for_each_run<BatchChange>(hot_changes, [&](const BatchChange& change, EdgeIndex::Run run) {
      if (!is_hot_.may_have_set_bit(first_position + run.first, run.end - run.first)) return;
      for (std::size_t index = find_index(first_position.add_offset(run.first));
           index < positions_.size() && positions_[index] < first_position + run.end; ++index)
        target_degrees_[index] = std::max(target_degrees_[index], pack_pair(step_, change.in_degree));
    });
    first_position = first_position.add_offset(narrow_cast(edges.get_position_count()));
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
