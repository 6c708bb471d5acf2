#include "automaton/part_reader.h"

#include <fmt/core.h>

#include "automaton/digest.h"
#include "automaton/part_layouts.h"
#include "automaton/table_memory.h"

namespace dfamin {
namespace {

void read_memory_part(const Part& part, const PieceEncoder& encode, const PieceConsumer& consume) {
  PackedRows scratch;
  for (StateId state = part.range.first_state; state < part.range.get_end_state();) {
    const StateRange range = get_aligned_range(part, state, get_chunk_bits(part.shape));
    const DenseRows rows = part.rows->copy_rows(state - part.range.first_state, range.row_count);
    InputPiece piece{range, checksum_rows(state, rows)};
    encode(rows, scratch, piece);
    consume(std::move(piece));
    state = range.get_end_state();
  }
}

}  // namespace

void reject_state(const Part& part, StateId state, std::string_view reason) {
  throw InvalidInputError(fmt::format("{}: state {}: {}", part.path, state, reason));
}

void reject_target(const Part& part, StateId state, std::uint32_t symbol, StateId target) {
  reject_state(part, state,
               fmt::format("target on symbol {} is {}, expected less than state_count {}", symbol, target,
                           part.shape.state_count));
}

unsigned limit_thread_count(const Part& part, unsigned thread_count) {
  constexpr std::uint64_t kMinTransitionsPerThread = 1 << 18;
  return std::min<std::uint64_t>(thread_count, 1 + std::uint64_t{part.range.row_count} *
                                                       part.shape.symbol_count / kMinTransitionsPerThread);
}

void read_part(const Part& part, const ReadOptions& options, const PieceEncoder& encode,
               const PieceConsumer& consume) {
  if (part.rows) return read_memory_part(part, encode, consume);
  const auto read_layout = part.format.layout == PartLayout::kTable ? read_table : read_edge_list;
  read_layout(part, {limit_thread_count(part, options.thread_count), options.partition_memory_bytes}, encode,
              consume);
}

Automaton load_parts(std::span<const Part> parts, const ReadOptions& options) {
  Automaton automaton{parts[0].shape, {.symbol_count = parts[0].shape.symbol_count}};
  reserve_table(automaton.rows, automaton.shape.state_count, parts[0].path);
  automaton.rows.resize_rows(automaton.shape.state_count, automaton.shape.symbol_count);
  const auto copy_piece = [&](const DenseRows& rows, PackedRows& /*scratch*/, const InputPiece& piece) {
    std::ranges::copy(rows.labels, &automaton.rows.labels[piece.range.first_state]);
    std::ranges::copy(rows.targets, automaton.rows.get_row(piece.range.first_state).data());
  };
  for (const Part& part : parts) read_part(part, options, copy_piece, [](const InputPiece& /*piece*/) {});
  return automaton;
}

}  // namespace dfamin
