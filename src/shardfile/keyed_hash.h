#pragma once

#include <memory>

#include "automaton/row_hash.h"

struct evp_cipher_ctx_st;

namespace dfamin {

/// The AES-GMAC of bytes that arrive in pieces. Two different sequences of up to 2^40 bytes that were chosen
/// without knowledge of the key have the same hash with a probability below 2^-91.
class KeyedHash {
 public:
  explicit KeyedHash(const RowHashKey& key);

  void add_bytes(ByteSpan bytes);
  RowHash take_hash();

 private:
  std::shared_ptr<evp_cipher_ctx_st> context_;
};

inline RowHash compute_keyed_hash(const RowHashKey& key, ByteSpan bytes) {
  KeyedHash hash(key);
  hash.add_bytes(bytes);
  return hash.take_hash();
}

}  // namespace dfamin
