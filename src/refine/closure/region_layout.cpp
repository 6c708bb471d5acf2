#include "refine/closure/region_layout.h"

#include <queue>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kMaxUnitBits = 6;

}  // namespace

RegionLayout::RegionLayout(const Shard& shard, std::span<const std::uint32_t> region_weights,
                           const RegionOptions& options)
    : shard_(shard) {
  const unsigned index_bits =
      get_bit_width(std::max(shard.placement.get_max_owned_count(), 1U) - 1) + shard.chunk_bits;
  slice_bits_ =
      std::max({options.min_slice_bits, shard.chunk_bits, index_bits - std::min(index_bits, kMaxUnitBits)});
  unit_bits_ = index_bits - std::min(index_bits, slice_bits_);

  // The heaviest regions go first, and those of one weight in turn, so that neighbors have different owners.
  Buffer<std::uint64_t> order;
  for (RegionId region = 0; region < region_weights.size(); ++region)
    order.push_back(pack_pair(~region_weights[region], region));
  sort_keys(std::span(order));
  using Load = std::pair<std::uint64_t, Rank>;
  std::priority_queue<Load, std::vector<Load>, std::greater<>> loads;
  for (Rank rank = 0; rank < shard.rank_count; ++rank) loads.emplace(0, rank);
  constexpr std::uint64_t kLoadUnit = 720720;  // A multiple of every MemoryShare.
  Buffer<std::uint32_t> unit_counts(shard.rank_count, get_slices_per_rank());
  region_addresses_.resize(region_weights.size());
  for (const std::uint64_t key : order) {
    const RegionId region = get_low(key);
    const auto [load, rank] = loads.top();
    loads.pop();
    loads.emplace(load + region_weights[region] * kLoadUnit / shard.placement.get_shares().get_share(rank),
                  rank);
    region_addresses_[region] = {rank, unit_counts[rank]++};
    if (rank == shard.rank) local_regions_.push_back(region);
  }
}

std::span<const Chunk> RegionLayout::get_chunks(std::uint32_t slice_unit) const {
  const std::size_t chunk_count = std::size_t{1} << (slice_bits_ - shard_.chunk_bits);
  const std::span<const Chunk> later_chunks =
      std::span(shard_.chunks).subspan(std::min(slice_unit * chunk_count, shard_.chunks.size()));
  return later_chunks.first(std::min(chunk_count, later_chunks.size()));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
