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
  const auto saved_flags = read_column<std::uint32_t>(shard_, context.progress.unproved_states);
  for (LocalIndex index = 0; index < state_map_.size(); ++index)
    prove_state_if(index, saved_flags[index] == 0);
}

void ReachabilityCheck::initialize_targets() {
  unproved_bits_.assign(state_map_.size() / 64 + 1, 0);
  for (LocalIndex index = 0; index < state_map_.size(); ++index) {
    if (state_map_[index] == kNoState) continue;
    const bool is_start = shard_.get_state(index) == shard_.shape.start_state;
    if (has_depths_ && (depths_[index] == 0) != is_start) {
      fail_check("state {} has search depth {}, expected 0 for the start state and no other",
                 shard_.get_state(index), depths_[index]);
    }
    if (!is_start) unproved_bits_[index / 64] |= std::uint64_t{1} << (index % 64);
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
  constexpr std::size_t kDistance = 3 * kPrefetchDistance;
  std::array<Request, 1024> unproved;
  for (std::size_t first = 0; first < count; first += unproved.size()) {
    std::size_t unproved_count = 0;
    for (std::size_t index = first; index < std::min(first + unproved.size(), count); ++index) {
      if (index + kDistance < count) __builtin_prefetch(&state_map_[get_request(index + kDistance).index]);
      const Request request = get_request(index);
      replies[index] = state_map_[request.index];
      unproved[unproved_count] = request;
      unproved_count += static_cast<std::size_t>(is_unproved(request.index));
    }
    for (const Request request : std::span(unproved).first(unproved_count)) {
      prove_state_if(request.index, request.source_depth < (has_depths_ ? depths_[request.index] : 1));
    }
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
  Buffer<std::uint32_t> flags(state_map_.size());
  for (LocalIndex index = 0; index < flags.size(); ++index) flags[index] = is_unproved(index) ? 1 : 0;
  context_.progress.unproved_states = write_column<std::uint32_t>(shard_, flags, Retention::kScratch);
}

void ReachabilityCheck::check_all_proved() const {
  for (LocalIndex index = 0; index < state_map_.size(); ++index) {
    if (is_unproved(index)) {
      fail_check("state {} is mapped but not proved reachable: no mapped predecessor has a lower depth",
                 shard_.get_state(index));
    }
  }
}

}  // namespace dfamin::verify
