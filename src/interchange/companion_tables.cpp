#include "interchange/companion_tables.h"

#include <fmt/core.h>

#include <set>

#include "base/serialization.h"
#include "base/symbolic_links.h"
#include "interchange/companion_search.h"
#include "interchange/content_hash.h"
#include "interchange/job_symbol_table.h"
#include "interchange/line_reader.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

using Paths = std::vector<std::string>;
using enum CompanionKind;

/// The new file for each path. Null removes the path.
using Replacements = std::map<std::string, std::unique_ptr<AtomicFile>>;

std::unique_ptr<AtomicFile> make_companion_file(const std::string& path, std::string_view content) {
  auto file = std::make_unique<AtomicFile>(path, kDefaultFileMode, LinkPolicy::kReplace);
  file->append_bytes(view_as_bytes(content));
  return file;
}

/// An invalid record blocks no output, but leaves the companions of its siblings ambiguous.
SiblingRecord read_old_record(const std::string& path) try {
  return read_sibling_record(path);
} catch (const InvalidInputError&) {
  SiblingRecord record;
  for (const CompanionKind kind : {kSymbolTable, kLabelFile}) {
    for (const std::string& companion : list_candidate_paths(path, kind)) {
      if (has_directory_entry(companion))
        record.push_back({kind, path, kAbsentHash, hash_companion(companion, kind)});
    }
  }
  return record;
}

/// Plans the changes beside one name of an output: its file, or a link to it.
class CompanionUpdate {
 public:
  CompanionUpdate(const std::string& path, const TextOptions& options, Replacements& replacements)
      : path_(path),
        options_(options),
        replacements_(replacements),
        search_(read_old_record(path)),
        siblings_(list_sibling_paths(path)) {
    std::erase_if(siblings_, [&](const std::string& sibling) {
      return sibling == path || !std::filesystem::is_regular_file(sibling);
    });
  }

  /// Removes the own tables, except for an input that already has `names`, and the unused orphans.
  void release_tables(const SymbolNames& names) {
    const Paths own_paths = list_companion_paths(path_, kSymbolTable);
    const bool is_att = find_text_format(path_) == TextFormat::kAtt;
    for (const std::string& table : own_paths) {
      if (is_replaceable(table)) {
        replacements_.try_emplace(table);
      } else if (!has_symbol_names(table, names, options_.dialect) &&
                 !(is_att && covers_symbol_names(table, names, options_.dialect))) {
        reject_replacement(table);
      }
    }
    const std::map<std::string, Paths> tables = add_sibling_entries(kSymbolTable);
    std::set<std::string> used_tables;
    for (const auto& [sibling, paths] : tables) used_tables.insert(paths.begin(), paths.end());
    if (std::ranges::any_of(own_paths, [&](const std::string& table) { return used_tables.contains(table); }))
      copy_tables(tables);
    if (std::ranges::count(record_, kUnknownHash, &SiblingEntry::companion_hash) > 0) return;
    for (const std::string& sibling : list_sibling_paths(path_)) {
      if (has_directory_entry(sibling)) continue;
      for (const std::string& orphan : list_own_companions(sibling, kSymbolTable)) {
        if (!used_tables.contains(orphan) && is_replaceable(orphan) && !may_be_unrelated(orphan, path_))
          replacements_.try_emplace(orphan);
      }
    }
  }

  /// Writes the record if the companions of the siblings differ, and otherwise removes it.
  void replace_record(AtomicFile& main_file, AtomicFile* label_file) {
    const auto table = replacements_.find(get_symbol_table_path(path_));
    complete_entries(kSymbolTable, main_file, table == replacements_.end() ? nullptr : table->second.get());
    if (label_file != nullptr) {
      add_sibling_entries(kLabelFile);
      const bool is_adjacent = label_file->get_path() == list_companion_paths(path_, kLabelFile)[0];
      complete_entries(kLabelFile, main_file, is_adjacent ? label_file : nullptr);
    }
    const Paths record_paths = list_record_paths(path_);
    for (const std::string& record_path : record_paths) replacements_.try_emplace(record_path);
    if (!record_.empty())
      replacements_[record_paths[0]] = make_companion_file(record_paths[0], format_sibling_record(record_));
  }

 private:
  bool is_replaceable(const std::string& table) const {
    return !options_.is_protected(table) && !is_job_symbol_table(table);
  }

  [[noreturn]] void reject_replacement(const std::string& table) const {
    throw InvalidInputError(fmt::format("{}: an output would replace this {}", table,
                                        options_.is_protected(table) ? "input" : "table of a job"));
  }

  /// Adds entries without `content_hash`. Returns the companions of each sibling that has some.
  std::map<std::string, Paths> add_sibling_entries(CompanionKind kind) {
    std::map<std::string, Paths> companions;
    for (const std::string& sibling : siblings_) {
      std::set<std::uint64_t> hashes;
      try {
        const Paths paths = search_.find_companions(sibling, kind);
        for (const std::string& path : paths) hashes.insert(hash_companion(path, kind));
        if (paths.empty()) hashes = {kAbsentHash};
        if (!paths.empty() && !hashes.contains(kUnknownHash)) companions[sibling] = paths;
      } catch (const InvalidInputError&) {
        hashes = {kUnknownHash};
      }
      record_.push_back({kind, sibling, kAbsentHash, hashes.size() == 1 ? *hashes.begin() : kUnknownHash});
    }
    return companions;
  }

