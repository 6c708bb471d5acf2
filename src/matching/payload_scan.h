#pragma once

#include <string>

#include "matching/matcher.h"

namespace dfamin {

/// Returns the ascending rules that any prefix of the file `path` matches, the empty one included. The bytes
/// are taken as they are, also if they are compressed. Throws InvalidInputError for a byte without a symbol.
std::vector<RuleId> scan_payload(const Matcher& matcher, const std::string& path);

}  // namespace dfamin
