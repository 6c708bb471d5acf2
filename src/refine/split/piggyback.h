#pragma once

#include <vector>

#include "collective/communicator.h"

namespace dfamin {

/// Traffic of the log that travels in an exchange of a round, and so costs no operation of its own.
struct Piggyback {
  std::uint32_t flags = 0;      ///< Every round replaces them with their OR over all ranks.
  std::vector<Bytes> messages;  ///< By destination.
  bool is_delivered = false;    ///< `messages` are now the received ones, by source. A round may leave them.
};

}  // namespace dfamin
