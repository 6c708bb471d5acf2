#pragma once

#include "automaton/certificate.h"
#include "refine/paths/symbol_votes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// What the lanes of the next path hash are chosen from.
class VoteHistory {
 public:
  /// `encoded` is empty, or a result of encode_history. Throws CorruptDataError.
  explicit VoteHistory(ByteSpan encoded);
  Bytes encode_history() const;

  /// Returns whether the winner has at least half of the `votes`.
  bool add_votes(const SymbolVotes& votes);
  /// Starts a new sequence of winners.
  void clear_winners() { rounds_.clear(); }

  /// The last winner, and then the choices of other large groups of voters.
  std::span<const std::uint32_t> get_ranking() const { return ranking_; }

  /// Returns a lane for each of the first `max_count` symbols of the ranking.
  std::vector<PathLane> make_symbol_lanes(std::size_t max_count) const;

  /// A counter of words, such as (.*WORD){100}, advances on one symbol of the word in each round. Returns the
  /// lanes of the shortest period that has predicted the last `match_count` winners, or none.
  std::vector<PathLane> find_word_lanes(std::size_t match_count) const;

 private:
  struct RoundVotes {
    std::uint64_t winner;
    SymbolMask strong_symbols;  ///< Those with over half the support of the winner, modulo 64.
  };

  std::vector<std::uint32_t> ranking_;
  std::vector<RoundVotes> rounds_;  ///< The newest first.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
