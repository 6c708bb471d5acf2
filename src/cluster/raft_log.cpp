// A log file is a sequence of frames: a 64-bit length word, a Protocol Buffers record {type, CRC, data}, and
// padding. The CRC-32C runs over the data of all records; each file begins with a record that holds its
// value.
#include "cluster/raft_log.h"

#include <isa-l/crc.h>

#include <array>
#include <set>

#include "base/file.h"
#include "base/varint.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

enum RecordType : std::uint8_t { kMetadata = 1, kEntry = 2, kChecksum = 4, kSnapshot = 5 };

/// The messages read here have integers in fields 1 to 3 and at most one byte string.
struct Message {
  std::array<std::uint64_t, 4> integers{};  // By field number.
  ByteSpan bytes;
};

Message parse_message(ByteSpan encoded) {
  constexpr std::uint64_t kLengthDelimited = 2;
  Message message;
  for (ByteReader reader(encoded); !reader.get_remaining().empty();) {
    const std::uint64_t tag = read_varint(reader);
    const std::uint64_t value = read_varint(reader);
    if (tag % 8 == kLengthDelimited) {
      message.bytes = reader.read_bytes(value);
    } else if (tag / 8 < message.integers.size()) {
      message.integers[tag / 8] = value;
    }
  }
  return message;
}

/// Returns false at the end of the valid records.
bool read_record(ByteReader& reader, std::uint32_t& checksum, RaftLogSummary& summary) try {
  constexpr int kLengthBits = 56;
  const auto length_word = reader.read_value<std::uint64_t>();
  if (length_word == 0) return false;
  const Message record = parse_message(reader.read_bytes(length_word % (std::uint64_t{1} << kLengthBits)));
  reader.read_bytes((length_word >> kLengthBits) % 8);
  const std::uint64_t type = record.integers[1];
  auto* data = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(record.bytes.data()));
  checksum = type == kChecksum ? record.integers[2]
                               : ~crc32_iscsi(data, static_cast<int>(record.bytes.size()), ~checksum);
  if (checksum != record.integers[2]) return false;

  const auto fields = parse_message(record.bytes).integers;
  if (type == kMetadata) summary.member_id = fields[1];
  // An entry replaces all earlier ones from its index on.
  if (type == kEntry) summary.position = {.term = fields[2], .index = fields[3]};
  if (type == kSnapshot && fields[1] > summary.position.index)
    summary.position = {.term = fields[2], .index = fields[1]};
  return true;
} catch (const CorruptDataError&) {
  return false;
}

/// Newest first: names begin with a fixed-width sequence number.
std::set<fs::path, std::greater<>> list_log_files(const fs::path& etcd_directory) {
  std::set<fs::path, std::greater<>> files;
  const fs::path log_directory = etcd_directory / "member/wal";
  if (!fs::exists(log_directory)) return files;
  for (const auto& entry : fs::directory_iterator(log_directory)) {
    if (entry.path().extension() == ".wal") files.insert(entry.path());
  }
  return files;
}

}  // namespace

RaftLogSummary read_raft_log(const fs::path& etcd_directory) {
  RaftLogSummary summary;
  for (const fs::path& file : list_log_files(etcd_directory)) {
    const std::string content = read_file(file);
    ByteReader reader(view_as_bytes(content));
    std::uint32_t checksum = 0;
    while (read_record(reader, checksum, summary)) {
    }
    if (summary.position.index != 0) break;
  }
  return summary;
}

fs::path find_newest_log_file(const fs::path& etcd_directory) {
  const auto files = list_log_files(etcd_directory);
  return files.empty() ? fs::path() : *files.begin();
}

}  // namespace dfamin
