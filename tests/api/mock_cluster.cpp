#include "tests/api/mock_cluster.h"

namespace dfamin {

MockJobService::MockJobService() = default;
MockJobService::~MockJobService() = default;

MockCluster::MockCluster(std::size_t node_count) : services_(node_count) {
  const CertifiedKey authority = generate_certificate_authority("test");
  const CertifiedKey key = issue_node_certificate(authority, "node", "127.0.0.1");
  config_ = {.ca_certificate = authority.certificate, .token = generate_token(16)};
  access_.set_tokens({.client = {config_.token}});
  for (MockJobService& service : services_) {
    servers_.emplace_back(ListenerOptions{"127.0.0.1", 0, key.certificate, key.private_key}, access_,
                          service);
    config_.endpoints.push_back("https://127.0.0.1:" + std::to_string(servers_.back().get_port()));
  }
}

}  // namespace dfamin
