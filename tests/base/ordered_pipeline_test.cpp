#include "base/ordered_pipeline.h"

#include <gmock/gmock.h>

namespace dfamin {
namespace {

using Scratch = std::vector<int>;

TEST(OrderedPipelineTest, ConsumesInOrderOfSubmission) {
  std::promise<void> second_task_done;
  std::vector<int> results;
  OrderedPipeline<Scratch, int> pipeline(2, [&](int result) { results.push_back(result); });
  pipeline.submit_task([done = second_task_done.get_future()](Scratch& /*scratch*/) {
    done.wait();
    return 1;
  });
  pipeline.submit_task([&](Scratch& /*scratch*/) {
    second_task_done.set_value();
    return 2;
  });
  pipeline.drain_results();
  EXPECT_THAT(results, testing::ElementsAre(1, 2));
}

void run_until_failure(unsigned thread_count, std::vector<int>& results) {
  OrderedPipeline<Scratch, int> pipeline(thread_count, [&](int result) { results.push_back(result); });
  for (int index = 0; index < 100; ++index) {
    pipeline.submit_task(
        [index](Scratch& /*scratch*/) { return index == 3 ? throw std::bad_cast() : index; });
  }
  pipeline.drain_results();
}

TEST(OrderedPipelineTest, StopsAtFirstException) {
  for (const unsigned thread_count : {1, 4}) {
    std::vector<int> results;
    EXPECT_THROW(run_until_failure(thread_count, results), std::bad_cast);
    EXPECT_THAT(results, testing::ElementsAre(0, 1, 2));
  }
}

}  // namespace
}  // namespace dfamin
