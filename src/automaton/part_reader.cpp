#include "automaton/part_reader.h"

#include <fmt/core.h>

#include "automaton/part_layouts.h"

namespace dfamin {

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
  const auto read_layout = part.format.layout == PartLayout::kTable ? read_table : read_edge_list;
  read_layout(part, {limit_thread_count(part, options.thread_count), options.partition_memory_bytes}, encode,
              consume);
}

}  // namespace dfamin
