// The path hash of a sweep round: JumpRule::kPathHash, with child indexes as addends.
//
// The members of a block agree on the old blocks of their targets, so by induction the child indexes along a
// path split them as the blocks would. But a path without a change has the value 0, and needs no key.
#pragma once

#include "automaton/certificate.h"
#include "refine/paths/hash_link.h"
#include "refine/paths/target_nodes.h"
#include "refine/sweep/sweep_graph.h"
#include "refine/sweep_states.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// A *node* is a state and a lane whose value some state without kIsAlone reads. Few states are targets on
/// one symbol, so only the nodes get a link. The value of a state with kIsAlone is its addend.
class PathHash {
 public:
  /// Receives the value of each node of this rank, by ascending lane and then index.
  using ValueVisitor = absl::FunctionRef<void(std::uint32_t lane, LocalIndex index, std::uint64_t value)>;

  /// Collective. Reads only the rank's own child indexes. If memory is short, compute_terms spills and
  /// restores the blocks and child indexes of `states`, which invalidates pointers into them.
  PathHash(const Shard& shard, const SweepGraph& graph, SweepStates& states, std::vector<PathLane> lanes);

  /// The given lanes; or one with their first symbol, if they have more nodes than the automaton has states.
  const std::vector<PathLane>& get_lanes() const { return lanes_; }

  /// Collective. Returns for each state a hash of its result, which is 0 if it is alone or all its successor
  /// values are 0.
  Buffer<std::uint64_t> compute_terms(const PathLimits& limits, ValueVisitor visit_value) const;

 private:
  /// The distinct targets of one lane.
  struct LaneRequests {
    std::size_t get_request(Slot slot) const { return first_request + slots.get_rank(slot); }

    std::size_t first_request;
    RankedBitmap slots;
  };

  struct Values {
    Buffer<std::uint64_t> by_node;
    Buffer<std::uint64_t> by_request;
  };

  void cache_targets();
  std::size_t count_active_before(std::size_t index) const { return active_states_.get_rank(index); }
  std::span<const Slot> find_targets(const Chunk& chunk, std::size_t lane) const;
  std::size_t count_requests() const;
  bool has_too_many_nodes() const;
  TargetRequests request_targets() const;
  Buffer<HashLink> make_links(const TargetNodes& nodes, std::span<const StateId> requested_nodes) const;
  Values solve_requests(TargetNodes& nodes, const PathLimits& limits) const;
  Values solve_nodes(TargetNodes& nodes, const PathLimits& limits, bool spills) const;
  Buffer<std::uint64_t> fetch_values(const PathLimits& limits, bool spills, ValueVisitor visit_value) const;
  Buffer<std::uint64_t> sum_lanes(Buffer<std::uint64_t> values) const;

  const Shard& shard_;
  const SweepGraph& graph_;
  SweepStates& states_;
  std::vector<PathLane> lanes_;
  RankedBitmap active_states_;  ///< The states without kIsAlone.
  std::vector<LaneRequests> lane_requests_;
  /// By symbol: the targets of the active states, which three passes read. Empty for a symbol without a lane,
  /// or if memory is short.
  std::vector<Buffer<Slot>> cached_targets_;
  mutable Buffer<Slot> chunk_targets_;  ///< The last result of find_targets for a symbol without a cache.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
