#include "base/file_group.h"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>
#include <list>
#include <set>

#include "base/serialization.h"
#include "base/symbolic_links.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;

/// Serializes the processes that use one `lock_key`. The lock file exists only while it is held.
class GroupLock {
 public:
  explicit GroupLock(const fs::path& key) {
    const std::string name = key.filename();
    path_ = key.parent_path() / fmt::format(".dfamin-{:016x}.lock", XXH3_64bits(name.data(), name.size()));
    while (!acquire_lock(file_.emplace(path_, O_CREAT | O_RDWR | O_NOFOLLOW))) {
    }
  }
  ~GroupLock() { unlink(path_.c_str()); }

 private:
  /// Returns false if the previous holder has removed `file`.
  bool acquire_lock(const File& file) const {
    if (flock(file.get_descriptor(), LOCK_EX) != 0) {
      if (errno == EINTR) return false;
      if (errno != ENOLCK && errno != ENOSYS) throw_file_error("lock", path_);  // Some mounts have no locks.
    }
    struct stat status {};
    if (fstat(file.get_descriptor(), &status) != 0 && errno != ESTALE) throw_file_error("stat", path_);
    const ino_t inode = status.st_ino;
    if (stat(path_.c_str(), &status) == 0) return status.st_ino == inode;
    if (errno != ENOENT) throw_file_error("stat", path_);
    return false;
  }

  fs::path path_;
  std::optional<File> file_;
};

/// A sidecar or a derived file. Each content has a hidden name beside `path`, or an empty one if absent.
struct Replacement {
  fs::path path;
  fs::path new_content;
  fs::path old_content;
  std::unique_ptr<AtomicFile> placeholder;  ///< Null for a derived file.
  fs::path placeholder_content;
  bool is_invalidated = false;
  bool is_unchanged = false;  ///< Both contents are equal, so `path` is valid with either main file.
};

/// Renames `content` to `path`, or removes `path` if `content` is empty.
void install_content(const fs::path& content, const fs::path& path) {
  if (content.empty()) {
    if (unlink(path.c_str()) != 0 && errno != ENOENT) throw_file_error("remove", path);
  } else if (rename(content.c_str(), path.c_str()) != 0) {
    throw_file_error("create", path);
  }
}

/// False if `path` is absent or unreadable.
bool have_equal_content(const fs::path& path, const fs::path& other_path) {
  using Iterator = std::istreambuf_iterator<char>;
  std::ifstream file(path);
  std::ifstream other_file(other_path);
  return file && std::equal(Iterator(file), Iterator(), Iterator(other_file), Iterator());
}

/// Returns zeros for an absent file.
struct stat read_status(const fs::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 && errno != ENOENT) throw_file_error("stat", path);
  return status;
}

/// A rename keeps the result, and a write or a replacement changes it.
std::string format_identity(const struct stat& status) {
  return fmt::format("{}:{}:{}.{:09}", status.st_ino, status.st_size, status.st_mtim.tv_sec,
                     status.st_mtim.tv_nsec);
}

/// The first line is for the user. The others give repair_file_group the content for each main file.
std::string format_placeholder(const Replacement& replacement, const struct stat& old_main,
                               const struct stat& new_main) {
  const auto describe_repair = [](const fs::path& content) {
    return content.empty() ? "remove this file"
                           : fmt::format("rename {} to this file", content.filename().string());
  };
  return fmt::format(
      "{}. Write the output again, or repair it: if `ls -i OUTPUT` prints {}, {}; otherwise {}.\n{} {}\n{} "
      "{}\n",
      kPlaceholderPrefix, new_main.st_ino, describe_repair(replacement.new_content),
      describe_repair(replacement.old_content), format_identity(new_main),
      replacement.new_content.filename().string(), format_identity(old_main),
      replacement.old_content.filename().string());
}

class GroupCommit {
 public:
  ~GroupCommit() {
    for (const Replacement& replacement : replacements_) {
      if (replacement.is_invalidated) continue;
      for (const fs::path* content : {&replacement.old_content, &replacement.new_content}) {
        if (!content->empty()) unlink(content->c_str());
      }
    }
  }

  void prepare_sidecar(const SidecarFile& sidecar, const struct stat& old_main, const struct stat& new_main) {
    if (!sidecar.file && !has_directory_entry(sidecar.path)) return;
    Replacement& replacement = add_replacement(sidecar.path, sidecar.file.get());
    if (sidecar.file) {  // Under this name it outlasts its AtomicFile, in case the placeholder remains.
      const fs::path staged_path =
          std::exchange(replacement.new_content, make_temporary_path(sidecar.path.parent_path() / ".dfamin"));
      install_content(staged_path, replacement.new_content);
    }
    if (!replacement.old_content.empty()) {
      // Hard links are refused by FAT, and for the file of another user.
      if (link(replacement.path.c_str(), replacement.old_content.c_str()) != 0) {
        fs::copy_file(replacement.path, replacement.old_content);
        File(replacement.old_content, O_RDONLY).sync_to_disk();
      }
    }
    const std::string message = format_placeholder(replacement, old_main, new_main);
    replacement.placeholder =
        std::make_unique<AtomicFile>(sidecar.path, kDefaultFileMode, LinkPolicy::kReplace);
    replacement.placeholder->append_bytes(view_as_bytes(message));
    replacement.placeholder_content = replacement.placeholder->stage_file();
  }

