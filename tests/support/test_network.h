// Transports on loopback ports, with credentials from the openssl command.
#pragma once

#include <fmt/core.h>

#include <cstdlib>
#include <deque>
#include <string>

#include "net/transport.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {

class TestAuthority {
 public:
  TestAuthority() { create_certificate("ca", "-addext basicConstraints=critical,CA:TRUE"); }

  /// `key_usage` is the extended key usage, or empty for none.
  TransportCredentials issue_credentials(const std::string& key_usage = "serverAuth,clientAuth") {
    const std::string name = std::to_string(++certificate_count_);
    create_certificate(
        name, "-CA ca.pem -CAkey ca.key -addext " +
                  (key_usage.empty() ? "basicConstraints=CA:FALSE" : "extendedKeyUsage=" + key_usage));
    const std::filesystem::path& path = directory_.get_path();
    return {path / "ca.pem", path / (name + ".pem"), path / (name + ".key")};
  }

 private:
  void create_certificate(const std::string& name, const std::string& arguments) {
    const std::string command = fmt::format(
        "cd '{0}' && openssl req -x509 -config /dev/null -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc "
        "-subj /CN={1} -keyout {1}.key -out {1}.pem {2} 2>/dev/null",
        directory_.get_path().string(), name, arguments);
    if (std::system(command.c_str()) != 0) throw std::runtime_error("command failed: " + command);
  }

  TemporaryDirectory directory_;
  unsigned certificate_count_ = 0;
};

/// Nodes 0 to `node_count` - 1, each of which has the addresses of the others.
class TestNetwork {
 public:
  explicit TestNetwork(NodeId node_count) : credentials_(authority_.issue_credentials()) {
    for (NodeId node = 0; node < node_count; ++node) transports_.emplace_back(make_options(node));
    for (const Transport& transport : transports_) publish_address(transport);
  }

  TestAuthority& get_authority() { return authority_; }
  Transport& get_transport(NodeId node) { return transports_.at(node); }
  TransportOptions make_options(NodeId node) const { return {.node_id = node, .credentials = credentials_}; }

  /// Gives the address of `peer` to all nodes.
  void publish_address(const Transport& peer) {
    for (Transport& transport : transports_)
      transport.set_peer_address(peer.get_node_id(), make_loopback_address(peer.get_listen_port()));
  }

 private:
  TestAuthority authority_;
  TransportCredentials credentials_;
  std::deque<Transport> transports_;
};

}  // namespace dfamin
