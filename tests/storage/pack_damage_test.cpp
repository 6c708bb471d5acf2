// The index of a FragmentDisk follows its files.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <csignal>
#include <thread>

#include "base/file.h"
#include "base/serialization.h"
#include "storage/fragment_disk.h"
#include "tests/storage/storage_cluster.h"

namespace dfamin::storage {
namespace {

namespace fs = std::filesystem;

/// Lowers a soft limit of the process while it exists.
class ScopedLimit {
 public:
  ScopedLimit(int resource, rlim_t value) : resource_(resource) {
    getrlimit(resource_, &previous_);
    const rlimit lowered{value, previous_.rlim_max};
    setrlimit(resource_, &lowered);
  }
  ~ScopedLimit() { setrlimit(resource_, &previous_); }

 private:
  int resource_;
  rlimit previous_{};
};

class PackDamageTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kSize = 2 * kBlockSize + 100;
  using Ids = std::vector<std::uint64_t>;

  static FragmentId make_fragment(std::uint64_t segment_id, std::uint64_t job_id = kTestJobId) {
    const Locator locator{.segment_id = segment_id, .data_count = 1, .fragment_count = 3};
    return {job_id, {std::bit_cast<decltype(SegmentRef::locator)>(locator), kSize}, 0};
  }

  void SetUp() override {
    reopen_disk();
    for (const std::uint64_t id : all_ids) append_fragment(make_fragment(id));
  }

  void reopen_disk() { disk.emplace(directory, 0); }
  void append_fragment(const FragmentId& fragment) {
    disk->append_records(fragment.get_group(), std::vector{make_record(fragment, payload)});
  }

  bool read_fragment(std::uint64_t id) {
    Bytes output;
    return disk->read_range({make_fragment(id), 0, kSize}, output) && output == payload;
  }

  /// Reads no payload.
  Ids list_stored_ids() {
    Ids ids = all_ids;
    std::erase_if(ids, [&](std::uint64_t id) { return disk->lacks_fragment(make_fragment(id)); });
    return ids;
  }

  void verify_fragments() {
    while (const auto fragment = disk->find_unverified_fragment())
      read_fragment(get_locator(fragment->segment).segment_id);
    EXPECT_FALSE(disk->has_unverified_fragments());
  }

  Presence probe_fragment(std::uint64_t id) { return disk->probe_fragment(make_fragment(id)).presence; }

  /// Moves `path` to `saved_path`, and makes each access fail with ELOOP, which applies to root too.
  void make_unreadable(const fs::path& path) const {
    fs::rename(path, saved_path);
    fs::create_symlink(path, path);
  }