  /// Other groups may share a table, so it must not vanish while it is replaced by an equal one.
  void prepare_derived_file(AtomicFile& file, bool is_table) {
    Replacement& replacement = add_replacement(file.get_path(), &file);
    replacement.is_unchanged = is_table && have_equal_content(replacement.path, replacement.new_content);
  }

  void replace_files(AtomicFile& main_file, const fs::path& main_content) {
    const bool is_file = main_file.get_path() != kStandardStreamPath;
    const bool is_replaced = try_step([&] {
      std::for_each(replacements_.rbegin(), replacements_.rend(), invalidate_file);
      if (is_file) return install_content(main_content, main_file.get_path());
      main_file.commit_file();
    });
    if (is_replaced && is_file) try_step([&] { sync_directory(main_file.get_path().parent_path()); });
    for (Replacement& replacement : replacements_) {
      if (!replacement.is_invalidated) continue;
      const auto install = [&] {
        install_content(is_replaced ? replacement.new_content : replacement.old_content, replacement.path);
        replacement.is_invalidated = false;
      };
      if (!try_step(install) && !try_step(install)) break;
      try_step([&] { sync_directory(replacement.path.parent_path()); });
    }
    if (first_error_) std::rethrow_exception(first_error_);
  }

 private:
  Replacement& add_replacement(const fs::path& path, AtomicFile* file) {
    return replacements_.emplace_back(Replacement{
        path, file != nullptr ? file->stage_file() : fs::path(),
        has_directory_entry(path) ? make_temporary_path(path.parent_path() / ".dfamin") : fs::path()});
  }

  static void invalidate_file(Replacement& replacement) {
    if (replacement.is_unchanged) return;
    if (replacement.placeholder) {
      install_content(replacement.placeholder_content, replacement.path);
    } else if (!replacement.old_content.empty()) {
      install_content(replacement.path, replacement.old_content);
    }
    replacement.is_invalidated = true;
    sync_directory(replacement.path.parent_path());
  }

  /// Returns whether `step` succeeded.
  bool try_step(const std::function<void()>& step) {
    try {
      step();
      return true;
    } catch (const std::exception&) {
      if (!first_error_) first_error_ = std::current_exception();
      return false;
    }
  }

  std::vector<Replacement> replacements_;
  std::exception_ptr first_error_;
};

}  // namespace

std::unique_ptr<AtomicFile> make_atomic_file(const fs::path& path, std::string_view content) {
  auto file = std::make_unique<AtomicFile>(path);
  file->append_bytes(view_as_bytes(content));
  return file;
}

void commit_file_group(FileGroup group) {
  const auto& [state_map, label_table, byte_classes, report] = group.derived_files;
  const auto is_streamed = [](const auto& file) { return file && file->get_path() == kStandardStreamPath; };
  std::vector<AtomicFile*> derived_files;
  std::set<fs::path> lock_keys;  // All processes lock in this order.
  fs::path main_content;
  struct stat old_main {};
  struct stat new_main {};
  for (AtomicFile* file : {state_map.get(), label_table.get(), byte_classes.get(), report.get()}) {
    if (file == nullptr || is_streamed(file)) continue;
    file->sync_to_disk();  // A kill during the long syncs leaves no named temporary file.
    derived_files.push_back(file);
    lock_keys.insert(file->get_path());
  }
  for (AtomicFile* file : {state_map.get(), label_table.get(), byte_classes.get()}) {
    if (is_streamed(file)) file->commit_file();  // If its reader fails, no file has changed.
  }
  const bool is_main_file_streamed = is_streamed(group.main_file);
  if (!is_main_file_streamed) {
    main_content = group.main_file->stage_file();
    new_main = read_status(main_content);
    lock_keys.insert(group.lock_key);
  }
  const std::list<GroupLock> locks(lock_keys.begin(), lock_keys.end());
  if (!is_main_file_streamed) {
    old_main = read_status(group.main_file->get_path());
    if (group.add_sidecars) group.add_sidecars(group);
  }
  GroupCommit commit;
  for (const SidecarFile& sidecar : group.sidecars) commit.prepare_sidecar(sidecar, old_main, new_main);
  for (AtomicFile* file : derived_files)
    commit.prepare_derived_file(*file, file == label_table.get() || file == byte_classes.get());
  commit.replace_files(*group.main_file, main_content);
  if (is_streamed(report)) report->commit_file();
}

bool is_placeholder(const fs::path& path) {
  if (std::error_code ignored; !fs::is_regular_file(fs::symlink_status(path, ignored))) return false;
  std::string prefix(kPlaceholderPrefix.size(), '\0');
  std::ifstream(path).read(prefix.data(), std::ssize(prefix));
  return prefix == kPlaceholderPrefix;
}

void repair_file_group(const fs::path& main_path, const fs::path& lock_key,
                       std::span<const std::string> sidecar_paths) {
  if (std::ranges::none_of(sidecar_paths, is_placeholder)) return;
  const GroupLock lock(lock_key);
  const std::string prefix = format_identity(read_status(main_path)) + ' ';
  for (const std::string& path : sidecar_paths) {
    if (!is_placeholder(path)) continue;
    const fs::path directory = fs::path(path).parent_path();
    std::ifstream placeholder(path);
    for (std::string line; std::getline(placeholder, line);) {
      if (!line.starts_with(prefix)) continue;
      const std::string name = fs::path(line.substr(prefix.size())).filename();
      if (!name.empty() && !(name.starts_with(".dfamin-") && has_directory_entry(directory / name))) continue;
      install_content(name.empty() ? fs::path() : directory / name, path);
      sync_directory(directory);
    }
  }
}

}  // namespace dfamin
