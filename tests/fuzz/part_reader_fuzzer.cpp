#include <vector>

#include "automaton/digest.h"
#include "automaton/part_reader.h"
#include "automaton/zstd_frame.h"
#include "base/file.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

/// Returns a nearly valid header followed by small words, which reach the checks of the content.
Bytes make_part_file(ByteReader input) {
  const auto read_number = [&](std::uint32_t limit) { return input.read_value<std::uint8_t>() % limit; };
  const Part part{.shape = {1 + read_number(16), 1 + read_number(3), 0},
                  .range = {read_number(4), read_number(16)},
                  .format = {static_cast<PartLayout>(read_number(2)), read_number(2) != 0}};
  const ByteReader mutations(input.read_bytes(read_number(8)));
  const std::size_t truncated_size = read_number(4);
  ByteWriter writer;
  writer.write_bytes(encode_part_header(part));
  while (!input.get_remaining().empty()) writer.write_value(read_number(16));
  Bytes file = writer.take_bytes();
  if (part.format.is_compressed) compress_frame(std::exchange(file, {}), 1, file);
  mutate_bytes(mutations, file);
  file.resize(file.size() - truncated_size);
  return file;
}

}  // namespace

void fuzz_input(ByteReader input) {
  static const TemporaryDirectory kDirectory;
  const std::string path = kDirectory.get_path() / "part";
  std::filesystem::remove(path);
  File(path, O_CREAT | O_WRONLY).write_at(0, make_part_file(input));

  const Part part = open_parts({&path, 1})[0];
  const auto check_rows = [&](const DenseRows& rows, PackedRows& /*scratch*/, const InputPiece& piece) {
    require_property(std::ranges::max(rows.targets) < part.shape.state_count);
    require_property(checksum_rows(piece.range.first_state, rows) == piece.checksum);
  };
  StateId next_state = part.range.first_state;
  read_part(part, {.partition_memory_bytes = 100}, check_rows, [&](const InputPiece& piece) {
    require_property(std::exchange(next_state, piece.range.get_end_state()) == piece.range.first_state);
  });
  require_property(next_state == part.range.get_end_state());
}

}  // namespace dfamin
