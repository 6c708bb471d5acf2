#pragma once

#include <optional>

#include "verify/row_edges.h"
#include "verify/row_sweep.h"
#include "verify/state_map_cache.h"

namespace dfamin::verify {

/// Checks that every mapped input state but the start has a mapped predecessor of lower depth. The evidence
/// travels with the requests that look up the state map, so this class answers those too.
class ReachabilityCheck {
 public:
  /// Collective. Restores the saved progress.
  ReachabilityCheck(const Context& context, std::span<const StateId> state_map);

  /// Collective unless Context::is_shared. Records the edges of `batch`, and returns the output state of each
  /// of its patch targets. The result is valid until the next call.
  std::span<const StateId> visit_targets(const RowBatch& batch);

  /// Collective. Stores which states still lack a predecessor, in Progress::unproved_states.
  void save_unproved_states() const;

  /// Requires that all ranks have visited all batches.
  void check_all_proved() const;

 private:
  /// Without stored depths, every target has depth 1, and a source has depth 0 if it precedes its target
  /// and depth 1 if not. A request then carries one bit.
  using Depth = std::uint32_t;

  struct Request {
    LocalIndex index;
    Depth source_depth;
  };

  /// All that a request needs, in one cache line.
  struct Target {
    StateId output_state;
    Depth unproved_depth;  ///< The depth while the state needs a predecessor, and then 0.
  };

  void initialize_targets(const Chunk& chunk, std::span<const std::uint32_t> saved_flags);
  template <typename GetRequest>
  void answer_requests(std::size_t count, GetRequest get_request, Buffer<StateId>& replies,
                       bool fills_cache = false);
  void visit_targets_with_cache(std::span<const StateId> states);
  void visit_remote_targets(std::span<const StateId> states);
  void find_source_depths(const RowPiece& piece, std::span<Depth> source_depths);

  const Context& context_;
  const Shard& shard_;
  std::span<const StateId> state_map_;
  bool has_depths_;
  Buffer<Depth> depths_;  ///< By local index, if `has_depths_`.
  StateArray<Target> targets_;
  std::optional<StateMapCache> proved_states_;  ///< If Context::is_shared.
  // Scratch memory of one batch.
  Buffer<Depth> source_depths_;
  Buffer<StateId> output_states_;
  Buffer<Depth> row_depths_;
  Buffer<std::uint32_t> misses_;
  Buffer<StateId> miss_replies_;
  RowEdges edges_;
};

}  // namespace dfamin::verify
