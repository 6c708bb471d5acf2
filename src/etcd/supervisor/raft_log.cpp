// A log file is a sequence of frames: a 64-bit length word, a Protocol Buffers record {type, CRC, data}, and
// padding. The CRC-32C runs over the data of all records; each file begins with a record that holds its
// value.
#include "etcd/supervisor/raft_log.h"

#include <isa-l/crc.h>

#include <array>
#include <fstream>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <set>

#include "base/file.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

constexpr int kLengthBits = 56;

enum RecordType : std::uint8_t { kMetadata = 1, kEntry = 2, kChecksum = 4, kSnapshot = 5 };

/// The messages read here have integers in fields 1 to 3 and at most one byte string.
struct Message {
  std::array<std::uint64_t, 4> integers{};  // By field number.
  protozero::data_view bytes;
};

Message parse_message(protozero::data_view encoded) {
  Message message;
  for (protozero::pbf_reader field(encoded.data(), encoded.size()); field.next();) {
    if (field.wire_type() == protozero::pbf_wire_type::length_delimited) {
      message.bytes = field.get_view();
    } else if (field.wire_type() == protozero::pbf_wire_type::varint &&
               field.tag() < message.integers.size()) {
      message.integers[field.tag()] = field.get_uint64();
    } else {
      field.skip();
    }
  }
  return message;
}

/// Returns the record of the next frame, or nothing at the end of the written frames.
std::optional<std::string> read_frame(std::istream& stream, std::uint64_t file_size) {
  std::uint64_t length_word = 0;
  stream.read(reinterpret_cast<char*>(&length_word), sizeof length_word);
  const std::uint64_t size = length_word % (std::uint64_t{1} << kLengthBits);
  if (size == 0 || size > file_size) return std::nullopt;
  std::string record(size + (length_word >> kLengthBits) % 8, '\0');
  if (!stream.read(record.data(), std::ssize(record))) return std::nullopt;
  record.resize(size);
  return record;
}

std::uint32_t extend_checksum(std::uint32_t checksum, protozero::data_view bytes) {
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~checksum);
}

/// Returns false if the record is damaged.
bool apply_record(protozero::data_view encoded, std::uint32_t& checksum, RaftLogSummary& summary) try {
  const Message record = parse_message(encoded);
  const std::uint64_t type = record.integers[1];
  checksum = type == kChecksum ? record.integers[2] : extend_checksum(checksum, record.bytes);
  if (checksum != record.integers[2]) return false;

  const auto fields = parse_message(record.bytes).integers;
  if (type == kMetadata) summary.member_id = fields[1];
  // An entry replaces all earlier ones from its index on.
  if (type == kEntry) summary.position = {.term = fields[2], .index = fields[3]};
  if (type == kSnapshot && fields[1] > summary.position.index)
    summary.position = {.term = fields[2], .index = fields[1]};
  return true;
} catch (const protozero::exception&) {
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
    // Most of a file's 64 MB are usually preallocated zeros, which are not read.
    std::ifstream stream(file, std::ios::binary);
    if (!stream) throw_file_error("open", file);
    stream.exceptions(std::ios::badbit);
    const std::uint64_t file_size = fs::file_size(file);
    std::uint32_t checksum = 0;
    while (const std::optional<std::string> record = read_frame(stream, file_size)) {
      if (!apply_record(*record, checksum, summary)) break;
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
