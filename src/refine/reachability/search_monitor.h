#pragma once

#include "refine/search/saved_progress.h"

namespace dfamin {

/// A search fills an array of depths by LocalIndex, in which this marks a state that is not visited. Each
/// visited state but the start has a visited predecessor of lower depth, which lets the verifier check
/// reachability in one pass. Depths need not be shortest, and depend on the ranks and on timing. The greatest
/// one plus the number of unvisited states is below this value.
inline constexpr std::uint32_t kUnvisitedDepth = std::numeric_limits<std::uint32_t>::max();

/// Detects the end of a search, reports its progress and saves it. A search runs in *steps*, each with one
/// exchange, and the monitor's data travels in the first two counters of that exchange's summary.
class SearchMonitor {
 public:
  /// The counters of a summary that the search itself may use.
  static constexpr std::size_t kFirstFreeCounter = 2;

  /// See SaveTimer for `is_resumed`.
  SearchMonitor(const RefineContext& context, std::span<const std::uint32_t> depths, bool is_resumed)
      : context_(context), depths_(depths), save_timer_(context, is_resumed) {}

  /// `visited_count` sums to the number of visited states over all ranks. `has_work` is whether this rank has
  /// states to expand or to send.
  Summary make_summary(StateId visited_count, bool has_work);

  /// Collective. Returns whether the search goes on: some rank has work, and some state is not visited.
  bool finish_step(std::span<const Summary> summaries);

  /// As of the last step. Equal on all ranks.
  StateId get_unvisited_count() const { return context_.shard.shape.state_count - visited_count_; }

 private:
  const RefineContext& context_;
  std::span<const std::uint32_t> depths_;
  SaveTimer save_timer_;
  StateId reported_count_ = 0;  ///< The last argument of make_summary.
  StateId visited_count_ = 0;
};

}  // namespace dfamin
