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

/// Consecutive chunks share targets, so dealing them in runs halves the traffic. Longer runs gain little
/// more, and fewer cycles would unbalance the rounds. See journal/scaling.md.
constexpr std::uint64_t kChunksPerRun = 8;
constexpr std::uint64_t kMinCycleCount = 40;

Rank choose_rank(std::uint64_t run, std::span<const Rank> shard_ranks) {
  const std::uint64_t shard_count = shard_ranks.size();
  // Each cycle starts at another shard, so that a periodic input does not send its hot chunks to one rank.
  const std::uint64_t rotation = mix_bits(run / shard_count) % shard_count;
  Rank rank = shard_ranks[(run + rotation) % shard_count];
  for (std::uint64_t probe = 1; rank == kNoRank; ++probe) {
    rank = shard_ranks[mix_bits(probe << 32 | run) % shard_count];
  }
  return rank;
}

}  // namespace

Placement::Placement(const Shape& shape, std::span<const Rank> shard_ranks)
    : shape_(shape), chunk_bits_(dfamin::get_chunk_bits(shape)) {
  const std::size_t rank_count = shard_ranks.size() - std::ranges::count(shard_ranks, kNoRank);
  if (rank_count == 0 || rank_count > kMaxRankCount) {
    throw std::invalid_argument(fmt::format("rank_count is {}, expected 1 to {}", rank_count, kMaxRankCount));
  }
  std::vector<std::uint32_t> chunk_counts(rank_count);
  chunk_locations_.resize(((shape.state_count - 1) >> chunk_bits_) + 1);
  const std::uint64_t chunk_count = chunk_locations_.size();
  const std::uint64_t cycle_count =
      std::max(chunk_count / (kChunksPerRun * shard_ranks.size()), kMinCycleCount);
  const std::uint64_t run_count = std::min(cycle_count * shard_ranks.size(), chunk_count);
  for (std::uint64_t chunk = 0; chunk < chunk_count; ++chunk) {
    const Rank rank = choose_rank(chunk * run_count / chunk_count, shard_ranks);
    chunk_locations_[chunk] = {rank, LocalIndex(chunk_counts.at(rank)++ << chunk_bits_)};
  }
  max_owned_count_ = std::ranges::max(chunk_counts);
}

Placement::Placement(const Shape& shape, Rank rank_count) : Placement(shape, list_ranks(rank_count)) {}

}  // namespace dfamin
