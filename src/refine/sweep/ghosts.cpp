// A request lists the local indexes of the ghosts at their owner, as a sparse array: each range of
// consecutive indexes is an element at its first index minus the sizes of the earlier ranges, whose value is
// its size.
#include "refine/sweep/ghosts.h"

#include <numeric>

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::uint64_t kMib = 1 << 20;
/// The values that a rank receives in one exchange take at most this part of its memory before compression.
constexpr std::uint64_t kSlicesPerBudget = 6;
constexpr std::uint64_t kMaxSliceCount = 16;

}  // namespace

Ghosts::Ghosts(const Shard& shard, IndexList<StateId> states)
    : shard_(shard),
      states_(std::move(states)),
      subscriptions_(shard.rank_count, IndexList<std::uint32_t>(shard.chunk_bits)) {
  const std::span runs = states_.get_runs();
  sampled_runs_.reserve(states_.get_size() / kGhostsPerSample + 1);
  for (std::uint32_t run = 0; run < runs.size(); ++run) {
    while (sampled_runs_.size() * kGhostsPerSample < runs[run].end) sampled_runs_.push_back(run);
  }
  Outbox<std::byte> requests = encode_requests();
  const std::uint64_t ghosts_per_mib =
      states_.get_size() * kMib / std::max<std::uint64_t>(shard.memory.budget_bytes, 1);
  max_ghosts_per_mib_ = std::ranges::max(exchange_with_summary(requests, {ghosts_per_mib}))[0];
  for (Rank rank = 0; rank < shard.rank_count; ++rank)
    add_subscriptions(rank, std::exchange(requests[rank], {}));
}

/// Also sets `first_slots_`.
Outbox<std::byte> Ghosts::encode_requests() {
  const std::span runs = states_.get_runs();

  Outbox<std::byte> requests(shard_.rank_count);
  SparseEncoder encoder;
  std::size_t run = 0;
  std::uint32_t ghost = 0;
  for (Rank owner = 0; owner < shard_.rank_count; ++owner) {
    const std::uint32_t first_ghost = ghost;
    first_slots_.push_back(shard_.local_state_count + ghost);
    std::uint32_t range_position = 0;
    std::uint32_t range_size = 0;
    for (; run < runs.size(); ++run) {
      const StateId first_state = states_.get_element(runs[run], ghost);
      const StateLocation location = shard_.placement.locate_state(first_state);
      if (location.rank != owner) break;
      for (; ghost < runs[run].end; ++ghost, ++range_size) {
        const std::uint32_t index =
            location.index + narrow_cast(states_.get_element(runs[run], ghost) - first_state);
        const std::uint32_t position = index - (ghost - first_ghost);
        if (position != range_position)
          encoder.add_value(std::exchange(range_position, position), std::exchange(range_size, 0));
      }
    }
    encoder.add_value(range_position, range_size);
    requests[owner] = encoder.take_bytes();
  }
  first_slots_.push_back(get_slot_count());
  return requests;
}

void Ghosts::add_subscriptions(Rank subscriber, ByteSpan request) {
  IndexList<std::uint32_t>& list = subscriptions_[subscriber];

  SparseDecoder(request, shard_.local_state_count)
      .for_each_value([&](std::uint64_t position, std::uint64_t size) {
        const std::uint64_t first = position + list.get_size();
        if (size > shard_.local_state_count || first + size > shard_.local_state_count)
          throw CorruptDataError("a rank subscribes to a state beyond the shard");
        list.append_range(narrow_cast(first), narrow_cast(size));
      });
  list.shrink_to_fit();
}

std::uint64_t Ghosts::get_memory_bytes() const {
  std::uint64_t byte_count = states_.get_memory_bytes() + sampled_runs_.size() * sizeof(std::uint32_t);
  for (const IndexList<std::uint32_t>& list : subscriptions_) byte_count += list.get_memory_bytes();
  return byte_count;
}

std::vector<Summary> Ghosts::exchange_with_summary(Outbox<std::byte>& messages,
                                                   const Summary& summary) const {
  Delivery<std::byte> delivery =
      shard_.communicator.exchange_bytes(std::move(messages), 0, {.summary = summary});
  messages = std::move(delivery.messages);
  return std::move(delivery.summaries);
}

void Ghosts::exchange_slices(std::size_t value_size, absl::FunctionRef<Bytes(Rank, Slice)> encode_message,
                             MessageExchange exchange_first_slice,
                             absl::FunctionRef<void(Rank, ByteSpan)> apply_message) const {
  const std::uint64_t slice_count =
      std::min(1 + max_ghosts_per_mib_ * value_size * kSlicesPerBudget / kMib, kMaxSliceCount);
  for (std::uint64_t index = 0; index < slice_count; ++index) {
    Outbox<std::byte> messages(shard_.rank_count);
    for (Rank rank = 0; rank < shard_.rank_count; ++rank)
      messages[rank] = encode_message(rank, {index, slice_count});
    if (index == 0) {
      exchange_first_slice(messages);
    } else {
      exchange_with_summary(messages, {});
    }
    for (Rank rank = 0; rank < shard_.rank_count; ++rank)
      apply_message(rank, std::exchange(messages[rank], {}));
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
