// A node that starts with a damaged pack file returns the original bytes of a fragment, or none.
#include <spdlog/spdlog.h>

#include "storage/fragment_disk.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

constexpr std::size_t kFragmentCount = 3;

storage::FragmentId make_fragment_id(std::size_t index) {
  const storage::Locator locator{.segment_id = index, .data_count = 1, .fragment_count = 1};
  const std::uint64_t size = 1 + index * storage::kBlockSize / 2;
  return {.job_id = 1, .segment = {std::bit_cast<decltype(SegmentRef::locator)>(locator), size}};
}

}  // namespace

void fuzz_input(ByteReader input) {
  spdlog::set_level(spdlog::level::off);
  Bytes pack;
  for (std::size_t index = 0; index < kFragmentCount; ++index) {
    const storage::FragmentId fragment = make_fragment_id(index);
    pack.append(make_record(fragment, Bytes(fragment.segment.size, static_cast<std::byte>(index))));
  }
  const Bytes original = pack;
  const std::size_t truncated_size = input.read_value<std::uint16_t>() % pack.size();
  const auto offset_seed = input.read_value<std::uint16_t>();
  mutate_bytes(input, pack);
  pack.resize(pack.size() - truncated_size);
  static const TemporaryDirectory kDirectory;
  write_input_file(kDirectory.get_path() / "1-0-0.pack", pack);

  storage::FragmentDisk disk(kDirectory.get_path(), /*reserved_bytes=*/0);
  for (std::size_t index = 0; index < kFragmentCount; ++index) {
    const storage::FragmentId fragment = make_fragment_id(index);
    const std::uint64_t offset = offset_seed % fragment.segment.size;
    const Bytes expected(fragment.segment.size - offset, static_cast<std::byte>(index));
    Bytes content;
    const bool is_readable = disk.read_range({fragment, offset, expected.size()}, content);
    require_property(is_readable ? content == expected : pack != original);
  }
}

}  // namespace dfamin
