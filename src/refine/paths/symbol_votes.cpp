#include "refine/paths/symbol_votes.h"

#include "refine/bitmap.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint32_t kMaskBits = 64;
/// In a narrow round, most groups of this many rows have no voter.
constexpr std::size_t kVoterGroupSize = 64;

/// Adds up the weights of equal masks first, because a vote costs a step for each symbol.
class VoteCache {
 public:
  VoteCache(std::uint32_t first_symbol, std::span<const std::uint32_t> ranking, SymbolVotes& votes)
      : first_symbol_(first_symbol), ranking_(ranking), votes_(votes) {}

  void add_voter(SymbolMask symbols, std::uint64_t weight) {
    Entry& entry = entries_[hash_to_slot(symbols, kSlotBits)];
    if (entry.symbols != symbols) flush_entry(std::exchange(entry, {symbols, 0}));
    entry.weight += weight;
  }

  void flush_entries() {
    for (Entry& entry : entries_) flush_entry(std::exchange(entry, {}));
  }

 private:
  static constexpr unsigned kSlotBits = 11;

  struct Entry {
    SymbolMask symbols;
    std::uint64_t weight;
  };

  void flush_entry(const Entry& entry) {
    if (entry.symbols != 0)
      votes_.add_vote(first_symbol_, entry.symbols, entry.weight * std::popcount(entry.symbols), ranking_);
  }

  std::uint32_t first_symbol_;
  std::span<const std::uint32_t> ranking_;
  SymbolVotes& votes_;
  std::array<Entry, 1U << kSlotBits> entries_{};
};

/// Calls `visit(first_row, end_row)` for the groups of rows that have a nonzero element in `child_indexes`.
void for_each_voter_group(std::span<const ChildIndex> child_indexes, auto visit) {
  for (std::size_t first = 0; first < child_indexes.size(); first += kVoterGroupSize) {
    const std::size_t end = std::min(first + kVoterGroupSize, child_indexes.size());
    if (!are_zeros(first, end, [&](std::size_t row) { return child_indexes[row]; })) visit(first, end);
  }
}

std::uint64_t sum_voter_weights(std::span<const ChildIndex> child_indexes,
                                std::span<const std::uint8_t> exponents) {
  std::uint64_t sum = 0;
  for_each_voter_group(child_indexes, [&](std::size_t first, std::size_t end) {
    for (std::size_t row = first; row < end; ++row)
      sum += std::uint64_t{child_indexes[row] != 0} << exponents[row];
  });
  return sum;
}

/// Returns how many times the voters of `chunk`, which weigh `weight`, count: 0 if `sample` omits them.
std::uint64_t choose_vote_factor(const VoteSample& sample, const Chunk& chunk, std::uint64_t weight) {
  if (weight == 0) return 0;
  const std::uint64_t factor = std::max<std::uint64_t>(sample.total_weight / sample.chunk_count / weight, 1);
  return mix_bits(fold_pair(chunk.first_state, sample.seed)) % factor == 0 ? factor : 0;
}

}  // namespace

void SymbolVotes::add_vote(std::uint32_t first_symbol, SymbolMask symbols, std::uint64_t weight,
                           std::span<const std::uint32_t> ranking) {
  for_each_bit(symbols, first_symbol, [&](std::size_t symbol) { sums_[symbol] += weight; });
  const auto ranked = std::ranges::find_if(ranking, [&](std::uint32_t symbol) {
    return symbol - first_symbol < kMaskBits && (symbols >> (symbol - first_symbol) & 1) != 0;
  });
  sums_[symbol_count_ + (ranked != ranking.end() ? *ranked : first_symbol + std::countr_zero(symbols))] +=
      weight;
}

Bytes SymbolVotes::encode_votes() const {
  SparseEncoder encoder;
  encoder.add_values(0, 2 * symbol_count_, [&](std::size_t position) { return sums_[position]; });
  return encoder.take_bytes();
}

void SymbolVotes::add_encoded_votes(ByteSpan encoded) {
  SparseDecoder(encoded, 2 * symbol_count_).for_each_value([&](std::uint32_t position, std::uint64_t sum) {
    sums_[position] += sum;
  });
}

SymbolVotes count_votes(const Shard& shard, const SweepGraph& graph, const SweepStates& states,
                        std::span<const std::uint8_t> weight_exponents, const VoteSample& sample,
                        std::span<const std::uint32_t> ranking) {
  const auto was_renumbered = [flags = states.flags.data(), child_indexes = states.child_indexes.data(),
                               state_count = shard.local_state_count](Slot slot) {
    return slot < state_count ? (flags[slot] & kWasRenumbered) != 0 : child_indexes[slot] != 0;
  };
  SymbolVotes votes(shard.shape.symbol_count);
  for (std::uint32_t first_symbol = 0; first_symbol < shard.shape.symbol_count; first_symbol += kMaskBits) {
    VoteCache cache(first_symbol, ranking, votes);
    for (const Chunk& chunk : shard.chunks) {
      const std::span children(&states.child_indexes[chunk.first_index], chunk.state_count);
      const std::span exponents = weight_exponents.subspan(chunk.first_index, chunk.state_count);
      const std::uint64_t factor = choose_vote_factor(sample, chunk, sum_voter_weights(children, exponents));
      if (factor == 0) continue;
      const std::span<const SymbolMask> masks = graph.mask_symbols(chunk, first_symbol, was_renumbered);
      for_each_voter_group(children, [&](std::size_t first, std::size_t end) {
        for (std::size_t row = first; row < end; ++row) {
          if (children[row] != 0) cache.add_voter(masks[row], factor << exponents[row]);
        }
      });
    }
    cache.flush_entries();
  }
  return votes;
}

std::vector<Summary> exchange_with_votes(const Shard& shard, Outbox<std::byte>& messages,
                                         const Summary& summary, SymbolVotes& votes) {
  const Bytes encoded = std::exchange(votes, SymbolVotes(shard.shape.symbol_count)).encode_votes();
  Delivery<std::byte> delivery = shard.communicator.exchange_bytes(
      std::move(messages), 0, {.summary = summary, .announcement = encoded});
  messages = std::move(delivery.messages);
  for (const Bytes& announcement : delivery.announcements) votes.add_encoded_votes(announcement);
  return std::move(delivery.summaries);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
