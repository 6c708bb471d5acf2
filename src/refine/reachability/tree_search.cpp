// An *entry* is a root, or a state with a transition to its own root, as almost every state of a rule set is.
// A tree is reachable if one of its entries is. So the transitions into entries are the edges of a TreeGraph,
// and each state of a visited tree gets the depth of its root plus its distance.
//
// A tree may also be entered only through other states. So each *pass* follows all transitions from visited
// to unvisited states, until that reaches an entry. One that finds no transition proves the search finished.
#include "refine/reachability/tree_search.h"

#include "base/pair_codec.h"
#include "refine/paths/follow_paths.h"
#include "refine/paths/root_link.h"
#include "refine/reachability/tree_graph.h"
#include "refine/spilled_arrays.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A *slow* pass leaves over half of the unvisited states. This many cost about as much as the shortcuts of a
/// DepthSearch.
constexpr unsigned kMaxSlowPassCount = 5;
/// The sweeps of a pass. Together they cost about as much as following the parents.
constexpr unsigned kMaxLevelCount = 3;
/// After this many slow passes, another one is followed by the parents even if the sweeps reach an entry.
constexpr unsigned kSlowPassesBeforeParents = 2;

/// Codes values of up to 62 bits as the high halves of PairCodec, which suits runs of equal ones.
struct RepetitionCodec {
  struct Encoder : PairEncoder {
    void add_values(std::uint32_t first, std::uint32_t end, auto get_value) {
      PairEncoder::add_values(first, end, [&](std::uint32_t position) -> std::uint64_t {
        const std::uint64_t value = get_value(position);
        return value == 0 ? 0 : pack_pair(get_low(value) % (1U << 31) + 1, get_low(value >> 31));
      });
    }
  };
  struct Decoder : PairDecoder {
    using PairDecoder::PairDecoder;

    void for_each_value(auto visit) const {
      PairDecoder::for_each_value([&](std::uint32_t position, std::uint64_t pair) {
        if (pair != 0) visit(position, std::uint64_t{get_low(pair)} << 31 | (get_high(pair) - 1));
      });
    }
  };
};

class TreeSearch {
 public:
  TreeSearch(const RefineContext& context, const SweepGraph& graph, SpanningForest forest)
      : context_(context),
        shard_(context.shard),
        graph_(graph),
        parents_(std::move(forest.parents)),
        positions_(std::move(forest.positions)) {}

  TreeSearchResult run_passes() && {
    run_with_spilled_arrays(
        shard_, is_memory_short_,
        [&] {
          find_entries();
          find_edges();
          graph_.release_lists();
          trees_.finish_edges();
        },
        parents_);
    depths_.assign(positions_.size(), kUnvisitedDepth);
    StateCount old_count = shard_.shape.state_count;
    visit_trees();
    for (unsigned slow_pass_count = 0;;) {
      Buffer<std::uint8_t> is_unvisited(graph_.get_slot_count());
      const std::optional<StateCount> unvisited_count = publish_unvisited_flags(is_unvisited);
      if (!unvisited_count) return {};
      if (*unvisited_count == 0) return {std::move(depths_), true};
      const bool is_slow = *unvisited_count > std::exchange(old_count, *unvisited_count) / 2;
      slow_pass_count += is_slow ? 1 : 0;
      if (slow_pass_count > kMaxSlowPassCount || trees_.is_exhausted()) return {std::move(depths_), false};
      const LevelOutcome outcome = visit_levels(std::move(is_unvisited));
      if (outcome == LevelOutcome::kFinished) return finish_search();
      if (outcome == LevelOutcome::kNoEntry || (is_slow && slow_pass_count > kSlowPassesBeforeParents))
        follow_parents();
    }
  }

 private:
  enum class LevelOutcome : std::uint8_t { kFinished, kEntry, kNoEntry };

  void report_chunk(const Chunk& chunk) const {
    shard_.report_step({"searching the trees", chunk.first_index, shard_.local_state_count});
  }

  /// Collective.
  void find_entries() {
    Buffer<std::uint8_t> is_root(graph_.get_slot_count());
    std::ranges::transform(positions_, is_root.begin(),
                           [](TreePosition position) { return position.depth == 0 ? 1 : 0; });
    is_entry_.append(std::span(is_root).first(positions_.size()));
    graph_.get_ghosts().push_values(std::span(is_root));
    Buffer<StateId> states(is_root.size());
    graph_.get_ghosts().for_each_slot(
        [data = states.data()](std::size_t slot, StateId state) { data[slot] = state; });
    for (const Chunk& chunk : shard_.chunks) {
      report_chunk(chunk);
      const RowTargets& lists =
          graph_.list_targets(chunk, [flags = is_root.data()](Slot slot) { return flags[slot] != 0; });
      const TreePosition* positions = &positions_[chunk.first_index];
      std::uint8_t* is_entry = &is_entry_[chunk.first_index];
      const std::uint16_t* row = lists.rows.data();
      const StateId* slot_states = states.data();
      for (const Slot slot : lists.slots) {
        is_entry[*row] |= slot_states[slot] == positions[*row].root ? 1 : 0;
        ++row;
      }
    }
  }

