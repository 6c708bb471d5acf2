#include "records/record_file.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <xxhash.h>

#include "base/format_version.h"
#include "tests/records/sample_records.h"
#include "tests/support/temporary_directory.h"

namespace {
int pending_sync_failure_count = 0;
}

/// Replaces that of the C library. As on Linux, a failure is reported once.
extern "C" int fsync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (pending_sync_failure_count == 0) return static_cast<int>(syscall(SYS_fsync, descriptor));
  --pending_sync_failure_count;
  errno = EIO;
  return -1;
}

namespace dfamin {
namespace {

class RecordFileTest : public testing::Test {
 protected:
  static constexpr std::size_t kHeaderSize = 24;

  RecordFileTest() {
    spdlog::set_level(spdlog::level::off);
    RecordFile file(directory);
    digests = save_sample_changes(file);
    original = read_file(path);
  }

  StoreContent load_bytes(const std::string& bytes) const {
    File(path, O_WRONLY | O_TRUNC).write_at(0, view_as_bytes(bytes));
    return RecordFile(directory).load_content();
  }

  /// Writes job 1 with `value` through a new RecordFile, and returns the digest of the result.
  std::uint64_t save_job(const std::string& value) const {
    RecordFile file(directory);
    StoreContent content = file.load_content();
    const JobHeader header{.id = 1};
    const RecordChange change = JobChange{{header, {{kHeadKey, {1, value}}}}};
    content.records.apply_change(change);
    file.save_content(content, {change});
    return content.records.get_digest();
  }

