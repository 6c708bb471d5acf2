// Decides which rank receives each key, and in which exchange.
//
// A key goes to the owner of its block. If heavy keys are *spread*, those go by their fingerprint to all
// ranks. Either way a receiver has a range of values. A round with too many keys for one exchange divides
// every range into ascending *slices*, so that equal keys still meet, and the order of the blocks is kept.
#pragma once

#include "refine/rounds/keys.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Equal on all ranks.
struct KeyRouting {
  bool operator==(const KeyRouting&) const = default;

  bool is_spread = false;
  std::uint32_t slice_count = 1;
};

/// Returns how many ranks receive lower fingerprints of the spread block `order` than `receiver` does.
Rank get_receiver_range(BlockSortKey order, Rank receiver, Rank rank_count);

/// Returns the most heavy `keys` that have one owner.
LocalCount count_heavy_keys(const RoundKeys& keys, const BlockLayout& layout, Rank rank_count);

/// Where the keys of one rank were sent.
class KeyRoutes {
 public:
  /// Copies `key_pages`. If `frees_pages`, empties each once it is copied.
  KeyRoutes(const Shard& shard, const BlockLayout& layout, KeyRouting routing,
            std::span<Buffer<Key>> key_pages, bool frees_pages);

  /// Returns the keys of `slice`, by receiver.
  Outbox<Key> take_slice(std::uint32_t slice);

  /// Takes the answers to the next slice, by receiver. Each is relative to its element of `first_blocks`.
  void add_replies(Outbox<Assignment> replies, std::span<const StateId> first_blocks);

  /// Returns the assignments of the keys of the next page. Requires the replies of all slices.
  Buffer<Assignment> take_page_assignments();

 private:
  Rank rank_count_;
  /// For each key of each page, its message: slice * rank count + receiver.
  std::vector<Buffer<std::uint32_t>> page_messages_;
  std::vector<std::vector<Buffer<Key>>> unsent_keys_;  ///< By page and message.
  std::size_t next_page_ = 0;
  std::vector<Buffer<Assignment>> replies_;      ///< By message.
  std::vector<const Assignment*> next_replies_;  ///< By message.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
