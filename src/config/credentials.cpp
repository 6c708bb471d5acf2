#include "config/credentials.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <memory>
#include <stdexcept>
#include <vector>

#include "base/base64.h"

namespace dfamin {
namespace {

template <typename T, auto kFree>
using Handle = std::unique_ptr<T, std::integral_constant<decltype(kFree), kFree>>;
using Bio = Handle<BIO, BIO_free>;
using Certificate = Handle<X509, X509_free>;
using Key = Handle<EVP_PKEY, EVP_PKEY_free>;

constexpr int kValidityDays = 20 * 365;
constexpr int kClockSkewDays = 1;
constexpr int kSerialNumberBits = 127;

/// Returns `result`, which is an OpenSSL function's pointer or status, unless it signals a failure.
template <typename T>
T check_result(T result) {
  if (result) return result;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw std::runtime_error(
      fmt::format("cannot generate credentials: {}", reason ? reason : "OpenSSL failed"));
}

Bio open_text(const std::string& text) {
  return Bio(check_result(BIO_new_mem_buf(text.data(), static_cast<int>(text.size()))));
}

template <typename Writer>
std::string write_pem(Writer write_object) {
  const Bio bio(check_result(BIO_new(BIO_s_mem())));
  check_result(write_object(bio.get()));
  char* data = nullptr;
  const std::size_t size = BIO_get_mem_data(bio.get(), &data);
  return {data, size};
}

using Extensions = std::vector<std::pair<int, std::string>>;

/// Generates a key and its certificate, which is self-signed if `issuer` is null.
CertifiedKey generate_certified_key(const std::string& common_name, Extensions extensions, X509* issuer,
                                    EVP_PKEY* issuer_key) {
  const Key key(check_result(EVP_EC_gen("P-256")));
  const Certificate owner(check_result(X509_new()));
  X509* certificate = owner.get();
  if (issuer == nullptr) {
    issuer = certificate;
    issuer_key = key.get();
  }
  const Handle<BIGNUM, BN_free> serial_number(check_result(BN_new()));
  check_result(BN_rand(serial_number.get(), kSerialNumberBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY));
  check_result(BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)));
  check_result(X509_set_version(certificate, X509_VERSION_3));
  check_result(X509_time_adj_ex(X509_getm_notBefore(certificate), -kClockSkewDays, 0, nullptr));
  check_result(X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr));
  check_result(X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8,
                                          reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1,
                                          0));
  check_result(X509_set_issuer_name(certificate, X509_get_subject_name(issuer)));
  check_result(X509_set_pubkey(certificate, key.get()));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  extensions.emplace_back(NID_authority_key_identifier, "keyid:always");
  for (const auto& [identifier, value] : extensions) {
    const Handle<X509_EXTENSION, X509_EXTENSION_free> extension(
        check_result(X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str())));
    check_result(X509_add_ext(certificate, extension.get(), -1));
  }
  check_result(X509_sign(certificate, issuer_key, EVP_sha256()));
  return {write_pem([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); }), write_pem([&](BIO* bio) {
            return PEM_write_bio_PrivateKey(bio, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
          })};
}

bool is_numeric_address(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

std::string extract_secret(std::string_view authorization_header) {
  const std::size_t separator = authorization_header.find(' ');
  if (separator == std::string_view::npos) return {};
  const std::string scheme = absl::AsciiStrToLower({authorization_header.data(), separator});
  const std::string_view parameter = authorization_header.substr(separator + 1);
  if (scheme == "bearer") return std::string(parameter);
  if (scheme != "basic") return {};
  const std::string user_and_password = decode_base64(parameter);
  const std::size_t colon = user_and_password.find(':');
  return colon == std::string::npos ? std::string() : user_and_password.substr(colon + 1);
}

}  // namespace

CertifiedKey generate_certificate_authority(const std::string& cluster_name) {
  return generate_certified_key(
      "dfamin " + cluster_name,
      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}},
      nullptr, nullptr);
}

CertifiedKey issue_node_certificate(const CertifiedKey& authority, const std::string& common_name,
                                    const std::string& host) {
  const Certificate issuer(
      check_result(PEM_read_bio_X509(open_text(authority.certificate).get(), nullptr, nullptr, nullptr)));
  const Key issuer_key(check_result(
      PEM_read_bio_PrivateKey(open_text(authority.private_key).get(), nullptr, nullptr, nullptr)));
  // etcd's JSON gateway connects to the member's own listen address.
  const std::string names =
      fmt::format("{}:{},DNS:localhost,IP:127.0.0.1,IP:::1", is_numeric_address(host) ? "IP" : "DNS", host);
  return generate_certified_key(common_name,
                                {{NID_basic_constraints, "critical,CA:FALSE"},
                                 {NID_key_usage, "critical,digitalSignature"},
                                 {NID_ext_key_usage, "serverAuth,clientAuth"},
                                 {NID_subject_alt_name, names}},
                                issuer.get(), issuer_key.get());
}

std::time_t get_validity_start(const std::string& certificate) {
  const Certificate parsed(PEM_read_bio_X509(open_text(certificate).get(), nullptr, nullptr, nullptr));
  std::tm time{};
  if (parsed && ASN1_TIME_to_tm(X509_get0_notBefore(parsed.get()), &time) == 1) return timegm(&time);
  ERR_clear_error();
  return 0;
}

std::string generate_token(std::size_t byte_count) {
  std::vector<unsigned char> bytes(byte_count);
  check_result(RAND_bytes(bytes.data(), static_cast<int>(byte_count)) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

bool is_authorized(std::string_view authorization_header, std::string_view token) {
  const std::string secret = extract_secret(authorization_header);
  return !token.empty() && secret.size() == token.size() &&
         CRYPTO_memcmp(secret.data(), token.data(), token.size()) == 0;
}

}  // namespace dfamin
