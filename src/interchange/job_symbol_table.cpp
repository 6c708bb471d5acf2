#include "interchange/job_symbol_table.h"

#include <fmt/format.h>

#include "automaton/sha256.h"
#include "base/file.h"
#include "base/serialization.h"
#include "base/symbolic_links.h"
#include "interchange/symbol_table.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

std::string format_marker(std::string_view table) {
  return fmt::format("{:02x}\n", fmt::join(compute_sha256(view_as_bytes(table)), ""));
}

/// Whether a reader would take the job's table for that of a file that is named like the job.
bool is_sidecar_path(const std::string& job_name) {
  if (find_text_format(job_name) == TextFormat::kAtt) return false;
  return fs::is_regular_file(job_name) ||
         std::ranges::any_of(std::array{job_name + ".zst", job_name + ".gz"}, [](const std::string& variant) {
           return fs::is_regular_file(variant) && !has_directory_entry(get_symbol_table_path(variant));
         });
}

}  // namespace

fs::path get_marker_path(const fs::path& table_path) {
  return table_path.parent_path() / fmt::format(".{}.job", table_path.filename().string());
}

bool is_job_symbol_table(const std::string& table_path) {
  const fs::path marker_path = get_marker_path(table_path);
  std::error_code ignored;
  return fs::is_regular_file(marker_path, ignored) && fs::is_regular_file(fs::symlink_status(table_path)) &&
         read_file(marker_path) == format_marker(read_file(table_path));
}

bool save_job_symbol_table(const std::string& job_name, const SymbolNames& names,
                           const TextOptions& options) {
  const std::string table_path = get_symbol_table_path(job_name);
  const bool is_read_only = options.is_protected(table_path) || is_sidecar_path(job_name);
  if (has_directory_entry(table_path)) {
    if (!names.empty() && has_symbol_names(table_path, names, options.dialect)) return true;
    if (!is_job_symbol_table(table_path)) return false;
    // If a file still needs the table of an earlier job, it becomes an ordinary sidecar.
    if (!is_read_only) fs::remove(table_path);
    if (is_read_only || names.empty()) fs::remove(get_marker_path(table_path));
  }
  if (is_read_only || names.empty()) return false;
  const std::string table = format_symbol_table(names, AttDialect::kPortable);
  write_file_atomically(get_marker_path(table_path), format_marker(table));
  write_file_atomically(table_path, table);
  return true;
}

}  // namespace dfamin
