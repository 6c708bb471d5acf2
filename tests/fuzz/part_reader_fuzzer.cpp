#include <vector>

#include "automaton/zstd_frame.h"
#include "rows/part_reader.h"
#include "rows/row_digest.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

/// Returns a nearly valid header followed by small words, which reach the checks of the content.
Bytes make_part_file(ByteReader input) {
  const Part part{.shape = {1 + read_below(input, 16), 1 + read_below(input, 3), 0},
                  .range = {read_below(input, 4), read_below(input, 16)},
                  .format = {static_cast<PartLayout>(read_below(input, 2)), read_below(input, 2) != 0}};
  const ByteReader mutations(input.read_bytes(read_below(input, 8)));
  const std::size_t truncated_size = read_below(input, 4);
  ByteWriter writer;
  writer.write_bytes(encode_part_header(part));
  while (!input.get_remaining().empty()) writer.write_value(read_below(input, 16));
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
  write_input_file(path, make_part_file(input));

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
