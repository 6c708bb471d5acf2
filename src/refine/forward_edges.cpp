#include "refine/forward_edges.h"

#include "refine/sort.h"

namespace dfamin {

void for_each_row(const RefineContext& context, std::span<const Chunk> chunks, StateFilter is_selected,
                  absl::FunctionRef<void(LocalIndex, std::span<const StateId>)> visit) {
  for (const Chunk& chunk : chunks) {
    const DenseRows* rows = nullptr;
    for (StateId row = 0; row < chunk.state_count; ++row) {
      if (!is_selected(chunk.first_index + row)) continue;
      if (rows == nullptr) rows = &context.input.unpack_chunk(chunk);
      visit(chunk.first_index + row, rows->get_row(row));
    }
  }
}

ForwardEdges::ForwardEdges(const RefineContext& context, StateFilter is_selected)
    : context_(context), rows_(context.shard.local_state_count, Row{}) {
  Buffer<StateId> targets;
  for (const Chunk& chunk : context.shard.chunks) {
    targets.clear();
    for_each_row(context, {&chunk, 1}, is_selected, [&](LocalIndex index, std::span<const StateId> row) {
      const auto offset = static_cast<std::uint32_t>(targets.size());
      append_distinct_targets(row, targets);
      const auto count = static_cast<std::uint32_t>(targets.size() - offset);
      rows_[index] = {count, count == 1 ? targets.back() : offset};
    });
    chunk_targets_.push_back(targets);
  }
}

void ForwardEdges::for_each_batch(
    absl::FunctionRef<void(LocalIndex, LocalIndex, std::span<const StateId>)> visit) const {
  const Shard& shard = context_.shard;
  Buffer<StateId> targets;
  std::size_t chunk = 0;
  LocalIndex end = 0;
  do {
    const LocalIndex first = end;
    targets.clear();
    for (; chunk < shard.chunks.size() && targets.size() < context_.options.batch_record_count; ++chunk) {
      targets.append(chunk_targets_[chunk]);
      end += shard.chunks[chunk].state_count;
    }
    visit(first, end, targets);
  } while (all_reduce_value(shard.communicator, shard.chunks.size() - chunk) != 0);
}

void ForwardEdges::add_in_degrees(Buffer<std::uint32_t>& costs) const {
  struct Degree {
    LocalIndex index;
    std::uint32_t count;
  };
  const Shard& shard = context_.shard;
  Outbox<Degree> outbox(shard.rank_count);
  for_each_batch([&](LocalIndex, LocalIndex, std::span<const StateId> unsorted_targets) {
    Buffer<StateId> targets(unsorted_targets);
    sort_keys(targets);
    for (std::uint32_t first = 0, end = 0; first < targets.size(); first = end) {
      while (end < targets.size() && targets[end] == targets[first]) ++end;
      const StateLocation owner = shard.placement.locate_state(targets[first]);
      outbox[owner.rank].push_back({owner.index, end - first});
    }
    for (const Buffer<Degree>& message : exchange_records(shard.communicator, outbox).messages) {
      for (const Degree& degree : message) {
        std::uint32_t& cost = costs[degree.index];
        if (cost >= kDegreeCost && cost != kProhibitiveCost)
          cost += std::min(degree.count, kProhibitiveCost - 1 - cost);
      }
    }
  });
}

Buffer<StateId> ForwardEdges::choose_successors(Buffer<std::uint32_t> costs) const {
  add_in_degrees(costs);
  Buffer<StateId> successors(costs.size(), kNoState);
  Buffer<std::uint32_t> best_costs(costs.size(), kProhibitiveCost);
  for_each_edge_value<std::uint32_t>(costs, [&](LocalIndex index, StateId target, std::uint32_t cost) {
    if (cost >= best_costs[index] || target == context_.shard.get_state(index)) return;
    best_costs[index] = cost;
    successors[index] = target;
  });
  return successors;
}

}  // namespace dfamin
