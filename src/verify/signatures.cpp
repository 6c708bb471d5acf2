#include "verify/signatures.h"

#include "verify/keyed_hash.h"

namespace dfamin::verify {

SignatureHasher::SignatureHasher(std::uint64_t seed, std::uint32_t symbol_count) {
  for (std::uint32_t index = 0; index <= symbol_count; ++index) {
    weights_.push_back(Uint128{hash_words(seed, index, 0U)} << 64 | hash_words(seed, index, 1U));
  }
}

std::span<const SignatureHashes> SignatureHasher::hash_parts(const PackedRows& rows,
                                                             const AncestorForest& targets,
                                                             std::span<const std::size_t> offsets,
                                                             std::span<const SplitPart> parts) {
  unpack_rows(rows, targets.node_indexes, node_rows_);
  hashes_.clear();
  for (std::size_t row = 0; row < rows.get_row_count(); ++row) {
    for (std::size_t part = offsets[row]; part < offsets[row + 1]; ++part) {
      const Birth previous_birth = get_birth(parts[part].round) - 1;
      SignatureHashes hashes;
      (parts[part].round == 0 ? hashes.distinguishing : hashes.common) = weights_.back() * rows.labels[row];
      const Uint128* weight = weights_.data();
      for (const std::uint32_t index : node_rows_.get_row(row)) {
        const AncestorNode* node = &targets.nodes[index];
        for (; node->birth >= previous_birth; node = &targets.nodes[node->parent_index]) {
          if (node->birth == previous_birth) hashes.distinguishing += *weight * node->block;
        }
        hashes.common += *weight++ * node->block;
      }
      hashes_.push_back(hashes);
    }
  }
  return hashes_;
}

}  // namespace dfamin::verify
