// A node that starts with a damaged record file gets an earlier state of its records, and knows that. Any
// changes that can be decoded can also be applied and encoded again.
#include <spdlog/spdlog.h>

#include "records/record_encoding.h"
#include "records/record_file.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/records/sample_records.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

void fuzz_file(ByteReader input) {
  static const TemporaryDirectory kDirectory;
  static const std::vector<std::uint64_t> kDigests = [] {
    RecordFile file(kDirectory.get_path());
    return save_sample_changes(file);
  }();
  static const std::string kOriginal = read_file(kDirectory.get_path() / "log");
  Bytes bytes(view_as_bytes(kOriginal));
  mutate_bytes(input, bytes);
  write_input_file(kDirectory.get_path() / "log", bytes);
  const StoreContent content = RecordFile(kDirectory.get_path()).load_content();
  require_property(content.state.is_complete == (view_as_text(bytes) == kOriginal));
  require_property(std::ranges::count(kDigests, content.records.get_digest()) > 0);
}

void fuzz_changes(ByteReader input) {
  ByteWriter sample_writer;
  for (const RecordChange& change : make_sample_changes()) write_record_change(sample_writer, change);
  Bytes bytes = sample_writer.take_bytes();
  mutate_bytes(input, bytes);
  RecordSet records;
  RecordSet copy;
  for (ByteReader reader(bytes); !reader.get_remaining().empty();) {
    const RecordChange change = read_record_change(reader);
    records.apply_change(change);
    ByteWriter writer;
    write_record_change(writer, change);
    const Bytes encoded = writer.take_bytes();
    ByteReader encoded_reader(encoded);
    copy.apply_change(read_record_change(encoded_reader));
    require_property(copy.get_digest() == records.get_digest());
  }
}

}  // namespace

void fuzz_input(ByteReader input) {
  spdlog::set_level(spdlog::level::off);
  const bool uses_file = read_below(input, 2) == 0;
  uses_file ? fuzz_file(input) : fuzz_changes(input);
}

}  // namespace dfamin
