#include "interchange/variant_record.h"

#include <fmt/core.h>
#include <xxhash.h>

#include "automaton/file_extension.h"
#include "base/numbers.h"
#include "base/symbolic_links.h"
#include "interchange/content_hash.h"
#include "interchange/line_reader.h"
#include "interchange/symbol_table.h"

namespace dfamin {

std::string get_plain_path(const std::string& path) {
  return path.substr(0, path.size() - parse_file_extension(path).compression.size());
}

std::vector<std::string> list_variant_paths(const std::string& path) {
  const std::string plain_path = get_plain_path(path);
  std::vector paths{path};
  for (const char* extension : {"", ".zst", ".gz"}) {
    if (plain_path + extension != path) paths.push_back(plain_path + extension);
  }
  return paths;
}

std::vector<std::string> list_record_paths(const std::string& path) {
  return list_variant_paths(get_plain_path(path) + ".dfamin-siblings");
}

VariantRecord read_variant_record(const std::string& path) {
  const std::vector<std::string> record_paths = list_record_paths(path);
  const auto record_path = std::ranges::find_if(record_paths, has_directory_entry);
  if (record_path == record_paths.end()) return {};
  VariantRecord record;
  for (LineReader reader{InputFile(*record_path)}; reader.read_line();) {
    const LineReader::Fields fields = reader.split_at_whitespace();
    const auto parse_hash = [&](std::string_view text) {
      const std::optional hash = parse_number<std::uint64_t>(text);
      if (!hash) reader.reject_line(fmt::format("hash is {}, expected an integer", quote_text(text)));
      return *hash;
    };
    if (fields.size() != 4 || (fields[0] != "symbols" && fields[0] != "labels") ||
        !fields[1].starts_with('*'))
      reader.reject_line("expected symbols or labels, *EXTENSION and two hashes");
    record.push_back({fields[0] == "symbols" ? SidecarKind::kSymbolTable : SidecarKind::kLabelFile,
                      get_plain_path(path).append(fields[1].substr(1)), parse_hash(fields[2]),
                      parse_hash(fields[3])});
  }
  return record;
}

std::string format_variant_record(const VariantRecord& record) {
  std::string text;
  for (const auto& [kind, path, content_hash, sidecar_hash] : record) {
    text += fmt::format("{} *{} {} {}\n", kind == SidecarKind::kSymbolTable ? "symbols" : "labels",
                        path.substr(get_plain_path(path).size()), content_hash, sidecar_hash);
  }
  return text;
}

std::uint64_t hash_sidecar(const std::string& path, SidecarKind kind) try {
  if (kind == SidecarKind::kLabelFile) return hash_content(path);
  std::string names;
  for (const std::string& name : read_symbol_table(path, AttDialect::kPortable).symbol_names)
    names += decode_symbol_name(name, AttDialect::kOpenFst) + '\n';
  return names.empty() ? kAbsentHash : XXH3_64bits(names.data(), names.size());
} catch (const InvalidInputError&) {
  return kUnknownHash;
}

}  // namespace dfamin
