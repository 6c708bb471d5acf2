#include "base/file.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "base/pinned_directory.h"
#include "base/serialization.h"
#include "base/space_reserver.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/wait_until.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

class AtomicFileTest : public testing::Test {
 public:
  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "output";
};

TEST_F(AtomicFileTest, ReplacesContentOnlyOnCommit) {
  write_file_atomically(path, "old");
  AtomicFile file(path);
  file.append_bytes(view_as_bytes("new "));
  file.append_bytes(view_as_bytes("content"));
  EXPECT_EQ(read_file(path), "old");
  file.commit_file();
  EXPECT_EQ(read_file(path), "new content");
  EXPECT_EQ(std::distance(fs::directory_iterator(directory.get_path()), {}), 1);
}

TEST_F(AtomicFileTest, StaysInAPinnedDirectoryThatIsReplacedBeforeTheCommit) {
  const fs::path data_directory = directory.get_path() / "data";
  fs::create_directory(data_directory);
  AtomicFile file(pin_directory(data_directory) / "log");
  file.append_bytes(view_as_bytes("pinned"));
  fs::rename(data_directory, directory.get_path() / "hidden");
  fs::create_directory(data_directory);
  write_file_atomically(data_directory / "log", "replacement");
  file.commit_file();
  EXPECT_EQ(read_file(data_directory / "log"), "replacement");
  EXPECT_EQ(read_file(directory.get_path() / "hidden/log"), "pinned");
}

TEST_F(AtomicFileTest, ErrorsNameTheOriginalPathOfAPinnedDirectory) {
  EXPECT_THAT([&] { read_file(pin_directory(directory.get_path()) / path.filename()); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("cannot open " + path.string())));
}

TEST_F(AtomicFileTest, LeavesNoFileWithoutCommit) {
  AtomicFile(path).append_bytes(view_as_bytes("partial"));
  EXPECT_TRUE(fs::is_empty(directory.get_path()));
}

TEST_F(AtomicFileTest, ReservesSpaceWithoutChangingContent) {
  constexpr std::int64_t kReservedSize = 4 << 20;
  AtomicFile file(path);
  SpaceReserver reserver(file);
  reserver.request_size(kReservedSize);
  file.append_bytes(view_as_bytes("content"));
  file.commit_file();
  EXPECT_TRUE(wait_until([&] {
    struct stat status {};
    return stat(path.c_str(), &status) == 0 && status.st_blocks * S_BLKSIZE >= kReservedSize;
  }));
  EXPECT_EQ(read_file(path), "content");
}

TEST_F(AtomicFileTest, AppliesMode) {
  write_file_atomically(path, "key", kPrivateFileMode);
  EXPECT_EQ(fs::status(path).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(AtomicFileTest, ReplacesTargetOfSymbolicLink) {
  write_file_atomically(path, "old");
  fs::create_symlink(path, directory.get_path() / "link");
  write_file_atomically(directory.get_path() / "link", "new");
  EXPECT_EQ(read_file(path), "new");
}

TEST_F(AtomicFileTest, RejectsUnusablePaths) {
  EXPECT_THROW(AtomicFile{path / "child"}, InvalidInputError);
  EXPECT_THROW(AtomicFile{directory.get_path()}, InvalidInputError);
  EXPECT_THROW(AtomicFile{""}, InvalidInputError);
  ASSERT_EQ(mkfifo(path.c_str(), kPrivateFileMode), 0);
  EXPECT_THROW(AtomicFile{path}, InvalidInputError);
}

}  // namespace
}  // namespace dfamin
