#include "shardfile/id_index.h"

#include <array>
#include <random>

#include "base/hash.h"
#include "base/parallel.h"

namespace dfamin {
namespace {

constexpr std::size_t kIdsPerTask = 1 << 16;
/// This many records are prefetched, and then looked up.
constexpr std::size_t kBatchSize = 64;

}  // namespace

IdIndex::IdIndex(std::span<const UserId> ids, unsigned thread_count)
    : seed_(std::random_device()()), slots_(ids.size() * (kBytesPerId / sizeof(Slot)) + 1) {
  for_each_range(slots_.size(), kIdsPerTask, thread_count, [&](std::size_t first, std::size_t end) {
    std::fill(slots_.begin() + first, slots_.begin() + end, Slot{0, kAbsent});
  });
  for_each_range(ids.size(), kIdsPerTask, thread_count, [&](std::size_t first, std::size_t end) {
    for (std::size_t index = first; index < end; ++index) {
      __builtin_prefetch(&slots_[get_first_slot(ids[std::min(index + kBatchSize, end - 1)])], /*rw=*/1);
      std::size_t slot = get_first_slot(ids[index]);
      for (std::uint32_t expected = kAbsent;
           !std::atomic_ref(slots_[slot].index).compare_exchange_strong(expected, index); expected = kAbsent)
        slot = get_next_slot(slot);
      slots_[slot].id = ids[index];
    }
  });
}

std::size_t IdIndex::get_first_slot(UserId id) const {
  return static_cast<std::size_t>(Uint128{mix_bits(id ^ seed_)} * slots_.size() >> 64);
}

std::uint32_t IdIndex::probe_slots(UserId id, std::size_t slot) const {
  while (slots_[slot].id != id && slots_[slot].index != kAbsent) slot = get_next_slot(slot);
  return slots_[slot].index;
}

void IdIndex::find_indexes(std::span<const UserId> ids, Buffer<std::uint32_t>& indexes) const {
  indexes.resize(ids.size());
  for (std::size_t index = 0; index < ids.size(); ++index) {
    __builtin_prefetch(&slots_[get_first_slot(ids[std::min(index + kBatchSize / 2, ids.size() - 1)])]);
    indexes[index] = find_index(ids[index]);
  }
}

void IdIndex::find_endpoints(std::span<const TransitionRecord> records, Buffer<Endpoints>& endpoints) const {
  endpoints.resize(records.size());
  std::array<std::pair<std::size_t, std::size_t>, kBatchSize> first_slots;
  for (std::size_t first = 0; first < records.size(); first += kBatchSize) {
    const std::span batch = records.subspan(first, std::min(kBatchSize, records.size() - first));
    for (std::size_t index = 0; index < batch.size(); ++index) {
      first_slots[index] = {get_first_slot(batch[index].source_id), get_first_slot(batch[index].target_id)};
      __builtin_prefetch(&slots_[first_slots[index].first]);
      __builtin_prefetch(&slots_[first_slots[index].second]);
    }
    for (std::size_t index = 0; index < batch.size(); ++index) {
      endpoints[first + index] = {probe_slots(batch[index].source_id, first_slots[index].first),
                                  probe_slots(batch[index].target_id, first_slots[index].second)};
    }
  }
}

}  // namespace dfamin
