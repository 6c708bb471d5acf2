#include "job/publication/publication_client.h"

#include "etcd/client/etcd_gateway.h"
#include "net/rpc.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

using PublicationClientTest = ClusterTest;

TEST_F(PublicationClientTest, AcceptsOnlyAPublicationOfTheEtcdThatTheNodeWritesTo) {
  create_cluster(1);
  const NodeConfig config = get_config(0);
  const File lock = lock_node_directories(config);
  Transport transport(make_transport_options(config));
  Membership membership(config, transport);
  std::atomic<std::uint64_t> nonce = 0;
  serve_calls<PublicationDemand>(transport, kAwaitPublicationMethod, [&](const PublicationDemand&) {
    return PublicationResult{.generation = {.nonce = nonce}};
  });
  const auto is_published = [&] {
    try {
      request_publication(transport, membership, {});
      return true;
    } catch (const UnavailableError&) {
      return false;
    }
  };
  EXPECT_TRUE(wait_until(is_published));
  nonce = 7;
  EXPECT_FALSE(is_published());
  nonce = 0;
  EXPECT_TRUE(wait_until(is_published));
  // As when the node leaves a fork for a history of the same generation.
  membership.get_etcd().get_gateway().abort_calls();
  EXPECT_FALSE(is_published());
  transport.unregister_handler(kAwaitPublicationMethod);
}

}  // namespace
}  // namespace dfamin
