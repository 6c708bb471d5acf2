#include "generate/shard_output.h"

#include <fmt/core.h>

#include "base/hash.h"
#include "shardfile/shard_writer.h"

namespace dfamin {
namespace {

/// An ID is `worker << kIndexBits | index`.
constexpr unsigned kIndexBits = 40;
constexpr std::uint32_t kMaxWorkerCount = 1U << (64 - kIndexBits);

/// The IDs ascend with the states, so a reader restores the numbering.
UserId get_user_id(std::uint64_t state, std::uint64_t state_count, std::uint32_t worker_count) {
  const auto worker = static_cast<std::uint32_t>((Uint128{state + 1} * worker_count - 1) / state_count);
  return UserId{worker} << kIndexBits |
         (state - PartSelector{worker, worker_count}.get_range(state_count).first_state);
}

struct Records {
  Buffer<MatchRecord> matches;
  Buffer<TransitionRecord> transitions;
};

Records select_records(const DenseRows64& rows, StateNumber first_state, StateNumber state_count,
                       PartSelector part, ShardLayout layout) {
  const StateRange owned = part.get_range(state_count);
  Records records;
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    const UserId id = get_user_id(first_state + row, state_count, part.count);
    // Up to three rules, of which the label is the lowest. Thus the rule sets are ordered like the labels.
    if (const Label label = rows.labels[row]; label != 0 && owned.contains_state(first_state + row)) {
      for (std::uint32_t offset = 0; offset <= std::min(label % 3, UINT32_MAX - label); ++offset)
        records.matches.push_back({id, label + offset});
    }
    for (std::uint32_t symbol = 0; symbol < rows.symbol_count; ++symbol) {
      const StateNumber target = rows.get_row(row)[symbol];
      if (owned.contains_state(target))
        records.transitions.push_back(
            {id, symbol, UserId{part.index} << kIndexBits | (target - owned.first_state)});
      else if (layout == ShardLayout::kBySource)
        records.transitions.push_back({id, symbol, get_user_id(target, state_count, part.count)});
    }
  }
  return records;
}

}  // namespace

WrittenShard write_generated_shard(const std::string& path, const Generator& generator, PartSelector part,
                                   ShardLayout layout, unsigned thread_count) {
  if (part.count > kMaxWorkerCount) {
    throw InvalidInputError(fmt::format("{}: shard_count is {}, expected at most {} for generated IDs", path,
                                        part.count, kMaxWorkerCount));
  }
  const Shape shape = generator.get_shape();
  ShardWriter writer(
      path, {shape.symbol_count, part.count, get_user_id(shape.start_state, shape.state_count, part.count)},
      part.index, thread_count);
  OrderedPipeline<DenseRows64, Records> pipeline(thread_count, [&](const Records& records) {
    writer.add_matches(records.matches);
    writer.add_transitions(records.transitions);
  });
  const StateNumber chunk_size = StateNumber{1} << get_chunk_bits(shape);
  const StateRange range =
      layout == ShardLayout::kBySource ? part.get_range(shape.state_count) : StateRange{0, shape.state_count};
  for (StateNumber first_state = range.first_state; first_state < range.get_end_state();
       first_state += chunk_size) {
    pipeline.submit_task([&, first_state](DenseRows64& rows) {
      generator.generate_rows(first_state, std::min(chunk_size, range.get_end_state() - first_state), rows);
      return select_records(rows, first_state, shape.state_count, part, layout);
    });
  }
  pipeline.drain_results();
  return {writer.get_header(), writer.commit_file()};
}

}  // namespace dfamin
