// Replaces a file and the files that belong to it as one unit (docs/reference/formats.md).
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/file.h"

namespace dfamin {

/// A file that the meaning of the main file depends on, even by its absence: labels or symbol names.
struct SidecarFile {
  std::filesystem::path path;        ///< Absolute. A link at this path is itself replaced or removed.
  std::unique_ptr<AtomicFile> file;  ///< Null removes `path`.
};

/// Files that describe the main file. Each may be null.
struct DerivedFiles {
  std::unique_ptr<AtomicFile> state_map;
  std::unique_ptr<AtomicFile> label_table;
  std::unique_ptr<AtomicFile> byte_classes;
  std::unique_ptr<AtomicFile> report;  ///< Appears last.
};

struct FileGroup {
  std::unique_ptr<AtomicFile> main_file;
  std::vector<SidecarFile> sidecars;
  DerivedFiles derived_files;
  std::filesystem::path lock_key;  ///< Groups with the same path here are committed one at a time.
  /// Adds the sidecars that depend on other files. Runs under the lock, and not for standard output.
  std::function<void(FileGroup&)> add_sidecars;
};

/// The start of a *placeholder*, which stands in for a sidecar while the main file is replaced.
inline constexpr std::string_view kPlaceholderPrefix = "INVALID: dfamin has not finished replacing this file";

/// Returns a file that has `content` and is not yet committed.
std::unique_ptr<AtomicFile> make_atomic_file(const std::filesystem::path& path, std::string_view content);

/// Replaces the main file by one rename. At any time, also after a kill or a power loss, each sidecar
/// belongs to the main file or is a placeholder, and each derived file belongs to it or is absent. After an
/// exception all files are old or all are new, unless the file system refuses that too.
void commit_file_group(FileGroup group);

bool is_placeholder(const std::filesystem::path& path);

/// Replaces each placeholder among `sidecar_paths` by the content that belongs to `main_path`. Leaves it if
/// that content is gone, or if `main_path` is neither the old nor the new file of the interrupted commit.
void repair_file_group(const std::filesystem::path& main_path, const std::filesystem::path& lock_key,
                       std::span<const std::string> sidecar_paths);

}  // namespace dfamin
