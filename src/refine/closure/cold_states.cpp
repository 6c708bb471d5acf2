#include "refine/closure/cold_states.h"

#include <numeric>

#include "base/pair_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint64_t kMaxEdgesPerState = 4;
/// The *grade* of a state is the number of the limits `max_predecessor_count >> i` that it is within. The
/// last limit is at most kMaxEdgesPerState.
constexpr unsigned kGradeCount = 3;

/// A predecessor that a state may choose as its parent, or 0. From the lowest bit: the low half of the
/// predecessor, two flags, its priority in 7 bits, and its high half. That order suits PairCodec.
using Candidate = std::uint64_t;

constexpr Candidate kForkFlag = Candidate{1} << 32;
constexpr Candidate kHasHotFlag = Candidate{1} << 33;  ///< Any of the compared predecessors is hot.
constexpr unsigned kPriorityShift = 34;
constexpr unsigned kHighHalfShift = 41;
constexpr std::uint64_t kPriorityMask = 127;
/// Of a hot predecessor, plus its degree width. That of a cold one is its edge count. One without
/// predecessors has 0.
constexpr std::uint64_t kHotPriority = 16;
/// Is added to a nonzero priority if the predecessor precedes the state. So a breadth-first or depth-first
/// numbering gives no cycles, and an approximate one few.
constexpr std::uint64_t kPrecedesPriority = 64;

constexpr Candidate make_candidate(std::uint64_t state, std::uint64_t priority, bool is_fork) {
  return state >> 32 << kHighHalfShift | priority << kPriorityShift |
         (priority > kHotPriority ? kHasHotFlag : 0) | (is_fork ? kForkFlag : 0) | get_low_bits(state);
}

constexpr std::uint64_t get_state(Candidate candidate) {
  return candidate >> kHighHalfShift << 32 | get_low_bits(candidate);
}

constexpr std::uint64_t get_priority(Candidate candidate) {
  return candidate >> kPriorityShift & kPriorityMask;
}

constexpr Candidate add_precedence(Candidate candidate, StateId target) {
  const bool precedes = select_value(get_priority(candidate) != 0, get_state(candidate), UINT64_MAX) < target;
  return candidate + select_value(precedes, kPrecedesPriority << kPriorityShift, 0);
}

constexpr std::uint64_t get_order(Candidate candidate) {
  return select_value(candidate != 0,
                      (get_priority(candidate) << 48) + ((std::uint64_t{1} << 47) - get_state(candidate)), 0);
}

constexpr Candidate choose_candidate(Candidate left, Candidate right) {
  return select_value(get_order(left) > get_order(right), left, right) | ((left | right) & kHasHotFlag);
}

/// Like choose_candidate, for an `offer` of a higher state than `old`, or 0. Neither has kPrecedesPriority
/// yet. Most offers do not need the state of `target`, which is slow to find.
inline Candidate choose_local_candidate(const Ghosts& ghosts, Slot target, Candidate old, Candidate offer) {
  Candidate result = select_value(old == 0, offer, old);
  if (get_priority(offer) > get_priority(result)) [[unlikely]] {
    const StateId state = ghosts.get_state(target);
    if (get_order(add_precedence(offer, state)) > get_order(add_precedence(old, state))) result = offer;
  }
  return result | ((old | offer) & kHasHotFlag);
}

/// Sets `weight_exponents`, `degree_widths`, and `edge_counts` for the states within `max_predecessor_count`.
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
  states.degree_widths.resize(shard.local_state_count);
  std::transform(counts.begin(), counts.begin() + shard.local_state_count, states.degree_widths.begin(),
                 get_bit_width);
  const StateLocation start = shard.placement.locate_state(shard.shape.start_state);
  if (start.rank == shard.rank) states.degree_widths[start.index] = kStartDegreeWidth;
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

std::uint64_t compute_priority(const ColdStates& states, std::size_t index) {
  const std::uint64_t width = states.degree_widths[index];
  return select_value<std::uint64_t>(states.edge_counts[index] != 0, states.edge_counts[index],
                                     width == 0 ? 0 : kHotPriority + width);
}

