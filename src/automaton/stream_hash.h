#pragma once

#include <xxhash.h>

#include <memory>

#include "base/buffer.h"

namespace dfamin {

/// XXH3_64bits of bytes that arrive in pieces.
class StreamHash {
 public:
  StreamHash() {
    if (!state_) throw std::bad_alloc();
    XXH3_64bits_reset(state_.get());
  }

  void add_bytes(ByteSpan bytes) { XXH3_64bits_update(state_.get(), bytes.data(), bytes.size()); }
  std::uint64_t get_hash() const { return XXH3_64bits_digest(state_.get()); }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(), XXH3_freeState};
};

}  // namespace dfamin
