// The content is the Base64 of kJobTablesMagic and a zstd frame. The frame has the content of the names, and
// then the bytes that the hash covers.
#include "api/job_tables.h"

#include <fmt/format.h>

#include "automaton/dataset.h"
#include "automaton/sha256.h"
#include "automaton/zstd_frame.h"
#include "base/base64.h"
#include "base/trailing_bytes.h"

namespace dfamin {
namespace {

/// Replaces the content of the names, which readers ignore if their hash is empty.
constexpr std::string_view kAttNumbersContent = "att";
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

bool has_rule_table(const JobTables& tables) { return tables.rules.label_table || tables.rules.byte_classes; }

/// docs/reference/hashes.md has this layout.
Bytes serialize_hashed_fields(const JobTables& tables) {
  const auto& [label_table, byte_classes] = tables.rules;
  ByteWriter writer;
  writer.write_array(tables.names.hash);
  writer.write_value(std::array{label_table.has_value(), byte_classes.has_value()});
  if (label_table) write_labels(writer, *label_table);
  if (byte_classes) {
    for (const std::optional<std::uint32_t>& symbol : *byte_classes)
      writer.write_value(symbol.value_or(kNoSymbol));
  }
  return writer.take_bytes();
}

}  // namespace

std::string hash_job_tables(const JobTables& tables) {
  return has_rule_table(tables) ? hash_bytes(serialize_hashed_fields(tables)) : tables.names.hash;
}

JobSymbols encode_job_tables(const JobTables& tables) {
  if (!has_rule_table(tables)) return tables.names;
  const Bytes hashed_fields = serialize_hashed_fields(tables);
  ByteWriter writer;
  writer.write_array(tables.has_att_numbers ? std::string(kAttNumbersContent) : tables.names.content);
  writer.write_bytes(hashed_fields);
  const Bytes serialized = writer.take_bytes();
  Bytes compressed(view_as_bytes(kJobTablesMagic));
  compress_frame(serialized, kCompressionLevel, compressed);
  JobSymbols symbols{hash_bytes(hashed_fields), encode_base64(view_as_text(compressed))};
  if (symbols.content.size() > kMaxSegmentBytes || serialized.size() > kMaxTableBytes) {
    throw InvalidInputError(fmt::format(
        "the label table has {} bytes, and {} when compressed and encoded, expected at most {} and {} "
        "for a job; shard files have no such limit",
        serialized.size(), symbols.content.size(), kMaxTableBytes, kMaxSegmentBytes));
  }
  return symbols;
}

JobTables decode_job_tables(const JobSymbols& symbols) {
  if (!symbols.has_tables()) return {symbols};
  const std::string compressed = decode_base64(symbols.content);
  const Bytes serialized =
      decompress_frame(view_as_bytes(compressed).subspan(kJobTablesMagic.size()), kMaxTableBytes);
  ByteReader reader(serialized);
  JobTables tables{{.content = reader.read_array<std::string>()}};
  if (hash_bytes(reader.get_remaining()) != symbols.hash)
    throw CorruptDataError("the job's tables do not match their hash");
  tables.names.hash = reader.read_array<std::string>();
  if (tables.names.hash.empty())
    tables.has_att_numbers = std::exchange(tables.names.content, {}) == kAttNumbersContent;
  const auto [has_label_table, has_byte_classes] = reader.read_value<std::array<std::uint8_t, 2>>();
  if (has_label_table != 0) tables.rules.label_table = read_labels(reader);
  if (has_byte_classes != 0) {
    for (std::optional<std::uint32_t>& symbol : tables.rules.byte_classes.emplace()) {
      if (const auto value = reader.read_value<std::uint32_t>(); value != kNoSymbol) symbol = value;
    }
  }
  reject_trailing_bytes(reader, "the encoding of the job's tables");
  return tables;
}

}  // namespace dfamin
