#pragma once

#include <openssl/sha.h>

#include <array>
#include <stdexcept>

#include "base/buffer.h"

namespace dfamin {

using Sha256 = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

inline Sha256 compute_sha256(ByteSpan bytes) {
  Sha256 hash;
  if (SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hash.data()) == nullptr)
    throw std::runtime_error("OpenSSL cannot compute SHA-256");
  return hash;
}

}  // namespace dfamin
