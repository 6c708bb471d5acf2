// Which symbol table and label file belong to an automaton file (docs/reference/interchange.md). Errors are
// InvalidInputError.
//
// The variant record decides by content. Without one, a file has its own sidecars and the *detached* ones,
// which are those of absent variants, and they must agree. A file that has neither takes those of an equal
// variant.
#pragma once

#include <map>

#include "interchange/variant_record.h"

namespace dfamin {

/// Returns the paths that an own sidecar of `path` can have. A writer uses the first.
std::vector<std::string> list_sidecar_paths(const std::string& path, SidecarKind kind);

/// Returns those of list_sidecar_paths that exist.
std::vector<std::string> list_own_sidecars(const std::string& path, SidecarKind kind);

/// Returns the paths that a sidecar of `path` or of a variant can have, beginning with those of `path`.
std::vector<std::string> list_candidate_paths(const std::string& path, SidecarKind kind);

/// Whether `detached_sidecar` may be the table of a user or of a job instead, as rules.syms beside rules.zst.
bool may_be_unrelated(const std::string& detached_sidecar, const std::string& path);

/// Searches among one set of variants, and hashes each at most once.
class SidecarSearch {
 public:
  explicit SidecarSearch(VariantRecord record) : record_(std::move(record)) {}

  /// Returns the sidecars of `path`, which the caller must compare. Does not follow a link.
  std::vector<std::string> find_sidecars(const std::string& path, SidecarKind kind);

  /// Returns kUnknownHash for an absent or unreadable file.
  std::uint64_t hash_variant(const std::string& path);

 private:
  std::vector<std::string> find_by_name(const std::string& path, SidecarKind kind);
  std::vector<std::string> find_by_original(const std::string& path, SidecarKind kind);
  std::vector<std::string> find_by_content(const std::string& path, SidecarKind kind);
  VariantRecord find_entries(const std::string& path, SidecarKind kind);

  VariantRecord record_;
  std::map<std::string, std::uint64_t> content_hashes_;
};

/// Returns the sidecars of `path` and of the targets of its link, which the caller must compare.
std::vector<std::string> find_sidecars(const std::string& path, SidecarKind kind);

}  // namespace dfamin