  /// Collective. A row in the tree of its reference adds edges only in its patches.
  void find_edges() {
    Buffer<StateId> entry_roots(graph_.get_slot_count());  // Plus 1, or 0 for a state that is no entry.
    for (std::size_t index = 0; index < positions_.size(); ++index)
      entry_roots[index] = is_entry_[index] * (positions_[index].root + 1);
    graph_.get_ghosts().push_values<StateId, RepetitionCodec>(entry_roots);
    for (const Chunk& chunk : shard_.chunks) {
      report_chunk(chunk);
      const TreePosition* positions = &positions_[chunk.first_index];
      const auto add_edge = [this, positions, roots = entry_roots.data()](RowOffset row, Slot slot) {
        const StateId root = roots[slot] - 1;
        if (select_value(root == kNoState, positions[row].root, root) == positions[row].root) return;
        if (!trees_.insert_pair(positions[row].root, root)) return;
        trees_.add_edge(positions[row].root,
                        {root, graph_.get_ghosts().get_state(slot), positions[row].depth + 1});
      };
      graph_.for_each_patch(chunk, add_edge);
      graph_.for_each_target(
          chunk,
          [&](RowOffset row, RowOffset reference) {
            return positions[row].root != positions[reference].root;
          },
          add_edge);
    }
  }

  void lower_depth(LocalIndex index, SearchDepth depth) {
    if (depths_[index] == kUnvisitedDepth) has_new_visits_.set_bit(index >> shard_.chunk_bits);
    depths_[index] = std::min(depths_[index], depth);
  }

  /// Collective. Visits each unvisited state whose element of `offers` is not 0, and then the trees that this
  /// has entered. Returns whether there was any.
  bool accept_offers(std::span<const SearchDepth> offers) {
    for (LocalIndex index{}; index < depths_.size(); ++index) {
      if (offers[index] == 0 || depths_[index] != kUnvisitedDepth) continue;
      lower_depth(index, offers[index]);
      if (is_entry_[index] != 0)
        trees_.add_offer({positions_[index].root, shard_.get_state(index), offers[index]});
    }
    return visit_trees();
  }

  /// Collective. A member that was visited by itself is lowered too, so that its children are deeper.
  bool visit_trees() {
    return trees_.visit_trees(positions_, [&](LocalIndex index, const TreeVisit& visit) {
      lower_depth(index, shard_.get_state(index) == visit.entry
                             ? SearchDepth{visit.depth}
                             : add_depths(visit.get_root_depth(), positions_[index].depth));
      positions_[index].root = kNoState;
    });
  }

  /// Collective. Sets a flag for each unvisited slot. Returns the number of unvisited states, or nothing if
  /// their depths could overflow.
  std::optional<StateCount> publish_unvisited_flags(std::span<std::uint8_t> is_unvisited) const {
    enum Counter { kUnvisitedCount, kDepthLimit };
    StateCount local_count = 0;
    SearchDepth depth_limit = 0;
    for (std::size_t index = 0; index < depths_.size(); ++index) {
      const SearchDepth next_depth = depths_[index] + 1;  // 0 for kUnvisitedDepth.
      local_count += is_unvisited[index] = next_depth == 0 ? 1 : 0;
      depth_limit = std::max(depth_limit, next_depth);
    }
    const std::vector<Summary> summaries =
        graph_.get_ghosts().push_values(is_unvisited, {local_count, depth_limit});
    const StateCount unvisited_count = sum_summaries(summaries, kUnvisitedCount);
    if (find_max_summary(summaries, kDepthLimit) + unvisited_count >= kUnvisitedDepth) return std::nullopt;
    context_.report_reached_states(shard_.shape.state_count - unvisited_count);
    return unvisited_count;
  }

  /// Collective. Reports the states that the last levels have visited.
  TreeSearchResult finish_search() {
    const StateCount local_count = depths_.size() - std::ranges::count(depths_, kUnvisitedDepth);
    context_.report_reached_states(sum_summaries(exchange_summaries(shard_.communicator, {local_count}), 0));
    return {std::move(depths_), true};
  }

