#include "job/publication/write_barrier.h"

#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

using WriteBarrierTest = ClusterTest;

/// The node has no PublicationService, so each publication that the barrier requests fails.
TEST_F(WriteBarrierTest, IsNotOpenedByThePublicationOfAnotherGeneration) {
  create_cluster(1);
  const NodeConfig config = get_config(0);
  const File lock = lock_node_directories(config);
  Transport transport(make_transport_options(config));
  Membership membership(config, transport);
  WriteBarrier barrier(config, transport, membership);
  barrier.record_publication(/*generation_counter=*/1);
  EXPECT_THROW(barrier.await_recent_publication(), UnavailableError);
  barrier.record_publication(/*generation_counter=*/0);
  EXPECT_NO_THROW(barrier.await_recent_publication());
}

}  // namespace
}  // namespace dfamin
