// Resources of the machine and of this process.
#pragma once

#include <cstdint>
#include <string>

namespace dfamin {

/// Both respect the limits of the process's cgroup (version 2) and of its ancestors.
unsigned get_available_core_count();
std::uint64_t get_available_memory_bytes();

std::uint64_t get_resident_bytes();

/// Changes at each boot of the kernel.
std::string get_boot_id();

}  // namespace dfamin
