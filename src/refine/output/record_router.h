#pragma once

#include "refine/output/block_keys.h"
#include "refine/output/block_owners.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Takes the certificate records to the ranks of their blocks' representatives, in the messages of the
/// numbering. A record that is not there already travels through the owner of its block. No function is
/// collective. Call the first three in order for each range of blocks, and let the ranges ascend.
///
/// The *packed index* of a representative is the LocalIndex that it would have if its chunk had only
/// representatives, and likewise its *packed state*.
class RecordRouter {
 public:
  /// Drops the records after `last_round`.
  RecordRouter(const Shard& shard, BlockRecords records, std::uint32_t last_round)
      : shard_(shard), records_(std::move(records)), last_round_(last_round), pieces_(shard.chunks.size()) {}

  /// Appends records to the `requests` for their owners. `representatives` ascend, and have packed indexes.
  void send_records(const BlockOwners& owners, std::span<const BlockKey> representatives,
                    std::span<Bytes> requests);

  /// Appends the records that remain in `requests` to the `replies` for their representatives.
  /// `packed_states` is by slot.
  void forward_records(std::span<ByteReader> requests, std::span<const StateId> packed_states,
                       std::span<Bytes> replies) const;

  /// Keeps the records that remain in `replies`.
  void receive_records(std::vector<ByteReader> replies);

  /// Returns the piece of Quotient::records for an element of Shard::chunks.
  Bytes take_piece(std::size_t chunk_index) { return std::move(pieces_[chunk_index]); }

 private:
  const Shard& shard_;
  BlockRecords records_;
  std::uint32_t last_round_;
  Bytes local_runs_;  ///< Of the current range. The keys are packed indexes.
  std::vector<Bytes> pieces_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
