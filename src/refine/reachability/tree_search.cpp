// An *entry* is a state with a transition to its own root, as almost every state of a rule set is. A tree is
// reachable if its root or one of its entries is.
//
// A *pass* finds transitions between trees, follows them from root to root in *steps*, and then gives each
// state the depth of its root plus its distance. The first pass considers transitions into roots and entries.
// Later sweeps consider all from a visited to an unvisited state, so one that finds none proves the search
// finished. That allows any record to be dropped if its message is full.
#include "refine/reachability/tree_search.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/pair_codec.h"
#include "refine/paths/root_link.h"
#include "refine/paths/saved_links.h"
#include "refine/recent_states.h"
#include "refine/spilled_arrays.h"
#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

// Either limit costs about as much as the shortcuts of a DepthSearch.
constexpr unsigned kMaxPassCount = 8;
constexpr unsigned kMaxStepCount = 96;
/// From this pass on, every second one follows the parents in place of a sweep.
constexpr unsigned kFirstParentPass = 3;
constexpr std::size_t kEdgeCacheSize = 1U << 16;

/// Saturates below kUnvisitedDepth.
SearchDepth add_depths(SearchDepth depth, std::uint64_t distance) {
  return to_id(std::min<std::uint64_t>(depth + distance, kUnvisitedDepth - 1));
}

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

/// The records that a rank sends to one other in an exchange.
std::size_t get_message_capacity(const RefineContext& context) {
  constexpr std::uint64_t kStatesPerRecord = 4;
  constexpr std::uint64_t kMinCapacity = 256;
  const Shard& shard = context.shard;
  const std::uint64_t record_count = std::min<std::uint64_t>(
      shard.shape.state_count / shard.rank_count / kStatesPerRecord, context.options.batch_record_count);
  return record_count / shard.rank_count +
         std::min<std::uint64_t>(kMinCapacity, context.options.batch_record_count);
}

class TreeSearch {
 public:
  TreeSearch(const RefineContext& context, const SweepGraph& graph, SpanningForest forest)
      : context_(context),
        shard_(context.shard),
        graph_(graph),
        parents_(std::move(forest.parents)),
        positions_(std::move(forest.positions)),
        depths_(positions_.size(), kUnvisitedDepth),
        is_entry_(positions_.size()) {
    for (LocalIndex index{}; index < positions_.size(); ++index) {
      if (positions_[index].root == shard_.shape.start_state) visit_member(index, 0);
    }
  }

  TreeSearchResult run_passes() && {
    enum Counter { kUnvisitedCount, kMaxDepth };
    for (unsigned pass = 0;; ++pass) {
      const bool follows_parents = pass >= kFirstParentPass && (pass - kFirstParentPass) % 2 == 0;
      Buffer<std::uint8_t> is_selected(graph_.get_slot_count());
      Summary summary{};
      for (std::size_t index = 0; index < depths_.size(); ++index) {
        const bool is_unvisited = depths_[index] == kUnvisitedDepth;
        is_selected[index] =
            is_unvisited && !follows_parents && (pass > 0 || positions_[index].depth == 0) ? 1 : 0;
        summary[kUnvisitedCount] += is_unvisited ? 1 : 0;
        summary[kMaxDepth] = std::max<std::uint64_t>(summary[kMaxDepth], is_unvisited ? 0 : depths_[index]);
      }
      const std::vector<Summary> summaries = graph_.get_ghosts().push_values(std::span(is_selected), summary);
      const StateCount unvisited_count = sum_summaries(summaries, kUnvisitedCount);
      if (find_max_summary(summaries, kMaxDepth) + unvisited_count >= kUnvisitedDepth - 1) return {};
      context_.report_reached_states(shard_.shape.state_count - unvisited_count);
      if (unvisited_count == 0) return {std::move(depths_), true};
      if (pass == kMaxPassCount || step_count_ >= kMaxStepCount) return {std::move(depths_), false};
      if (follows_parents) {
        follow_parents();
      } else {
        sweep_rows(std::exchange(is_selected, {}), /*is_first_pass=*/pass == 0);
      }
      if (pass == 0)
        run_with_spilled_arrays(
            shard_, is_memory_short_, [&] { find_edges_to_entries(); }, parents_);
      if (run_steps()) {
        visit_trees();
      } else if (pass > 0 && !follows_parents) {
        return {std::move(depths_), true};
      }
    }
  }

