#include "verify/kernels/striped_layout.h"

#include <gmock/gmock.h>

#include <numeric>

#include "base/memory_store.h"
#include "collective/in_process.h"

namespace dfamin::verify {
namespace {

constexpr Rank kRankCount = 8;
constexpr Shape kShape{.state_count = 70'001, .symbol_count = 2};
constexpr unsigned kGroupBits = 11;
constexpr StateId kHotGroup = 7;

std::uint32_t get_record_count(StateId state) { return state % 3; }

/// Each state has the parent `state / 2`, the birth `state`, and records whose values are `state`.
LocalCertificate make_certificate(const OutputLayout& layout) {
  LocalCertificate certificate;
  Buffer<Record>& records = certificate.record_pieces.emplace_back().records;
  for (const Chunk& range : layout.get_ranges()) {
    for (StateId state = range.first_state; state < range.first_state + range.state_count; ++state) {
      certificate.origins.push_back({state / 2, state, narrow_cast(records.size())});
      for (std::uint32_t rule = 0; rule < get_record_count(state); ++rule)
        records.push_back({{rule, RecordKind::kValue}, state});
    }
  }
  certificate.origins.push_back({kNoState, kRootBirth, narrow_cast(records.size())});
  certificate.record_offsets.push_back(narrow_cast(records.size()));
  return certificate;
}

void expect_state(const LocalCertificate& certificate, StateId state, std::uint32_t index) {
  const LocalCertificate::Origin* origin = &certificate.origins[index];
  EXPECT_EQ(origin->parent, state / 2);
  EXPECT_EQ(origin->birth, state);
  ASSERT_EQ(origin[1].first_record - origin->first_record, get_record_count(state));
  if (get_record_count(state) == 0) return;
  RecordCursor cursor(certificate);
  for (const Record& record : cursor.read_records(origin->first_record, origin[1].first_record))
    EXPECT_EQ(record.value, state);
}

TEST(StripedLayoutTest, SpreadsHotAndFirstGroupsEvenlyWithTheirCertificate) {
  MemoryStore store(/*is_remote=*/true);
  const Placement placement(kShape, kRankCount);
  run_in_process(kRankCount, [&](Communicator& communicator) {
    const Shard shard(communicator, store, placement);
    Buffer<StateId> state_map(shard.local_state_count);
    for (const Chunk& chunk : shard.chunks)
      std::iota(&state_map[chunk.first_index], &state_map[chunk.first_index] + chunk.state_count,
                chunk.first_state);
    const OutputLayout output_layout(shard, state_map);
    // A group has two chunks, and the last is incomplete.
    StateGroups hot_groups{kGroupBits, std::vector<bool>((kShape.state_count >> kGroupBits) + 1)};
    hot_groups.is_member[kHotGroup] = hot_groups.is_member.back() = true;
    const StripedLayout layout(shard, output_layout, hot_groups);
    const LocalCertificate certificate = layout.append_stripes(make_certificate(output_layout));

    Buffer<StateId> states;
    for (StateId state = 0; state < kShape.state_count; ++state) {
      if (layout.find_owner(state).owner == shard.rank) states.push_back(state);
    }
    for (const StateId group : {StateId{0}, kHotGroup}) {
      EXPECT_EQ(std::ranges::count(states, group, [](StateId state) { return state >> kGroupBits; }),
                (1U << kGroupBits) / kRankCount);
    }
    const Buffer<std::uint32_t> indexes = find_local_indexes(layout.get_ranges(), states);
    for (std::size_t index = 0; index < states.size(); ++index)
      expect_state(certificate, states[index], indexes[index]);
  });
}

}  // namespace
}  // namespace dfamin::verify
