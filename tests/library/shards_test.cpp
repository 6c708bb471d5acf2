#include <dfamin/shards.h>
#include <gmock/gmock.h>
#include <xxhash.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

template <typename... Values>
void append_values(std::string& bytes, Values... values) {
  (bytes.append(reinterpret_cast<const char*>(&values), sizeof(values)), ...);
}

TEST(ShardFileWriterTest, WritesInterleavedRecordsInTheDocumentedFormat) {
  constexpr std::uint64_t kRecordCount = 200'000;
  const TemporaryDirectory directory;
  const ShardFileHeader header{3, 1, 2, UINT64_MAX, true};
  ShardFileWriter plain(directory.get_path() / "a.shard", header);
  ShardFileWriter compressed(directory.get_path() / "a.shard.zst", header, 3);
  std::string expected = "DFASHARD";
  append_values(expected, 1U, 3U, 1U, 2U, UINT64_MAX, kRecordCount, kRecordCount, 1U, 0U, 0U, 0U);
  std::string transitions;
  for (std::uint32_t index = 0; index < kRecordCount; ++index) {
    const std::uint64_t id = std::uint64_t{index} << 40;
    for (ShardFileWriter* writer : {&plain, &compressed}) {
      writer->add_transition(id, index % 3, ~id);
      writer->add_match(id, index);
    }
    append_values(expected, id, index);
    append_values(transitions, id, index % 3, ~id);
  }
  expected += transitions;

  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "a.shard"));
  EXPECT_EQ(plain.commit_file(), XXH3_64bits(expected.data(), expected.size()));
  EXPECT_EQ(compressed.commit_file(), XXH3_64bits(expected.data(), expected.size()));
  std::ifstream file(directory.get_path() / "a.shard");
  EXPECT_TRUE(std::string(std::istreambuf_iterator<char>(file), {}) == expected);
  EXPECT_THROW(plain.add_match(0, 0), InputError);
}

TEST(ShardFileWriterTest, LeavesNoFileAfterAnError) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "a.shard";
  EXPECT_THROW(ShardFileWriter(directory.get_path() / "a.dfa", {2}), InputError);
  EXPECT_THROW(ShardFileWriter(directory.get_path() / "a.shard.gz", {2}), InputError);
  EXPECT_THROW(ShardFileWriter(path, {.symbol_count = 0}), InputError);
  EXPECT_THROW(ShardFileWriter(path, {.symbol_count = 2, .shard_index = 1}), InputError);
  ShardFileWriter writer(path, {2});
  EXPECT_THAT([&] { writer.add_transition(5, 2, 6); },
              ThrowsMessage<InputError>(HasSubstr("state 5: symbol is 2")));
  EXPECT_THROW(writer.commit_file(), InputError);
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

}  // namespace
}  // namespace dfamin
