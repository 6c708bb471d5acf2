#include "interchange/companion_tables.h"

#include <fmt/core.h>

#include <set>

#include "automaton/file_extension.h"
#include "automaton/part.h"
#include "base/serialization.h"
#include "base/symbolic_links.h"
#include "interchange/content_hash.h"
#include "interchange/job_symbol_table.h"
#include "interchange/line_reader.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

using Paths = std::vector<std::string>;

/// The first entry of a table that was copied for a sibling. It keeps the copy from naming the symbols of a
/// file that is later compressed onto that sibling. Every reader of tables skips it as a label.
constexpr std::string_view kOwnerEntryPrefix = "<label:owner=";

std::string format_owner_entry(const std::string& automaton_path) {
  return fmt::format("{}{:016x}>\t{}\n", kOwnerEntryPrefix, hash_content(automaton_path),
                     std::numeric_limits<std::int32_t>::max());
}

std::string read_table_prefix(const std::string& table_path) {
  return PartStream(InputFile(table_path)).take_text(kPlaceholderPrefix.size() + kOwnerEntryPrefix.size());
}

/// Beside rules.zst, which has none, rules.syms may be the table of a user or of a job.
bool has_format_extension(const std::string& path) {
  return find_part_format(path) || find_text_format(path);
}

/// Returns the paths that the own table of `path` can have. `gzip a.dfa*` gives a.dfa.gz and a.dfa.syms.gz.
Paths list_table_paths(const std::string& path) {
  const std::string table_path = get_symbol_table_path(path);
  const std::size_t plain_size = path.size() - parse_file_extension(path).compression.size();
  if (plain_size == path.size()) return {table_path};
  return {table_path, table_path + ".zst", table_path + ".gz",
          get_symbol_table_path(path.substr(0, plain_size)) + path.substr(plain_size)};
}

/// Returns the existing tables of `owner`, except for copies that were made for other content than `path`
/// has.
Paths list_usable_tables(const std::string& owner, const std::string& path) {
  Paths tables = list_table_paths(owner);
  std::erase_if(tables, [&](const std::string& table) {
    if (!has_directory_entry(table)) return true;
    const std::string prefix = read_table_prefix(table);
    return prefix.starts_with(kOwnerEntryPrefix) && !prefix.starts_with(format_owner_entry(path));
  });
  return tables;
}

/// Whether the automaton of `orphan` may have been compressed or decompressed onto `path`: `orphan` is a copy
/// for this content or newer than `own_table`, and `path` has changed since.
bool may_supersede(const std::string& orphan, const std::string& own_table, const std::string& path) {
  const std::uint64_t time = InputFile(orphan).version.modification_nanoseconds;
  const bool is_copy = read_table_prefix(orphan).starts_with(kOwnerEntryPrefix);
  // Writing `path` gave this table to a sibling without names.
  if (is_copy && read_symbol_table(orphan, AttDialect::kPortable).symbol_names.empty()) return false;
  return has_format_extension(path) &&
         (is_copy || InputFile(own_table).version.modification_nanoseconds <= time) &&
         time <= InputFile(path).version.change_nanoseconds;
}

/// As find_symbol_tables, without following a link.
Paths find_adjacent_tables(const std::string& path) {
  Paths tables = list_usable_tables(path, path);
  Paths orphans;
  Paths siblings;
  for (const std::string& sibling : list_sibling_paths(path)) {
    if (!has_directory_entry(sibling)) {
      std::ranges::move(list_usable_tables(sibling, path), std::back_inserter(orphans));
    } else if (sibling != path) {
      siblings.push_back(sibling);
    }
  }
  if (orphans.empty()) return tables;
  std::erase_if(siblings,
                [](const std::string& sibling) { return !list_usable_tables(sibling, sibling).empty(); });
  if (!tables.empty()) {
    for (const std::string& orphan : orphans) {
      if (siblings.empty() && may_supersede(orphan, tables[0], path)) tables.push_back(orphan);
    }
    return tables;
  }
  for (const std::string& sibling : siblings) {
    if (!read_table_prefix(orphans[0]).starts_with(kOwnerEntryPrefix) && !has_equal_content(path, sibling)) {
      throw InvalidInputError(fmt::format("{} may belong to {} or to {}; rename it to {} or {}", orphans[0],
                                          path, sibling, get_symbol_table_path(path),
                                          get_symbol_table_path(sibling)));
    }
  }
  return orphans;
}

/// Returns the siblings of `path` that take their names from `table`.
Paths list_table_users(const std::string& table, const std::string& path) {
  Paths siblings = list_sibling_paths(path);
  std::erase_if(siblings, [&](const std::string& sibling) {
    return sibling == path || !std::filesystem::is_regular_file(sibling) ||
           std::ranges::count(find_adjacent_tables(sibling), table) == 0;
  });
  return siblings;
}

void copy_table_for_sibling(const std::string& table, const std::string& sibling) {
  if (read_table_prefix(table).starts_with(kPlaceholderPrefix)) return;
  std::string content = format_owner_entry(sibling);
  for (LineReader reader{InputFile(table)}; reader.read_line();)
    content += fmt::format("{}\n", reader.get_line());
  write_file_atomically(get_symbol_table_path(sibling), content);
}

bool is_replaceable(const std::string& table, const TextOptions& options) {
  return !options.is_protected(table) && !is_job_symbol_table(table);
}

