#include <gtest/gtest.h>

#include <random>

#include "base/file.h"
#include "base/serialization.h"
#include "storage/erasure_code.h"
#include "storage/fragment_disk.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

SegmentRef make_segment(std::uint64_t segment_id, std::uint64_t size, std::uint8_t data_count,
                        std::uint8_t fragment_count) {
  const Locator locator{.segment_id = segment_id, .data_count = data_count, .fragment_count = fragment_count};
  return {std::bit_cast<decltype(SegmentRef::locator)>(locator), size};
}

TEST(ErasureCodeTest, AnyDataCountFragmentsDetermineEveryOther) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 300; ++trial) {
    const std::uint8_t data_count = 1 + trial % 16;
    const SegmentRef segment = make_segment(1, 1 + random() % (trial < 100 ? 40 : 20'000), data_count, 31);
    const std::vector<Bytes> records =
        encode_segment(kTestJobId, segment, make_random_bytes(segment.size, trial));
    std::vector<SourceFragment> fragments;
    for (std::uint32_t index = 0; index < records.size(); ++index) {
      fragments.push_back({index, records[index].data() + get_payload_offset(segment)});
    }
    std::ranges::shuffle(fragments, random);
    Bytes payload(get_fragment_size(segment));
    const TargetFragment target{fragments.back().index, payload.data()};
    compute_fragments(std::span(fragments).first(data_count), {&target, 1}, payload.size());
    ASSERT_TRUE(make_record({kTestJobId, segment, target.index}, payload) == records[target.index]) << trial;
  }
}

class FragmentDiskTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kSize = 2 * kBlockSize + 100;

  void append_fragment(const FragmentId& id) {
    disk->append_records(id.get_group(), std::vector{make_record(id, payload)});
  }
  void reopen_disk(std::uint64_t reserved_bytes = 0) { disk.emplace(directory.get_path(), reserved_bytes); }

  bool is_readable(const FragmentId& id) {
    Bytes output;
    const bool is_found = disk->read_range({id, 0, kSize}, output);
    EXPECT_TRUE(output == (is_found ? payload : Bytes()));
    return is_found;
  }

  TemporaryDirectory directory;
  std::filesystem::path pack_path = directory.get_path() / "7-0-0.pack";
  std::optional<FragmentDisk> disk{std::in_place, directory.get_path(), 0};
  FragmentId fragment{kTestJobId, make_segment(1, kSize, 1, 3), 0};
  FragmentId other_fragment{kTestJobId, make_segment(2, kSize, 1, 3), 0};
  Bytes payload = make_random_bytes(kSize, 1);
};

TEST_F(FragmentDiskTest, DetectsCorruptionAnywhereInRecord) {
  append_fragment(fragment);
  for (std::uint64_t offset = 0; offset < get_record_size(fragment.segment);
       offset += offset < 96 ? 4 : 1023) {
    corrupt_byte(pack_path, offset);
    reopen_disk();
    EXPECT_FALSE(is_readable(fragment)) << offset;
    corrupt_byte(pack_path, offset);
  }
  reopen_disk();
  EXPECT_TRUE(is_readable(fragment));
}

TEST_F(FragmentDiskTest, DetectsIntactBlocksOfAnotherJobSegmentOrFragment) {
  append_fragment(fragment);
  for (const FragmentId& id :
       {other_fragment, FragmentId{8, fragment.segment, 0}, FragmentId{kTestJobId, fragment.segment, 1}}) {
    const Bytes record = make_record(id, payload);
    File(pack_path, O_WRONLY).write_at(kRecordHeaderSize, ByteSpan(record).subspan(kRecordHeaderSize));
    reopen_disk();
    EXPECT_FALSE(is_readable(fragment));
    EXPECT_EQ(disk->get_corrupt_count(), 1);
  }
}

TEST_F(FragmentDiskTest, DetectsIntactBlockAtAnotherOffset) {
  const Bytes record = make_record(fragment, payload);
  const ByteSpan checksum = ByteSpan(record).subspan(kRecordHeaderSize, kChecksumSize);
  EXPECT_TRUE(verify_blocks(fragment, 0, ByteSpan(payload).first(kBlockSize), checksum));
  EXPECT_FALSE(verify_blocks(fragment, 1, ByteSpan(payload).first(kBlockSize), checksum));
}

TEST_F(FragmentDiskTest, TornRecordHidesNeitherEarlierNorLaterRecords) {
  append_fragment(fragment);
  append_fragment(other_fragment);
  std::filesystem::resize_file(pack_path, std::filesystem::file_size(pack_path) - 1);
  reopen_disk();
  EXPECT_TRUE(disk->lacks_fragment(other_fragment));
  append_fragment(other_fragment);
  reopen_disk();
  EXPECT_TRUE(is_readable(fragment));
  EXPECT_TRUE(is_readable(other_fragment));
}

TEST_F(FragmentDiskTest, RepairedRecordReplacesCorruptOneAfterRestart) {
  append_fragment(fragment);
  corrupt_byte(pack_path, 1000);
  reopen_disk();
  append_fragment(fragment);
  reopen_disk();
  EXPECT_TRUE(is_readable(fragment));
}

TEST_F(FragmentDiskTest, StartsNewPackAfterFailedAppend) {
  append_fragment(fragment);
  std::filesystem::resize_file(pack_path, 10);
  EXPECT_THROW(append_fragment(other_fragment), CorruptDataError);
  append_fragment(other_fragment);
  EXPECT_FALSE(is_readable(fragment));
  EXPECT_TRUE(is_readable(other_fragment));
}

TEST_F(FragmentDiskTest, FullDiskRefusesWritesAndServesReads) {
  append_fragment(fragment);
  reopen_disk(std::uint64_t{1} << 60);
  EXPECT_THROW(append_fragment(other_fragment), UnavailableError);
  EXPECT_TRUE(is_readable(fragment));
  EXPECT_EQ(disk->get_used_bytes(), get_record_size(fragment.segment));
}

TEST_F(FragmentDiskTest, PackOfANewerVersionIsNeitherCorruptNorDeleted) {
  append_fragment(fragment);
  File(pack_path, O_WRONLY).write_at(0, view_as_bytes("DFAFRAG2"));
  const std::string content = read_file(pack_path);
  reopen_disk();
  EXPECT_FALSE(is_readable(fragment));
  EXPECT_EQ(disk->get_corrupt_count(), 0);
  append_fragment(other_fragment);
  reopen_disk();
  disk->delete_ended_jobs({.discarded_ids = {kTestJobId}});
  EXPECT_FALSE(is_readable(other_fragment));
  EXPECT_EQ(read_file(pack_path), content);
}

TEST_F(FragmentDiskTest, DeletesOnlyGroupsOfJobsThatHaveEnded) {
  append_fragment(fragment);
  disk->delete_ended_jobs({});
  disk->delete_ended_jobs({.complete_ids = {kTestJobId - 1}, .discarded_ids = {kTestJobId + 1}});
  EXPECT_TRUE(is_readable(fragment));
  EXPECT_EQ(disk->list_jobs(), std::set{kTestJobId});

  disk->delete_ended_jobs({.complete_ids = {kTestJobId}});
  EXPECT_TRUE(disk->list_jobs().empty());
  EXPECT_FALSE(is_readable(fragment));
  EXPECT_THROW(append_fragment(other_fragment), UnavailableError);
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
  EXPECT_EQ(disk->get_used_bytes(), 0);
}

}  // namespace
}  // namespace dfamin::storage