  /// Gives each sibling its table under its own name.
  void copy_tables(const std::map<std::string, Paths>& tables) const {
    std::map<std::string, std::string> copies;  // One sibling may use the table at the path of another.
    for (const auto& [sibling, sources] : tables) {
      const Paths own_paths = list_companion_paths(sibling, kSymbolTable);
      if (std::ranges::count(own_paths, sources[0]) > 0) continue;
      if (!is_replaceable(own_paths[0])) reject_replacement(own_paths[0]);
      for (LineReader reader{InputFile(sources[0])}; reader.read_line();)
        copies[own_paths[0]] += fmt::format("{}\n", reader.get_line());
    }
    for (const auto& [path, content] : copies) make_companion_file(path, content)->commit_file();
  }

  /// Adds the entries of the output and of unused companions, or drops those of `kind` if all agree.
  void complete_entries(CompanionKind kind, AtomicFile& main_file, AtomicFile* companion_file) {
    std::set<std::uint64_t> hashes;
    for (const SiblingEntry& entry : record_) {
      if (entry.kind == kind) hashes.insert(entry.companion_hash);
    }
    for (const std::string& sibling : list_sibling_paths(path_)) {
      for (const std::string& companion : sibling == path_ ? Paths{} : list_own_companions(sibling, kind)) {
        if (replacements_.contains(companion)) continue;
        const std::uint64_t hash = hash_companion(companion, kind);
        if (hashes.insert(hash).second) record_.push_back({kind, path_, kAbsentHash, hash});
      }
    }
    if (hashes.empty()) return;
    std::uint64_t old_hash = kAbsentHash;
    std::uint64_t new_hash = kAbsentHash;
    for (const std::string& companion : list_own_companions(path_, kind)) {
      old_hash = hash_companion(companion, kind);
      if (kind == kSymbolTable && !replacements_.contains(companion)) new_hash = old_hash;
    }
    if (companion_file != nullptr) new_hash = hash_companion(companion_file->stage_file(), kind);
    if (hashes == std::set{new_hash}) {
      std::erase_if(record_, [&](const SiblingEntry& entry) { return entry.kind == kind; });
      return;
    }
    const std::uint64_t content_hash = hash_content(main_file.stage_file());
    Paths owners{path_};
    for (SiblingEntry& entry : record_) {
      if (entry.kind != kind || entry.path == path_) continue;
      entry.content_hash = search_.hash_sibling(entry.path);
      // If only the companion changes, nothing would show that a copy of the old output is made anew.
      if (entry.content_hash == content_hash && entry.companion_hash == old_hash && old_hash != new_hash &&
          search_.hash_sibling(path_) == content_hash)
        owners.push_back(entry.path);
    }
    for (const std::string& owner : owners) record_.push_back({kind, owner, content_hash, new_hash});
  }

  const std::string path_;
  const TextOptions& options_;
  Replacements& replacements_;
  CompanionSearch search_;
  Paths siblings_;  ///< Those that exist.
  SiblingRecord record_;
};

/// Returns the paths at which a writer of `names`, or of a sibling, may put a placeholder.
Paths list_group_paths(const std::vector<std::filesystem::path>& names) {
  Paths companions;
  for (const std::filesystem::path& path : names) {
    for (const Paths& paths : {list_companion_paths(path, kLabelFile), list_record_paths(path),
                               list_candidate_paths(path, kSymbolTable)})
      companions.insert(companions.end(), paths.begin(), paths.end());
  }
  return companions;
}

}  // namespace

void prepare_symbol_tables(FileGroup& group, std::span<const std::filesystem::path> output_paths,
                           const SymbolNames& names, const TextOptions& options) {
  AtomicFile* label_file = group.companions.empty() ? nullptr : group.companions.back().file.get();
  Replacements replacements;
  for (const std::filesystem::path& path : output_paths) {
    CompanionUpdate update(path, options, replacements);
    update.release_tables(names);
    const std::string table = get_symbol_table_path(path);
    if (path == output_paths.back() && !names.empty() && replacements.contains(table))
      replacements[table] = make_companion_file(table, format_symbol_table(names, options.dialect));
    update.replace_record(*group.main_file, label_file);
  }
  for (auto& [path, file] : replacements) group.companions.push_back({path, std::move(file)});
}

void repair_companions(const std::string& output_path) {
  const std::vector<std::filesystem::path> output_paths = follow_output_links(output_path);
  if (output_paths.back() == kStandardStreamPath) return;
  repair_file_group(output_paths.back(), get_plain_path(output_paths.back()), list_group_paths(output_paths));
}

bool has_placeholder(const std::string& path) {
  return std::ranges::any_of(list_group_paths(follow_links(path)), is_placeholder);
}

}  // namespace dfamin
