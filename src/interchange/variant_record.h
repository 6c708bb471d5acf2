// The record of which sidecars belong to the content of each variant (docs/reference/interchange.md).
//
// The *compression variants* of a file have its name, apart from the extension of gzip or zstd. Compression
// moves content from one to another, and leaves the symbol table and the label file behind.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace dfamin {

enum class SidecarKind { kSymbolTable, kLabelFile };

inline constexpr std::uint64_t kAbsentHash = 0;
inline constexpr std::uint64_t kUnknownHash = 1;

struct VariantEntry {
  SidecarKind kind = SidecarKind::kSymbolTable;
  std::string path;
  std::uint64_t content_hash = kAbsentHash;  ///< kAbsentHash for a sidecar that no file uses.
  std::uint64_t sidecar_hash = kAbsentHash;
};

using VariantRecord = std::vector<VariantEntry>;

/// Returns `path` without the extension of a compressor.
std::string get_plain_path(const std::string& path);

/// Returns `path`, and then its variants.
std::vector<std::string> list_variant_paths(const std::string& path);

/// Returns the path of the record of `path`, and then those that it has after compression.
std::vector<std::string> list_record_paths(const std::string& path);

/// Returns no entries if `path` has no record. Throws InvalidInputError.
VariantRecord read_variant_record(const std::string& path);

/// Each line is `symbols` or `labels`, `*` with the extension of the compressor, and the two hashes.
std::string format_variant_record(const VariantRecord& record);

/// Returns kAbsentHash for a table without names, and kUnknownHash for an invalid file.
std::uint64_t hash_sidecar(const std::string& path, SidecarKind kind);

}  // namespace dfamin
