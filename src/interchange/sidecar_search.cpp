#include "interchange/sidecar_search.h"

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

Paths list_sidecar_paths(const std::string& path, SidecarKind kind) {
  if (kind == SidecarKind::kLabelFile) return {get_label_path(path)};
  const std::string table_path = get_symbol_table_path(path);
  const std::string plain_path = get_plain_path(path);
  if (plain_path == path) return {table_path};
  // `gzip a.dfa*` gives a.dfa.gz and a.dfa.syms.gz.
  return {table_path, table_path + ".zst", table_path + ".gz",
          get_symbol_table_path(plain_path) + path.substr(plain_path.size())};
}

Paths list_own_sidecars(const std::string& path, SidecarKind kind) {
  return filter_existing_paths(list_sidecar_paths(path, kind));
}

Paths list_candidate_paths(const std::string& path, SidecarKind kind) {
  Paths paths;
  for (const std::string& variant : list_variant_paths(path))
    std::ranges::move(list_sidecar_paths(variant, kind), std::back_inserter(paths));
  return paths;
}

bool may_be_unrelated(const std::string& detached_sidecar, const std::string& path) {
  return (!find_part_format(path) && !find_text_format(path)) || is_job_symbol_table(detached_sidecar);
}

Paths SidecarSearch::find_sidecars(const std::string& path, SidecarKind kind) {
  const bool has_entries = std::ranges::count(record_, kind, &VariantEntry::kind) > 0;
  return has_entries ? find_by_content(path, kind) : find_by_name(path, kind);
}

std::uint64_t SidecarSearch::hash_variant(const std::string& path) try {
  const auto [entry, is_new] = content_hashes_.try_emplace(path, kUnknownHash);
  if (is_new && std::filesystem::is_regular_file(path)) entry->second = hash_content(path);
  return entry->second;
} catch (const InvalidInputError&) {
  return kUnknownHash;
}

Paths SidecarSearch::find_by_name(const std::string& path, SidecarKind kind) {
  Paths sidecars = list_own_sidecars(path, kind);
  const bool has_own_sidecar = !sidecars.empty();
  Paths other_owners;
  for (const std::string& variant : list_variant_paths(path)) {
    if (variant == path) continue;
    const Paths variant_sidecars = list_own_sidecars(variant, kind);
    if (has_directory_entry(variant)) {
      if (variant_sidecars.empty()) other_owners.push_back(variant);
      continue;
    }
    for (const std::string& detached_sidecar : variant_sidecars) {
      if (!has_own_sidecar || !may_be_unrelated(detached_sidecar, path)) sidecars.push_back(detached_sidecar);
    }
  }
  if (sidecars.empty()) return find_by_original(path, kind);
  for (const std::string& variant : other_owners) {
    if (has_own_sidecar || hash_variant(variant) == hash_variant(path)) continue;
    throw InvalidInputError(fmt::format("{} may belong to {} or to {}; rename it to {} or {}", sidecars[0],
                                        path, variant, list_sidecar_paths(path, kind)[0],
                                        list_sidecar_paths(variant, kind)[0]));
  }
  return sidecars;
}

/// Returns the sidecars of the variants that `path` is a copy of.
Paths SidecarSearch::find_by_original(const std::string& path, SidecarKind kind) {
  Paths sidecars;
  for (const std::string& variant : list_variant_paths(path)) {
    for (const std::string& sidecar : list_own_sidecars(variant, kind)) {
      if (hash_variant(variant) == hash_variant(path)) sidecars.push_back(sidecar);
    }
  }
  return sidecars;
}

/// Returns the entries of the files that the content of `path` may come from.
VariantRecord SidecarSearch::find_entries(const std::string& path, SidecarKind kind) {
  // The second attempt reports why the file is unreadable.
  const std::uint64_t hash = hash_variant(path) == kUnknownHash ? hash_content(path) : hash_variant(path);
  VariantRecord entries = record_;
  std::erase_if(entries, [&](const auto& entry) { return entry.kind != kind || entry.content_hash != hash; });
  if (std::ranges::count(entries, path, &VariantEntry::path) > 0) {
    std::erase_if(entries, [&](const auto& entry) {
      // gzip and zstd pass on the modification time, which is the only trace of a copy onto equal content.
      return entry.path != path && hash_variant(entry.path) == hash &&
             std::filesystem::last_write_time(entry.path) != std::filesystem::last_write_time(path);
    });
  }
  return entries;
}

Paths SidecarSearch::find_by_content(const std::string& path, SidecarKind kind) {
  const VariantRecord entries = find_entries(path, kind);
  const Paths candidates = filter_existing_paths(list_candidate_paths(path, kind));
  Paths own_sidecars = list_own_sidecars(path, kind);
  if (entries.empty() && candidates == own_sidecars) return own_sidecars;

  const bool is_moved = std::ranges::any_of(entries, [&](const auto& entry) { return entry.path != path; });
  std::map<std::uint64_t, Paths> sidecars{{kAbsentHash, {}}};
  bool has_edited_sidecar = false;  // The edit may be older or newer than a move.
  for (const std::string& candidate : candidates) {
    const std::uint64_t hash = hash_sidecar(candidate, kind);
    const bool is_edited =
        hash == kUnknownHash || std::ranges::count(record_, hash, &VariantEntry::sidecar_hash) == 0;
    has_edited_sidecar |= is_edited && std::ranges::count(own_sidecars, candidate) > 0;
    if (has_edited_sidecar && !is_moved) return {candidate};
    sidecars.try_emplace(hash, Paths{candidate});
  }
  std::set<std::uint64_t> hashes;
  for (const VariantEntry& entry : entries) {
    if (entry.sidecar_hash == kUnknownHash || sidecars.contains(entry.sidecar_hash))
      hashes.insert(entry.sidecar_hash);
  }
  if (!has_edited_sidecar && hashes.size() == 1 && !hashes.contains(kUnknownHash))
    return sidecars[*hashes.begin()];
  throw InvalidInputError(fmt::format(
      "{}: its {} are ambiguous, because files that differ only in compression have replaced each other or "
      "were edited; keep the right ones in {}, and remove the outdated ones and {}",
      path, kind == SidecarKind::kSymbolTable ? "symbol names" : "labels", list_sidecar_paths(path, kind)[0],
      list_record_paths(path)[0]));
}

Paths find_sidecars(const std::string& path, SidecarKind kind) {
  if (path == kStandardStreamPath) return {};
  Paths sidecars;
  for (const std::filesystem::path& name : follow_links(path)) {
    std::ranges::move(SidecarSearch(read_variant_record(name)).find_sidecars(name, kind),
                      std::back_inserter(sidecars));
  }
  return sidecars;
}

}  // namespace dfamin
