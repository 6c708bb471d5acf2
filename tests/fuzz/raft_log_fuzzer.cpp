#include "etcd/supervisor/raft_log.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

/// Any exception is a failure: a damaged record only ends the log.
RaftLogSummary summarize_log(ByteSpan content) noexcept {
  static const TemporaryDirectory kDirectory;
  const std::filesystem::path log_directory = kDirectory.get_path() / "member/wal";
  std::filesystem::create_directories(log_directory);
  write_input_file(log_directory / "0.wal", content);
  return read_raft_log(kDirectory.get_path());
}

}  // namespace

void fuzz_input(ByteReader input) {
  ByteWriter writer;
  for (std::uint32_t frame_count = read_below(input, 4); frame_count > 0; --frame_count)
    writer.write_array(input.read_bytes(read_below(input, 32)));
  Bytes content = writer.take_bytes();
  const LogPosition expected = summarize_log(content).position;

  // A torn frame changes nothing.
  writer.write_bytes(content);
  writer.write_array(input.get_remaining());
  const Bytes extended = writer.take_bytes();
  require_property(summarize_log(ByteSpan(extended).first(extended.size() - 1)).position == expected);

  content.append(input.get_remaining());
  summarize_log(content);
}

}  // namespace dfamin
