#include "storage/wide_code.h"

#include <gtest/gtest.h>

#include <random>

#include "storage/wide_copy.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

constexpr std::size_t kMaxMemberCount = 1000;

TEST(WideCodeTest, AnyMinorityLeavesEnoughFragments) {
  for (std::size_t member_count = kMaxStripeWidth + 1; member_count <= kMaxMemberCount; ++member_count) {
    for (const std::uint64_t size : {0, 1, 5'000, 4 << 20}) {
      const unsigned data_count = choose_wide_data_count(size, member_count);
      ASSERT_GE(member_count - (member_count - 1) / 2, data_count + 1) << member_count;
      // A replacement of one machine encodes nothing again.
      for (const std::size_t later_count : {member_count - 1, member_count, member_count + 1})
        ASSERT_TRUE(is_suitable_wide_code(data_count, size, later_count)) << member_count;
    }
    const FragmentId fragment = FragmentId{.segment = {.size = 4 << 20}}.make_wide_id(
        choose_wide_data_count(4 << 20, member_count), 0);
    ASSERT_LE(get_record_size(fragment), estimate_wide_bytes_per_node(4 << 20, member_count));
    ASSERT_LE(member_count * get_record_size(fragment), 2.25 * (4 << 20));
  }
}

TEST(WideCodeTest, RandomFragmentsRestoreTheSegment) {
  std::mt19937 random(1);
  for (const unsigned member_count : {32, 255, 257, 400, 1000}) {
    for (const std::uint64_t size : {1, 300, 70'001, 1'200'000}) {
      const Bytes content = make_random_bytes(size, size);
      const unsigned data_count = choose_wide_data_count(size, member_count);
      // Replacements leave gaps among the IDs.
      std::vector<FragmentId> fragments;
      for (NodeId node = 0; fragments.size() < member_count; node += 1 + random() % 3)
        fragments.push_back(FragmentId{.segment = {.size = size}}.make_wide_id(data_count, node));
      std::ranges::shuffle(fragments, random);
      fragments.resize(data_count);
      const std::vector<Bytes> records = encode_fragments(fragments, content);

      const std::uint64_t fragment_size = get_fragment_size(fragments[0]);
      Bytes decoded(data_count * fragment_size);
      std::vector<SourceFragment> sources;
      std::vector<TargetFragment> targets;
      for (std::uint32_t index = 0; index < data_count; ++index) {
        sources.push_back({static_cast<NodeId>(fragments[index].index),
                           records[index].data() + get_payload_offset(fragments[index])});
        targets.push_back({index, decoded.data() + index * fragment_size});
      }
      compute_wide_fragments(sources, targets, fragment_size);
      decoded.resize(size);
      ASSERT_TRUE(std::ranges::equal(decoded, content)) << member_count << " members, size " << size;
    }
  }
}

}  // namespace
}  // namespace dfamin::storage
