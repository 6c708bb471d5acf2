#pragma once

#include <absl/functional/function_ref.h>

#include "refine/hashing/digit_runs.h"
#include "refine/index/subscriptions.h"

namespace dfamin {

/// The communication of hash rounds. Both ends of a link know its subscriptions in ascending order, so a
/// message is nothing but their digits.
class DigitExchange {
 public:
  using Visitor = absl::FunctionRef<void(Position first_position, std::span<const DigitSum> sums)>;

  /// `positions` gives the position of each local state in `indexes`.
  DigitExchange(const Shard& shard, std::span<const EdgeIndex> indexes, const Subscriptions& subscriptions,
                std::span<const Position> positions, std::uint64_t seed);

  /// Collective. Sends the last digit of each of `words`, which are indexed by position. Then calls `visit`
  /// with the sums of each chunk.
  void sum_target_digits(std::span<const TraceWord> words, Visitor visit) const;

 private:
  void add_runs(const EdgeIndex& edges, std::span<const std::uint32_t> slots, std::uint64_t seed);
  Buffer<std::uint32_t> exchange_digits(std::span<const TraceWord> words) const;

  const Shard& shard_;
  std::vector<Buffer<Position>> sent_positions_;  ///< By subscriber. Padded to whole bytes.
  std::vector<DigitRuns> runs_;                   ///< By chunk, in the order of positions.
};

}  // namespace dfamin
