// Collective operations whose contents every rank can recompute from a seed, and therefore check.
#pragma once

#include <gtest/gtest.h>

#include "base/hash.h"
#include "collective/communicator.h"

namespace dfamin {

inline constexpr std::uint32_t kWorkloadWordCount = 3;

/// Returns up to `max_size` bytes of records. A third of the messages are empty.
inline Bytes make_message(std::uint64_t seed, Rank source, Rank destination, std::size_t max_size) {
  std::uint64_t state = mix_bits(mix_bits(mix_bits(seed) + source) + destination);
  if (mix_bits(state) % 3 == 0) return {};
  Buffer<std::uint32_t> words(state % (max_size / sizeof(std::uint32_t) / kWorkloadWordCount + 1) *
                              kWorkloadWordCount);
  for (std::uint32_t& word : words) word = mix_bits(++state);
  return std::move(words).reinterpret_as<std::byte>();
}

inline Summary make_summary(std::uint64_t seed, Rank source) {
  if ((seed + source) % 3 == 0) return {};
  return {source, 0, static_cast<std::uint32_t>(mix_bits(seed + source)), source % 2 == 0 ? UINT32_MAX : 0};
}

inline void check_exchange(Communicator& communicator, std::uint64_t seed, std::size_t max_size,
                           bool is_sparse) {
  const Rank self = communicator.get_rank();
  const Rank rank_count = communicator.get_rank_count();
  std::vector<Bytes> messages(rank_count);
  for (Rank peer = 0; peer < rank_count; ++peer) messages[peer] = make_message(seed, self, peer, max_size);
  const auto make_announcement = [&](Rank source) {
    return make_message(seed, source, rank_count, max_size);
  };
  const Bytes announcement = make_announcement(self);
  const Delivery<std::byte> delivery = communicator.exchange_bytes(
      std::move(messages), seed % 2 * kWorkloadWordCount,
      {.summary = make_summary(seed, self), .is_sparse = is_sparse, .announcement = announcement});
  ASSERT_EQ(delivery.messages.size(), rank_count);
  ASSERT_EQ(delivery.summaries.size(), rank_count);
  for (Rank peer = 0; peer < rank_count; ++peer) {
    ASSERT_TRUE(delivery.messages[peer] == make_message(seed, peer, self, max_size))
        << peer << " to " << self;
    ASSERT_EQ(delivery.summaries[peer], make_summary(seed, peer));
    ASSERT_TRUE(delivery.announcements[peer] == make_announcement(peer)) << peer << " to " << self;
  }
}

inline void check_gather(Communicator& communicator, std::uint64_t seed, std::size_t max_size) {
  const Rank self = communicator.get_rank();
  const std::vector<Bytes> messages = communicator.gather_bytes(make_message(seed, self, 0, max_size));
  ASSERT_EQ(messages.size(), self == 0 ? communicator.get_rank_count() : 0);
  for (Rank peer = 0; peer < messages.size(); ++peer) {
    ASSERT_TRUE(messages[peer] == make_message(seed, peer, 0, max_size)) << "from " << peer;
  }
}

inline void check_broadcast(Communicator& communicator, std::uint64_t seed, std::size_t max_size) {
  const Bytes message =
      communicator.broadcast_bytes(make_message(seed, communicator.get_rank(), 0, max_size));
  ASSERT_TRUE(message == make_message(seed, 0, 0, max_size)) << "on " << communicator.get_rank();
}

/// Runs one operation, whose kind depends on `seed`.
inline void check_any_operation(Communicator& communicator, std::uint64_t seed, std::size_t max_size) {
  const std::uint64_t kind = mix_bits(seed) % 4;
  if (kind == 0) return check_gather(communicator, seed, max_size);
  if (kind == 1) return check_broadcast(communicator, seed, max_size);
  check_exchange(communicator, seed, max_size, /*is_sparse=*/kind == 2);
}

}  // namespace dfamin
