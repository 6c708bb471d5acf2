#pragma once

#include <memory>

#include "automaton/row_hash.h"
#include "rows/ids.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Computes the RowHash of rows. It differs between the ID widths, so a caller takes that of the automaton.
/// Not thread-safe.
class RowHasher {
 public:
  RowHasher(const RowHashKey& key, std::uint32_t symbol_count);

  /// `table` (row_digest.h) holds the row of each of `states`.
  RowHash hash_table(std::span<const StateId> states, std::span<const StateId> table) const;
  /// A multiset hash of `states`.
  RowHash hash_states(std::span<const StateId> states) const;

 private:
  struct Cipher;

  std::shared_ptr<Cipher> cipher_;
  Buffer<std::uint32_t> coefficients_;  ///< For each word of the hash, one per 32 bits of a row.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
