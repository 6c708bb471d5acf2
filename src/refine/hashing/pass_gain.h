#pragma once

#include "automaton/trace.h"
#include "base/sort.h"
#include "refine/index/subscriptions.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

struct SampledSubblock {
  auto get_key() const { return std::tuple(high_hash, low_hash, word); }
  std::uint64_t get_block() const { return pack_pair(high_hash, low_hash); }

  std::uint32_t high_hash;
  std::uint32_t low_hash;  ///< Odd for hot states, and even for others.
  std::uint32_t word;
  std::array<std::uint32_t, 2> in_degree;  ///< A 64-bit sum.
};

/// Collective. Replaces the messages by the received ones, and returns the summaries of all ranks.
using SubblockExchange = absl::FunctionRef<std::vector<Summary>(const Summary&, Outbox<SampledSubblock>&)>;

/// `hashes` covers each local state's trace before a pass, and `words` has the pass.
Buffer<SampledSubblock> sample_subblocks(const Shard& shard, const Subscriptions& subscriptions,
                                         std::span<const std::uint64_t> hashes,
                                         std::span<const TraceWord> words);

/// Collective: three calls of `exchange_messages`. Estimates the work that the pass of `sample` has saved
/// ordinary rounds: the transitions into the states that they would have renumbered. Independent of the
/// placement.
std::uint64_t estimate_pass_gain(const Shard& shard, Buffer<SampledSubblock> sample,
                                 SubblockExchange exchange_messages);

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
