#include "verify/state_array.h"

namespace dfamin::verify {

bool can_share_arrays(const Shard& shard) { return shard.rank_count == 1 || shard.profile.shares_memory; }

std::shared_ptr<Bytes> allocate_array(const Context& context, std::size_t byte_count) {
  const Shard& shard = context.shard;
  if (!context.is_shared || shard.rank_count == 1) return std::make_shared<Bytes>(byte_count);
  const std::shared_ptr<Bytes> own_array = shard.rank == 0 ? std::make_shared<Bytes>(byte_count) : nullptr;
  std::shared_ptr<Bytes> array;
  shard.communicator.visit_shared_memory(
      std::as_bytes(std::span(&own_array, 1)), [&](std::span<const ByteSpan> memory) {
        array = *reinterpret_cast<const std::shared_ptr<Bytes>*>(memory[0].data());
      });
  return array;
}

}  // namespace dfamin::verify
