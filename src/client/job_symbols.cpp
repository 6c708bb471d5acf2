#include "client/job_symbols.h"

#include <fmt/format.h>

#include "automaton/sha256.h"
#include "automaton/zstd_frame.h"
#include "base/base64.h"
#include "base/serialization.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

constexpr int kCompressionLevel = 9;
constexpr std::size_t kMaxNameBytes = 256 << 20;

Bytes serialize_names(const SymbolNames& names, bool has_escapes = false) {
  ByteWriter writer;
  writer.write_value<std::uint8_t>(has_escapes ? 1 : 0);
  for (const std::string& name : names) {
    writer.write_value<std::uint64_t>(name.size());
    writer.write_bytes(view_as_bytes(name));
  }
  return writer.take_bytes();
}

}  // namespace

std::string hash_symbol_names(SymbolNames names, bool has_escapes) {
  if (has_escapes) {
    for (std::string& name : names) name = decode_symbol_name(name, AttDialect::kPortable);
  }
  return fmt::format("{:02x}", fmt::join(compute_sha256(serialize_names(names)), ""));
}

JobSymbols encode_job_symbols(const SymbolNames& names, AttDialect dialect) {
  if (names.empty()) return {};
  const bool has_escapes = dialect != AttDialect::kFoma;
  const Bytes serialized = serialize_names(names, has_escapes);
  Bytes compressed;
  compress_frame(serialized, kCompressionLevel, compressed);
  JobSymbols symbols{hash_symbol_names(names, has_escapes), encode_base64(view_as_text(compressed))};
  if (symbols.content.size() > kMaxSymbolContentSize || serialized.size() > kMaxNameBytes) {
    throw InvalidInputError(
        fmt::format("the symbol names have {} bytes, and {} when compressed and encoded, expected at most {} "
                    "and {} for a job",
                    serialized.size(), symbols.content.size(), kMaxNameBytes, kMaxSymbolContentSize));
  }
  return symbols;
}

SymbolNames decode_job_symbols(const JobSymbols& symbols, AttDialect dialect) {
  if (symbols.hash.empty()) return {};
  const Bytes serialized = decompress_frame(view_as_bytes(decode_base64(symbols.content)), kMaxNameBytes);
  SymbolNames names;
  ByteReader reader(serialized);
  const bool has_escapes = reader.read_value<std::uint8_t>() != 0;
  while (!reader.get_remaining().empty())
    names.emplace_back(view_as_text(reader.read_bytes(reader.read_value<std::uint64_t>())));
  if (hash_symbol_names(names, has_escapes) != symbols.hash)
    throw CorruptDataError("the job's symbol names do not match their hash");
  if (has_escapes && dialect == AttDialect::kFoma) {
    for (std::string& name : names) name = decode_symbol_name(name, dialect);
  }
  return names;
}

bool has_table_names(const JobSymbols& symbols, const SymbolNames& table_names, AttDialect dialect) {
  const std::string hash = hash_symbol_names(table_names);
  return hash == symbols.hash || hash == hash_symbol_names(decode_job_symbols(symbols, dialect));
}

}  // namespace dfamin
