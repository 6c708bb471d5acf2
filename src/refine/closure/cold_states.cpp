#include "refine/closure/cold_states.h"

#include <numeric>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint64_t kMaxEdgesPerState = 4;
/// The *grade* of a state is the number of the limits `max_predecessor_count >> i` that it is within. The
/// last limit is at most kMaxEdgesPerState.
constexpr unsigned kGradeCount = 3;

/// The parent that a state would choose among some of its predecessors, as a number: 0 for none, kHotParent,
/// or the greatest result of make_candidate.
using Candidate = std::uint64_t;
constexpr Candidate kHotParent = 1;

Candidate combine_candidates(Candidate left, Candidate right) {
  return left == kHotParent || right == kHotParent ? kHotParent : std::max(left, right);
}

class CandidateFormat {
 public:
  explicit CandidateFormat(StateCount state_count)
      : state_count_(state_count), state_bits_(get_bit_width(state_count)) {}

  Candidate make_candidate(StateId state, std::uint64_t edge_count, bool is_fork) const {
    if (edge_count == 0) return kHotParent;
    return ((edge_count - 1) << state_bits_ | (state_count_ - state)) << 1 | (is_fork ? 0U : 1U);
  }

  StateId get_parent(Candidate candidate) const {
    if (candidate == kHotParent || candidate % 2 == 0) return kNoState;
    return state_count_ - to_id(candidate >> 1 & ((std::uint64_t{1} << state_bits_) - 1));
  }

 private:
  StateCount state_count_;
  unsigned state_bits_;
};

/// Sets `weight_exponents`, and `edge_counts` for the states within `max_predecessor_count`.
void count_edges(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                 ColdStates& states) {
  Buffer<std::uint32_t> counts = graph.count_predecessors();
  const std::vector<Summary> summaries = graph.get_ghosts().reduce_values(
      std::span(counts),
      [](std::uint64_t left, std::uint64_t right) { return saturate_to_32_bits(left + right); },
      {std::reduce(counts.begin(), counts.end(), std::uint64_t{0})});
  const std::uint32_t weight_unit =
      narrow_cast(4 * sum_summaries(summaries, 0) / shard.shape.state_count + 1);
  states.edge_counts.resize(shard.local_state_count);
  states.weight_exponents.assign(shard.local_state_count, 0);
  for (LocalCount index = 0; index < shard.local_state_count; ++index) {
    const std::uint32_t count = counts[index];
    states.edge_counts[index] = count <= options.max_predecessor_count ? count : 0;
    if (count >= weight_unit) states.weight_exponents[index] = get_bit_width(1 + count / weight_unit) - 1;
  }
}

/// Lowers the limit of `edge_counts` if necessary. Returns a flag for each slot that is nonzero if it is
/// cold.
Buffer<std::uint8_t> publish_cold_flags(const SweepGraph& graph, StateCount state_count,
                                        const RegionOptions& options, std::span<std::uint8_t> edge_counts) {
  Buffer<std::uint8_t> grades(graph.get_slot_count());
  std::array<std::uint64_t, UINT8_MAX + 1> state_counts{};
  std::array<std::uint8_t, UINT8_MAX + 1> count_grades{};
  for (const std::uint8_t count : edge_counts) ++state_counts[count];
  Summary edge_totals{};  // Within each limit.
  for (unsigned shift = 0; shift < kGradeCount; ++shift) {
    for (std::uint32_t count = 1; count <= options.max_predecessor_count >> shift; ++count) {
      edge_totals[shift] += count * state_counts[count];
      ++count_grades[count];
    }
  }
  std::ranges::transform(edge_counts, grades.begin(),
                         [&](std::uint8_t count) { return count_grades[count]; });
  const std::vector<Summary> summaries = graph.get_ghosts().push_values(std::span(grades), edge_totals);
  std::uint8_t shift = 0;
  while (sum_summaries(summaries, shift) > kMaxEdgesPerState * state_count) ++shift;
  if (shift == 0) return grades;
  for (std::uint8_t& grade : grades) grade = grade > shift ? 1 : 0;
  for (std::size_t index = 0; index < edge_counts.size(); ++index) edge_counts[index] *= grades[index];
  return grades;
}

Buffer<StateId> choose_parents(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                               std::span<const std::uint8_t> edge_counts, Buffer<std::uint8_t> cold_flags) {
  const CandidateFormat format(shard.shape.state_count);
  Buffer<Candidate> candidates(graph.get_slot_count(), 0);
  for (const Chunk& chunk : shard.chunks) {
    const RowTargets& rows = graph.list_targets(chunk, [&](Slot slot) { return cold_flags[slot] != 0; });
    for (RowOffset row = 0; row < chunk.state_count; ++row) {
      const std::span<const Slot> targets = rows.get_targets(row);
      const Slot source = chunk.first_index + row;
      const Candidate candidate = format.make_candidate(chunk.first_state + row, edge_counts[source],
                                                        targets.size() > options.max_cold_target_count);
      for (const Slot target : targets) {
        if (target != source) candidates[target] = combine_candidates(candidates[target], candidate);
      }
    }
  }
  cold_flags = {};
  graph.get_ghosts().reduce_values(std::span(candidates), combine_candidates);
  Buffer<StateId> parents(shard.local_state_count);
  for (LocalCount index = 0; index < parents.size(); ++index)
    parents[index] = format.get_parent(candidates[index]);
  return parents;
}

}  // namespace

ColdStates find_cold_states(const Shard& shard, const SweepGraph& graph, const RegionOptions& options) {
  assert(options.max_predecessor_count >> (kGradeCount - 1) <= kMaxEdgesPerState);
  ColdStates states;
  count_edges(shard, graph, options, states);
  states.parents =
      choose_parents(shard, graph, options, states.edge_counts,
                     publish_cold_flags(graph, shard.shape.state_count, options, states.edge_counts));
  return states;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
