// The hash of a row is the sum over its symbols of weight times block, modulo 2^64. With uniform 32-bit
// weights, two different rows collide with a probability of at most 2^-32: whatever the other weights are,
// at most one weight of a symbol on which they differ makes the sums equal.
#pragma once

#include <array>

#include "base/hash.h"
#include "verify/kernels/ancestry.h"
#include "verify/kernels/row_edges.h"

namespace dfamin::verify {

/// Hashes of the targets of one subblock of a split of round r. Each word has its own weights.
struct TargetHashes {
  std::array<std::uint64_t, 2> common;          ///< Of the targets' blocks after round r - 2.
  std::array<std::uint64_t, 3> distinguishing;  ///< Of the targets' blocks after round r - 1.
};

inline constexpr std::size_t kHashCount = sizeof(TargetHashes) / sizeof(std::uint64_t);

/// The weights of kSymbolsPerMask consecutive symbols, by hash, in the layout of vector multiplication.
struct alignas(64) WeightGroup {
  using Lanes = std::array<std::uint64_t, kSymbolsPerMask / 2>;

  std::array<Lanes, kHashCount> even_symbols{};
  std::array<Lanes, kHashCount> odd_symbols{};
};

class SymbolWeights {
 public:
  SymbolWeights(std::uint64_t seed, std::uint32_t symbol_count);

  /// Symbols beyond the last have the weight 0.
  std::span<const WeightGroup> get_groups() const { return groups_; }

  /// Adds the terms of the transitions on `symbols` to `nodes[node_index]`, for a split of `round`.
  [[gnu::always_inline]] void add_terms(SymbolSet symbols, const AncestorNode* nodes,
                                        std::uint32_t node_index, std::uint32_t round, TargetHashes& hashes) {
    const Birth birth = get_birth(round) - 1;
    while (nodes[node_index].birth > birth) node_index = nodes[node_index].parent_index;
    const AncestorNode newer = nodes[node_index];
    // A product replaces an unpredictable branch.
    node_index += static_cast<std::uint32_t>(newer.birth == birth) * (newer.parent_index - node_index);
    const StateId older_block = nodes[node_index].block;
    const std::uint64_t* weight = get_set_weights(symbols).data();
    for (std::uint64_t& hash : hashes.common) hash += *weight++ * older_block;
    for (std::uint64_t& hash : hashes.distinguishing) hash += *weight++ * newer.block;
  }

 private:
  static constexpr unsigned kCacheBits = 10;

  struct alignas(64) CachedSet {
    SymbolSet symbols;
    std::array<std::uint64_t, kHashCount> weights{};
  };

  const std::array<std::uint64_t, kHashCount>& get_set_weights(SymbolSet symbols) {
    CachedSet& entry =
        cache_[hash_to_slot(symbols.mask + (symbols.mask >> 32) + symbols.first_symbol, kCacheBits)];
    if (entry.symbols.mask != symbols.mask || entry.symbols.first_symbol != symbols.first_symbol) [[unlikely]]
      sum_weights(symbols, entry);
    return entry.weights;
  }

  void sum_weights(SymbolSet symbols, CachedSet& entry) const;

  std::vector<WeightGroup> groups_;
  std::vector<std::array<std::uint64_t, kHashCount>> prefix_sums_;  ///< Of the weights below each symbol.
  std::vector<CachedSet> cache_;                                    ///< Direct-mapped.
};

}  // namespace dfamin::verify
