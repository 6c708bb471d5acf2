#include "base/scratch_file.h"

#include <gtest/gtest.h>

#include "base/hash.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kPageBytes = ScratchRecord::kPageBytes;

Bytes make_bytes(std::size_t size) {
  Bytes bytes(size);
  for (std::size_t index = 0; index < size; ++index)
    bytes[index] = static_cast<std::byte>(mix_bits(size + index));
  return bytes;
}

class ScratchFileTest : public testing::Test {
 public:
  TemporaryDirectory parent;
  fs::path directory = parent.get_path() / "scratch";
  ScratchSpace space{directory};
  Bytes content = make_bytes(3 * kPageBytes + 100);

  std::optional<ScratchRecord> write_record() { return ScratchWriter(&space, "rows").append_record(content); }
};

TEST_F(ScratchFileTest, ReadsRecordsAndPages) {
  ScratchWriter writer(&space, "rows");
  for (const std::size_t size : {0UL, 1UL, kPageBytes, kPageBytes + 1})
    EXPECT_EQ(writer.append_record(make_bytes(size)).value().read_bytes(), make_bytes(size));
  Bytes tail(kPageBytes + 100);
  writer.append_record(content).value().read_pages(2, tail);
  EXPECT_EQ(tail, Bytes(std::span(content).last(tail.size())));
}

TEST_F(ScratchFileTest, DetectsChangedAndMissingBytes) {
  const ScratchRecord record = write_record().value();
  File(directory / "rows.0", O_WRONLY).write_at(kPageBytes, Bytes{~content[kPageBytes]});
  Bytes page(kPageBytes);
  EXPECT_NO_THROW(record.read_pages(2, page));
  EXPECT_THROW(record.read_pages(1, page), ScratchError);
  fs::resize_file(directory / "rows.0", 2 * kPageBytes + 1);
  EXPECT_THROW(record.read_pages(2, page), ScratchError);
}

TEST_F(ScratchFileTest, RefusesWritesIntoTheReserve) {
  space.begin_epoch(fs::space(parent.get_path()).capacity);
  EXPECT_FALSE(write_record());
  EXPECT_TRUE(space.has_refused_write());
  space.begin_epoch(0);
  EXPECT_TRUE(write_record());
  EXPECT_FALSE(space.has_refused_write());
}

TEST_F(ScratchFileTest, RefusesWritesIfTheDirectoryIsUnusable) {
  write_file_atomically(directory, "not a directory");
  EXPECT_FALSE(write_record());
  EXPECT_TRUE(space.has_refused_write());
}

TEST_F(ScratchFileTest, DeletesUnusedAndLeftoverFiles) {
  std::optional<ScratchRecord> record = write_record();
  EXPECT_FALSE(fs::is_empty(directory));
  record.reset();
  EXPECT_TRUE(fs::is_empty(directory));
  write_file_atomically(directory / "rows.7", "from a killed process");
  const ScratchSpace restarted(directory);
  EXPECT_FALSE(fs::exists(directory / "rows.7"));
}

}  // namespace
}  // namespace dfamin
