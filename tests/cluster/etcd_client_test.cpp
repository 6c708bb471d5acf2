#include "etcd/client/etcd_client.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "etcd/client/etcd_admin.h"
#include "etcd/client/etcd_gateway.h"
#include "etcd/client/prefix_mirror.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

namespace asio = boost::asio;
using namespace std::chrono_literals;
using testing::HasSubstr;

class EtcdClientTest : public ClusterTest {
 protected:
  EtcdClientTest() { start_cluster(1); }

  EtcdClientOptions make_options() const {
    return {.endpoints = {get_config(0).address.get_etcd_client_url()},
            .credentials = get_config(0).credentials};
  }
};

TEST_F(EtcdClientTest, RunsTransactionsOnBinaryValues) {
  EtcdClient& etcd = get_etcd(0);
  const std::string value("\0\xff\n", 3);
  const Revision revision = etcd.put_key("a/1", value);
  etcd.put_key("a0", "outside the prefix");
  EXPECT_EQ(etcd.get_key("a/1")->value, value);
  EXPECT_EQ(etcd.get_key("a/1", Consistency::kMonotonic)->mod_revision, revision);
  EXPECT_FALSE(etcd.get_key("a/2"));

  const Transaction update{{compare_mod_revision("a/1", revision), compare_create_revision("a/2", 0)},
                           {make_delete("a/1"), make_put("a/2", "new")},
                           {make_get("a/1"), make_get_prefix("a/")}};
  EXPECT_TRUE(etcd.commit_transaction(update).succeeded);
  const TransactionResult repeated = etcd.commit_transaction(update);
  EXPECT_FALSE(repeated.succeeded);
  EXPECT_THAT(repeated.entries, testing::ElementsAre(testing::IsEmpty(), testing::SizeIs(1)));

  const TransactionResult read =
      etcd.commit_transaction({{compare_create_revision("a/2", 0)}, {}, {make_get("a/2")}});
  EXPECT_FALSE(read.succeeded);
  EXPECT_EQ(read.entries.at(0).at(0).value, "new");

  etcd.commit_transaction({.on_success = {make_delete_prefix("a/")}});
  EXPECT_EQ(etcd.get_prefix("a").key_count, 1U);
}

TEST_F(EtcdClientTest, ReadsTheLargestTransaction) {
  const Transaction transaction{.on_success = std::vector(kMaxTransactionOperations, make_get("key"))};
  EXPECT_EQ(get_etcd(0).commit_transaction(transaction).entries.size(), kMaxTransactionOperations);
}

TEST_F(EtcdClientTest, RevokingALeaseDeletesItsKeys) {
  EtcdClient& etcd = get_etcd(0);
  const LeaseId lease = etcd.grant_lease(600s);
  etcd.put_key("leased", "", lease);
  EXPECT_TRUE(etcd.renew_lease(lease, 5s));
  etcd.revoke_lease(lease, 5s);
  etcd.revoke_lease(lease, 5s);
  EXPECT_FALSE(etcd.renew_lease(lease, 5s));
  EXPECT_FALSE(etcd.get_key("leased"));
}

TEST_F(EtcdClientTest, WriteSkipsAMemberThatIsDown) {
  EtcdClientOptions options = make_options();
  options.endpoints.insert(options.endpoints.begin(),
                           get_config(0).address.get_api_url());  // Not served here.
  EXPECT_GT(EtcdClient(options).put_key("key", ""), 0);
}

TEST_F(EtcdClientTest, RenewalLeavesASilentMemberWithinOneCall) {
  asio::io_context io;
  const asio::ip::tcp::acceptor silent_member(io, {asio::ip::address_v4::loopback(), 0});
  EtcdClientOptions options = make_options();
  options.endpoints.insert(options.endpoints.begin(),
                           fmt::format("https://127.0.0.1:{}", silent_member.local_endpoint().port()));
  options.timeout = 60s;
  EXPECT_TRUE(EtcdClient(options).renew_lease(get_etcd(0).grant_lease(600s), 1s));
}

TEST_F(EtcdClientTest, RefusesAStoreThatLostWrites) {
  EtcdClientOptions options = make_options();
  options.timeout = 1s;
  EtcdClient etcd(options);
  etcd.get_gateway().record_revision(1'000'000);
  EXPECT_THROW(etcd.get_key("key"), UnavailableError);
  EXPECT_THROW(etcd.put_key("key", ""), UnavailableError);
}

TEST_F(EtcdClientTest, MirrorAloneDetectsLostWrites) {
  EtcdClient etcd(make_options());
  etcd.get_gateway().record_revision(1'000'000);
  const PrefixMirror mirror(etcd, "m/", [](const PrefixMirror::Entries&, Revision) { ADD_FAILURE(); });
  EXPECT_TRUE(wait_until([&] { return etcd.get_gateway().is_outdated(); }));
}

