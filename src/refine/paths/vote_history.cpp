#include "refine/paths/vote_history.h"

#include <numeric>

#include "base/trailing_bytes.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kMaxRankedCount = 4;
/// A further lane costs about as much as three exchanges, so it must serve this fraction of the votes.
constexpr std::uint64_t kMinShareDivisor = 8;

constexpr SymbolMask get_symbol_bit(std::uint64_t symbol) { return SymbolMask{1} << symbol % 64; }

std::uint32_t find_best_symbol(std::span<const std::uint64_t> sums) {
  return narrow_cast(std::ranges::max_element(sums) - sums.begin());
}

}  // namespace

VoteHistory::VoteHistory(ByteSpan encoded) {
  if (encoded.empty()) return;
  ByteReader reader(encoded);
  ranking_ = reader.read_array<std::vector<std::uint32_t>>();
  rounds_ = reader.read_array<std::vector<RoundVotes>>();
  reject_trailing_bytes(reader, "vote history");
}

Bytes VoteHistory::encode_history() const {
  ByteWriter writer;
  writer.write_array(ranking_);
  writer.write_array(rounds_);
  return writer.take_bytes();
}

bool VoteHistory::add_votes(const SymbolVotes& votes) {
  const std::span<const std::uint64_t> supports = votes.get_supports();
  std::uint32_t winner = find_best_symbol(supports);
  // On a tie, the winner stays the symbol that its voters have chosen.
  const auto tied =
      std::ranges::find(ranking_, supports[winner], [&](std::uint32_t symbol) { return supports[symbol]; });
  if (tied != ranking_.end()) winner = *tied;

  std::vector<std::uint64_t> choices(votes.get_choices().begin(), votes.get_choices().end());
  const std::uint64_t total = std::reduce(choices.begin(), choices.end());
  ranking_ = {winner};
  const std::uint64_t min_votes = total / kMinShareDivisor;
  while (ranking_.size() < kMaxRankedCount && total - supports[winner] > min_votes) {
    choices[ranking_.back()] = 0;
    const std::uint32_t symbol = find_best_symbol(choices);
    if (choices[symbol] <= min_votes) break;
    ranking_.push_back(symbol);
  }

  RoundVotes round{winner, 0};
  for (std::size_t symbol = 0; symbol < supports.size(); ++symbol)
    round.strong_symbols |= 2 * supports[symbol] > supports[winner] ? get_symbol_bit(symbol) : 0;
  rounds_.insert(rounds_.begin(), round);
  return 2 * supports[winner] >= total;
}

std::vector<PathLane> VoteHistory::make_symbol_lanes(std::size_t max_count) const {
  std::vector<PathLane> lanes;
  for (std::uint32_t lane = 0; lane < std::min(max_count, ranking_.size()); ++lane)
    lanes.push_back({ranking_[lane], lane});
  return lanes;
}

std::vector<PathLane> VoteHistory::find_word_lanes(std::size_t match_count) const {
  for (std::uint32_t period = 1; period <= kMaxLaneCount && period + match_count <= rounds_.size();
       ++period) {
    std::size_t age = 0;
    while (age < match_count &&
           (rounds_[age + period].strong_symbols & get_symbol_bit(rounds_[age].winner)) != 0)
      ++age;
    if (age < match_count) continue;
    // The rounds move backward along the word, so the newest winner is read first.
    std::vector<PathLane> lanes;
    for (std::uint32_t lane = 0; lane < period; ++lane)
      lanes.push_back({narrow_cast(rounds_[lane].winner), (lane + 1) % period});
    return lanes;
  }
  return {};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