  const Ids all_ids = {0, 1, 2, 3};
  const std::uint64_t record_size = get_record_size(make_fragment(0).segment);
  const Bytes payload = make_random_bytes(kSize, 1);
  TemporaryDirectory root;
  const fs::path directory = root.get_path() / "fragments";
  const fs::path pack_path = directory / "7-0-0.pack";
  const fs::path saved_path = root.get_path() / "saved";
  std::optional<FragmentDisk> disk;
};

TEST_F(PackDamageTest, RecoversTheRecordsBehindAnyDamagedHeaderByte) {
  for (std::uint64_t offset = record_size; offset < record_size + kRecordHeaderSize; ++offset) {
    corrupt_byte(pack_path, offset);
    reopen_disk();
    verify_fragments();
    EXPECT_EQ(list_stored_ids(), (Ids{0, 2, 3})) << offset;
    EXPECT_EQ(probe_fragment(1), Presence::kAbsent) << offset;
    corrupt_byte(pack_path, offset);
  }
}

TEST_F(PackDamageTest, DamagedHeaderIsFoundByAReadAndClosesItsPack) {
  corrupt_byte(pack_path, record_size + 20);
  corrupt_byte(pack_path, 4 * record_size - 1);
  EXPECT_FALSE(read_fragment(1));
  verify_fragments();
  EXPECT_EQ(list_stored_ids(), (Ids{0, 2}));
  for (const std::uint64_t id : {1, 3}) append_fragment(make_fragment(id));
  EXPECT_EQ(fs::file_size(pack_path), 4 * record_size);
  reopen_disk();
  verify_fragments();
  EXPECT_EQ(list_stored_ids(), all_ids);
}

TEST_F(PackDamageTest, PacksCountAsUsedBeforeTheirScan) {
  reopen_disk();
  EXPECT_EQ(disk->get_used_bytes(), 4 * record_size);
}

TEST_F(PackDamageTest, OneReadOfADeletedPackDropsAllItsFragments) {
  fs::remove(pack_path);
  EXPECT_FALSE(read_fragment(0));
  EXPECT_EQ(list_stored_ids(), Ids());
  EXPECT_EQ(disk->get_used_bytes(), 0);
}

TEST_F(PackDamageTest, RefreshFindsTruncatedReplacedAndDeletedPacks) {
  fs::resize_file(pack_path, 4 * record_size - 1);
  disk->refresh_index();
  EXPECT_EQ(list_stored_ids(), (Ids{0, 1, 2}));
  verify_fragments();

  fs::copy(pack_path, saved_path);
  corrupt_byte(saved_path, record_size - 1);
  fs::rename(saved_path, pack_path);
  disk->refresh_index();
  verify_fragments();
  EXPECT_EQ(list_stored_ids(), (Ids{1, 2}));

  fs::remove(pack_path);
  disk->refresh_index();
  EXPECT_EQ(list_stored_ids(), Ids());
  EXPECT_EQ(disk->get_corrupt_count(), 4);
}

TEST_F(PackDamageTest, RefreshFollowsAReplacedDirectory) {
  fs::rename(directory, saved_path);
  disk->refresh_index();
  EXPECT_EQ(list_stored_ids(), Ids());
  append_fragment(make_fragment(9));

  fs::remove_all(directory);
  fs::rename(saved_path, directory);
  disk->refresh_index();
  EXPECT_EQ(list_stored_ids(), all_ids);
  EXPECT_EQ(probe_fragment(0), Presence::kUnverified);
  EXPECT_EQ(probe_fragment(9), Presence::kAbsent);
  EXPECT_EQ(disk->get_used_bytes(), 4 * record_size);
}

TEST_F(PackDamageTest, UnreadablePackOrDirectoryIsNeitherStoredNorAbsent) {
  for (const fs::path& path : {pack_path, directory}) {
    for (const bool restarts : {false, true}) {
      make_unreadable(path);
      restarts ? reopen_disk() : disk->refresh_index();
      EXPECT_EQ(list_stored_ids(), Ids());
      EXPECT_EQ(probe_fragment(0), Presence::kInUnreadablePack);

      fs::remove(path);
      fs::rename(saved_path, path);
      disk->refresh_index();
      verify_fragments();
      EXPECT_EQ(list_stored_ids(), all_ids);
      EXPECT_EQ(probe_fragment(0), Presence::kStored);
    }
  }
}

TEST_F(PackDamageTest, UnreadablePackStopsNeitherRepairNorDeletion) {
  append_fragment(make_fragment(0, kTestJobId + 1));
  make_unreadable(pack_path);
  reopen_disk();
  EXPECT_EQ(disk->list_fragments().size(), 1);
  append_fragment(make_fragment(2));
  EXPECT_TRUE(read_fragment(2));
  EXPECT_TRUE(fs::is_symlink(pack_path));
  disk->delete_ended_jobs({.discarded_ids = {kTestJobId, kTestJobId + 1}});
  EXPECT_TRUE(fs::is_empty(directory));
}

TEST_F(PackDamageTest, LackOfDescriptorsIsNotDamage) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "UBSan needs file descriptors to check the type of an exception";
#endif
  reopen_disk();
  for (int attempt = 0; attempt < 2; ++attempt) {  // Before and after the scan of the pack.
    {
      const ScopedLimit limit(RLIMIT_NOFILE, 0);
      EXPECT_THROW(read_fragment(0), std::system_error);
    }
    EXPECT_EQ(probe_fragment(0), Presence::kUnverified);
  }
  EXPECT_EQ(disk->get_corrupt_count(), 0);
}

