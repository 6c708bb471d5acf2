#include "api/client_config.h"
#include "base/base64.h"
#include "config/credentials.h"
#include "tests/cluster/test_cluster.h"

namespace dfamin {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

std::vector<HostEntry> parse_hosts(const std::string& text) {
  const TemporaryDirectory directory;
  write_file_atomically(directory.get_path() / "hosts", text);
  return read_hosts_file(directory.get_path() / "hosts");
}

TEST(HostsFileTest, AcceptsFilesOfAnyEditor) {
  EXPECT_THAT(parse_hosts("\xEF\xBB\xBF"
                          "Alpha1\r\n\r\n# comment\n  10.0.0.2:9000\teu-1 # rack 2\r\n[fd00::1]:443"),
              testing::ElementsAre(HostEntry{"alpha1"}, HostEntry{"10.0.0.2", 9000, "eu-1"},
                                   HostEntry{"fd00::1", 443}));
}

TEST(HostsFileTest, AcceptsSpreadsheetsAndSkipsTheirHeader) {
  for (const char* text :
       {"Host Zone\na1 z1\nb z2\n", "# nodes\ra1 z1\rb z2\r", "ip_address;rack\n\"a1\";z1\nb;z2;\n"}) {
    EXPECT_THAT(parse_hosts(text), testing::ElementsAre(HostEntry{"a1", {}, "z1"}, HostEntry{"b", {}, "z2"}))
        << text;
  }
}

TEST(HostsFileTest, NamesTheBadLine) {
  for (const char* line : {"b:0", "b:65536", "b:", ":80", "b zone extra", "b,IP:1.2.3.4", "[1::2::3]",
                           "https://b", "hostname", "host port", "host zone", "rack,host", ",z1"}) {
    EXPECT_THAT([&] { parse_hosts(std::string("a\n") + line); },
                ThrowsMessage<InvalidInputError>(HasSubstr("line 2")))
        << line;
  }
  EXPECT_THROW(parse_hosts("# nothing\n"), InvalidInputError);
}

TEST(CredentialsTest, AcceptsOnlyTheToken) {
  EXPECT_TRUE(is_authorized("Bearer secret", "secret"));
  EXPECT_TRUE(is_authorized("basic " + encode_base64("anyone:secret"), "secret"));
  for (const char* header :
       {"", "secret", "Bearer ", "Bearer secre", "Bearer secrets", "Basic secret", "Digest secret"}) {
    EXPECT_FALSE(is_authorized(header, "secret")) << header;
  }
  EXPECT_FALSE(is_authorized("Bearer ", ""));
}

using ClusterDirectoryTest = ClusterTest;

TEST_F(ClusterDirectoryTest, NodesOfOneHostGetDistinctPortsAndPrivateFiles) {
  get_directory().create_cluster(parse_hosts("host\na\na:7401\na:7402\nb"), {.data_root = "/data"});
  std::set<std::uint16_t> ports;
  for (const NodeId node_id : {0, 1, 2}) {
    const NodeAddress address = get_config(node_id).address;
    ports.insert({address.api_port, address.peer_port, address.etcd_client_port, address.etcd_peer_port});
  }
  EXPECT_EQ(ports.size(), 12U);
  EXPECT_EQ(get_config(1).nodes_per_host, 3U);
  EXPECT_EQ(get_config(1).data_directory, "/data/node-1");
  EXPECT_THAT(load_client_config(get_directory().get_client_config_file()).endpoints,
              testing::ElementsAre("https://a:7400", "https://a:7401", "https://a:7402", "https://b:7400"));
  for (const auto& entry : fs::recursive_directory_iterator(get_directory().get_path())) {
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none) << entry.path();
  }
}

TEST_F(ClusterDirectoryTest, RefusesConflictsAndExistingClusters) {
  EXPECT_THROW(get_directory().create_cluster(parse_hosts("a:80\na:80"), {}), InvalidInputError);
  EXPECT_THROW(get_directory().create_cluster(parse_hosts("a:65534"), {}), InvalidInputError);
  EXPECT_FALSE(fs::exists(get_directory().get_path()));
  create_cluster(1);
  EXPECT_THROW(create_cluster(1), InvalidInputError);
}

TEST_F(ClusterDirectoryTest, AddedNodeInheritsTheSettingsOfTheCluster) {
  create_cluster(1);
  NodeConfig config = get_config(0);
  config.upload_expiry = std::chrono::seconds(7);
  config.disk_reserve_bytes = 5 << 20;
  save_node_config(config, get_directory().get_node_config_file(0));
  get_directory().create_node(1, {"b"}, {}, config.seeds);
  const NodeConfig added = get_directory().load_nodes().at(1);
  EXPECT_EQ(added.upload_expiry, config.upload_expiry);
  EXPECT_EQ(added.disk_reserve_bytes, config.disk_reserve_bytes);
}

TEST_F(ClusterDirectoryTest, ClientConfigOmitsNodesWhileTheyAreRetired) {
  create_cluster(3);
  const auto count_endpoints = [&] {
    return load_client_config(get_directory().get_client_config_file()).endpoints.size();
  };
  get_directory().record_retired_nodes({0, 1});
  EXPECT_EQ(count_endpoints(), 1);
  get_directory().create_node(3, {"b"}, {}, get_config(0).seeds);
  EXPECT_EQ(count_endpoints(), 2);
  get_directory().record_retired_nodes({});
  EXPECT_EQ(count_endpoints(), 4);
}

TEST_F(ClusterDirectoryTest, AddsNoNodeBeyondTheLimit) {
  const ClusterDirectory& directory = get_directory();
  directory.create_cluster(parse_hosts("a"), {});
  for (NodeId node_id = 1; node_id < kMaxNodeCount; ++node_id)
    fs::create_directory_symlink(directory.get_node_directory(0), directory.get_node_directory(node_id));
  const auto create_node = [&] { directory.create_node(kMaxNodeCount, {"b"}, {}, get_config(0).seeds); };
  EXPECT_THAT(create_node, ThrowsMessage<InvalidInputError>(HasSubstr("at most 1000 nodes")));
  directory.retire_node(1);
  EXPECT_NO_THROW(create_node());
}

TEST_F(ClusterDirectoryTest, NodeConfigErrorsNameTheKey) {
  create_cluster(1);
  const fs::path file = get_directory().get_node_config_file(0);
  std::string valid = read_file(file);
  valid.insert(valid.find("threads ="), "# ");
  for (const std::string line : {"threads = -1", "threads = 'two'", "threads = 1.5", "thread = 2"}) {
    write_file_atomically(file, fmt::format("{}\n{}", line, valid));
    EXPECT_THAT([&] { load_node_config(file); }, ThrowsMessage<InvalidInputError>(HasSubstr("key 'thread")))
        << line;
  }
}

}  // namespace
}  // namespace dfamin
