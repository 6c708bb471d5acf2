// The content is the Base64 of kMagic and a zstd frame. The frame has the content of the names, and then the
// bytes that the hash covers.
#include "client/job_tables.h"

#include <fmt/format.h>

#include "automaton/dataset.h"
#include "automaton/sha256.h"
#include "automaton/zstd_frame.h"
#include "base/base64.h"

namespace dfamin {
namespace {

/// Names without tables start with the magic of zstd.
constexpr std::string_view kMagic = "TABLES01";
constexpr int kCompressionLevel = 9;
constexpr std::size_t kMaxTableBytes = 1 << 30;
constexpr std::uint32_t kNoSymbol = UINT32_MAX;

/// Codes each label as the gap to the previous one and its number of rules, which compresses best.
void write_labels(ByteWriter& writer, const LabelTable& table) {
  Buffer<std::uint32_t> heads;
  Buffer<RuleId> rules;
  for (Label previous = 0; const Label label : table.get_labels()) {
    heads.append(std::array{label - std::exchange(previous, label),
                            static_cast<std::uint32_t>(table.find_rules(label).size())});
    rules.append(table.find_rules(label));
  }
  writer.write_array(heads);
  writer.write_array(rules);
}

LabelTable read_labels(ByteReader& reader) {
  const auto heads = reader.read_array<Buffer<std::uint32_t>>();
  reader.read_value<std::uint64_t>();
  LabelTable table;
  Label label = 0;
  for (std::size_t index = 0; index + 1 < heads.size(); index += 2) {
    label += heads[index];
    for (std::uint32_t count = heads[index + 1]; count > 0; --count)
      table.add_rule(label, reader.read_value<RuleId>());
  }
  return table;
}

std::string hash_bytes(ByteSpan bytes) { return fmt::format("{:02x}", fmt::join(compute_sha256(bytes), "")); }

}  // namespace

JobSymbols encode_job_tables(const JobTables& tables) {
  const auto& [label_table, byte_classes] = tables.rules;
  if (!label_table && !byte_classes) return tables.names;
  ByteWriter writer;
  writer.write_array(tables.names.content);
  writer.write_array(tables.names.hash);
  writer.write_value(std::array{label_table.has_value(), byte_classes.has_value()});
  if (label_table) write_labels(writer, *label_table);
  if (byte_classes) {
    for (const std::optional<std::uint32_t>& symbol : *byte_classes)
      writer.write_value(symbol.value_or(kNoSymbol));
  }
  const Bytes serialized = writer.take_bytes();
  Bytes compressed(view_as_bytes(kMagic));
  compress_frame(serialized, kCompressionLevel, compressed);
  JobSymbols symbols{
      hash_bytes(std::span(serialized).subspan(sizeof(std::uint64_t) + tables.names.content.size())),
      encode_base64(view_as_text(compressed))};
  if (symbols.content.size() > kMaxSegmentBytes || serialized.size() > kMaxTableBytes) {
    throw InvalidInputError(fmt::format(
        "the label table has {} bytes, and {} when compressed and encoded, expected at most {} and {} "
        "for a job; shard files have no such limit",
        serialized.size(), symbols.content.size(), kMaxTableBytes, kMaxSegmentBytes));
  }
  return symbols;
}

JobTables decode_job_tables(const JobSymbols& symbols) {
  const std::string compressed = decode_base64(symbols.content);
  if (!compressed.starts_with(kMagic)) return {symbols};
  const Bytes serialized = decompress_frame(view_as_bytes(compressed).subspan(kMagic.size()), kMaxTableBytes);
  ByteReader reader(serialized);
  JobTables tables{{.content = reader.read_array<std::string>()}};
  if (hash_bytes(reader.get_remaining()) != symbols.hash)
    throw CorruptDataError("the job's tables do not match their hash");
  tables.names.hash = reader.read_array<std::string>();
  const auto [has_label_table, has_byte_classes] = reader.read_value<std::array<std::uint8_t, 2>>();
  if (has_label_table != 0) tables.rules.label_table = read_labels(reader);
  if (has_byte_classes != 0) {
    for (std::optional<std::uint32_t>& symbol : tables.rules.byte_classes.emplace()) {
      if (const auto value = reader.read_value<std::uint32_t>(); value != kNoSymbol) symbol = value;
    }
  }
  return tables;
}

}  // namespace dfamin
