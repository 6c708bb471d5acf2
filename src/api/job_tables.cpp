// The content is the Base64 of kJobTablesMagic and a zstd frame. The frame has the content of the names, and
// then the bytes that the hash covers.
#include "api/job_tables.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include "automaton/dataset.h"
#include "automaton/sha256.h"
#include "automaton/zstd_frame.h"
#include "automaton/zstd_frame_reader.h"
#include "base/base64.h"
#include "base/trailing_bytes.h"

namespace dfamin {
namespace {

/// Replaces the content of the names, which readers ignore if their hash is empty.
constexpr std::string_view kAttNumbersContent = "att";
constexpr int kCompressionLevel = 9;
constexpr std::size_t kMaxTableBytes = 1 << 30;
constexpr std::uint32_t kNoSymbol = UINT32_MAX;
constexpr std::uint64_t kBlockBytes = 1 << 16;
constexpr const char* kHashMismatchMessage = "the job's tables do not match their hash";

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

std::string format_hash(const Sha256& hash) { return fmt::format("{:02x}", fmt::join(hash, "")); }

std::string hash_bytes(ByteSpan bytes) { return format_hash(compute_sha256(bytes)); }

ByteSpan get_frame(std::string_view compressed) {
  return view_as_bytes(compressed).subspan(kJobTablesMagic.size());
}

/// Passes the bytes of the next array of `Value` to `consume`, in blocks.
template <class Value>
void read_array_blocks(ZstdFrameReader& frame, const std::function<void(ByteSpan)>& consume) {
  const auto count = ByteReader(frame.read_block(sizeof(std::uint64_t))).read_value<std::uint64_t>();
  if (count > kMaxTableBytes / sizeof(Value))
    throw CorruptDataError("an array of the job's tables is too large");
  for (std::uint64_t remaining = count * sizeof(Value); remaining > 0;) {
    const ByteSpan block = frame.read_block(std::min(remaining, kBlockBytes));
    if (block.empty()) throw CorruptDataError("the job's tables are truncated");
    remaining -= block.size();
    consume(block);
  }
}

void skip_text(ZstdFrameReader& frame) {
  read_array_blocks<char>(frame, [](ByteSpan) {});
}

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
  const Bytes serialized = decompress_frame(get_frame(compressed), kMaxTableBytes);
  ByteReader reader(serialized);
  JobTables tables{{.content = reader.read_array<std::string>()}};
  if (hash_bytes(reader.get_remaining()) != symbols.hash) throw CorruptDataError(kHashMismatchMessage);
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

bool visit_job_labels(const JobSymbols& symbols, const std::function<void(Label)>& visit) {
  if (!symbols.has_tables()) return false;
  const std::string compressed = decode_base64(symbols.content);
  ZstdFrameReader frame(get_frame(compressed));
  skip_text(frame);  // The content of the names.
  skip_text(frame);  // Their hash.
  if (ByteReader(frame.read_block(2)).read_value<std::uint8_t>() == 0) return false;
  Label label = 0;
  read_array_blocks<std::uint32_t>(frame, [&](ByteSpan block) {
    for (ByteReader reader(block); !reader.get_remaining().empty();) {
      const auto [gap, rule_count] = reader.read_value<std::array<std::uint32_t, 2>>();
      label += gap;
      if (rule_count > 0) visit(label);
    }
  });
  return true;
}

void verify_job_tables(const JobSymbols& symbols) {
  if (!symbols.has_tables()) return;
  const std::string compressed = decode_base64(symbols.content);
  ZstdFrameReader frame(get_frame(compressed));
  skip_text(frame);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  bool has_succeeded = context && EVP_DigestInit_ex(context.get(), EVP_sha256(), nullptr) == 1;
  for (std::size_t size = 0; has_succeeded;) {
    const ByteSpan block = frame.read_block(kBlockBytes);
    if (block.empty()) break;
    size += block.size();
    if (size > kMaxTableBytes) throw CorruptDataError("the job's tables are too large");
    has_succeeded = EVP_DigestUpdate(context.get(), block.data(), block.size()) == 1;
  }
  Sha256 hash{};
  if (!has_succeeded || EVP_DigestFinal_ex(context.get(), hash.data(), nullptr) != 1)
    throw std::runtime_error("OpenSSL cannot compute SHA-256");
  if (format_hash(hash) != symbols.hash) throw CorruptDataError(kHashMismatchMessage);
}

}  // namespace dfamin
