#include "etcd/supervisor/database_file.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

using Page = std::array<std::uint64_t, 16>;

/// Returns a database of 128-byte pages in which revision 5 has written the key "a".
Bytes make_database() {
  Page meta{0, 0, 0x2ED0CDAED, sizeof(Page), 2};
  meta[9] = 0xcbf29ce484222325;
  for (const std::byte byte : std::as_bytes(std::span(meta).subspan(2, 7)))
    meta[9] = (meta[9] ^ std::to_integer<std::uint64_t>(byte)) * 0x100000001b3;
  constexpr std::uint64_t kOneLeafElement = 0x10002;
  constexpr std::uint64_t kOneBranchElement = 0x10001;
  const Page buckets{2, kOneLeafElement, 21ULL << 32, 16ULL << 32 | 3, 0x79656bULL << 40, 3};
  const Page branch{3, kOneBranchElement, 0, 4};
  const Page leaf{4, kOneLeafElement, 16ULL << 32, 3ULL << 32 | 17, 5ULL << 56, '_', 0x61010a00};
  ByteWriter writer;
  writer.write_value(std::array{meta, Page{}, buckets, branch, leaf});
  return writer.take_bytes();
}

DatabaseContent read_database(ByteSpan content) {
  static const TemporaryDirectory kDirectory;
  write_input_file(kDirectory.get_path() / "db", content);
  return read_database_file(kDirectory.get_path() / "db", "");
}

}  // namespace

void fuzz_input(ByteReader input) {
  Bytes database = make_database();
  const DatabaseContent intact = [&]() noexcept { return read_database(database); }();
  require_property(intact.revision == 5);
  mutate_bytes(input, database);
  read_database(database);
}

}  // namespace dfamin
