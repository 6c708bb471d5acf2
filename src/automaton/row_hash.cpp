#include "automaton/row_hash.h"

#include <openssl/rand.h>

namespace dfamin {

RowHashKey generate_row_hash_key() {
  RowHashKey key;
  if (RAND_bytes(reinterpret_cast<unsigned char*>(key.data()), sizeof key) != 1)
    throw std::runtime_error("OpenSSL cannot generate a key");
  return key;
}

}  // namespace dfamin
