#include "shardfile/keyed_hash.h"

#include <openssl/evp.h>

namespace dfamin {
namespace {

void require_success(int result) {
  if (result != 1) throw std::runtime_error("OpenSSL cannot compute an AES-GMAC");
}

}  // namespace

KeyedHash::KeyedHash(const RowHashKey& key) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  // Equal bytes must have equal hashes, so the nonce is constant.
  constexpr std::array<unsigned char, 12> kNonce{};
  if (!context_) throw std::bad_alloc();
  require_success(EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr,
                                     reinterpret_cast<const unsigned char*>(key.data()), kNonce.data()));
}

void KeyedHash::add_bytes(ByteSpan bytes) {
  while (!bytes.empty()) {
    const std::size_t size = std::min<std::size_t>(bytes.size(), 1 << 30);
    int output_size = 0;
    require_success(EVP_EncryptUpdate(context_.get(), nullptr, &output_size,
                                      reinterpret_cast<const unsigned char*>(bytes.data()),
                                      static_cast<int>(size)));
    bytes = bytes.subspan(size);
  }
}

RowHash KeyedHash::take_hash() {
  RowHash hash;
  int output_size = 0;
  require_success(EVP_EncryptFinal_ex(context_.get(), nullptr, &output_size));
  require_success(
      EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, sizeof hash.words, hash.words.data()));
  return hash;
}

}  // namespace dfamin