  const TemporaryDirectory parent;
  const std::filesystem::path directory = parent.get_path() / "records";
  const std::filesystem::path path = directory / "log";
  std::vector<std::uint64_t> digests;
  std::string original;
};

TEST_F(RecordFileTest, EveryFlippedByteAndEveryTruncationIsDetected) {
  EXPECT_EQ(load_bytes(original).records.get_digest(), digests.back());
  EXPECT_TRUE(load_bytes(original).state.is_complete);
  for (std::size_t offset = 0; offset < original.size(); ++offset) {
    std::string flipped = original;
    flipped[offset] ^= 1;
    for (const std::string& bytes : {flipped, original.substr(0, offset)}) {
      const StoreContent content = load_bytes(bytes);
      ASSERT_FALSE(content.state.is_complete) << offset;
      ASSERT_THAT(digests, testing::Contains(content.records.get_digest())) << offset;
    }
  }
}

TEST_F(RecordFileTest, DamagedFileIsReplacedAndStaysIncomplete) {
  load_bytes(original.substr(0, original.size() - 1));
  const std::uint64_t digest = save_job("new");
  const StoreContent content = RecordFile(directory).load_content();
  EXPECT_EQ(content.records.get_digest(), digest);
  EXPECT_FALSE(content.state.is_complete);
}

TEST_F(RecordFileTest, InterruptedWriteIsNoDamage) {
  const std::uint64_t digest = save_job(std::string(100, 'x'));
  const std::string unsynced = original.substr(0, kHeaderSize) + read_file(path).substr(kHeaderSize);
  EXPECT_EQ(load_bytes(unsynced).records.get_digest(), digest);
  for (std::size_t size = original.size(); size < unsynced.size(); ++size) {
    const StoreContent content = load_bytes(unsynced.substr(0, size));
    ASSERT_TRUE(content.state.is_complete) << size;
    ASSERT_EQ(content.records.get_digest(), digests.back()) << size;
  }
  const std::uint64_t shorter_digest = save_job("x");
  EXPECT_EQ(RecordFile(directory).load_content().records.get_digest(), shorter_digest);
}

TEST_F(RecordFileTest, StoreRewritesAFileThatIsDamagedWhileItRuns) {
  RecordFile file(directory);
  RecordStore store(file, 1);
  const std::function<void()> damages[] = {
      [&] { std::filesystem::remove_all(directory); },
      [&] { std::filesystem::resize_file(path, kHeaderSize); },
      [&] { write_file_atomically(path, original); },
      [&] {
        File(path, O_WRONLY).write_at(kHeaderSize + 20, view_as_bytes(std::string("damage")));
        file.scrub_file();  // The time stamps may be too coarse.
      }};
  for (std::int64_t counter = 100; const auto& damage_file : damages) {
    const Generation promise = store.save_promise({++counter, 1});
    damage_file();
    store.read_content([](const StoreContent&) {});
    const StoreContent content = RecordFile(directory).load_content();
    EXPECT_EQ(content.state, (StoreState{promise, true}));
    EXPECT_EQ(content.records.get_digest(), digests.back());
  }
}

TEST_F(RecordFileTest, ScrubAndOtherPermissionsAreNoDamage) {
  RecordFile file(directory);
  file.load_content();
  std::filesystem::permissions(path, std::filesystem::perms::owner_all);
  file.scrub_file();
  EXPECT_FALSE(file.is_damaged());
}

TEST_F(RecordFileTest, StoreThatCannotRewriteItsFileIsNotAdmitted) {
  RecordFile file(directory);
  RecordStore store(file, 1);
  const PublishRequest request{.generation = {100, 1}};
  ASSERT_EQ(store.handle_publication(request).disk_error, "");
  std::filesystem::remove(path);
  pending_sync_failure_count = 1;
  EXPECT_NE(store.handle_publication(request).disk_error, "");
  EXPECT_FALSE(store.get_activity().is_admitted);
  EXPECT_EQ(store.handle_publication(request).disk_error, "");
  EXPECT_TRUE(store.get_activity().is_admitted);
}

TEST_F(RecordFileTest, FileIsReplacedAfterAFailedSync) {
  for (const bool fails_at_start : {true, false}) {
    const File failed_file(path, O_RDONLY);  // Keeps its inode from being reused.
    RecordFile file(directory);
    pending_sync_failure_count = fails_at_start ? 1 : 0;
    RecordStore store(file, 1);
    if (!fails_at_start) {
      pending_sync_failure_count = 1;
      EXPECT_THROW(store.save_promise({100, 1}), std::system_error);
    }
    store.read_content([](const StoreContent&) {});
    EXPECT_FALSE(read_file_stamp(path).is_same_file(read_descriptor_stamp(failed_file)));
    EXPECT_EQ(RecordFile(directory).load_content().records.get_digest(), digests.back());
  }
}

TEST_F(RecordFileTest, FramesOfAFailedSyncAreWrittenAgainByTheNextProcess) {
  {
    RecordFile file(directory);
    RecordStore store(file, 1);
    pending_sync_failure_count = 1;
    EXPECT_THROW(store.save_promise({100, 1}), std::system_error);
  }
  const auto old_time = std::filesystem::last_write_time(path) - std::chrono::hours(1);
  std::filesystem::last_write_time(path, old_time);
  pending_sync_failure_count = 1;  // So that the header is not written.
  EXPECT_EQ(RecordFile(directory).load_content().state.promise.counter, 100);
  EXPECT_GT(std::filesystem::last_write_time(path), old_time);
}

TEST_F(RecordFileTest, SizeIsBoundedAlsoIfEachProcessWritesOnce) {
  std::uint64_t digest = 0;
  for (int index = 0; index < 40; ++index) {
    digest = save_job(std::string(100'000 + index, 'x'));
    ASSERT_LT(std::filesystem::file_size(path), 1'300'000);
  }
  const StoreContent content = RecordFile(directory).load_content();
  EXPECT_EQ(content.records.get_digest(), digest);
  EXPECT_EQ(content.state, (StoreState{{20, 22}, true}));
}

TEST_F(RecordFileTest, NewerVersionIsAnErrorAndKeepsTheFile) {
  std::string newer = original;
  ++newer[4];
  const std::uint64_t checksum = XXH3_64bits(newer.data(), kHeaderSize - sizeof checksum);
  std::memcpy(newer.data() + kHeaderSize - sizeof checksum, &checksum, sizeof checksum);
  EXPECT_THROW(load_bytes(newer), NewerVersionError);
  EXPECT_EQ(read_file(path), newer);
}

}  // namespace
}  // namespace dfamin
