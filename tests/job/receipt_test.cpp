#include "job/transfer/receipt.h"

#include <gtest/gtest.h>

namespace dfamin {
namespace {

constexpr JobId kJobId = 7;
constexpr Shape kShape{100, 2};

FinishedPart make_part(StateNumber second_first_state = 30) {
  return {{kShape, 10, 40},
          /*checksum=*/11,
          {issue_receipt({{{}, second_first_state, 50}, 1, 5}, kJobId, kShape),
           issue_receipt({{{}, 10, 30}, 2, 6}, kJobId, kShape)}};
}

TEST(ReceiptTest, AcceptsReceiptsInAnyOrder) {
  const PartRecord part = assemble_part(make_part(), kJobId);
  ASSERT_EQ(part.segments.size(), 2);
  EXPECT_EQ(part.segments[0].first_state, 10);
  EXPECT_EQ(part.patch_count, 3);
}

TEST(ReceiptTest, RejectsReceiptsOfAnotherJob) {
  EXPECT_THROW(assemble_part(make_part(), kJobId + 1), InvalidInputError);
}

TEST(ReceiptTest, RejectsReceiptsThatDoNotMatchThePart) {
  std::vector<FinishedPart> parts = {make_part(29), make_part(31)};
  ++parts.emplace_back(make_part()).checksum;
  ++parts.emplace_back(make_part()).hash.words[1];
  ++parts.emplace_back(make_part()).range.row_count;
  --parts.emplace_back(make_part()).range.shape.state_count;
  parts.emplace_back(make_part()).receipts[0].token[0] = 'z';
  parts.emplace_back(make_part()).receipts[0].token.pop_back();
  for (const FinishedPart& part : parts) EXPECT_THROW(assemble_part(part, kJobId), InvalidInputError);
}

}  // namespace
}  // namespace dfamin
