#include "refine/reachability/path_search.h"

#include "refine/search/pointer_jumping.h"
#include "refine/sort.h"

namespace dfamin {
namespace {

/// Paths are followed one state at a time for this long, so that short ones cost no pointer doubling.
constexpr std::uint32_t kProbeLength = 32;

constexpr std::size_t kSymbolAttemptCount = 6;

/// Collective. Returns up to kSymbolAttemptCount symbols. Each is drawn from the transitions that lead from a
/// sample of the frontier to an unvisited state.
Buffer<std::uint32_t> draw_symbols(const RefineContext& context, const SearchState& search) {
  constexpr std::size_t kSampleSize = 8;
  const Shard& shard = context.shard;
  const std::span<const LocalIndex> frontier = search.get_frontier();
  Buffer<StateId> targets;
  for (const LocalIndex index : frontier.first(std::min(kSampleSize, frontier.size()))) {
    const Chunk& chunk = shard.chunks[index >> shard.chunk_bits];
    targets.append(context.input.unpack_chunk(chunk).get_row(index - chunk.first_index));
  }
  const Buffer<std::uint32_t> depths = look_up_states<std::uint32_t>(shard, search.depths, targets);
  Buffer<std::uint32_t> votes;
  for (std::size_t index = 0; index < depths.size(); ++index) {
    if (depths[index] == kUnvisitedDepth) votes.push_back(index % shard.shape.symbol_count);
  }
  votes = gather_records<std::uint32_t>(shard.communicator, votes);
  Buffer<std::uint32_t> symbols;
  while (!votes.empty() && symbols.size() < kSymbolAttemptCount) {
    symbols.push_back(votes[mix_bits(pack_pair(symbols.size(), search.max_depth)) % votes.size()]);
    votes.resize(std::remove(votes.begin(), votes.end(), symbols.back()) - votes.begin());
  }
  return broadcast_records(shard.communicator, std::move(symbols));
}

/// Collective. Links each state to the first one of higher priority on its path. That takes about three
/// lookups a state, where doubling to the end would take log2(length). Any state of a path can then be
/// reached over O(log(length)^2) successors and links.
Buffer<LengthLink> build_links(const RefineContext& context, std::span<const StateId> successors) {
  Buffer<LengthLink> links(successors.size());
  for (std::size_t index = 0; index < links.size(); ++index) links[index] = {successors[index], 1};
  link_to_higher_priorities(context, links);
  return links;
}

/// Carries depths along the paths. A state may be visited over a link before its predecessor. The final
/// depths are shortest distances along the paths, so that predecessor ends with a lower one.
class PathWalk {
 public:
  PathWalk(LocalSearch& search, std::span<const StateId> successors)
      : shard_(search.shard),
        state_(search.state),
        successors_(successors),
        sources_(state_.get_frontier()),
        outbox_(shard_.rank_count) {}

  /// Collective. Follows the successors and the `links`, if there are any, of the states whose depth fell in
  /// the last call. Returns whether some rank had such a state.
  bool advance_paths(std::span<const LengthLink> links) {
    for (const LocalIndex index : sources_) {
      const std::uint64_t depth = state_.depths[index];
      send_arrival(successors_[index], depth + 1);
      if (!links.empty() && links[index].length > 1)
        send_arrival(links[index].next, depth + links[index].length);
    }
    const Delivery<Arrival> delivery =
        exchange_records(shard_.communicator, outbox_, {.summary = {sources_.empty() ? 0U : 1U}});
    sources_.clear();
    for (const Buffer<Arrival>& arrivals : delivery.messages) apply_arrivals(arrivals);
    sort_distinct_keys(sources_);
    return sum_summaries(delivery.summaries, 0) != 0;
  }

 private:
  void send_arrival(StateId target, std::uint64_t depth) {
    if (target == kNoState || depth >= kUnvisitedDepth) return;
    const StateLocation owner = shard_.placement.locate_state(target);
    outbox_[owner.rank].push_back({owner.index, static_cast<std::uint32_t>(depth)});
  }

  void apply_arrivals(std::span<const Arrival> arrivals) {
    for (std::size_t offset = 0; offset < arrivals.size(); ++offset) {
      __builtin_prefetch(
          &state_.depths[arrivals[std::min(offset + kPrefetchDistance, arrivals.size() - 1)].index]);
      const auto [index, depth] = arrivals[offset];
      if (depth >= state_.depths[index]) continue;
      state_.visit_state(index, depth);
      state_.depths[index] = depth;
      sources_.push_back(index);
    }
  }

  const Shard& shard_;
  SearchState& state_;
  std::span<const StateId> successors_;
  Buffer<LocalIndex> sources_;
  Outbox<Arrival> outbox_;
};

/// Collective. Visits the path of `successors` from each state of the frontier. Returns whether one was long.
bool visit_paths(const RefineContext& context, LocalSearch& search, std::span<const StateId> successors) {
  PathWalk walk(search, successors);
  const std::uint32_t probe_length = context.options.jump_mode == JumpMode::kForced ? 2 : kProbeLength;
  for (std::uint32_t length = 0; length < probe_length; ++length) {
    if (!walk.advance_paths({})) return false;
  }
  const Buffer<LengthLink> links = build_links(context, successors);
  while (walk.advance_paths(links)) {
  }
  // Depths that fell afterwards must not count.
  SearchState& state = search.state;
  state.max_depth = 0;
  for (const std::uint32_t depth : state.depths) {
    state.max_depth = std::max(state.max_depth, depth == kUnvisitedDepth ? 0 : depth);
  }
  return true;
}

}  // namespace

void visit_long_paths(const RefineContext& context, LocalSearch& search) {
  const Buffer<std::uint32_t> symbols = draw_symbols(context, search.state);
  Bitmap is_expanded = search.state.is_visited;
  for (const LocalIndex index : search.state.get_frontier()) is_expanded.clear_bit(index);
  std::vector<Buffer<StateId>> columns(symbols.size(),
                                       Buffer<StateId>(context.shard.local_state_count, kNoState));
  const auto choose_successors = [&](LocalIndex index, std::span<const StateId> row) {
    for (std::size_t column = 0; column < symbols.size(); ++column) {
      StateId successor = row[symbols[column]];
      if (search.known_states.contains_state(successor)) {
        const std::span<const StateId> targets = search.list_unknown_targets(index);
        successor = targets.empty() ? kNoState : targets[0];
      }
      columns[column][index] = successor;
    }
  };
  for_each_row(
      context, context.shard.chunks, [&](LocalIndex index) { return !is_expanded.test_bit(index); },
      choose_successors);
  for (const Buffer<StateId>& successors : columns) {
    if (visit_paths(context, search, successors)) return;
  }
}

}  // namespace dfamin
