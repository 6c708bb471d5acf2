#include "base/machine.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <vector>

namespace dfamin {
namespace {

std::vector<std::filesystem::path> list_cgroup_directories() {
  constexpr std::string_view kUnifiedPrefix = "0::/";
  std::vector<std::filesystem::path> directories{"/sys/fs/cgroup"};
  std::ifstream cgroups("/proc/self/cgroup");
  for (std::string line; std::getline(cgroups, line);) {
    if (!line.starts_with(kUnifiedPrefix)) continue;
    for (const auto& component : std::filesystem::path(line.substr(kUnifiedPrefix.size()))) {
      directories.push_back(directories.back() / component);
    }
  }
  return directories;
}

}  // namespace

unsigned get_available_core_count() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof(cores), &cores);
  unsigned core_count = CPU_COUNT(&cores);
  for (const auto& directory : list_cgroup_directories()) {
    unsigned quota = 0;
    unsigned period = 0;
    if (std::ifstream(directory / "cpu.max") >> quota >> period)
      core_count = std::min(core_count, quota / period);
  }
  return std::max(core_count, 1U);
}

std::uint64_t get_available_memory_bytes() {
  std::uint64_t memory_bytes = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE);
  for (const auto& directory : list_cgroup_directories()) {
    std::uint64_t limit = 0;
    if (std::ifstream(directory / "memory.max") >> limit) memory_bytes = std::min(memory_bytes, limit);
  }
  return memory_bytes;
}

std::uint64_t get_resident_bytes() {
  std::uint64_t virtual_pages = 0;
  std::uint64_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  return resident_pages * sysconf(_SC_PAGESIZE);
}

std::string get_boot_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return boot_id;
}

}  // namespace dfamin
