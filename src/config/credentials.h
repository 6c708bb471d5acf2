// Nodes authenticate to each other and to etcd with certificates of the cluster's own CA. Clients hold only a
// token, which neither etcd nor the peer transport accepts.
#pragma once

#include <cstddef>
#include <ctime>
#include <string>
#include <string_view>

namespace dfamin {

/// PEM texts. Keys are EC P-256.
struct CertifiedKey {
  std::string certificate;
  std::string private_key;
};

CertifiedKey generate_certificate_authority(const std::string& cluster_name);

/// Valid as a TLS server for `host` (a name or a numeric address) and for loopback, and as a TLS client.
CertifiedKey issue_node_certificate(const CertifiedKey& authority, const std::string& common_name,
                                    const std::string& host);

/// Returns the Unix time from which the PEM text `certificate` is valid, or 0 if it is malformed.
std::time_t get_validity_start(const std::string& certificate);

/// Returns `byte_count` cryptographically random bytes in hexadecimal.
std::string generate_token(std::size_t byte_count);

/// Whether the value of an Authorization header carries `token`: as `Bearer TOKEN`, or as the password of
/// Basic authentication with any user name. Compares in constant time.
bool is_authorized(std::string_view authorization_header, std::string_view token);

}  // namespace dfamin