 private:
  /// With `target` kNoState, an *offer* of `depth` to the state `index`. Otherwise an *edge*: a path of
  /// length `depth` leads from the root `index` to `entry`, which is `target` or has a transition to it.
  struct Record {
    LocalIndex index;
    PackedId depth;
    PackedId entry = kNoState;
    PackedId target = kNoState;
  };

  void visit_member(LocalIndex index, SearchDepth root_depth) {
    depths_[index] = std::min(depths_[index], add_depths(root_depth, positions_[index].depth));
    positions_[index].root = kNoState;
  }

  /// Returns false if the message is full.
  bool send_record(StateId state, SearchDepth depth, StateId entry = kNoState, StateId target = kNoState) {
    const StateLocation owner = shard_.placement.locate_state(state);
    if (outbox_[owner.rank].size() >= message_capacity_) return false;
    outbox_[owner.rank].push_back({owner.index, depth, entry, target});
    return true;
  }

  /// Offers `depth` to `entry`, and 1 more to `target` if that is another state.
  void send_offers(StateId entry, StateId target, SearchDepth depth) {
    ++offer_count_;
    if (offered_states_.contains_state(target) || !send_record(entry, depth)) return;
    if (entry == target || send_record(target, add_depths(depth, 1))) offered_states_.insert_state(target);
  }

  /// The unvisited state `source` has a transition to `entry`; see Record.
  void send_edge(std::size_t source, StateId entry, StateId target) {
    const TreePosition position = positions_[source];
    const std::uint64_t key = mix_bits(position.root) + target;
    if (std::exchange(recent_edges_[key % kEdgeCacheSize], key) != key)
      send_record(position.root, position.depth + 1, entry, target);
  }

  /// Adds the transitions into the selected slots. The first pass also finds the entries.
  void sweep_rows(const Buffer<std::uint8_t>& is_selected, bool is_first_pass) {
    const Bitmap is_affected = graph_.find_affected_chunks<std::uint8_t>(is_selected);
    for (const Chunk& chunk : shard_.chunks) {
      shard_.report_step({"searching the trees", chunk.first_index, shard_.local_state_count});
      if (!is_affected.test_bit(chunk.first_index >> shard_.chunk_bits)) continue;
      const std::span depths(&depths_[chunk.first_index], chunk.state_count);
      if (!is_first_pass && std::ranges::min(depths) == kUnvisitedDepth) continue;
      const RowTargets& rows = graph_.list_targets(chunk, [&](Slot slot) { return is_selected[slot] != 0; });
      for (RowOffset row = 0; row < chunk.state_count; ++row) {
        const std::size_t index = chunk.first_index + row;
        const bool is_visited = depths_[index] != kUnvisitedDepth;
        if (!is_visited && !is_first_pass) continue;
        for (const Slot slot : rows.get_targets(row)) {
          const StateId target = graph_.get_ghosts().get_state(slot);
          if (is_visited) {
            send_offers(target, target, add_depths(depths_[index], 1));
          } else if (target == positions_[index].root) {
            is_entry_.set_bit(index);
          } else {
            send_edge(index, target, target);
          }
        }
      }
    }
  }

  /// Collective. Reads only the patches: a row that leaves its tree mostly does so in one.
  void find_edges_to_entries() {
    Buffer<StateId> entry_roots(graph_.get_slot_count());  // Plus 1, or 0 for a state that is no entry.
    for (std::size_t index = 0; index < positions_.size(); ++index)
      entry_roots[index] = is_entry_.test_bit(index) ? positions_[index].root + 1 : 0;
    graph_.get_ghosts().push_values<StateId, RepetitionCodec>(entry_roots);
    for (const Chunk& chunk : shard_.chunks) {
      graph_.for_each_patch(chunk, [&](RowOffset row, Slot slot) {
        const std::size_t index = chunk.first_index + row;
        const StateId root = entry_roots[slot] - 1;
        if (entry_roots[slot] == 0 || root == positions_[index].root) return;
        const StateId entry = graph_.get_ghosts().get_state(slot);
        if (depths_[index] == kUnvisitedDepth) {
          send_edge(index, entry, root);
        } else {
          send_offers(entry, root, add_depths(depths_[index], 1));
        }
      });
    }
  }

