#include "refine/hashing/pass_gain.h"

#include "refine/sort.h"

namespace dfamin {
namespace {

/// One block in this many is sampled. The few hot states would make that erratic, so all of them count, apart
/// from the others.
constexpr std::uint64_t kSampleSpacing = 64;
constexpr std::uint64_t kHotDegreePerSymbol = 64;

struct Subblock {
  auto get_key() const { return std::tuple(high_hash, low_hash, word); }

  std::uint32_t high_hash;
  std::uint32_t low_hash;  ///< Odd for hot states, and a multiple of kSampleSpacing for others.
  std::uint32_t word;
  std::array<std::uint32_t, 2> in_degree;  ///< A 64-bit sum.
};

std::uint64_t get_in_degree(const Subblock& subblock) {
  return std::bit_cast<std::uint64_t>(subblock.in_degree);
}

/// Sorts `subblocks` and combines equal ones.
void combine_subblocks(Buffer<Subblock>& subblocks) {
  std::ranges::sort(subblocks, {}, &Subblock::get_key);
  std::size_t count = 0;
  for (Subblock subblock : subblocks) {
    if (count != 0 && subblocks[count - 1].get_key() == subblock.get_key())
      subblock.in_degree = std::bit_cast<decltype(subblock.in_degree)>(get_in_degree(subblock) +
                                                                       get_in_degree(subblocks[--count]));
    subblocks[count++] = subblock;
  }
  subblocks.resize(count);
}

}  // namespace

std::uint64_t estimate_pass_gain(const Shard& shard, const Subscriptions& subscriptions,
                                 std::span<const std::uint64_t> hashes, std::span<const TraceWord> words) {
  Buffer<Subblock> sample;
  for (LocalIndex index{}; index < words.size(); ++index) {
    const std::uint32_t in_degree = subscriptions.get_in_degree(index);
    const bool is_hot = in_degree >= kHotDegreePerSymbol * shard.shape.symbol_count;
    if (is_hot || hashes[index] % kSampleSpacing == 0)
      sample.push_back(
          {get_high(hashes[index]), get_low(hashes[index]) | (is_hot ? 1 : 0), words[index], {in_degree, 0}});
  }
  combine_subblocks(sample);
  Outbox<Subblock> outbox(shard.rank_count);
  for (const Subblock& subblock : sample) outbox[subblock.high_hash % shard.rank_count].push_back(subblock);
  sample = concatenate_messages(exchange_records(shard.communicator, outbox).messages);
  combine_subblocks(sample);

  // Each subblock but the heaviest of its block would have been renumbered.
  std::uint64_t gain = 0;
  std::uint64_t heaviest = 0;
  for (std::size_t index = 0; index < sample.size(); ++index) {
    const Subblock& subblock = sample[index];
    if (index == 0 || subblock.high_hash != sample[index - 1].high_hash ||
        subblock.low_hash != sample[index - 1].low_hash)
      heaviest = 0;
    gain += std::min(heaviest, get_in_degree(subblock)) * (subblock.low_hash % 2 == 1 ? 1 : kSampleSpacing);
    heaviest = std::max(heaviest, get_in_degree(subblock));
  }
  return all_reduce_value(shard.communicator, gain);
}

}  // namespace dfamin
