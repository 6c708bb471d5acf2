// Finds the symbols on which the rounds advance. Each state that a round has renumbered *votes* for the
// symbols that lead to states which the round before had renumbered. A vote counts the state's weight times
// the number of those symbols, because a counter advances on many symbols, and a literal on one.
#pragma once

#include "refine/sweep/sweep_graph.h"
#include "refine/sweep_states.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Sums of votes, which depend on the input alone once they include all ranks.
class SymbolVotes {
 public:
  explicit SymbolVotes(std::uint32_t symbol_count) : symbol_count_(symbol_count), sums_(2 * symbol_count) {}

  /// Counts all `symbols` of a voter, and makes the first of `ranking` among them its choice, or else the
  /// lowest. `symbols` is not empty, and starts at `first_symbol`.
  void add_vote(std::uint32_t first_symbol, SymbolMask symbols, std::uint64_t weight,
                std::span<const std::uint32_t> ranking);

  /// Returns no bytes if there are no votes.
  Bytes encode_votes() const;
  void add_encoded_votes(ByteSpan encoded);

  /// By symbol: the votes that include it.
  std::span<const std::uint64_t> get_supports() const { return std::span(sums_).first(symbol_count_); }
  /// By symbol: the votes that chose it. Those of one counter agree, so other counters stand out.
  std::span<const std::uint64_t> get_choices() const { return std::span(sums_).last(symbol_count_); }

 private:
  std::uint32_t symbol_count_;
  std::vector<std::uint64_t> sums_;
};

/// Selects the chunks whose states vote. A chunk with a `k`-th of `total_weight / chunk_count` is selected
/// once in `k` times, and then counts `k` times. So at most about 2 * `chunk_count` chunks are read, the sums
/// are unbiased, and no chunk adds more to their error than that weight.
struct VoteSample {
  std::uint64_t total_weight = 0;  ///< About that of the voters of all ranks. With 0, all vote.
  std::uint64_t seed = 0;
  std::uint64_t chunk_count = 256;
};

/// Returns the votes of this rank. Call it after a split, while the ghosts have the old child indexes.
SymbolVotes count_votes(const Shard& shard, const SweepGraph& graph, const SweepStates& states,
                        std::span<const std::uint8_t> weight_exponents, const VoteSample& sample,
                        std::span<const std::uint32_t> ranking);

/// Collective. A MessageExchange that also replaces `votes` by their sum over all ranks. Returns the
/// `summary` of every rank.
std::vector<Summary> exchange_with_votes(const Shard& shard, Outbox<std::byte>& messages,
                                         const Summary& summary, SymbolVotes& votes);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
