// Decides which rank receives each key, and in which exchange.
//
// A key goes to the owner of its block. If heavy keys are *spread*, those go by their fingerprint to all
// ranks. Either way a receiver has a range of values. A round with too many keys for one exchange divides
// every range into ascending *slices*, so that equal keys still meet, and the order of the blocks is kept.
#pragma once

#include "refine/split/keys.h"
#include "refine/split/split_scope.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Equal on all ranks.
struct KeyRouting {
  bool operator==(const KeyRouting&) const = default;

  bool is_spread = false;
  std::uint32_t slice_count = 1;
};

/// Returns how many ranks receive lower fingerprints of the spread block `sort_key` than `receiver` does.
Rank get_receiver_range(BlockSortKey sort_key, Rank receiver, Rank rank_count);

/// Where the keys of one rank were sent.
class KeyRoutes {
 public:
  /// Copies the keys of `pages`. If `frees_keys`, frees those of each page once they are copied.
  KeyRoutes(const SplitScope& scope, KeyRouting routing, std::span<KeyPage> pages, bool frees_keys);

  /// Returns the keys of `slice`, by receiver.
  Outbox<Key> take_slice(std::uint32_t slice);

  /// Takes the answers to `slice`, by receiver. Each is relative to its element of `first_blocks`.
  void add_replies(std::uint32_t slice, Outbox<Assignment> replies, std::span<const StateId> first_blocks);

  /// Returns the assignment of each key of `page`. Requires the replies to all slices.
  Buffer<Assignment> take_assignments(std::size_t page);

 private:
  /// The keys of a page, ordered by their message: slice * rank count + receiver.
  struct RoutedPage {
    std::uint32_t get_key_count(std::size_t message) const { return offsets[message + 1] - offsets[message]; }

    Buffer<std::uint32_t> offsets;                  ///< By message, and then the key count.
    StoredBuffer<std::uint32_t> positions;          ///< Of each original key. Empty if there is one message.
    std::vector<StoredBuffer<Key>> keys;            ///< By slice.
    std::vector<StoredBuffer<Assignment>> replies;  ///< By slice.
  };

  SpillStore& store_;
  Rank rank_count_;
  std::vector<RoutedPage> pages_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
