#include "verify/kernels/member_counts.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// For the plan, the message and its copies.
constexpr std::size_t kBytesPerMember = 48;

struct MemberCount {
  PackedId output_state;
  LocalCount count;
};

/// Returns the output state of each distant member in `chunks`.
Buffer<StateId> list_distant_members(const Context& context, std::span<const Chunk> chunks,
                                     std::span<const StateId> state_map) {
  Buffer<StateId> output_states(chunks.size() << context.shard.chunk_bits);
  std::size_t count = 0;
  for (const Chunk& chunk : chunks) {
    const StateId first_own_state =
        context.layout.get_ranges()[chunk.first_index >> context.shard.chunk_bits].first_state;
    for (const StateId output_state : state_map.subspan(chunk.first_index, chunk.state_count)) {
      output_states[count] = output_state;
      count += static_cast<std::size_t>(output_state < first_own_state);
    }
  }
  output_states.resize(count);
  return output_states;
}

Outbox<MemberCount> count_members(const Context& context, std::span<const StateId> output_states) {
  DistinctStates distinct(output_states);
  Buffer<LocalCount> counts(distinct.get_count(), 0);
  distinct.take_indexes([&](std::size_t /*position*/, std::uint32_t index) { ++counts[index]; });
  Outbox<MemberCount> outbox(context.shard.rank_count);
  OwnerCursor owners(context.layout);
  for (const LocalCount* count = counts.data(); const StateId state : distinct.take_states())
    outbox[owners.find_owner(state)].push_back({state, *count++});
  return outbox;
}

}  // namespace

Buffer<StateId> count_distant_members(const Context& context, std::span<const StateId> state_map) {
  Buffer<StateId> counts(context.layout.get_local_count(), 0);
  const std::size_t slice_count = context.count_slices(kBytesPerMember);
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    const auto chunks = select_slice(std::span(context.shard.chunks), slice, slice_count);
    Outbox<MemberCount> outbox = count_members(context, list_distant_members(context, chunks, state_map));
    for (const Buffer<MemberCount>& message : exchange_records(context.shard.communicator, outbox).messages) {
      Buffer<StateId> states(message.size());
      std::ranges::transform(message, states.begin(), &MemberCount::output_state);
      for (const MemberCount* entry = message.data();
           const std::uint32_t index : find_local_indexes(context.layout.get_ranges(), states))
        counts[index] += entry++->count;
    }
  }
  return counts;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
