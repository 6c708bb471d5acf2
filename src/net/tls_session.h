// Mutual TLS 1.3 between memory buffers. The caller does the socket I/O, so it can send many records with one
// system call, and an idle session holds no buffers.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <span>

#include "base/buffer.h"
#include "net/transport.h"

namespace dfamin {

/// The plaintext capacity of one TLS record.
inline constexpr std::size_t kTlsRecordSize = SSL3_RT_MAX_PLAIN_LENGTH;

class TlsContext {
 public:
  /// Throws InvalidInputError if a file is unreadable or the key does not match the certificate.
  explicit TlsContext(const TransportCredentials& credentials);

 private:
  friend class TlsSession;
  std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context_;
};

enum class TlsRole : std::uint8_t { kClient, kServer };

/// Not thread-safe. Methods throw UnavailableError after a protocol or authentication failure.
class TlsSession {
 public:
  /// The session appends all ciphertext that it produces to `output`.
  TlsSession(const TlsContext& context, TlsRole role, Bytes& output);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// `ciphertext` must stay valid until advance_handshake returns false or decrypt_into returns 0.
  void set_input(ByteSpan ciphertext) { input_ = ciphertext; }

  /// Returns whether the handshake is complete, and the peer therefore authenticated as a node.
  bool advance_handshake();

  /// Returns the number of bytes written to `plaintext`, which is 0 once the input is exhausted.
  std::size_t decrypt_into(std::span<std::byte> plaintext);

  void encrypt_bytes(ByteSpan plaintext);

 private:
  static const BIO_METHOD* get_bio_method();
  static int read_input(BIO* bio, char* data, std::size_t capacity, std::size_t* size);
  static int write_output(BIO* bio, const char* data, std::size_t size, std::size_t* written_size);

  /// Returns true if `result` is a success and false if more input is needed.
  bool check_result(int result) const;

  std::unique_ptr<SSL, decltype(&SSL_free)> session_;
  ByteSpan input_;
  Bytes& output_;
};

}  // namespace dfamin
