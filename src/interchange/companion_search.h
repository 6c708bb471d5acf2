// Which symbol table and label file belong to an automaton file (docs/reference/interchange.md). Errors are
// InvalidInputError.
//
// The sibling record decides by content. Without one, a file has its own companions and the *orphans*, which
// are those of absent siblings, and they must agree. A file that has neither takes those of an equal sibling.
#pragma once

#include <map>

#include "interchange/sibling_record.h"

namespace dfamin {

/// Returns the paths that an own companion of `path` can have. A writer uses the first.
std::vector<std::string> list_companion_paths(const std::string& path, CompanionKind kind);

/// Returns those of list_companion_paths that exist.
std::vector<std::string> list_own_companions(const std::string& path, CompanionKind kind);

/// Returns the paths that a companion of `path` or of a sibling can have, beginning with those of `path`.
std::vector<std::string> list_candidate_paths(const std::string& path, CompanionKind kind);

/// Whether `orphan` may be the table of a user or of a job instead, as rules.syms beside rules.zst.
bool may_be_unrelated(const std::string& orphan, const std::string& path);

/// Searches among one set of siblings, and hashes each at most once.
class CompanionSearch {
 public:
  explicit CompanionSearch(SiblingRecord record) : record_(std::move(record)) {}

  /// Returns the companions of `path`, which the caller must compare. Does not follow a link.
  std::vector<std::string> find_companions(const std::string& path, CompanionKind kind);

  /// Returns kUnknownHash for an absent or unreadable file.
  std::uint64_t hash_sibling(const std::string& path);

 private:
  std::vector<std::string> find_by_name(const std::string& path, CompanionKind kind);
  std::vector<std::string> find_by_original(const std::string& path, CompanionKind kind);
  std::vector<std::string> find_by_content(const std::string& path, CompanionKind kind);
  SiblingRecord find_entries(const std::string& path, CompanionKind kind);

  SiblingRecord record_;
  std::map<std::string, std::uint64_t> content_hashes_;
};

/// Returns the companions of `path` and of the targets of its link, which the caller must compare.
std::vector<std::string> find_companions(const std::string& path, CompanionKind kind);

}  // namespace dfamin
