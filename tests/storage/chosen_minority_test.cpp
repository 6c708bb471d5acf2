// A known issue of the README: above 31 nodes, only adjacent minorities are tolerated.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "tests/storage/simulated_fleet.h"

namespace dfamin::storage {
namespace {

TEST(ChosenMinorityTest, SegmentsSurviveAnyMinority) {
  constexpr unsigned kNodeCount = 400;
  SimulatedFleet fleet(kNodeCount, /*zone_count=*/3, /*seed=*/1);
  fleet.write_segments();
  fleet.advance_time(SimulatedFleet::kStep);
  const auto segments = fleet.list_readable_fragments();
  ASSERT_FALSE(segments.empty());
  const auto endangered_count = std::ranges::count_if(segments, [](const auto& fragments) {
    return fragments.holders.size() < fragments.data_count + (kNodeCount - 1) / 2;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(endangered_count, 0), "endangered_count");
}

}  // namespace
}  // namespace dfamin::storage
