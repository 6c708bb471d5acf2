#include "job/scheduler/delay_meter.h"

#include <gmock/gmock.h>

#include "api/progress_text.h"
#include "job/records/job_status.h"
#include "job/worker/progress_meter.h"

namespace dfamin {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

/// Node 2 waits during `own_fraction` of the time, and the other four during `usual_fraction`.
void simulate_waits(DelayMeter& meter, int seconds, double own_fraction, double usual_fraction) {
  std::map<NodeId, double> fractions;
  for (NodeId node_id = 0; node_id < 5; ++node_id)
    fractions[node_id] = node_id == 2 ? own_fraction : usual_fraction;
  for (int step = 0; step < 4 * seconds; ++step) meter.record_interval(0.25, fractions);
}

TEST(DelayMeterTest, NamesANodeAtHalfSpeedWithinSecondsAndKeepsItsDelay) {
  DelayMeter meter;
  simulate_waits(meter, 6, 0.1, 0.55);
  EXPECT_TRUE(meter.is_delaying(2));
  simulate_waits(meter, 54, 0.1, 0.55);
  simulate_waits(meter, 15, 0.2, 0.2);
  EXPECT_FALSE(meter.is_delaying(2));
  EXPECT_THAT(meter.list_delays(), ElementsAre(FieldsAre(2, DoubleNear(27, 0.01))));
}

TEST(DelayMeterTest, IgnoresSmallDifferencesAndShortBursts) {
  DelayMeter meter;
  simulate_waits(meter, 600, 0.2, 0.3);
  for (int burst = 0; burst < 50; ++burst) {
    simulate_waits(meter, 1, 0, 1);
    simulate_waits(meter, 10, 0.2, 0.2);
  }
  EXPECT_THAT(meter.list_delays(), IsEmpty());
}

TEST(DelayMeterTest, FinishedJobNamesTheDelaysOfAllEpochsAndAttempts) {
  Job job{.record = {.state = JobState::kComplete}};
  ProgressMeter(job.progress, /*now=*/0).record_usage({.node_delays = {{1, 4}, {2, 5}}});
  job.progress = job.progress.make_next_attempt();
  ProgressMeter meter(job.progress, /*now=*/0);
  meter.record_usage({.node_delays = {{1, 2}}});
  meter.record_usage({.node_delays = {{1, 3}}});
  meter.record_usage({});  // As at the completion.
  EXPECT_THAT(summarize_progress(describe_job(job, {}), {{1, "host-b"}}),
              ElementsAre(FieldsAre("delayed_by", "node 1 (host-b) for 7.00 s, node 2 for 5.00 s")));
}

}  // namespace
}  // namespace dfamin