TEST_F(EtcdClientTest, RefusesAnEtcdThatLacksTheRequiredHistory) {
  for (const EtcdHistory& history :
       {EtcdHistory{.generation = {1, 7}}, EtcdHistory{.member_changes = {1, {7}}}}) {
    EtcdClientOptions options = make_options();
    options.timeout = 1s;
    EtcdClient etcd(options);
    const auto read_error = [&]() -> std::string {
      try {
        etcd.get_key("key");
        return "";
      } catch (const UnavailableError& error) {
        return error.what();
      }
    };
    // On a busy machine, a call can also exceed the short timeout.
    ASSERT_TRUE(wait_until([&] { return read_error().empty(); }));
    etcd.get_gateway().require_history(history);
    std::string error;
    EXPECT_TRUE(wait_until([&] { return (error = read_error()).find("Timeout") == std::string::npos; }));
    EXPECT_THAT(error, HasSubstr("history"));
  }
}

TEST_F(EtcdClientTest, WriteOfAnEarlierGenerationMissesTheRebuiltEtcd) {
  EtcdClient stale_client(make_options());
  stale_client.get_key("key");
  for (const std::int64_t counter : {1, 2}) {
    Revision revision = 0;
    get_node(0).replace_etcd({}, [&] {
      return EtcdImport{{{counter, static_cast<std::uint64_t>(counter)}},
                        [&](EtcdClient& etcd) { revision = etcd.put_key("key", "imported"); }};
    });
    EXPECT_EQ(get_generation_counter(revision), counter);
    EXPECT_TRUE(get_node(0).needs_restart());
    stop_node(0);
    start_node(0);
    wait_until_settled();
    // In etcd's own numbers, the condition holds.
    EXPECT_THROW(stale_client.commit_transaction(
                     {{compare_mod_revision("key", revision)}, {make_put("key", "stale")}}),
                 UnavailableError);
    const Revision earlier_revision = revision - kRevisionsPerGeneration;
    EXPECT_FALSE(
        get_etcd(0)
            .commit_transaction({{compare_mod_revision("key", earlier_revision)}, {make_delete("key")}})
            .succeeded);
    EXPECT_EQ(get_etcd(0).get_key("key"), (KeyValue{"key", "imported", revision, revision}));
  }
}

TEST_F(EtcdClientTest, MemberCallsMissAnEtcdOfAnotherGeneration) {
  EtcdClientOptions options = make_options();
  options.timeout = 1s;
  EtcdClient etcd(options);
  etcd.get_gateway().require_history({.generation = {1, 7}});
  EXPECT_THROW(list_members(etcd), UnavailableError);
  EXPECT_THROW(add_learner(etcd, get_config(0).address.get_api_url()), UnavailableError);
  EXPECT_EQ(list_members(get_etcd(0)).size(), 1U);
}

TEST_F(EtcdClientTest, MirrorFollowsBurstsAndCompactions) {
  EtcdClient& etcd = get_etcd(0);
  std::atomic<std::size_t> key_count = 0;
  Revision previous_revision = 0;
  const PrefixMirror mirror(etcd, "m/", [&](const PrefixMirror::Entries& entries, Revision revision) {
    EXPECT_GT(revision, std::exchange(previous_revision, revision));
    key_count = entries.size();
  });
  for (int index = 0; index < 120; ++index) etcd.put_key("m/" + std::to_string(index), "");
  EXPECT_TRUE(wait_until([&] { return key_count == 120; }));
  for (int index = 0; index < 119; ++index)
    etcd.commit_transaction({.on_success = {make_delete("m/" + std::to_string(index))}});
  etcd.get_gateway().call_method("kv/compaction", {{"revision", etcd.put_key("other", "")}});
  EXPECT_TRUE(wait_until([&] { return key_count == 1; }));
}

TEST(MaintenanceTest, LeadsOutOfEveryAlarmUnlessTheLiveDataFillsTheQuota) {
  const auto choose = [](bool has_space_alarm, std::uint64_t database_bytes, std::uint64_t used_bytes) {
    return choose_maintenance(
        {.has_space_alarm = has_space_alarm, .database_bytes = database_bytes, .used_bytes = used_bytes},
        1000);
  };
  EXPECT_EQ(choose(false, 100, 10), Maintenance::kNone);
  EXPECT_EQ(choose(false, 400, 10), Maintenance::kDefragment);
  EXPECT_EQ(choose(false, 600, 600), Maintenance::kCompact);
  EXPECT_EQ(choose(true, 1000, 1000), Maintenance::kCompact);
  EXPECT_EQ(choose(true, 1000, 700), Maintenance::kDefragment);
  EXPECT_EQ(choose(true, 700, 700), Maintenance::kClearAlarms);
}

TEST_F(EtcdClientTest, MaintenanceFreesSpaceAndClearsTheAlarm) {
  constexpr std::uint64_t kQuotaBytes = 16 << 20;
  EtcdClient& etcd = get_etcd(0);
  while (fetch_member_status(etcd).database_bytes < kQuotaBytes)
    etcd.put_key("large", std::string(1 << 20, 'x'));
  etcd.get_gateway().call_method("maintenance/alarm",
                                 {{"action", "ACTIVATE"},
                                  {"alarm", "NOSPACE"},
                                  {"memberID", std::to_string(fetch_member_status(etcd).member_id)}});
  EXPECT_TRUE(wait_until([&] {
    put_with_retries(etcd, "small", "");
    const MemberStatus status = fetch_member_status(etcd);
    maintain_database(etcd, status, kQuotaBytes);
    return status.database_bytes < kQuotaBytes / 4;
  }));
  EXPECT_EQ(etcd.get_key("large")->value.size(), 1U << 20);
}

}  // namespace
}  // namespace dfamin
