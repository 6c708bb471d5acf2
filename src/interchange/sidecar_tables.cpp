#include "interchange/sidecar_tables.h"

#include <fmt/core.h>

#include <set>

#include "base/serialization.h"
#include "base/symbolic_links.h"
#include "interchange/content_hash.h"
#include "interchange/job_symbol_table.h"
#include "interchange/line_reader.h"
#include "interchange/sidecar_search.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

using Paths = std::vector<std::string>;
using enum SidecarKind;

/// The new file for each path. Null removes the path.
using Replacements = std::map<std::string, std::unique_ptr<AtomicFile>>;

std::unique_ptr<AtomicFile> make_sidecar_file(const std::string& path, std::string_view content) {
  auto file = std::make_unique<AtomicFile>(path, kDefaultFileMode, LinkPolicy::kReplace);
  file->append_bytes(view_as_bytes(content));
  return file;
}

/// An invalid record blocks no output, but leaves the sidecars of its variants ambiguous.
VariantRecord read_old_record(const std::string& path) try {
  return read_variant_record(path);
} catch (const InvalidInputError&) {
  VariantRecord record;
  for (const SidecarKind kind : {kSymbolTable, kLabelFile}) {
    for (const std::string& sidecar : list_candidate_paths(path, kind)) {
      if (has_directory_entry(sidecar))
        record.push_back({kind, path, kAbsentHash, hash_sidecar(sidecar, kind)});
    }
  }
  return record;
}

/// Plans the changes beside one name of an output: its file, or a link to it.
class SidecarUpdate {
 public:
  SidecarUpdate(const std::string& path, const TextOptions& options, Replacements& replacements)
      : path_(path),
        options_(options),
        replacements_(replacements),
        search_(read_old_record(path)),
        variants_(list_variant_paths(path)) {
    std::erase_if(variants_, [&](const std::string& variant) {
      return variant == path || !std::filesystem::is_regular_file(variant);
    });
  }

  /// Removes the own tables, except for an input that already has `names`, and the unused detached ones.
  void release_tables(const SymbolNames& names) {
    const Paths own_paths = list_sidecar_paths(path_, kSymbolTable);
    const bool is_att = find_text_format(path_) == TextFormat::kAtt;
    for (const std::string& table : own_paths) {
      if (is_replaceable(table)) {
        replacements_.try_emplace(table);
      } else if (!has_symbol_names(table, names, options_.dialect) &&
                 !(is_att && covers_symbol_names(table, names, options_.dialect))) {
        reject_replacement(table);
      }
    }
    const std::map<std::string, Paths> tables = add_variant_entries(kSymbolTable);
    std::set<std::string> used_tables;
    for (const auto& [variant, paths] : tables) used_tables.insert(paths.begin(), paths.end());
    if (std::ranges::any_of(own_paths, [&](const std::string& table) { return used_tables.contains(table); }))
      copy_tables(tables);
    if (std::ranges::count(record_, kUnknownHash, &VariantEntry::sidecar_hash) > 0) return;
    for (const std::string& variant : list_variant_paths(path_)) {
      if (has_directory_entry(variant)) continue;
      for (const std::string& detached_sidecar : list_own_sidecars(variant, kSymbolTable)) {
        if (!used_tables.contains(detached_sidecar) && is_replaceable(detached_sidecar) &&
            !may_be_unrelated(detached_sidecar, path_))
          replacements_.try_emplace(detached_sidecar);
      }
    }
  }

  /// Writes the record if the sidecars of the variants differ, and otherwise removes it.
  void replace_record(AtomicFile& main_file, AtomicFile* label_file) {
    const auto table = replacements_.find(get_symbol_table_path(path_));
    complete_entries(kSymbolTable, main_file, table == replacements_.end() ? nullptr : table->second.get());
    if (label_file != nullptr) {
      add_variant_entries(kLabelFile);
      const bool is_adjacent = label_file->get_path() == list_sidecar_paths(path_, kLabelFile)[0];
      complete_entries(kLabelFile, main_file, is_adjacent ? label_file : nullptr);
    }
    const Paths record_paths = list_record_paths(path_);
    for (const std::string& record_path : record_paths) replacements_.try_emplace(record_path);
    if (!record_.empty())
      replacements_[record_paths[0]] = make_sidecar_file(record_paths[0], format_variant_record(record_));
  }

 private:
  bool is_replaceable(const std::string& table) const {
    return !options_.is_protected(table) && !is_job_symbol_table(table);
  }

  [[noreturn]] void reject_replacement(const std::string& table) const {
    throw InvalidInputError(fmt::format("{}: an output would replace this {}", table,
                                        options_.is_protected(table) ? "input" : "table of a job"));
  }

  /// Adds entries without `content_hash`. Returns the sidecars of each variant that has some.
  std::map<std::string, Paths> add_variant_entries(SidecarKind kind) {
    std::map<std::string, Paths> sidecars;
    for (const std::string& variant : variants_) {
      std::set<std::uint64_t> hashes;
      try {
        const Paths paths = search_.find_sidecars(variant, kind);
        for (const std::string& path : paths) hashes.insert(hash_sidecar(path, kind));
        if (paths.empty()) hashes = {kAbsentHash};
        if (!paths.empty() && !hashes.contains(kUnknownHash)) sidecars[variant] = paths;
      } catch (const InvalidInputError&) {
        hashes = {kUnknownHash};
      }
      record_.push_back({kind, variant, kAbsentHash, hashes.size() == 1 ? *hashes.begin() : kUnknownHash});
    }
    return sidecars;
  }

