// Neither a damaged member nor a delayed decision leaves anything behind.
#include <absl/strings/str_replace.h>

#include "etcd/client/etcd_admin.h"
#include "etcd/client/etcd_gateway.h"
#include "etcd/client/prefix_mirror.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

using OutdatedStateTest = ClusterTest;

TEST_F(OutdatedStateTest, ExpiredDecisionRemovesNoMember) {
  start_cluster(3);
  EtcdClient member = connect_member(2);
  const std::uint64_t member_id = fetch_member_status(member).member_id;
  EXPECT_THROW(remove_member(get_etcd(0), member_id, Clock::now()), UnavailableError);
  confirm_quorum(get_etcd(0));
  EXPECT_THAT(list_members(get_etcd(0)), testing::Contains(testing::Field(&EtcdMember::id, member_id)));
}

TEST_F(OutdatedStateTest, MemberFromBeforeTheGrowthDoesNotAnswerAlone) {
  start_cluster(1);
  const NodeConfig config = get_config(0);
  const std::string absent_endpoint = config.address.get_api_url();  // Not served here.
  for (const Revision seen_revision : {0, 1'000'000}) {
    EtcdClient etcd({.endpoints = {config.address.get_etcd_client_url(), absent_endpoint, absent_endpoint},
                     .credentials = config.credentials,
                     .timeout = std::chrono::seconds(1)});
    etcd.get_gateway().record_revision(seen_revision);
    etcd.get_gateway().set_voter_count(3);
    EXPECT_THROW(etcd.get_key("key"), UnavailableError);
  }
}

TEST_F(OutdatedStateTest, MirrorNeverAdoptsADamagedRevision) {
  start_cluster(3);
  put_with_retries(get_etcd(0), "unscrubbed/key", "value");
  const std::vector<KeyValue> expected = connect_member(0).get_prefix("unscrubbed/").entries;
  const auto revision = static_cast<char>(expected.at(0).mod_revision);
  stop_node(0);
  const std::filesystem::path database = NodeFiles(get_config(0)).etcd_directory / "member/snap/db";
  const std::string prefix = fmt::format("unscrubbed/key\x10{}\x18", revision);
  std::string content = read_file(database);
  ASSERT_GT(absl::StrReplaceAll({{prefix + revision, prefix + static_cast<char>(revision ^ 1)}}, &content),
            0);
  write_file_atomically(database, content);
  start_node(0);
  wait_until_settled();
  ASSERT_NE(connect_member(0).get_prefix("unscrubbed/").entries, expected);

  EtcdClientOptions options{.credentials = get_config(0).credentials};
  for (const NodeId node_id : {0, 1, 2})
    options.endpoints.push_back(get_config(node_id).address.get_etcd_client_url());
  EtcdClient etcd(options);
  std::atomic<bool> has_entries = false;
  const PrefixMirror mirror(etcd, "unscrubbed/", [&](const PrefixMirror::Entries& entries, Revision) {
    EXPECT_EQ(entries.at("unscrubbed/key"), expected[0]);
    has_entries = true;
  });
  EXPECT_TRUE(wait_until([&] { return has_entries.load(); }));
}

}  // namespace
}  // namespace dfamin
