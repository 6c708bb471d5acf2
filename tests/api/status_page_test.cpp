#include "server/status_page.h"

#include "server/metrics.h"
#include "tests/api/mock_cluster.h"

namespace dfamin {
namespace {

using nlohmann::json;
using testing::AllOf;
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

json make_job(const std::string& name, const std::string& state, const json& fields = json::object()) {
  json job = {{"name", name},
              {"state", state},
              {"reason", nullptr},
              {"phase", "rounds"},
              {"phase_seconds", json::object()},
              {"blocks_by_round", json::array()}};
  job.update(fields);
  return job;
}

/// `jobs` are in order of creation.
std::string render_page(const json& jobs, const std::string& selected_name = "") {
  testing::NiceMock<MockJobService> service;
  ON_CALL(service, get_cluster_status).WillByDefault(Return(make_cluster_status(3, "<b host")));
  ON_CALL(service, list_jobs).WillByDefault([&] { return jobs; });
  ON_CALL(service, get_status).WillByDefault([&](const std::string& name) {
    return *std::ranges::find_if(jobs, [&](const json& job) { return job.at("name") == name; });
  });
  std::string page = render_status_page(service, selected_name);
  EXPECT_THAT(page, Not(HasSubstr("<b ")));
  return page;
}

/// Returns an empty string if `page` has no such section.
std::string get_section(const std::string& page, const std::string& id) {
  const std::size_t start = page.find("<section id='" + id + "'>");
  return start == std::string::npos ? "" : page.substr(start, page.find("</section>", start) - start);
}

TEST(StatusPageTest, OverviewShowsEachRunningJobAndTheReasonsOfOthers) {
  const json jobs = {make_job("<b refused", "uploading", {{"reason", "<b file is truncated"}}),
                     make_job("<b first", "running", {{"round", 7}, {"slow_nodes", {1}}}),
                     make_job("second", "running", {{"round", 9}, {"seconds_left", 30}}),
                     make_job("done", "complete")};
  const std::string page = render_page(jobs);
  EXPECT_THAT(get_section(page, "running"),
              AllOf(HasSubstr("round 7"), HasSubstr("node 1 (&lt;b host1)"), HasSubstr("round 9"),
                    HasSubstr("about 30.0 s"), Not(HasSubstr("done"))));
  EXPECT_THAT(get_section(page, "problems"),
              AllOf(HasSubstr("&lt;b file is truncated"), Not(HasSubstr("done"))));
  EXPECT_THAT(render_page(jobs, "done"), AllOf(Not(HasSubstr("round 7")), Not(HasSubstr("truncated"))));
}

TEST(StatusPageTest, RefusedUploadHasItsReasonAndNoBar) {
  const json job =
      make_job("tonight", "uploading",
               {{"reason", "a part is missing"}, {"state_count", 9}, {"uploaded_state_count", 9}});
  EXPECT_THAT(get_section(render_page({make_job("yesterday", "complete"), job}), "job"),
              AllOf(HasSubstr("tonight"), HasSubstr("a part is missing"), Not(HasSubstr("<progress"))));
}

TEST(StatusPageTest, TrendComparesTheCompleteJobsOfOneSeries) {
  const auto make_run = [](const std::string& name, int day, double seconds, int state_count) {
    return make_job(name, "complete",
                    {{"finished_at", day},
                     {"elapsed_seconds", seconds + 7},
                     {"phase_seconds", {{"upload", 3}, {"queue", 4}, {"rounds", seconds}}},
                     {"state_count", state_count},
                     {"minimal_state_count", 500}});
  };
  const json jobs = {make_run("<b nightly-01", 1, 20, 1000), make_run("<b nightly-02", 2, 30, 1100),
                     make_job("<b nightly-03", "failed"), make_run("other-1", 4, 5, 10)};
  EXPECT_THAT(
      get_section(render_page(jobs), "trend"),
      AllOf(testing::ContainsRegex("nightly-02.*30.0 s.*[+]50.0%.*1,100.*[+]10.0%.*nightly-01.*20.0 s"),
            Not(HasSubstr("nightly-03")), Not(HasSubstr("other"))));
  EXPECT_EQ(get_section(render_page(jobs, "other-1"), "trend"), "");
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
