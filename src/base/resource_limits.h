#pragma once

#include <sys/resource.h>

namespace dfamin {

/// Raises the soft limit to the hard limit, for processes that hold a few sockets per peer.
inline void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace dfamin
