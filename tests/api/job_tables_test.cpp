#include "api/job_tables.h"

#include <gtest/gtest.h>

namespace dfamin {
namespace {

JobSymbols encode_sparse_table(Label label_count) {
  JobTables tables;
  LabelTable& table = tables.rules.label_table.emplace();
  for (Label index = 1; index <= label_count; ++index) {
    for (RuleId rule_id = 0; rule_id <= index % 3; ++rule_id) table.add_rule(3 * index, rule_id);
  }
  return encode_job_tables(tables);
}

TEST(JobTablesTest, StreamHasTheLabelsOfTheTable) {
  for (const Label label_count : {0, 1, 8192, 100'000}) {
    const JobSymbols symbols = encode_sparse_table(label_count);
    EXPECT_NO_THROW(verify_job_tables(symbols));
    Label count = 0;
    EXPECT_TRUE(visit_job_labels(symbols, [&](Label label) { ASSERT_EQ(label, 3 * ++count); }));
    EXPECT_EQ(count, label_count);
  }
}

TEST(JobTablesTest, ByteClassesAreNoLabelTable) {
  JobTables tables;
  tables.rules.byte_classes.emplace();
  EXPECT_FALSE(visit_job_labels(encode_job_tables(tables), [](Label) { FAIL(); }));
}

TEST(JobTablesTest, VerificationRejectsAnotherHashAndATruncatedFrame) {
  const JobSymbols symbols = encode_sparse_table(100'000);
  EXPECT_THROW(verify_job_tables({encode_sparse_table(1).hash, symbols.content}), CorruptDataError);
  EXPECT_THROW(verify_job_tables({symbols.hash, symbols.content.substr(0, symbols.content.size() - 4)}),
               CorruptDataError);
}

}  // namespace
}  // namespace dfamin
