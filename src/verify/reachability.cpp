#include "verify/reachability.h"

#include "shard/shard_io.h"
#include "verify/failure_propagation.h"
#include "verify/request_plan.h"

namespace dfamin::verify {
namespace {

constexpr std::uint32_t kInfiniteDepth = std::numeric_limits<std::uint32_t>::max();

bool has_segments(const Shard& shard, const Dataset& dataset) {
  return is_true_on_any_rank(shard.communicator, shard.rank == 0 && !dataset.empty());
}

}  // namespace

ReachabilityCheck::ReachabilityCheck(const Context& context, std::span<const StateId> state_map)
    : context_(context),
      shard_(context.shard),
      state_map_(state_map),
      has_depths_(has_segments(shard_, context.task.quotient.search_depths)) {
  if (has_depths_) depths_ = read_column<Depth>(shard_, context.task.quotient.search_depths);
  initialize_targets();
  if (context.progress.get_resume_state(kEquivalenceSweep) == 0) return;
  const auto is_unproved = read_column<std::uint32_t>(shard_, context.progress.unproved_states);
  for (LocalIndex index = 0; index < targets_.size(); ++index) {
    if (is_unproved[index] == 0) targets_[index].unproved_depth = 0;
  }
}

void ReachabilityCheck::initialize_targets() {
  targets_.resize(state_map_.size());
  for (LocalIndex index = 0; index < targets_.size(); ++index) {
    Depth depth = 0;
    if (state_map_[index] != kNoState) {
      const bool is_start = shard_.get_state(index) == shard_.shape.start_state;
      depth = has_depths_ ? depths_[index] : static_cast<Depth>(!is_start);
      if ((depth == 0) != is_start) {
        fail_check("state {} has search depth {}, expected 0 for the start state and no other",
                   shard_.get_state(index), depth);
      }
    }
    targets_[index] = {state_map_[index], depth};
  }
}

/// Sets each patch's element of `source_depths` to the lowest depth of the mapped rows that contain it.
void ReachabilityCheck::find_source_depths(const RowPiece& piece, std::span<Depth> source_depths) {
  const PackedRows& rows = piece.rows;
  const StateId row_count = rows.get_row_count();
  const LocalIndex first_index = shard_.placement.locate_state(piece.first_state).index;
  const std::span<const StateId> state_map = state_map_.subspan(first_index, row_count);
  const StateId start_row = shard_.shape.start_state - piece.first_state;
  const auto get_order = [&](StateId row) -> Depth {
    if (state_map[row] == kNoState) return kInfiniteDepth;
    if (has_depths_) return depths_[first_index + row];
    return row == start_row ? 0 : piece.first_state + row + 1;
  };

  // A row can lower the depth of an inherited patch only if it precedes its reference in the order.
  bool is_unpacked = false;
  for (StateId row = 0; row < row_count; ++row) {
    const Depth order = get_order(row);
    std::fill(source_depths.begin() + rows.patch_offsets[row],
              source_depths.begin() + rows.patch_offsets[row + 1], order);
    if (order >= get_order(rows.references[row])) continue;
    if (!std::exchange(is_unpacked, true)) {
      while (patch_indexes_.size() < source_depths.size()) patch_indexes_.push_back(patch_indexes_.size());
      unpack_rows(rows, patch_indexes_, patch_rows_);
    }
    for (const std::uint32_t patch : patch_rows_.get_row(row)) {
      if (order < source_depths[patch]) source_depths[patch] = order;
    }
  }
  if (has_depths_) return;
  std::ranges::transform(source_depths, rows.patch_targets, source_depths.begin(), std::greater{});
}

template <typename GetRequest>
void ReachabilityCheck::answer_requests(std::size_t count, GetRequest get_request, Buffer<StateId>& replies) {
  replies.resize(count);
  const std::span<Target> targets = targets_;
  for (std::size_t index = 0; index < count; ++index) {
    if (index + kPrefetchDistance < count)
      __builtin_prefetch(&targets[get_request(index + kPrefetchDistance).index]);
    const Request request = get_request(index);
    Target& target = targets[request.index];
    target.unproved_depth *= static_cast<Depth>(request.source_depth >= target.unproved_depth);
    replies[index] = target.output_state;
  }
}

void ReachabilityCheck::visit_remote_targets(std::span<const StateId> states) {
  RequestPlan plan = plan_input_requests(shard_, states);
  Outbox<Request> outbox = attach_minimum_values<Request>(plan, source_depths_);
  plan.requests.clear();
  const auto answer = [&](std::span<const Request> requests, Buffer<StateId>& replies) {
    answer_requests(
        requests.size(), [&](std::size_t index) { return requests[index]; }, replies);
  };
  gather_values<StateId>(exchange_requests<StateId>(shard_, outbox, answer), plan.reply_indexes,
                         std::identity{}, output_states_);
}

std::span<const StateId> ReachabilityCheck::visit_targets(const RowBatch& batch) {
  const std::span<const StateId> states = batch.patch_targets;
  source_depths_.resize(states.size());
  for (const RowPiece& piece : batch.pieces) find_source_depths(piece, piece.select_patches(source_depths_));
  if (shard_.rank_count > 1) {
    visit_remote_targets(states);
  } else {
    const auto get_request = [&](std::size_t patch) { return Request{states[patch], source_depths_[patch]}; };
    answer_requests(states.size(), get_request, output_states_);
  }
  return output_states_;
}

void ReachabilityCheck::save_unproved_states() const {
  Buffer<std::uint32_t> is_unproved(targets_.size());
  std::ranges::transform(targets_, is_unproved.begin(),
                         [](Target target) { return target.unproved_depth != 0; });
  context_.progress.unproved_states = write_column<std::uint32_t>(shard_, is_unproved, Retention::kScratch);
}

void ReachabilityCheck::check_all_proved() const {
  for (LocalIndex index = 0; index < targets_.size(); ++index) {
    if (targets_[index].unproved_depth != 0) {
      fail_check("state {} is mapped but not proved reachable: no mapped predecessor has a lower depth",
                 shard_.get_state(index));
    }
  }
}

}  // namespace dfamin::verify
