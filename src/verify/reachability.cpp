#include "verify/reachability.h"

#include <numeric>

#include "shard/shard_io.h"
#include "verify/failure_propagation.h"
#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

constexpr std::uint32_t kInfiniteDepth = std::numeric_limits<std::uint32_t>::max();
/// With fewer, a state is not the target of enough patches to repay caching it.
constexpr std::size_t kMinCachedPatchesPerRow = 16;

bool has_segments(const Shard& shard, const Dataset& dataset) {
  return is_true_on_any_rank(shard.communicator, shard.rank == 0 && !dataset.empty());
}

}  // namespace

ReachabilityCheck::ReachabilityCheck(const Context& context, std::span<const StateId> state_map)
    : context_(context),
      shard_(context.shard),
      state_map_(state_map),
      has_depths_(has_segments(shard_, context.task.quotient.search_depths)),
      targets_(context, shard_.shape.state_count, state_map.size()) {
  if (has_depths_) depths_ = read_column<Depth>(shard_, context.task.quotient.search_depths);
  Buffer<std::uint32_t> saved_flags;
  if (context.progress.get_resume_state(kEquivalenceSweep) != 0)
    saved_flags = read_column<std::uint32_t>(shard_, context.progress.unproved_states);
  for (const Chunk& chunk : shard_.chunks) initialize_targets(chunk, saved_flags);
  if (context.is_shared) proved_states_.emplace(context, state_map);
}

void ReachabilityCheck::initialize_targets(const Chunk& chunk, std::span<const std::uint32_t> saved_flags) {
  const std::span<Target> targets = targets_.select_range(chunk);
  const StateId start_row = shard_.shape.start_state - chunk.first_state;
  for (StateId row = 0; row < targets.size(); ++row) {
    const LocalIndex index = chunk.first_index.add_offset(row);
    const Depth depth = has_depths_ ? depths_[index] : static_cast<Depth>(row != start_row);
    const bool is_mapped = state_map_[index] != kNoState;
    if (is_mapped && (depth == 0) != (row == start_row)) {
      fail_check("state {} has search depth {}, expected 0 for the start state and no other",
                 chunk.first_state + row, depth);
    }
    const bool is_unproved = is_mapped && (saved_flags.empty() || saved_flags[index] != 0);
    targets[row] = {state_map_[index], is_unproved ? depth : 0};
  }
}

/// Sets each patch's element of `source_depths` to the lowest depth of the mapped rows that contain it.
void ReachabilityCheck::find_source_depths(const RowPiece& piece, std::span<Depth> source_depths) {
  const PackedRows& rows = piece.rows;
  const StateId row_count = rows.get_row_count();
  const StateId first_state = piece.first_state;
  const std::size_t first_index = shard_.placement.locate_state(first_state).index;
  row_depths_.resize(row_count);
  if (has_depths_) {
    std::copy_n(&depths_[first_index], row_count, row_depths_.begin());
  } else {
    std::iota(row_depths_.begin(), row_depths_.end(), first_state + 1);
    if (const StateId row = shard_.shape.start_state - first_state; row < row_count) row_depths_[row] = 0;
  }
  std::ranges::transform(
      row_depths_, state_map_.subspan(first_index, row_count), row_depths_.begin(),
      [](Depth depth, StateId output_state) { return output_state == kNoState ? kInfiniteDepth : depth; });
  spread_row_values(rows, row_depths_, source_depths);

  // A row can lower the depth of an inherited patch only if its depth is below that of its reference.
  bool has_edges = false;
  for (StateId row = 0; row < row_count; ++row) {
    const Depth depth = row_depths_[row];
    if (depth >= row_depths_[rows.references[row]]) continue;
    if (!std::exchange(has_edges, true)) edges_.list_edges(rows);
    for (const RowEdge& edge : edges_.get_edges(row))
      source_depths[edge.patch] = std::min(source_depths[edge.patch], depth);
  }
  if (has_depths_) return;
  std::transform(source_depths.begin(), source_depths.end(), rows.patch_targets.begin(),
                 source_depths.begin(), std::greater{});
}

