#include "shard/placement.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "base/hash.h"

namespace dfamin {
namespace {

std::vector<Rank> list_ranks(Rank rank_count) {
  std::vector<Rank> ranks(rank_count);
  std::iota(ranks.begin(), ranks.end(), 0);
  return ranks;
}

/// Consecutive chunks share targets, so assigning them in runs halves the traffic. Longer runs gain little
/// more, and fewer cycles would unbalance the rounds. See journal/scaling.md.
constexpr unsigned kMaxChunksPerRunBits = 3;
constexpr unsigned kMaxStatesPerRunBits = kMaxChunkBits;
constexpr std::uint64_t kMinCycleCount = 40;

/// Returns the shard of each run.
std::vector<Rank> assign_runs(std::uint64_t chunk_count, unsigned chunk_bits,
                              std::span<const MemoryShare> shares) {
  const std::uint64_t total_share = std::accumulate(shares.begin(), shares.end(), std::uint64_t{0});
  const unsigned run_bits = std::min(kMaxChunksPerRunBits, kMaxStatesPerRunBits - chunk_bits);
  const std::uint64_t cycle_count =
      std::max(chunk_count * kFullShare / (total_share << run_bits), kMinCycleCount);
  std::vector<Rank> run_shards;
  for (std::uint64_t cycle = 0; cycle < cycle_count && run_shards.size() < chunk_count; ++cycle) {
    // Each cycle starts at another shard, so that a periodic input does not send its hot chunks to one rank.
    const std::uint64_t rotation = mix_bits(cycle) % shares.size();
    for (std::uint64_t offset = 0; offset < shares.size() && run_shards.size() < chunk_count; ++offset) {
      const Rank shard = (rotation + offset) % shares.size();
      if ((cycle + shard) * shares[shard] % kFullShare < shares[shard]) run_shards.push_back(shard);
    }
  }
  return run_shards;
}

Rank find_substitute(std::uint64_t run, std::span<const Rank> shard_ranks,
                     std::span<const MemoryShare> shares) {
  for (std::uint64_t probe = 1;; ++probe) {
    const std::uint64_t hash = mix_bits(probe << 32 | run);
    const Rank shard = hash % shard_ranks.size();
    if (shard_ranks[shard] != kNoRank && (hash >> 32) % kFullShare < shares[shard]) return shard_ranks[shard];
  }
}

}  // namespace

Placement::Placement(const Shape& shape, std::span<const Rank> shard_ranks,
                     std::vector<MemoryShare> shard_shares)
    : shape_(shape), chunk_bits_(dfamin::get_chunk_bits(shape)) {
  const std::size_t rank_count = shard_ranks.size() - std::ranges::count(shard_ranks, kNoRank);
  if (rank_count == 0 || rank_count > kMaxRankCount) {
    throw std::invalid_argument(fmt::format("rank_count is {}, expected 1 to {}", rank_count, kMaxRankCount));
  }
  shard_shares.resize(shard_ranks.size(), kFullShare);
  std::vector<MemoryShare> rank_shares(rank_count);
  for (std::size_t shard = 0; shard < shard_ranks.size(); ++shard) {
    if (shard_ranks[shard] != kNoRank) rank_shares.at(shard_ranks[shard]) = shard_shares[shard];
  }
  shares_ = RankShares(rank_shares);

  std::vector<std::uint32_t> chunk_counts(rank_count);
  chunk_locations_.resize(((shape.state_count - 1) >> chunk_bits_) + 1);
  const std::uint64_t chunk_count = chunk_locations_.size();
  const std::vector<Rank> run_shards = assign_runs(chunk_count, chunk_bits_, shard_shares);
  for (std::uint64_t chunk = 0; chunk < chunk_count; ++chunk) {
    const std::uint64_t run = chunk * run_shards.size() / chunk_count;
    Rank rank = shard_ranks[run_shards[run]];
    if (rank == kNoRank) rank = find_substitute(run, shard_ranks, shard_shares);
    const std::uint64_t first_index = std::uint64_t{chunk_counts[rank]++} << chunk_bits_;
    if (first_index > UINT32_MAX) {
      throw std::length_error(
          fmt::format("a rank would have over 2^32 of the {} states; use more than {} threads",
                      shape.state_count, rank_count));
    }
    chunk_locations_[chunk] = {rank, LocalIndex(first_index)};
  }
  max_owned_count_ = std::ranges::max(chunk_counts);
}

Placement::Placement(const Shape& shape, Rank rank_count) : Placement(shape, list_ranks(rank_count)) {}

}  // namespace dfamin
