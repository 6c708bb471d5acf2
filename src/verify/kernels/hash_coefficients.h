// The hash of a row is the sum over its symbols of coefficient times block, modulo 2^64. With uniform 32-bit
// coefficients, two different rows collide with a probability of at most 2^-32: whatever the other
// coefficients are, at most one coefficient of a symbol on which they differ makes the sums equal.
#pragma once

#include <array>

#include "base/hash.h"
#include "verify/kernels/ancestry.h"
#include "verify/kernels/row_edges.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Hashes of the targets of one subblock of a split of round r. Each word has its own coefficients.
struct TargetHashes {
  std::array<std::uint64_t, 2> common;          ///< Of the targets' blocks after round r - 2.
  std::array<std::uint64_t, 3> distinguishing;  ///< Of the targets' blocks after round r - 1.
};

inline constexpr std::size_t kHashCount = sizeof(TargetHashes) / sizeof(std::uint64_t);

/// The coefficients of kSymbolsPerMask consecutive symbols, by hash, in the layout of vector multiplication.
struct alignas(64) CoefficientGroup {
  using Lanes = std::array<std::uint64_t, kSymbolsPerMask / 2>;

  std::array<Lanes, kHashCount> even_symbols{};
  std::array<Lanes, kHashCount> odd_symbols{};
};

class HashCoefficients {
 public:
  HashCoefficients(std::uint64_t seed, std::uint32_t symbol_count);

  /// Symbols beyond the last have the coefficient 0.
  std::span<const CoefficientGroup> get_groups() const { return groups_; }

  /// Adds the terms of the transitions on `symbols` to `nodes[node_index]`, for a split of `round`.
  [[gnu::always_inline]] void add_terms(SymbolSet symbols, const AncestorNode* nodes,
                                        std::uint32_t node_index, std::uint32_t round, TargetHashes& hashes) {
    const Birth birth = get_birth(round) - 1;
    while (nodes[node_index].birth > birth) node_index = nodes[node_index].parent_index;
    const AncestorNode newer = nodes[node_index];
    // A product replaces an unpredictable branch.
    node_index += static_cast<std::uint32_t>(newer.birth == birth) * (newer.parent_index - node_index);
    const StateId older_block = nodes[node_index].block;
    const std::uint64_t* coefficient = get_set_coefficients(symbols).data();
    for (std::uint64_t& hash : hashes.common) hash += *coefficient++ * older_block;
    for (std::uint64_t& hash : hashes.distinguishing) hash += *coefficient++ * newer.block;
  }

 private:
  static constexpr unsigned kCacheBits = 10;

  struct alignas(64) CachedSet {
    SymbolSet symbols;
    std::array<std::uint64_t, kHashCount> coefficients{};
  };

  const std::array<std::uint64_t, kHashCount>& get_set_coefficients(SymbolSet symbols) {
    CachedSet& entry =
        cache_[hash_to_slot(symbols.mask + (symbols.mask >> 32) + symbols.first_symbol, kCacheBits)];
    if (entry.symbols.mask != symbols.mask || entry.symbols.first_symbol != symbols.first_symbol) [[unlikely]]
      sum_coefficients(symbols, entry);
    return entry.coefficients;
  }

  void sum_coefficients(SymbolSet symbols, CachedSet& entry) const;

  std::vector<CoefficientGroup> groups_;
  std::vector<std::array<std::uint64_t, kHashCount>>
      prefix_sums_;               ///< Of the coefficients below each symbol.
  std::vector<CachedSet> cache_;  ///< Direct-mapped.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