/// Offers the rows of `chunk` to their hot targets. A row has many, so a cold one considers only its patches,
/// and so does a hot one whose reference has at least its priority.
void add_hot_candidates(const SweepGraph& graph, const Chunk& chunk,
                        std::span<const Candidate> row_candidates, std::span<const std::uint8_t> cold_flags,
                        std::span<Candidate> candidates) {
  const auto is_hot = [=](Slot slot) { return cold_flags[slot] == 0; };
  const auto add_candidate = [=, &ghosts = graph.get_ghosts(), first_slot = Slot{chunk.first_index}](
                                 RowOffset row, Slot target) {
    const bool is_offered = select_value(is_hot(target), target, first_slot + row) != first_slot + row;
    candidates[target] = choose_local_candidate(ghosts, target, candidates[target],
                                                select_value(is_offered, row_candidates[row] | kForkFlag, 0));
  };
  graph.for_each_patch(chunk, add_candidate);
  const auto outranks_reference = [=](RowOffset row, RowOffset reference) {
    return get_priority(row_candidates[row]) >
           std::max(get_priority(row_candidates[reference]), kHotPriority);
  };
  graph.for_each_target(chunk, outranks_reference, add_candidate);
}

void choose_parents(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                    ParentScope scope, Buffer<std::uint8_t> cold_flags, ColdStates& states) {
  const Ghosts& ghosts = graph.get_ghosts();
  Buffer<Candidate> candidates(graph.get_slot_count(), 0);
  Buffer<Candidate> row_candidates;
  for (const Chunk& chunk : shard.chunks) {
    const RowTargets& lists =
        graph.list_targets(chunk, [flags = cold_flags.data()](Slot slot) { return flags[slot] != 0; });
    row_candidates.resize(chunk.state_count);
    for (RowOffset row = 0; row < chunk.state_count; ++row) {
      const std::size_t index = chunk.first_index + row;
      const bool is_fork =
          select_value<std::size_t>(states.edge_counts[index] == 0, SIZE_MAX, lists.get_targets(row).size()) >
          options.max_cold_target_count;
      row_candidates[row] = make_candidate(chunk.first_state + row, compute_priority(states, index), is_fork);
    }
    for (std::size_t edge = 0; edge < lists.slots.size(); ++edge) {
      prefetch_element(candidates.data(), lists.slots, edge);
      const RowOffset row = lists.rows[edge];
      const Slot target = lists.slots[edge];
      candidates[target] =
          choose_local_candidate(ghosts, target, candidates[target],
                                 select_value(target != chunk.first_index + row, row_candidates[row], 0));
    }
    if (scope == ParentScope::kAllStates)
      add_hot_candidates(graph, chunk, row_candidates, cold_flags, candidates);
  }
  cold_flags = {};
  graph.release_lists();
  ghosts.for_each_slot([data = candidates.data()](std::size_t slot, StateId state) {
    data[slot] = add_precedence(data[slot], state);
  });
  ghosts.reduce_values<Candidate, PairCodec>(
      candidates, [](Candidate left, Candidate right) { return choose_candidate(left, right); });
  states.parents.resize(shard.local_state_count);
  if (scope == ParentScope::kAllStates) states.is_root = Bitmap(shard.local_state_count);
  for (LocalCount index = 0; index < shard.local_state_count; ++index) {
    const Candidate candidate = candidates[index];
    const bool is_root = candidate == 0 || (candidate & (kForkFlag | kHasHotFlag)) != 0 ||
                         states.degree_widths[index] == kStartDegreeWidth;
    const bool has_parent = scope == ParentScope::kAllStates ? candidate != 0 : !is_root;
    states.parents[index] = has_parent ? to_id(get_state(candidate)) : kNoState;
    if (scope == ParentScope::kAllStates && is_root) states.is_root.set_bit(index);
  }
}

}  // namespace

ColdStates find_cold_states(const Shard& shard, const SweepGraph& graph, const RegionOptions& options,
                            ParentScope scope) {
  assert(options.max_predecessor_count >> (kGradeCount - 1) <= kMaxEdgesPerState);
  ColdStates states;
  count_edges(shard, graph, options, states);
  choose_parents(shard, graph, options, scope,
                 publish_cold_flags(graph, shard.shape.state_count, options, states.edge_counts), states);
  return states;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
