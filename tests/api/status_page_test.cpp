#include "server/status_page.h"

#include "server/metrics.h"
#include "tests/api/mock_cluster.h"

namespace dfamin {
namespace {

using nlohmann::json;
using testing::HasSubstr;
using testing::Not;
using testing::Return;

/// The last node is unhealthy. The load of the others increases with their ID.
json make_cluster_status(int node_count, const std::string& host_prefix) {
  json nodes = json::array();
  for (int id = 0; id < node_count; ++id) {
    const bool is_healthy = id + 1 < node_count;
    nodes.push_back({{"id", id},
                     {"state", is_healthy ? "healthy" : "down"},
                     {"host", host_prefix + std::to_string(id)},
                     {"cpu_load", is_healthy ? id / 200.0 : 0.0}});
  }
  return {{"connected", true},
          {"coordinator", 0},
          {"fully_redundant", false},
          {"problems", {host_prefix}},
          {"nodes", nodes}};
}

TEST(StatusPageTest, EscapesAllText) {
  const std::string text = "<b a='\"'>&";
  const json job = {{"name", text},
                    {"state", "failed"},
                    {"reason", text},
                    {"phase", text},
                    {"phase_seconds", {{text, 1.5}}},
                    {"blocks_by_round", json::array()},
                    {"submitted_at", nullptr},
                    {"finished_at", nullptr}};
  testing::NiceMock<MockJobService> service;
  ON_CALL(service, get_cluster_status).WillByDefault(Return(make_cluster_status(2, text)));
  ON_CALL(service, list_jobs).WillByDefault([&] { return json::array({job}); });
  ON_CALL(service, get_status).WillByDefault(Return(job));

  const std::string page = render_status_page(service, text);
  EXPECT_THAT(page, HasSubstr("<p class='failed'>&lt;b a=&#39;&quot;&#39;&gt;&amp;</p>"));
  EXPECT_THAT(page, Not(HasSubstr("<b ")));
}

TEST(StatusPageTest, ListsUnhealthyAndBusiestNodesOfALargeClusterIfJobsAreUnavailable) {
  testing::NiceMock<MockJobService> service;
  ON_CALL(service, get_cluster_status).WillByDefault(Return(make_cluster_status(400, "host")));
  ON_CALL(service, list_jobs).WillByDefault(testing::Throw(UnavailableError("no quorum")));

  const std::string page = render_status_page(service, "");
  EXPECT_THAT(page, HasSubstr("Cannot read the jobs: no quorum"));
  EXPECT_THAT(page, HasSubstr("399 of 400 nodes healthy"));
  EXPECT_THAT(page, testing::ContainsRegex("<td>host399</td>.*<td>host398</td>"));
  EXPECT_THAT(page, Not(HasSubstr("<td>host1</td>")));
}

TEST(MetricsTest, GroupsSamplesByFamily) {
  EXPECT_EQ(format_metrics({{"jobs{state=\"queued\"}", "Jobs.", 2},
                            {"sent_bytes_total", "Bytes.", 1234567890123},
                            {"jobs{state=\"failed\"}", "Jobs.", 0}}),
            "# HELP dfamin_jobs Jobs.\n"
            "# TYPE dfamin_jobs gauge\n"
            "dfamin_jobs{state=\"queued\"} 2\n"
            "dfamin_jobs{state=\"failed\"} 0\n"
            "# HELP dfamin_sent_bytes_total Bytes.\n"
            "# TYPE dfamin_sent_bytes_total counter\n"
            "dfamin_sent_bytes_total 1234567890123\n");
}

}  // namespace
}  // namespace dfamin
