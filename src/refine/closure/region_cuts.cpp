#include "refine/closure/region_cuts.h"

#include "base/record_codec.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

using Key = RegionCuts::Key;

constexpr std::uint64_t kSamplesPerRegion = 4;
/// Regions shrink on small inputs, so that many ranks share the work, and grow on huge ones, because every
/// rank has a table of all regions.
constexpr std::uint64_t kMinRegionsPerInput = 512;
constexpr std::uint64_t kMaxRegionsPerInput = 1 << 19;
constexpr std::uint64_t kMinRegionEdgeCount = 1 << 12;
constexpr std::uint64_t kMinBandsPerInput = 32;
constexpr std::uint64_t kMinBandEdgeCount = 1 << 17;

struct SampleLimits {
  SampleLimits(std::uint64_t state_count, const RegionOptions& options) {
    const auto scale_limit = [&](std::uint64_t limit, std::uint64_t min_count, std::uint64_t min_limit) {
      return std::min(limit, std::max(state_count / min_count, min_limit));
    };
    const std::uint64_t edge_count =
        std::max(scale_limit(options.region_edge_count, kMinRegionsPerInput, kMinRegionEdgeCount),
                 state_count / kMaxRegionsPerInput);
    period = std::bit_ceil(edge_count / kSamplesPerRegion);
    max_sample_count =
        std::max(scale_limit(options.max_region_edge_count, kMinBandsPerInput, kMinBandEdgeCount) / period,
                 kSamplesPerRegion);
  }

  std::uint64_t period;  ///< The edges for each sample. A power of two.
  std::uint64_t max_sample_count;
};

struct Cut {
  PackedId root;
  PackedId depth;
  std::uint32_t weight;
};

Buffer<Key> draw_samples(const Shard& shard, std::span<const TreePosition> positions,
                         std::span<const std::uint8_t> edge_counts, std::uint64_t period) {
  Buffer<Key> samples;
  for (const Chunk& chunk : shard.chunks) {
    for (RowOffset row = 0; row < chunk.state_count; ++row) {
      const LocalIndex index = chunk.first_index.add_offset(row);
      for (std::uint64_t edge = mix_bits(chunk.first_state + row) & (period - 1); edge < edge_counts[index];
           edge += period)
        samples.push_back({positions[index].root, positions[index].depth});
    }
  }
  return samples;
}

/// Removes and returns the first `samples`, as long as `get_part` is constant.
std::span<const Key> take_equal_samples(std::span<const Key>& samples, auto get_part) {
  const auto end = std::ranges::find_if(samples, [&](Key sample) {
    return std::invoke(get_part, sample) != std::invoke(get_part, samples[0]);
  });
  const std::span<const Key> equal_samples(samples.begin(), end);
  samples = samples.subspan(equal_samples.size());
  return equal_samples;
}

/// `samples` are sorted.
Buffer<Cut> choose_cuts(std::span<const Key> samples, std::uint64_t max_sample_count) {
  Buffer<Cut> cuts{{0, 0, 0}};
  const auto add_samples = [&](StateId root, StateCount depth, std::size_t count, std::uint64_t limit) {
    if (cuts.back().weight != 0 && cuts.back().weight + count > limit) cuts.push_back({root, depth, 0});
    cuts.back().weight += narrow_cast(count);
  };
  while (!samples.empty()) {
    std::span<const Key> tree = take_equal_samples(samples, &Key::get_high);
    const StateId root = tree[0].get_high();
    if (tree.size() <= max_sample_count) {
      add_samples(root, 0, tree.size(), kSamplesPerRegion);
      continue;
    }
    cuts.push_back({root, 0, 0});
    while (!tree.empty()) {
      const std::span<const Key> level = take_equal_samples(tree, &Key::get_low);
      const StateCount depth = level[0].get_low();
      if (level.size() <= max_sample_count) {
        add_samples(root, depth, level.size(), max_sample_count);
      } else {
        cuts.push_back({root, depth, narrow_cast(level.size())});
        cuts.push_back({root, depth + 1, 0});
      }
    }
  }
  for (Cut& cut : cuts) cut.weight = cut.weight > max_sample_count ? 0 : std::max(cut.weight, 1U);
  return cuts;
}

}  // namespace

RegionCuts::RegionCuts(const Shard& shard, std::span<const TreePosition> positions,
                       std::span<const std::uint8_t> edge_counts, const RegionOptions& options) {
  const SampleLimits limits(shard.shape.state_count, options);
  Buffer<Key> samples =
      gather_records<Key>(shard.communicator, draw_samples(shard, positions, edge_counts, limits.period));
  sort_keys(samples);
  const Bytes message =
      shard.communicator.broadcast_bytes(encode_records(choose_cuts(samples, limits.max_sample_count)));
  for (const Cut& cut : decode_records(message).reinterpret_as<Cut>()) {
    first_keys_.push_back({cut.root, cut.depth});
    weights_.push_back(cut.weight);
  }
}

Buffer<RegionId> RegionCuts::find_regions(std::span<const TreePosition> positions,
                                          std::span<const std::uint8_t> edge_counts) const {
  // By the hash of a root: the region in which a state of its neighborhood was found last.
  constexpr unsigned kCacheBits = 12;
  constexpr unsigned kNeighborhoodBits = 4;
  Buffer<RegionId> cache(std::size_t{1} << kCacheBits, 0);
  Buffer<RegionId> regions(positions.size(), kNoRegion);
  const auto last_region = narrow_cast<RegionId>(first_keys_.size() - 1);
  for (std::size_t index = 0; index < positions.size(); ++index) {
    if (edge_counts[index] == 0) continue;
    const Key key(positions[index].root, positions[index].depth);
    RegionId& region = cache[hash_to_slot(key.get_high() >> kNeighborhoodBits, kCacheBits)];
    if (key < first_keys_[region] || (region != last_region && key >= first_keys_[region + 1])) {
      region = 0;
      for (RegionId count = last_region + 1; count > 1; count -= count / 2)
        region += first_keys_[region + count / 2].get_word() <= key.get_word() ? count / 2 : 0;
    }
    if (weights_[region] != 0) regions[index] = region;
  }
  return regions;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
