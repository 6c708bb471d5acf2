#pragma once

#include <string>
#include <vector>

#include "cli/commands.h"

namespace dfamin {

/// Runs the command that `arguments` select, and takes their values literally. By itself, CLI11 reads 010 as
/// octal, the file name [a] as a list, and an empty value as 0 or as an absent option.
void parse_arguments(CLI::App& app, std::vector<std::string> arguments);

}  // namespace dfamin
