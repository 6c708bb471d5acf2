#include "refine/closure/parent_sources.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/sort.h"
#include "refine/bitmap.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Collective. Returns the `records` of each rank.
template <typename Record>
Outbox<Record> send_to_all_ranks(const Shard& shard, const Buffer<Record>& records) {
  Outbox<Record> outbox(shard.rank_count, records);
  return exchange_records(shard.communicator, outbox).messages;
}

/// Collective. Divides the blocks that the last round has split among the ranks, and returns the part of
/// each.
Outbox<StateId> list_parents(const Shard& shard, const SweepStates& states) {
  Outbox<StateId> outbox(shard.rank_count);
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    if (states.child_indexes[index] == 0) continue;
    const StateId parent = states.parent_blocks[index];
    outbox[mix_bits(parent) % shard.rank_count].push_back(parent);
  }
  for (Buffer<StateId>& parents : outbox) sort_distinct_keys(parents);
  Buffer<StateId> parents = concatenate_messages(exchange_records(shard.communicator, outbox).messages);
  sort_distinct_keys(parents);
  return send_to_all_ranks(shard, parents);
}

/// Finds a block in the result of list_parents.
class ParentTable {
 public:
  struct Location {
    Rank rank;
    std::uint32_t position;
  };

  explicit ParentTable(const Outbox<StateId>& parents) {
    for (Rank rank = 0; rank < parents.size(); ++rank) {
      for (std::uint32_t position = 0; position < parents[rank].size(); ++position) {
        locations_[parents[rank][position]] = {rank, position};
        filter_.set_bit(hash_to_slot(parents[rank][position], kFilterBits));
      }
    }
  }

  /// Calls `visit(index, location)` for the local members of the blocks.
  void for_each_member(const SweepStates& states, auto visit) const {
    for (LocalIndex index{}; index < states.blocks.size(); ++index) {
      const StateId block = states.blocks[index];
      if (!filter_.test_bit(hash_to_slot(block, kFilterBits))) continue;
      if (const auto entry = locations_.find(block); entry != locations_.end()) visit(index, entry->second);
    }
  }

 private:
  static constexpr unsigned kFilterBits = 22;

  Bitmap filter_{std::size_t{1} << kFilterBits};
  boost::unordered_flat_map<StateId, Location> locations_;
};

}  // namespace

void add_parent_sources(const Shard& shard, std::span<const Radius> radii, SweepStates& states) {
  shard.report_step({"finding parent sources"});
  const Outbox<StateId> parents = list_parents(shard, states);
  const ParentTable table(parents);
  Outbox<std::uint32_t> local_minimums;
  for (const Buffer<StateId>& blocks : parents) local_minimums.emplace_back(blocks.size(), kMaxRadius);
  table.for_each_member(states, [&](LocalIndex index, ParentTable::Location location) {
    std::uint32_t& minimum = local_minimums[location.rank][location.position];
    minimum = std::min<std::uint32_t>(minimum, radii[index]);
  });
  Buffer<std::uint32_t> own_minimums(parents[shard.rank].size(), kMaxRadius);
  for (const Buffer<std::uint32_t>& message : exchange_records(shard.communicator, local_minimums).messages)
    std::ranges::transform(own_minimums, message, own_minimums.begin(), std::ranges::min);
  const Outbox<std::uint32_t> minimums = send_to_all_ranks(shard, own_minimums);
  table.for_each_member(states, [&](LocalIndex index, ParentTable::Location location) {
    states.source_radii[index] = narrow_cast<Radius>(minimums[location.rank][location.position]);
    states.flags[index] &= ~kIsDuplicate;
  });
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
