#include "client/node_selector.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <set>

namespace dfamin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::SizeIs;

constexpr Clock::time_point kStartTime;

/// The nodes that are not local have a host each.
std::vector<std::string> make_endpoints(const std::vector<bool>& is_local) {
  std::vector<std::string> endpoints;
  for (std::size_t node = 0; node < is_local.size(); ++node)
    endpoints.push_back(is_local[node] ? fmt::format("https://localhost:{}", 7000 + node)
                                       : fmt::format("https://host-{}.invalid:7000", node));
  return endpoints;
}

std::set<std::size_t> collect_selections(NodeSelector& selector, bool is_bulk,
                                         std::chrono::seconds elapsed = 0s) {
  std::set<std::size_t> nodes;
  for (int request = 0; request < 100; ++request)
    nodes.insert(selector.select_node(is_bulk, kStartTime + elapsed));
  return nodes;
}

TEST(NodeSelectorTest, PrefersTheLocalNodeUnlessItFailedLately) {
  NodeSelector selector(make_endpoints({false, true, false}));
  EXPECT_THAT(collect_selections(selector, true), ElementsAre(1));
  selector.record_failure(1, kStartTime);
  EXPECT_THAT(collect_selections(selector, true), ElementsAre(0, 2));
  EXPECT_THAT(collect_selections(selector, true, NodeSelector::kFailurePenalty), ElementsAre(1));
}

TEST(NodeSelectorTest, SendsBulkDataToTheCoordinatorOnlyIfAllOthersFailed) {
  NodeSelector selector(make_endpoints({true, false}));
  selector.record_success(0, /*is_coordinator=*/true);
  EXPECT_THAT(collect_selections(selector, false), ElementsAre(0));
  EXPECT_THAT(collect_selections(selector, true), ElementsAre(1));
  selector.record_failure(1, kStartTime);
  EXPECT_THAT(collect_selections(selector, true), ElementsAre(0));
}

TEST(NodeSelectorTest, RetriesTheNodeThatFailedFirst) {
  NodeSelector selector(make_endpoints({true, false}));
  selector.record_failure(1, kStartTime);
  selector.record_failure(0, kStartTime + 1s);
  EXPECT_THAT(collect_selections(selector, false, 2s), ElementsAre(1));
}

TEST(NodeSelectorTest, TriesEveryNodeAlthoughEachAttemptOutlastsThePenalty) {
  NodeSelector selector(make_endpoints({true, true, false, false, false}));
  std::set<std::size_t> tried_nodes;
  for (int attempt = 0; attempt < 5; ++attempt) {
    const Clock::time_point now = kStartTime + attempt * NodeSelector::kFailurePenalty;
    const std::size_t node = selector.select_node(/*is_bulk=*/false, now, tried_nodes);
    selector.record_failure(node, now);
    EXPECT_TRUE(tried_nodes.insert(node).second);
  }
}

TEST(NodeSelectorTest, LeavesTheHostOfAFailedNodeUnlessThatWasOnlyBusy) {
  NodeSelector selector({"https://localhost:1", "https://127.0.0.1:2", "https://a.invalid:1",
                         "https://a.invalid:2", "https://b.invalid:1"});
  selector.record_failure(0, kStartTime, /*is_busy=*/true);
  EXPECT_THAT(collect_selections(selector, true), ElementsAre(1));
  selector.record_failure(0, kStartTime);
  EXPECT_THAT(collect_selections(selector, true), ElementsAre(2, 3, 4));
  selector.record_failure(2, kStartTime);
  EXPECT_THAT(collect_selections(selector, true), ElementsAre(4));
  selector.record_success(1, /*is_coordinator=*/false);
  EXPECT_THAT(collect_selections(selector, true), ElementsAre(1));
}

TEST(NodeSelectorTest, UsesFewNodesOfALargeCluster) {
  NodeSelector selector(make_endpoints(std::vector<bool>(400, false)));
  EXPECT_THAT(collect_selections(selector, false), SizeIs(1));
  EXPECT_THAT(collect_selections(selector, true), SizeIs(NodeSelector::kMaxBulkNodeCount));
}

TEST(NodeSelectorTest, RecognizesLocalEndpoints) {
  EXPECT_TRUE(is_local_endpoint("https://127.0.0.1:7000"));
  EXPECT_TRUE(is_local_endpoint("https://localhost:7000"));
  EXPECT_FALSE(is_local_endpoint("https://other-machine.invalid:7000"));
}

}  // namespace
}  // namespace dfamin