template <typename GetRequest>
void ReachabilityCheck::answer_requests(std::size_t count, GetRequest get_request, Buffer<StateId>& replies,
                                        bool fills_cache) {
  replies.resize(count);
  constexpr std::size_t kDistance = 3 * kPrefetchDistance;
  Target* targets = targets_.get_values().data();
  StateId* output_states = replies.data();
  std::array<StateId, 256> proved;
  for (std::size_t first = 0; first < count; first += proved.size()) {
    const std::size_t end = std::min(first + proved.size(), count);
    std::size_t proved_count = 0;
    for (std::size_t index = first; index < end; ++index) {
      if (index + kDistance < count) prefetch_to_l2(&targets[get_request(index + kDistance).index]);
      const Request request = get_request(index);
      Target& target = targets[request.index];
      output_states[index] = target.output_state;
      proved[proved_count] = request.index;
      proved_count += static_cast<std::size_t>(request.source_depth < load_relaxed(target.unproved_depth));
    }
    for (const StateId index : std::span(proved).first(proved_count)) {
      store_relaxed(targets[index].unproved_depth, 0);
      if (fills_cache) proved_states_->insert_state(index, targets[index].output_state);
    }
  }
}

void ReachabilityCheck::visit_remote_targets(std::span<const StateId> states) {
  const RequestPlan plan = plan_input_requests(shard_, states);
  const auto answer = [&](std::span<const Request> requests, Buffer<StateId>& replies) {
    answer_requests(
        requests.size(), [=](std::size_t index) { return requests[index]; }, replies);
  };
  plan.fetch_values(shard_, plan.make_requests<Request>(plan.find_minimums(source_depths_)), answer,
                    output_states_);
}

/// An edge to a proved state adds no evidence.
void ReachabilityCheck::visit_targets_with_cache(std::span<const StateId> states) {
  output_states_.resize(states.size());
  proved_states_->find_states(states, output_states_, misses_);
  const auto get_request = [states, misses = misses_.data(),
                            depths = source_depths_.data()](std::size_t miss) {
    return Request{LocalIndex(states[misses[miss]]), depths[misses[miss]]};
  };
  answer_requests(misses_.size(), get_request, miss_replies_, /*fills_cache=*/true);
  for (std::size_t miss = 0; miss < misses_.size(); ++miss)
    output_states_[misses_[miss]] = miss_replies_[miss];
}

std::span<const StateId> ReachabilityCheck::visit_targets(const RowBatch& batch) {
  const std::span<const StateId> states = batch.patch_targets;
  source_depths_.resize(states.size());
  for (const RowPiece& piece : batch.pieces) find_source_depths(piece, piece.select_patches(source_depths_));
  if (!context_.is_shared) {
    visit_remote_targets(states);
  } else if (states.size() >= kMinCachedPatchesPerRow * batch.pieces[0].rows.get_row_count()) {
    visit_targets_with_cache(states);
  } else {
    const auto get_request = [states, depths = source_depths_.data()](std::size_t patch) {
      return Request{LocalIndex(states[patch]), depths[patch]};
    };
    answer_requests(states.size(), get_request, output_states_);
  }
  return output_states_;
}

void ReachabilityCheck::save_unproved_states() const {
  Buffer<std::uint32_t> flags(state_map_.size());
  for (const Chunk& chunk : shard_.chunks) {
    std::ranges::transform(targets_.select_range(chunk), &flags[chunk.first_index],
                           [](Target target) { return target.unproved_depth != 0; });
  }
  context_.progress.unproved_states = write_column<std::uint32_t>(shard_, flags, Retention::kScratch);
}

void ReachabilityCheck::check_all_proved() const {
  for (const Chunk& chunk : shard_.chunks) {
    const std::span<const Target> targets = targets_.select_range(chunk);
    const auto unproved =
        std::ranges::find_if(targets, [](Target target) { return target.unproved_depth != 0; });
    if (unproved == targets.end()) continue;
    fail_check("state {} is mapped but not proved reachable: no mapped predecessor has a lower depth",
               chunk.first_state + (unproved - targets.begin()));
  }
}

}  // namespace dfamin::verify