TEST_F(PackDamageTest, FailedAppendLeavesNoRecord) {
  const std::vector records = {make_record(make_fragment(8), payload),
                               make_record(make_fragment(9), payload)};
  ASSERT_NE(std::signal(SIGXFSZ, SIG_IGN), SIG_ERR);
  for (const std::uint64_t record_count : {5, 1}) {  // In the existing pack, and then in a new one.
    const ScopedLimit limit(RLIMIT_FSIZE, record_count * record_size);
    EXPECT_THROW(disk->append_records(make_fragment(8).get_group(), records), std::system_error);
  }
  EXPECT_EQ(disk->get_corrupt_count(), 0);
  reopen_disk();
  EXPECT_EQ(probe_fragment(8), Presence::kAbsent);
  EXPECT_EQ(list_stored_ids(), all_ids);
}

TEST_F(PackDamageTest, TruncationDuringAnAppendIsFound) {
  std::uint64_t next_id = all_ids.size();
  for (std::uint64_t job_id = kTestJobId + 1; job_id < kTestJobId + 20; ++job_id) {
    append_fragment(make_fragment(0, job_id));
    const auto truncation = std::async(std::launch::async, [&] {
      std::this_thread::sleep_for(std::chrono::microseconds(100 * job_id));
      fs::resize_file(directory / fmt::format("{}-0-0.pack", job_id), 0);
    });
    try {
      while (truncation.wait_for(std::chrono::seconds(0)) != std::future_status::ready)
        append_fragment(make_fragment(next_id++, job_id));
    } catch (const CorruptDataError&) {
      truncation.wait();
    }
    disk->refresh_index();
    EXPECT_TRUE(disk->lacks_fragment(make_fragment(0, job_id)));
  }
}

TEST_F(PackDamageTest, FlippedVersionOfTheOnlyRecordKeepsItsPack) {
  fs::resize_file(pack_path, record_size);
  File(pack_path, O_WRONLY).write_at(0, view_as_bytes("DFAFRAG3"));
  reopen_disk();
  disk->delete_ended_jobs({.discarded_ids = {kTestJobId}});
  // A known issue, so the expectation must fail.
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(fs::is_empty(directory)), "is_empty");
}

TEST_F(PackDamageTest, OneCopyStandsForAllFragmentsOnlyOfAReplicatedSegment) {
  FragmentId other_copy = make_fragment(1);
  other_copy.index = 2;
  Bytes output;
  EXPECT_TRUE(disk->read_range({other_copy, 0, kSize}, output) && output == payload);
  EXPECT_EQ(disk->probe_fragment(other_copy).presence, Presence::kStored);
  EXPECT_FALSE(disk->lacks_fragment(other_copy));

  corrupt_byte(pack_path, 2 * record_size - 1);
  EXPECT_FALSE(disk->read_range({other_copy, 0, kSize}, output));
  EXPECT_EQ(disk->probe_fragment(other_copy).presence, Presence::kAbsent);
  EXPECT_TRUE(disk->lacks_fragment(other_copy));

  const Locator locator{.segment_id = 9, .data_count = 2, .fragment_count = 5};
  FragmentId coded{kTestJobId, {std::bit_cast<decltype(SegmentRef::locator)>(locator), 2 * kSize}, 0};
  append_fragment(coded);
  coded.index = 1;
  EXPECT_FALSE(disk->read_range({coded, 0, kSize}, output));
  EXPECT_TRUE(disk->lacks_fragment(coded));
}

TEST_F(PackDamageTest, PackIsNewerOnlyIfNoRecordHasAKnownVersion) {
  for (const std::uint64_t id : {0, 1, 3})
    File(pack_path, O_WRONLY).write_at(id * record_size, view_as_bytes("DFAFRAG3"));
  fs::copy(pack_path, saved_path);
  reopen_disk();
  EXPECT_EQ(list_stored_ids(), Ids{2});
  EXPECT_EQ(probe_fragment(0), Presence::kAbsent);
  disk->delete_ended_jobs({.discarded_ids = {kTestJobId}});
  EXPECT_TRUE(fs::is_empty(directory));

  File(saved_path, O_WRONLY).write_at(2 * record_size, view_as_bytes("DFAFRAG3"));
  fs::rename(saved_path, pack_path);
  reopen_disk();
  EXPECT_EQ(disk->probe_fragment(make_fragment(0)).newer_version, 3);
  disk->delete_ended_jobs({.discarded_ids = {kTestJobId}});
  EXPECT_EQ(disk->get_used_bytes(), fs::file_size(pack_path));
}

}  // namespace
}  // namespace dfamin::storage
