#pragma once

#include <string>

namespace dfamin {

/// MAJOR.MINOR.PATCH. It is also the version of all messages between nodes.
std::string get_program_version();

}  // namespace dfamin
