#include "refine/hashing/pass_gain.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// One block in this many is sampled. The few hot states would make that erratic, so all of them count, apart
/// from the others.
constexpr std::uint64_t kSampleSpacing = 64;
constexpr std::uint64_t kHotDegreePerSymbol = 64;
/// A rank sends at most this many subblocks of one block directly to the block's rank.
constexpr std::size_t kMaxDirectSubblockCount = 64;

using Subblock = SampledSubblock;

std::uint64_t get_in_degree(const Subblock& subblock) {
  return std::bit_cast<std::uint64_t>(subblock.in_degree);
}

/// Sorts `subblocks` and combines equal ones.
void combine_subblocks(Buffer<Subblock>& subblocks) {
  std::ranges::sort(subblocks, {}, [](const Subblock& subblock) { return subblock.get_key(); });
  std::size_t count = 0;
  for (Subblock subblock : subblocks) {
    if (count != 0 && subblocks[count - 1].get_key() == subblock.get_key())
      subblock.in_degree = std::bit_cast<decltype(subblock.in_degree)>(get_in_degree(subblock) +
                                                                       get_in_degree(subblocks[--count]));
    subblocks[count++] = subblock;
  }
  subblocks.resize(count);
}

/// Collective. Returns the combined subblocks of the blocks that hash to this rank. A huge block has up to
/// 2^16 subblocks on every rank. Those are first combined on ranks chosen by hash, so that the block's rank
/// receives each once and not once per rank.
Buffer<Subblock> group_by_block(const Shard& shard, Buffer<Subblock> sample,
                                SubblockExchange exchange_messages) {
  const auto exchange_subblocks = [&](Outbox<Subblock>& outbox) {
    exchange_messages({}, outbox);
    Buffer<Subblock> received = concatenate_messages(std::move(outbox));
    combine_subblocks(received);
    return received;
  };
  Outbox<Subblock> direct(shard.rank_count);
  Outbox<Subblock> indirect(shard.rank_count);
  const auto send_directly = [&](Subblock subblock) {
    direct[subblock.high_hash % shard.rank_count].push_back(subblock);
  };
  combine_subblocks(sample);
  for (std::size_t index = 0; index < sample.size(); ++index) {
    const Subblock subblock = sample[index];
    if (index >= kMaxDirectSubblockCount &&
        sample[index - kMaxDirectSubblockCount].get_block() == subblock.get_block()) {
      indirect[mix_bits(subblock.get_block() + subblock.word) % shard.rank_count].push_back(subblock);
    } else {
      send_directly(subblock);
    }
  }
  std::ranges::for_each(exchange_subblocks(indirect), send_directly);
  return exchange_subblocks(direct);
}

}  // namespace

Buffer<Subblock> sample_subblocks(const Shard& shard, const Subscriptions& subscriptions,
                                  std::span<const std::uint64_t> hashes, std::span<const TraceWord> words) {
  Buffer<Subblock> sample;
  for (LocalIndex index{}; index < words.size(); ++index) {
    const std::uint32_t in_degree = subscriptions.get_in_degree(index);
    const bool is_hot = in_degree >= kHotDegreePerSymbol * shard.shape.symbol_count;
    if (is_hot || hashes[index] % kSampleSpacing == 0)
      sample.push_back(
          {get_high(hashes[index]), get_low(hashes[index]) | (is_hot ? 1 : 0), words[index], {in_degree, 0}});
  }
  return sample;
}

std::uint64_t estimate_pass_gain(const Shard& shard, Buffer<Subblock> sample,
                                 SubblockExchange exchange_messages) {
  sample = group_by_block(shard, std::move(sample), exchange_messages);

  // Each subblock but the heaviest of its block would have been renumbered.
  std::uint64_t gain = 0;
  std::uint64_t heaviest = 0;
  for (std::size_t index = 0; index < sample.size(); ++index) {
    const Subblock& subblock = sample[index];
    if (index == 0 || subblock.get_block() != sample[index - 1].get_block()) heaviest = 0;
    gain += std::min(heaviest, get_in_degree(subblock)) * (subblock.low_hash % 2 == 1 ? 1 : kSampleSpacing);
    heaviest = std::max(heaviest, get_in_degree(subblock));
  }
  Outbox<Subblock> no_messages(shard.rank_count);
  const std::vector<Summary> gains = exchange_messages({get_high(gain), get_low(gain)}, no_messages);
  return (sum_summaries(gains, 0) << 32) + sum_summaries(gains, 1);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
