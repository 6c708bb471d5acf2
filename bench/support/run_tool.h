#pragma once

#include <fmt/core.h>

#include <cerrno>
#include <cstdlib>
#include <exception>

namespace dfamin {

/// Returns the exit code of `run_command`, or prints its exception and returns EXIT_FAILURE.
inline int run_tool(int (*run_command)(int, char**), int argc, char** argv) try {
  return run_command(argc, argv);
} catch (const std::exception& error) {
  fmt::print(stderr, "{}: {}\n", program_invocation_short_name, error.what());
  return EXIT_FAILURE;
}

}  // namespace dfamin
