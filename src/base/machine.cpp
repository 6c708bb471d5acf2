#include "base/machine.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <fstream>
#include <vector>

namespace dfamin {
namespace {

namespace fs = std::filesystem;

/// Returns the directories of the process's cgroup and of its ancestors, in the hierarchy of `controller` in
/// version 1, or in the unified hierarchy if `controller` is empty. In a container some do not exist.
std::vector<fs::path> list_cgroup_directories(const fs::path& root, std::string_view controller) {
  std::vector<fs::path> directories{root / "sys/fs/cgroup" / controller};
  std::ifstream cgroups(root / "proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() < 3) continue;
    const std::vector<std::string> controllers = absl::StrSplit(fields[1], ',');
    if (std::ranges::count(controllers, controller) == 0) continue;
    for (const fs::path& component : fs::path(fields[2]).relative_path()) {
      directories.push_back(directories.back() / component);
    }
  }
  return directories;
}

}  // namespace

unsigned get_available_core_count(const fs::path& root) {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  std::int64_t core_count = CPU_COUNT(&cores);
  std::int64_t quota = 0;
  std::int64_t period = 0;
  for (const fs::path& directory : list_cgroup_directories(root, "")) {
    if (std::ifstream(directory / "cpu.max") >> quota >> period)
      core_count = std::min(core_count, quota / period);
  }
  for (const fs::path& directory : list_cgroup_directories(root, "cpu")) {
    if (std::ifstream(directory / "cpu.cfs_quota_us") >> quota && quota > 0 &&
        std::ifstream(directory / "cpu.cfs_period_us") >> period)
      core_count = std::min(core_count, quota / period);
  }
  return std::max<std::int64_t>(core_count, 1);
}

std::uint64_t get_available_memory_bytes(const fs::path& root) {
  std::uint64_t memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const auto& [controller, file_name] :
       {std::pair("", "memory.max"), {"memory", "memory.limit_in_bytes"}}) {
    for (const fs::path& directory : list_cgroup_directories(root, controller)) {
      std::uint64_t limit = 0;
      if (std::ifstream(directory / file_name) >> limit) memory_bytes = std::min(memory_bytes, limit);
    }
  }
  return memory_bytes;
}

bool is_machine_saturated(const fs::path& root) {
  double load_average = 0;
  std::int64_t runnable_count = 0;
  std::ifstream(root / "proc/loadavg") >> load_average >> load_average >> load_average >> runnable_count;
  return runnable_count > sysconf(_SC_NPROCESSORS_ONLN);
}

ResidentSize get_resident_size() {
  std::array<char, 128> text{};
  const int descriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  const bool is_read = read(descriptor, text.data(), text.size() - 1) > 0;
  close(descriptor);
  if (!is_read) return {};
  char* field = text.data();
  const auto parse_field = [&] { return std::strtoull(field, &field, 10) * sysconf(_SC_PAGESIZE); };
  const std::uint64_t mapped_bytes = parse_field();
  return {parse_field(), parse_field(), mapped_bytes};
}

std::uint64_t get_resident_bytes() { return get_resident_size().total_bytes; }

std::string get_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

}  // namespace dfamin