  /// Collective. Visits each state that has a visited ancestor. That passes a tree whose root is far behind
  /// the state at which the search has entered it, or is unreachable.
  void follow_parents() {
    Buffer<SearchDepth> offers;
    run_with_spilled_arrays(
        shard_, is_memory_short_, [&] { offers = find_ancestor_offers(); }, positions_);
    for (LocalIndex index{}; index < offers.size(); ++index) {
      if (offers[index] != kUnvisitedDepth) accept_offer(index, offers[index]);
    }
  }

  /// Collective. Returns for each state the depth of its nearest visited ancestor plus its distance from
  /// that.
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
      return link.root_priority != 0 ? SearchDepth{link.distance} : kUnvisitedDepth;
    });
    return offers;
  }

  /// Collective. Returns whether there was any offer.
  bool run_steps() {
    for (bool is_first_step = true;; is_first_step = false) {
      const Delivery<Record> delivery =
          exchange_records(shard_.communicator, outbox_, {.summary = {std::exchange(offer_count_, 0)}});
      if (is_first_step) store_edges(delivery.messages);
      if (sum_summaries(delivery.summaries, 0) == 0) return !is_first_step;
      for (const Buffer<Record>& message : delivery.messages) {
        for (const Record& record : message) {
          if (record.target == kNoState) accept_offer(record.index, record.depth);
        }
      }
      if (++step_count_ == kMaxStepCount) return true;
    }
  }

  void store_edges(std::span<const Buffer<Record>> messages) {
    const std::size_t old_count = edges_.size();
    for (const Buffer<Record>& message : messages) {
      std::ranges::copy_if(message, std::back_inserter(edges_),
                           [](const Record& record) { return record.target != kNoState; });
    }
    if (edges_.size() != old_count) std::ranges::sort(edges_, {}, &Record::index);
  }

  /// Also lowers the depth of a visited state, because the depth of its root may rely on that.
  void accept_offer(LocalIndex index, SearchDepth depth) {
    if (std::exchange(depths_[index], std::min(depths_[index], depth)) != kUnvisitedDepth) return;
    const TreePosition position = positions_[index];
    if (position.depth != 0 && is_entry_.test_bit(index))
      send_offers(position.root, position.root, add_depths(depth, 1));
    for (auto edge = std::ranges::lower_bound(edges_, index, {}, &Record::index);
         edge != edges_.end() && edge->index == index; ++edge)
      send_offers(edge->entry, edge->target, add_depths(depth, edge->depth));
  }

  /// Collective. A member that an offer has visited is lowered too, so that its children are deeper.
  void visit_trees() {
    Buffer<StateId> roots;
    RecentStates listed_roots(shard_.shape.state_count);
    for (const TreePosition& position : positions_) {
      if (position.root != kNoState && listed_roots.insert_state(position.root))
        roots.push_back(position.root);
    }
    const Buffer<SearchDepth> results = look_up_states<SearchDepth>(shard_, depths_, roots);
    boost::unordered_flat_map<StateId, SearchDepth> root_depths;
    for (std::size_t offset = 0; offset < roots.size(); ++offset) {
      if (results[offset] != kUnvisitedDepth) root_depths.emplace(roots[offset], results[offset]);
    }
    for (LocalIndex index{}; index < positions_.size(); ++index) {
      if (positions_[index].root == kNoState) continue;
      if (const auto root = root_depths.find(positions_[index].root); root != root_depths.end())
        visit_member(index, root->second);
    }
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
  Bitmap is_entry_;
  Buffer<std::uint64_t> recent_edges_ = Buffer<std::uint64_t>(kEdgeCacheSize, 0);  ///< A lossy set of hashes.
  std::vector<Record> edges_;  ///< From the roots of this rank, by ascending `index`.
  std::size_t message_capacity_ = get_message_capacity(context_);
  Outbox<Record> outbox_{shard_.rank_count};
  RecentStates offered_states_{shard_.shape.state_count};
  std::uint64_t offer_count_ = 0;  ///< Since the last exchange, including the dropped ones.
  unsigned step_count_ = 0;
};

}  // namespace

TreeSearchResult search_trees(const RefineContext& context, const SweepGraph& graph, SpanningForest forest) {
  context.shard.report_step({"searching the trees"});
  return TreeSearch(context, graph, std::move(forest)).run_passes();
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
