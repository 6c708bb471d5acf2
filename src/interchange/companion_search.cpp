#include "interchange/companion_search.h"

#include <fmt/core.h>

#include <functional>
#include <set>

#include "automaton/part.h"
#include "base/errors.h"
#include "base/file.h"
#include "base/symbolic_links.h"
#include "interchange/content_hash.h"
#include "interchange/csv.h"
#include "interchange/job_symbol_table.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

using Paths = std::vector<std::string>;

Paths filter_existing_paths(Paths paths) {
  std::erase_if(paths, std::not_fn(has_directory_entry));
  return paths;
}

}  // namespace

Paths list_companion_paths(const std::string& path, CompanionKind kind) {
  if (kind == CompanionKind::kLabelFile) return {get_label_path(path)};
  const std::string table_path = get_symbol_table_path(path);
  const std::string plain_path = get_plain_path(path);
  if (plain_path == path) return {table_path};
  // `gzip a.dfa*` gives a.dfa.gz and a.dfa.syms.gz.
  return {table_path, table_path + ".zst", table_path + ".gz",
          get_symbol_table_path(plain_path) + path.substr(plain_path.size())};
}

Paths list_own_companions(const std::string& path, CompanionKind kind) {
  return filter_existing_paths(list_companion_paths(path, kind));
}

Paths list_candidate_paths(const std::string& path, CompanionKind kind) {
  Paths paths;
  for (const std::string& sibling : list_sibling_paths(path))
    std::ranges::move(list_companion_paths(sibling, kind), std::back_inserter(paths));
  return paths;
}

bool may_be_unrelated(const std::string& orphan, const std::string& path) {
  return (!find_part_format(path) && !find_text_format(path)) || is_job_symbol_table(orphan);
}

Paths CompanionSearch::find_companions(const std::string& path, CompanionKind kind) {
  const bool has_entries = std::ranges::count(record_, kind, &SiblingEntry::kind) > 0;
  return has_entries ? find_by_content(path, kind) : find_by_name(path, kind);
}

std::uint64_t CompanionSearch::hash_sibling(const std::string& path) try {
  const auto [entry, is_new] = content_hashes_.try_emplace(path, kUnknownHash);
  if (is_new && std::filesystem::is_regular_file(path)) entry->second = hash_content(path);
  return entry->second;
} catch (const InvalidInputError&) {
  return kUnknownHash;
}

Paths CompanionSearch::find_by_name(const std::string& path, CompanionKind kind) {
  Paths companions = list_own_companions(path, kind);
  const bool has_own_companion = !companions.empty();
  Paths other_owners;
  for (const std::string& sibling : list_sibling_paths(path)) {
    if (sibling == path) continue;
    const Paths sibling_companions = list_own_companions(sibling, kind);
    if (has_directory_entry(sibling)) {
      if (sibling_companions.empty()) other_owners.push_back(sibling);
      continue;
    }
    for (const std::string& orphan : sibling_companions) {
      if (!has_own_companion || !may_be_unrelated(orphan, path)) companions.push_back(orphan);
    }
  }
  if (companions.empty()) return find_by_original(path, kind);
  for (const std::string& sibling : other_owners) {
    if (has_own_companion || hash_sibling(sibling) == hash_sibling(path)) continue;
    throw InvalidInputError(fmt::format("{} may belong to {} or to {}; rename it to {} or {}", companions[0],
                                        path, sibling, list_companion_paths(path, kind)[0],
                                        list_companion_paths(sibling, kind)[0]));
  }
  return companions;
}

/// Returns the companions of the siblings that `path` is a copy of.
Paths CompanionSearch::find_by_original(const std::string& path, CompanionKind kind) {
  Paths companions;
  for (const std::string& sibling : list_sibling_paths(path)) {
    for (const std::string& companion : list_own_companions(sibling, kind)) {
      if (hash_sibling(sibling) == hash_sibling(path)) companions.push_back(companion);
    }
  }
  return companions;
}

/// Returns the entries of the files that the content of `path` may come from.
SiblingRecord CompanionSearch::find_entries(const std::string& path, CompanionKind kind) {
  // The second attempt reports why the file is unreadable.
  const std::uint64_t hash = hash_sibling(path) == kUnknownHash ? hash_content(path) : hash_sibling(path);
  SiblingRecord entries = record_;
  std::erase_if(entries, [&](const auto& entry) { return entry.kind != kind || entry.content_hash != hash; });
  if (std::ranges::count(entries, path, &SiblingEntry::path) > 0) {
    std::erase_if(entries, [&](const auto& entry) {
      // gzip and zstd pass on the modification time, which is the only trace of a copy onto equal content.
      return entry.path != path && hash_sibling(entry.path) == hash &&
             std::filesystem::last_write_time(entry.path) != std::filesystem::last_write_time(path);
    });
  }
  return entries;
}

Paths CompanionSearch::find_by_content(const std::string& path, CompanionKind kind) {
  const SiblingRecord entries = find_entries(path, kind);
  const Paths candidates = filter_existing_paths(list_candidate_paths(path, kind));
  Paths own_companions = list_own_companions(path, kind);
  if (entries.empty() && candidates == own_companions) return own_companions;

  const bool is_moved = std::ranges::any_of(entries, [&](const auto& entry) { return entry.path != path; });
  std::map<std::uint64_t, Paths> companions{{kAbsentHash, {}}};
  bool has_edited_companion = false;  // The edit may be older or newer than a move.
  for (const std::string& candidate : candidates) {
    const std::uint64_t hash = hash_companion(candidate, kind);
    const bool is_edited =
        hash == kUnknownHash || std::ranges::count(record_, hash, &SiblingEntry::companion_hash) == 0;
    has_edited_companion |= is_edited && std::ranges::count(own_companions, candidate) > 0;
    if (has_edited_companion && !is_moved) return {candidate};
    companions.try_emplace(hash, Paths{candidate});
  }
  std::set<std::uint64_t> hashes;
  for (const SiblingEntry& entry : entries) {
    if (entry.companion_hash == kUnknownHash || companions.contains(entry.companion_hash))
      hashes.insert(entry.companion_hash);
  }
  if (!has_edited_companion && hashes.size() == 1 && !hashes.contains(kUnknownHash))
    return companions[*hashes.begin()];
  throw InvalidInputError(fmt::format(
      "{}: its {} are ambiguous, because files that differ only in compression have replaced each other or "
      "were edited; keep the right ones in {}, and remove the outdated ones and {}",
      path, kind == CompanionKind::kSymbolTable ? "symbol names" : "labels",
      list_companion_paths(path, kind)[0], list_record_paths(path)[0]));
}

Paths find_companions(const std::string& path, CompanionKind kind) {
  if (path == kStandardStreamPath) return {};
  Paths companions;
  for (const std::filesystem::path& name : follow_links(path)) {
    std::ranges::move(CompanionSearch(read_sibling_record(name)).find_companions(name, kind),
                      std::back_inserter(companions));
  }
  return companions;
}

}  // namespace dfamin
