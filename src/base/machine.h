// Resources of the machine and of this process.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace dfamin {

/// Both respect the limits of the process's cgroup, of version 1 or 2, and of its ancestors. `root` contains
/// proc/ and sys/.
unsigned get_available_core_count(const std::filesystem::path& root = "/");
std::uint64_t get_available_memory_bytes(const std::filesystem::path& root = "/");

/// Whether the machine has more runnable threads than cores at this moment.
bool is_machine_saturated(const std::filesystem::path& root = "/");

struct ResidentSize {
  std::uint64_t total_bytes = 0;
  std::uint64_t file_bytes = 0;    ///< The part that maps files, such as code.
  std::uint64_t mapped_bytes = 0;  ///< The whole address space in use, resident or not.
};

/// Allocates nothing.
ResidentSize get_resident_size();
std::uint64_t get_resident_bytes();

/// Changes at each boot of the kernel.
std::string get_boot_id();

}  // namespace dfamin
