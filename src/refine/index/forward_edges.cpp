#include "refine/index/forward_edges.h"

#include "refine/sort.h"

namespace dfamin {
namespace {

bool inherits_targets(const PackedRows& packed, std::size_t row) {
  return packed.references[row] != row && !packed.is_literal(row);
}

std::span<const StateId> select_patches(const PackedRows& packed, std::size_t row, const StateId* targets) {
  return {targets + packed.patch_offsets[row], targets + packed.patch_offsets[row + 1]};
}

}  // namespace

void for_each_row(const RefineContext& context, std::span<const Chunk> chunks, StateFilter is_selected,
                  absl::FunctionRef<void(LocalIndex, std::span<const StateId>)> visit) {
  for (const Chunk& chunk : chunks) {
    const DenseRows* rows = nullptr;
    for (StateId row = 0; row < chunk.state_count; ++row) {
      if (!is_selected(chunk.first_index.add_offset(row))) continue;
      if (rows == nullptr) rows = &context.input.unpack_chunk(chunk);
      visit(chunk.first_index.add_offset(row), rows->get_row(row));
    }
  }
}

ForwardEdges::ForwardEdges(const RefineContext& context, StateFilter is_selected)
    : context_(context), rows_(context.shard.local_state_count, Row{}) {
  Buffer<StateId> targets;
  for (const Chunk& chunk : context.shard.chunks) {
    targets.clear();
    for_each_row(context, {&chunk, 1}, is_selected, [&](LocalIndex index, std::span<const StateId> row) {
      rows_[index] = copy_row(row, targets);
    });
    finish_chunk(targets, nullptr);
  }
}

ForwardEdges::ForwardEdges(const RefineContext& context)
    : context_(context), rows_(context.shard.local_state_count, Row{}) {
  Buffer<StateId> targets;
  PackedRows layout;
  DenseRows unpacked;
  for (const Chunk& chunk : context.shard.chunks) {
    targets.clear();
    const StateId* stored_targets =
        find_stored_targets(context.input.get_first_piece(chunk), context.shard.shape.symbol_count, layout);
    if (stored_targets == nullptr ||
        add_stored_rows(chunk.first_index, layout, stored_targets) < chunk.state_count) {
      context.input.for_each_piece(chunk, [&](StateId first_state, const PackedRows& packed) {
        copy_missing_rows(chunk.first_index.add_offset(first_state - chunk.first_state), packed, unpacked,
                          targets);
      });
    }
    finish_chunk(targets, stored_targets);
  }
}

ForwardEdges::Row ForwardEdges::copy_row(std::span<const StateId> row, Buffer<StateId>& targets) {
  const std::size_t offset = targets.size();
  append_distinct_targets(row, targets);
  return make_row(std::span(targets).subspan(offset), kCopied, offset);
}

StateId ForwardEdges::add_stored_rows(LocalIndex first_index, const PackedRows& packed,
                                      const StateId* stored_targets) {
  StateId added_count = 0;
  for (std::size_t row = 0; row < packed.get_row_count(); ++row) {
    if (inherits_targets(packed, row)) continue;
    rows_[first_index + row] =
        make_row(select_patches(packed, row, stored_targets), kStored, packed.patch_offsets[row]);
    ++added_count;
  }
  return added_count;
}

void ForwardEdges::copy_missing_rows(LocalIndex first_index, const PackedRows& packed, DenseRows& unpacked,
                                     Buffer<StateId>& targets) {
  bool is_unpacked = false;
  for (std::size_t row = 0; row < packed.get_row_count(); ++row) {
    if (rows_[first_index + row].count != 0) continue;
    const bool inherits = inherits_targets(packed, row);
    if (inherits && !std::exchange(is_unpacked, true)) unpack_rows(packed, unpacked);
    rows_[first_index + row] = copy_row(
        inherits ? unpacked.get_row(row) : select_patches(packed, row, packed.patch_targets.data()), targets);
  }
}

void ForwardEdges::finish_chunk(std::span<const StateId> copied_targets, const StateId* stored_targets) {
  chunk_bases_.push_back({copied_targets_.emplace_back(copied_targets).data(), stored_targets});
}

void ForwardEdges::for_each_batch(
    absl::FunctionRef<void(LocalIndex, LocalIndex, std::span<const StateId>)> visit) const {
  const Shard& shard = context_.shard;
  Buffer<StateId> targets;
  LocalIndex end{};
  do {
    const LocalIndex first = end;
    targets.clear();
    while (end < shard.local_state_count && targets.size() < context_.options.batch_record_count) {
      targets.append(get_targets(end));
      ++end;
    }
    visit(first, end, targets);
  } while (all_reduce_value(shard.communicator, shard.local_state_count - end) != 0);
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
