#include "base/narrowing.h"

#include <fmt/core.h>

#include <stdexcept>

namespace dfamin {

void throw_narrowing_error(std::uint64_t value, std::uint64_t max_value) {
  throw std::overflow_error(
      fmt::format("an integer has the value {}, but its type holds at most {}", value, max_value));
}

}  // namespace dfamin