  /// Sets the `offers` of the selected slots that the chunks with new visits lead to, and deselects those.
  /// Returns their number.
  std::uint64_t make_offers(std::span<std::uint8_t> is_selected, std::span<SearchDepth> offers) {
    const Bitmap is_affected = graph_.find_affected_chunks<std::uint8_t>(is_selected);
    const Bitmap has_new_visits = std::exchange(has_new_visits_, Bitmap(shard_.chunks.size()));
    std::uint64_t offer_count = 0;
    for (std::size_t chunk_index = 0; chunk_index < shard_.chunks.size(); ++chunk_index) {
      if (!is_affected.test_bit(chunk_index) || !has_new_visits.test_bit(chunk_index)) continue;
      const Chunk& chunk = shard_.chunks[chunk_index];
      report_chunk(chunk);
      const SearchDepth* depths = &depths_[chunk.first_index];
      const auto add_offer = [&](RowOffset row, Slot slot) {
        if (depths[row] == kUnvisitedDepth || is_selected[slot] == 0) return;
        is_selected[slot] = 0;
        offers[slot] = depths[row] + 1;
        ++offer_count;
      };
      graph_.for_each_patch(chunk, add_offer);
      graph_.for_each_target(
          chunk,
          [&](RowOffset row, RowOffset reference) {
            return depths[row] != kUnvisitedDepth && depths[reference] == kUnvisitedDepth;
          },
          add_offer);
    }
    return offer_count;
  }

  /// Collective: two exchanges a level that reaches no entry.
  LevelOutcome visit_levels(Buffer<std::uint8_t> is_unvisited) {
    shard_.report_step({"searching the trees"});
    Buffer<SearchDepth> offers;
    for (unsigned level = 0; level < kMaxLevelCount; ++level) {
      offers.assign(graph_.get_slot_count(), 0);
      const std::uint64_t offer_count = make_offers(is_unvisited, offers);
      const std::vector<Summary> summaries = graph_.get_ghosts().reduce_values(
          std::span(offers), [](SearchDepth left, SearchDepth right) { return std::max(left, right); },
          {offer_count});
      if (sum_summaries(summaries, 0) == 0) return LevelOutcome::kFinished;
      if (accept_offers(offers)) return LevelOutcome::kEntry;
    }
    return LevelOutcome::kNoEntry;
  }

  /// Collective. Visits each state that has a visited ancestor. That passes a tree whose root is far behind
  /// the state at which the search has entered it, or is unreachable.
  void follow_parents() {
    graph_.release_lists();
    Buffer<SearchDepth> offers;
    run_with_spilled_arrays(
        shard_, is_memory_short_, [&] { offers = find_ancestor_offers(); }, positions_, is_entry_);
    accept_offers(offers);
  }

  /// Collective. Returns for each state the depth of its nearest visited ancestor plus its distance from
  /// that, or 0 if it has none.
  Buffer<SearchDepth> find_ancestor_offers() {
    Buffer<RootLink> links(depths_.size());
    for (LocalIndex index{}; index < links.size(); ++index) {
      const StateId state = shard_.get_state(index);
      links[index] = depths_[index] == kUnvisitedDepth
                         ? RootLink{parents_[index], 1, state, 0, 0}
                         : RootLink{kNoState, 0, state, RootLink::kMaxPriority, depths_[index]};
    }
    run_with_spilled_arrays(
        shard_, is_memory_short_, [&] { follow_paths(NodeLayout(shard_), limits_, links); }, parents_,
        depths_);
    Buffer<SearchDepth> offers(links.size());
    std::ranges::transform(links, offers.begin(), [](const RootLink& link) -> SearchDepth {
      return link.root_priority != 0 ? SearchDepth{link.distance} : 0;
    });
    return offers;
  }

  const RefineContext& context_;
  const Shard& shard_;
  const SweepGraph& graph_;
  PathLimits limits_ =
      PathLimits::choose_limits(shard_, context_.options.batch_record_count, graph_.get_memory_bytes());
  bool is_memory_short_ = limits_.is_memory_short;
  Buffer<StateId> parents_;
  Buffer<TreePosition> positions_;  ///< `root` is kNoState once the tree is visited.
  Buffer<SearchDepth> depths_;
  Buffer<std::uint8_t> is_entry_;
  Bitmap has_new_visits_{shard_.chunks.size()};  ///< By chunk, since its last make_offers.
  TreeGraph trees_{context_};
};

}  // namespace

TreeSearchResult search_trees(const RefineContext& context, const SweepGraph& graph, SpanningForest forest) {
  context.shard.report_step({"searching the trees"});
  return TreeSearch(context, graph, std::move(forest)).run_passes();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