/// Adds the own tables of the output `path` to `removals`, except for an input that already has `names`.
void release_own_tables(const std::string& path, const SymbolNames& names, const TextOptions& options,
                        std::set<std::string>& removals) {
  for (const std::string& table : list_table_paths(path)) {
    if (is_replaceable(table, options)) {
      removals.insert(table);
    } else if (!has_symbol_names(table, names, options.dialect)) {
      throw InvalidInputError(fmt::format("{}: an output would replace this {}", table,
                                          options.is_protected(table) ? "input" : "table of a job"));
    }
    if (!has_directory_entry(table)) continue;
    for (const std::string& sibling : list_table_users(table, path)) copy_table_for_sibling(table, sibling);
  }
}

/// Adds the stale orphans beside the output `path` to `removals`. Returns whether an orphan remains.
bool release_orphans(const std::string& path, const TextOptions& options, std::set<std::string>& removals) {
  bool has_orphan = false;
  for (const std::string& sibling : list_sibling_paths(path)) {
    if (sibling == path || has_directory_entry(sibling)) continue;
    for (const std::string& table : list_table_paths(sibling)) {
      if (!has_directory_entry(table)) continue;
      if (has_format_extension(path) && is_replaceable(table, options) &&
          list_table_users(table, path).empty()) {
        removals.insert(table);
      } else {
        has_orphan = true;
      }
    }
  }
  return has_orphan;
}

/// Keeps the output `path` and `sibling` from taking each other's names once one of them is deleted. Returns
/// whether the output needs a table for that.
bool separate_siblings(const std::string& path, const std::string& sibling, const SymbolNames& names,
                       const TextOptions& options) try {
  if (sibling == path || !has_format_extension(path) || !std::filesystem::is_regular_file(sibling))
    return false;
  if (!find_adjacent_tables(sibling).empty()) return true;
  const std::string table = get_symbol_table_path(sibling);
  if (!is_replaceable(table, options)) return false;
  const Paths old_tables = std::filesystem::is_regular_file(path) ? list_usable_tables(path, path) : Paths{};
  if (!old_tables.empty() && has_equal_content(path, sibling)) {
    copy_table_for_sibling(old_tables[0], sibling);
  } else if (!names.empty()) {
    write_file_atomically(table, format_owner_entry(sibling) + format_symbol_table({}, options.dialect));
  }
  return false;
} catch (const InvalidInputError&) {
  return false;  // An unreadable sibling takes no names.
}

}  // namespace

Paths list_sibling_paths(const std::string& path) {
  const std::string plain_path = path.substr(0, path.size() - parse_file_extension(path).compression.size());
  Paths paths{path};
  for (const char* extension : {"", ".zst", ".gz"}) {
    if (plain_path + extension != path) paths.push_back(plain_path + extension);
  }
  return paths;
}

bool may_come_from_sibling(const std::string& path, const std::string& own_companion,
                           const std::string& sibling) {
  // An output's companions are renamed after it.
  return sibling != path && has_format_extension(path) &&
         InputFile(own_companion).version.change_nanoseconds < InputFile(path).version.change_nanoseconds &&
         (!has_directory_entry(sibling) || has_equal_content(path, sibling));
}

Paths list_candidate_tables(const std::string& automaton_path) {
  Paths tables;
  for (const std::string& sibling : list_sibling_paths(automaton_path))
    std::ranges::move(list_table_paths(sibling), std::back_inserter(tables));
  return tables;
}

Paths find_symbol_tables(const std::string& automaton_path) {
  if (automaton_path == kStandardStreamPath) return {};
  const std::vector<std::filesystem::path> paths = follow_links(automaton_path);
  Paths tables;
  for (const std::filesystem::path& path : paths) {
    std::ranges::move(find_adjacent_tables(path), std::back_inserter(tables));
    const Paths own_tables = list_usable_tables(path, path);
    for (const std::string& sibling : own_tables.empty() ? Paths{} : list_sibling_paths(path)) {
      for (const std::string& table : list_usable_tables(sibling, path)) {
        if (!has_equal_content(table, own_tables[0]) && may_come_from_sibling(path, own_tables[0], sibling))
          tables.push_back(table);
      }
    }
  }
  return tables;
}

std::vector<CompanionFile> prepare_symbol_tables(std::span<const std::filesystem::path> output_paths,
                                                 const SymbolNames& names, const TextOptions& options) {
  std::set<std::string> removals;
  bool needs_table = !names.empty();
  for (const std::filesystem::path& path : output_paths) {
    release_own_tables(path, names, options, removals);
    // A table without names keeps a reader from taking those of an orphan.
    needs_table |= release_orphans(path, options, removals);
    for (const std::string& sibling : list_sibling_paths(path))
      needs_table |= separate_siblings(path, sibling, names, options);
  }
  std::vector<CompanionFile> companions;
  for (const std::string& table : removals) {
    CompanionFile& companion = companions.emplace_back(CompanionFile{table});
    if (!needs_table || table != get_symbol_table_path(output_paths.back())) continue;
    companion.file = std::make_unique<AtomicFile>(table, kDefaultFileMode, LinkPolicy::kReplace);
    companion.file->append_bytes(view_as_bytes(format_symbol_table(names, options.dialect)));
  }
  return companions;
}

}  // namespace dfamin
