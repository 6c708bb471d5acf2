#include "refine/index/forward_edges.h"

namespace dfamin {
namespace {

constexpr std::uint32_t kNoBase = std::numeric_limits<std::uint32_t>::max();

/// Whether a row has so many distinct targets that it is worth deriving from another.
bool is_wide_row(std::size_t target_count, std::size_t symbol_count) {
  return target_count > std::max<std::size_t>(kSymbolsPerMask, symbol_count / 4);
}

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

ForwardEdges::ForwardEdges(const RefineContext& context)
    : context_(context), rows_(context.shard.local_state_count, Row{}) {
  Buffer<StateId> targets;
  PackedRows layout;
  DenseRows unpacked;
  for (const Chunk& chunk : context.shard.chunks) {
    targets.clear();
    const ByteSpan piece = context.input.get_first_piece(chunk);
    const StateId* stored_targets =
        piece.empty() ? nullptr : find_stored_targets(piece, context.shard.shape.symbol_count, layout);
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

ForwardEdges::Row ForwardEdges::add_wide_row(std::span<const StateId> row, std::uint32_t& base_offset,
                                             Buffer<StateId>& targets) {
  constexpr std::size_t kMinSymbolsPerWord = 8;
  const auto offset = static_cast<std::uint32_t>(targets.size());
  if (base_offset != kNoBase) {
    targets.append(std::array{base_offset, static_cast<std::uint32_t>(row.size())});
    for (std::uint32_t symbol = 0; symbol < row.size(); ++symbol) {
      if (row[symbol] != targets[base_offset + symbol]) targets.append(std::array{symbol, row[symbol]});
    }
    const std::span<const StateId> words = std::span(targets).subspan(offset);
    if (words.size() * kMinSymbolsPerWord <= row.size()) return make_row(words, kDerived, offset);
    targets.resize(offset);
  }
  base_offset = offset;
  targets.append(row);
  return make_row(row, kCopied, offset);
}

std::span<const StateId> ForwardEdges::derive_row(const StateId* copied_targets, Row row) {
  thread_local std::array<StateId, kMaxSymbolCount> targets;
  const StateId* words = copied_targets + row.offset_or_target;
  std::copy_n(copied_targets + words[0], words[1], targets.begin());
  for (std::size_t word = 2; word < row.count; word += 2) targets[words[word]] = words[word + 1];
  return std::span(targets).first(words[1]);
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
  Buffer<std::uint32_t> base_offsets(packed.get_row_count(), kNoBase);
  for (std::size_t row = 0; row < packed.get_row_count(); ++row) {
    if (rows_[first_index + row].count != 0) continue;
    const bool inherits = inherits_targets(packed, row);
    if (inherits && !std::exchange(is_unpacked, true)) unpack_rows(packed, unpacked);
    Row& added = rows_[first_index + row];
    added = copy_row(
        inherits ? unpacked.get_row(row) : select_patches(packed, row, packed.patch_targets.data()), targets);
    if (inherits && is_wide_row(added.count, packed.symbol_count)) {
      targets.resize(added.offset_or_target);
      // Rows with one reference share a base, even if the reference itself has none.
      std::uint32_t& reference_base = base_offsets[packed.references[row]];
      base_offsets[row] = reference_base;
      added = add_wide_row(unpacked.get_row(row), base_offsets[row], targets);
      if (reference_base == kNoBase) reference_base = base_offsets[row];
    }
  }
}

void ForwardEdges::finish_chunk(std::span<const StateId> copied_targets, const StateId* stored_targets) {
  chunk_bases_.push_back({copied_targets_.emplace_back(copied_targets).data(), stored_targets});
}

}  // namespace dfamin
