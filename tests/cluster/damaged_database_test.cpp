// etcd serves the entries of a damaged database file without noticing.
#include <absl/strings/str_replace.h>

#include "base/file.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

struct Damage {
  const char* original;
  const char* replacement;
};

class DamagedDatabaseTest : public ClusterTest {
 protected:
  void start_with_damaged_member(std::size_t node_count, const Damage& damage) {
    start_cluster(node_count);
    put_with_retries(get_etcd(0), "mirrored/jobs/nightly", "complete");
    ASSERT_TRUE(connect_member(0).get_key("mirrored/jobs/nightly"));
    stop_node(0);
    const std::filesystem::path database = NodeFiles(get_config(0)).etcd_directory / "member/snap/db";
    std::string content = read_file(database);
    ASSERT_GT(absl::StrReplaceAll({{damage.original, damage.replacement}}, &content), 0);
    write_file_atomically(database, content);
    start_node(0);
  }

  /// Also checks every confirmed read until then.
  void expect_repair() {
    EXPECT_TRUE(wait_until([this] {
      try {
        EXPECT_THAT(get_etcd(0).get_confirmed_prefix("mirrored/jobs/").entries,
                    testing::ElementsAre(testing::Field(&KeyValue::value, "complete")));
        return connect_member(0)
                   .get_key("mirrored/jobs/nightly", Consistency::kMonotonic)
                   .value_or(KeyValue{})
                   .value == "complete";
      } catch (const UnavailableError&) {
        return false;
      }
    }));
    wait_until_settled();
  }
};

TEST_F(DamagedDatabaseTest, ReplacesMemberWithChangedValue) {
  start_with_damaged_member(3, {"complete", "compleue"});
  expect_repair();
}

TEST_F(DamagedDatabaseTest, ReplacesMemberWithChangedKey) {
  start_with_damaged_member(3, {"jobs/", "jocs/"});
  expect_repair();
}

TEST_F(DamagedDatabaseTest, ChangedValueOfTheOnlyMemberIsAnError) {
  start_with_damaged_member(1, {"complete", "compleue"});
  EXPECT_TRUE(wait_until([this] {
    try {
      get_etcd(0).get_confirmed_prefix("mirrored/jobs/");
      ADD_FAILURE() << "the damaged entry was returned";
      return true;
    } catch (const UnavailableError& error) {
      return std::string_view(error.what()).ends_with("wrong checksum");
    }
  }));
}

}  // namespace
}  // namespace dfamin
