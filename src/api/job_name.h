#pragma once

#include <string_view>

#include "base/errors.h"

namespace dfamin {

/// Throws InvalidInputError unless `name` is safe inside a URL and an etcd key.
inline void validate_job_name(std::string_view name) {
  constexpr std::size_t kMaxLength = 128;
  constexpr std::string_view kAllowed = "._-0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz";
  if (name.empty() || name.size() > kMaxLength || name.find_first_of("._-") == 0 ||
      name.find_first_not_of(kAllowed) != std::string_view::npos) {
    throw InvalidInputError(
        "invalid job name: expected 1 to 128 characters of A-Z a-z 0-9 . _ -, starting with a letter or "
        "digit");
  }
}

}  // namespace dfamin
