#include "automaton/zstd_frame.h"
#include "shardfile/grouping.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

/// Returns one of a few IDs, among them the lowest and the highest.
UserId read_id(ByteReader& input) { return UserId{read_below(input, 6)} - 2; }

/// Returns a nearly valid file.
Bytes make_shard_file(ByteReader& input, const ShardShape& shape, std::uint32_t shard_index) {
  const ShardHeader header{shape, shard_index, read_below(input, 8), read_below(input, 8)};
  ByteWriter writer;
  writer.write_bytes(encode_shard_header(header));
  for (std::uint64_t index = 0; index < header.match_count; ++index)
    writer.write_value(MatchRecord{read_id(input), read_below(input, 3)});
  for (std::uint64_t index = 0; index < header.transition_count; ++index)
    writer.write_value(
        TransitionRecord{read_id(input), read_below(input, shape.symbol_count), read_id(input)});
  Bytes file = writer.take_bytes();
  const auto damage_file = [&] {
    if (read_below(input, 4) == 3) mutate_bytes(ByteReader(input.read_bytes(read_below(input, 8))), file);
    if (read_below(input, 8) == 7)
      file.resize(file.size() - std::min<std::size_t>(file.size() - 1, read_below(input, 32)));
  };
  damage_file();
  if (read_below(input, 2) == 0) return file;
  compress_frame(std::exchange(file, {}), 1, file);
  damage_file();
  return file;
}

}  // namespace

void fuzz_input(ByteReader input) {
  static const TemporaryDirectory kDirectory;
  const ShardShape shape{1 + read_below(input, 3), 1 + read_below(input, 3), read_id(input),
                         read_below(input, 4) != 0};
  std::vector<std::string> paths;
  for (std::uint32_t index = 0; index < shape.shard_count; ++index) {
    paths.push_back(kDirectory.get_path() / std::to_string(index));
    write_input_file(paths.back(), make_shard_file(input, shape, index));
  }
  try {
    const Automaton32 automaton = group_shards(open_shards(paths), {}).automaton;
    require_property(std::ranges::max(automaton.rows.targets) < automaton.shape.state_count);
  } catch (const CorruptDataError&) {
    require_property(false);  // check_grouping has found a fault of the reader.
  }
}

}  // namespace dfamin
