#pragma once

#include <cstdint>

namespace dfamin {

/// Whether a node still has all that it wrote to its etcd member, or to its record store.
enum class DiskState : std::uint8_t {
  kEmpty,     ///< There is no usable data.
  kReplaced,  ///< The data is a copy of unknown age.
  kRebooted,  ///< The data looks intact, but the whole disk may have been rolled back.
  kIntact,
};

}  // namespace dfamin