  /// Gives each variant its table under its own name.
  void copy_tables(const std::map<std::string, Paths>& tables) const {
    std::map<std::string, std::string> copies;  // One variant may use the table at the path of another.
    for (const auto& [variant, sources] : tables) {
      const Paths own_paths = list_sidecar_paths(variant, kSymbolTable);
      if (std::ranges::count(own_paths, sources[0]) > 0) continue;
      if (!is_replaceable(own_paths[0])) reject_replacement(own_paths[0]);
      for (LineReader reader{InputFile(sources[0])}; reader.read_line();)
        copies[own_paths[0]] += fmt::format("{}\n", reader.get_line());
    }
    for (const auto& [path, content] : copies) make_sidecar_file(path, content)->commit_file();
  }

  /// Adds the entries of the output and of unused sidecars, or drops those of `kind` if all agree.
  void complete_entries(SidecarKind kind, AtomicFile& main_file, AtomicFile* sidecar_file) {
    std::set<std::uint64_t> hashes;
    for (const VariantEntry& entry : record_) {
      if (entry.kind == kind) hashes.insert(entry.sidecar_hash);
    }
    for (const std::string& variant : list_variant_paths(path_)) {
      for (const std::string& sidecar : variant == path_ ? Paths{} : list_own_sidecars(variant, kind)) {
        if (replacements_.contains(sidecar)) continue;
        const std::uint64_t hash = hash_sidecar(sidecar, kind);
        if (hashes.insert(hash).second) record_.push_back({kind, path_, kAbsentHash, hash});
      }
    }
    if (hashes.empty()) return;
    std::uint64_t old_hash = kAbsentHash;
    std::uint64_t new_hash = kAbsentHash;
    for (const std::string& sidecar : list_own_sidecars(path_, kind)) {
      old_hash = hash_sidecar(sidecar, kind);
      if (kind == kSymbolTable && !replacements_.contains(sidecar)) new_hash = old_hash;
    }
    if (sidecar_file != nullptr) new_hash = hash_sidecar(sidecar_file->stage_file(), kind);
    if (hashes == std::set{new_hash}) {
      std::erase_if(record_, [&](const VariantEntry& entry) { return entry.kind == kind; });
      return;
    }
    const std::uint64_t content_hash = hash_content(main_file.stage_file());
    Paths owners{path_};
    for (VariantEntry& entry : record_) {
      if (entry.kind != kind || entry.path == path_) continue;
      entry.content_hash = search_.hash_variant(entry.path);
      // If only the sidecar changes, nothing would show that a copy of the old output is made anew.
      if (entry.content_hash == content_hash && entry.sidecar_hash == old_hash && old_hash != new_hash &&
          search_.hash_variant(path_) == content_hash)
        owners.push_back(entry.path);
    }
    for (const std::string& owner : owners) record_.push_back({kind, owner, content_hash, new_hash});
  }

  const std::string path_;
  const TextOptions& options_;
  Replacements& replacements_;
  SidecarSearch search_;
  Paths variants_;  ///< Those that exist.
  VariantRecord record_;
};

/// Returns the paths at which a writer of `names`, or of a variant, may put a placeholder.
Paths list_group_paths(const std::vector<std::filesystem::path>& names) {
  Paths sidecars;
  for (const std::filesystem::path& path : names) {
    for (const Paths& paths : {list_sidecar_paths(path, kLabelFile), list_record_paths(path),
                               list_candidate_paths(path, kSymbolTable)})
      sidecars.insert(sidecars.end(), paths.begin(), paths.end());
  }
  return sidecars;
}

}  // namespace

void prepare_symbol_tables(FileGroup& group, std::span<const std::filesystem::path> output_paths,
                           const SymbolNames& names, const TextOptions& options) {
  AtomicFile* label_file = group.sidecars.empty() ? nullptr : group.sidecars.back().file.get();
  Replacements replacements;
  for (const std::filesystem::path& path : output_paths) {
    SidecarUpdate update(path, options, replacements);
    update.release_tables(names);
    const std::string table = get_symbol_table_path(path);
    if (path == output_paths.back() && !names.empty() && replacements.contains(table))
      replacements[table] = make_sidecar_file(table, format_symbol_table(names, options.dialect));
    update.replace_record(*group.main_file, label_file);
  }
  for (auto& [path, file] : replacements) group.sidecars.push_back({path, std::move(file)});
}

void repair_sidecars(const std::string& output_path) {
  const std::vector<std::filesystem::path> output_paths = follow_output_links(output_path);
  if (output_paths.back() == kStandardStreamPath) return;
  repair_file_group(output_paths.back(), get_plain_path(output_paths.back()), list_group_paths(output_paths));
}

bool has_placeholder(const std::string& path) {
  return std::ranges::any_of(list_group_paths(follow_links(path)), is_placeholder);
}

}  // namespace dfamin
