#include "net/tls_session.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/x509v3.h>

#include <array>
#include <string>

namespace dfamin {
namespace {

/// Describes the first error of this thread's OpenSSL error queue, and clears the queue.
std::string take_error_text() {
  std::array<char, 256> text{};
  ERR_error_string_n(ERR_get_error(), text.data(), text.size());
  ERR_clear_error();
  return text.data();
}

void require_loaded(int result, const std::filesystem::path& file) {
  if (result != 1)
    throw InvalidInputError(fmt::format("cannot load {}: {}", file.string(), take_error_text()));
}

int verify_node_certificate(int is_chain_valid, X509_STORE_CTX* store) {
  if (is_chain_valid == 0 || X509_STORE_CTX_get_error_depth(store) > 0) return is_chain_valid;
  constexpr std::uint32_t kNodeUsage = XKU_SSL_SERVER | XKU_SSL_CLIENT;
  X509* certificate = X509_STORE_CTX_get_current_cert(store);
  if ((X509_get_extension_flags(certificate) & EXFLAG_XKUSAGE) != 0 &&
      (X509_get_extended_key_usage(certificate) & kNodeUsage) == kNodeUsage) {
    return 1;
  }
  X509_STORE_CTX_set_error(store, X509_V_ERR_INVALID_PURPOSE);
  return 0;
}

}  // namespace

TlsContext::TlsContext(const TransportCredentials& credentials)
    : context_(SSL_CTX_new(TLS_method()), &SSL_CTX_free) {
  SSL_CTX* context = context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519") != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1) {
    throw std::runtime_error("cannot configure TLS 1.3: " + take_error_text());
  }
  require_loaded(SSL_CTX_load_verify_file(context, credentials.ca_file.c_str()), credentials.ca_file);
  require_loaded(SSL_CTX_use_certificate_chain_file(context, credentials.certificate_file.c_str()),
                 credentials.certificate_file);
  require_loaded(SSL_CTX_use_PrivateKey_file(context, credentials.key_file.c_str(), SSL_FILETYPE_PEM),
                 credentials.key_file);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, verify_node_certificate);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // The peer has the CA certificate, and parsing another copy would lengthen each handshake.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
}

TlsSession::TlsSession(const TlsContext& context, TlsRole role, Bytes& output)
    : session_(SSL_new(context.context_.get()), &SSL_free), output_(output) {
  BIO* bio = session_ ? BIO_new(get_bio_method()) : nullptr;
  if (bio == nullptr) throw std::bad_alloc();
  BIO_set_data(bio, this);
  SSL_set_bio(session_.get(), bio, bio);
  if (role == TlsRole::kClient) {
    SSL_set_connect_state(session_.get());
  } else {
    SSL_set_accept_state(session_.get());
  }
}

bool TlsSession::advance_handshake() { return check_result(SSL_do_handshake(session_.get())); }

std::size_t TlsSession::decrypt_into(std::span<std::byte> plaintext) {
  if (input_.empty() && SSL_pending(session_.get()) == 0) return 0;
  std::size_t size = 0;
  return check_result(SSL_read_ex(session_.get(), plaintext.data(), plaintext.size(), &size)) ? size : 0;
}

void TlsSession::encrypt_bytes(ByteSpan plaintext) {
  std::size_t size = 0;
  if (SSL_write_ex(session_.get(), plaintext.data(), plaintext.size(), &size) != 1) {
    throw UnavailableError("TLS encryption failed: " + take_error_text());
  }
}

bool TlsSession::check_result(int result) const {
  if (result == 1) return true;
  // SSL_get_error would be misled by errors that a handler left in this thread's queue.
  if (SSL_want_read(session_.get()) && input_.empty()) return false;
  throw UnavailableError("TLS failure: " + take_error_text());
}

const BIO_METHOD* TlsSession::get_bio_method() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "TlsSession");
    if (method == nullptr) throw std::bad_alloc();
    BIO_meth_set_read_ex(method, read_input);
    BIO_meth_set_write_ex(method, write_output);
    BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, auto number, void* /*pointer*/) {
      return static_cast<decltype(number)>(command == BIO_CTRL_FLUSH);
    });
    return method;
  }();
  return kMethod;
}

int TlsSession::read_input(BIO* bio, char* data, std::size_t capacity, std::size_t* size) {
  ByteSpan& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
  BIO_clear_retry_flags(bio);
  *size = std::min(capacity, input.size());
  if (input.empty()) {
    BIO_set_retry_read(bio);
    return 0;
  }
  std::memcpy(data, input.data(), *size);
  input = input.subspan(*size);
  return 1;
}

int TlsSession::write_output(BIO* bio, const char* data, std::size_t size, std::size_t* written_size) {
  try {
    static_cast<TlsSession*>(BIO_get_data(bio))->output_.append(std::as_bytes(std::span(data, size)));
  } catch (const std::bad_alloc&) {
    return 0;
  }
  *written_size = size;
  return 1;
}

}  // namespace dfamin
