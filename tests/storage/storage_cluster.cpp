#include "tests/storage/storage_cluster.h"

#include "base/file.h"
#include "base/hash.h"
#include "storage/protocol.h"

namespace dfamin::storage {
namespace {

constexpr std::array kMethods = {kWriteFragment,     kReadFragments,   kCompareInventory, kRequestRepair,
                                 kProbeFragments,    kProbeSpace,      kConfirmFragments, kDiscardSegments,
                                 kWriteInBackground, kProbeWideCopies, kReadWideCopies,   kPruneWideCopies,
                                 kWriteWideCopies};

}  // namespace

Bytes make_random_bytes(std::size_t size, std::uint64_t seed) {
  Buffer<std::uint64_t> words(size / 8 + 1);
  for (std::uint64_t& word : words) word = seed = mix_bits(seed);
  Bytes bytes = std::move(words).reinterpret_as<std::byte>();
  bytes.resize(size);
  return bytes;
}

PlacementLog change_nodes(const PlacementLog& placement, const std::set<NodeId>& nodes, unsigned zone_count) {
  std::vector<PlacementEvent> events = {{.kind = PlacementEvent::Kind::kSpreadByPosition}};
  for (const auto& node : placement.get_topology()) {
    events.push_back({.kind = PlacementEvent::Kind::kLeave, .node = node.first});
  }
  for (const NodeId node : nodes) events.push_back({.node = node, .domains = {node % zone_count, node}});
  return PlacementLog(placement.encode_extended(events));
}

std::set<NodeId> make_node_range(NodeId begin, NodeId end) {
  std::set<NodeId> nodes;
  for (NodeId node = begin; node < end; ++node) nodes.insert(node);
  return nodes;
}

std::vector<std::set<NodeId>> list_subsets(const std::set<NodeId>& nodes, unsigned size) {
  std::vector<std::set<NodeId>> subsets(1);
  for (const NodeId node : nodes) {
    for (std::set<NodeId> subset : std::vector(subsets)) {
      subset.insert(node);
      subsets.push_back(std::move(subset));
    }
  }
  std::erase_if(subsets, [&](const std::set<NodeId>& subset) { return subset.size() != size; });
  return subsets;
}

std::vector<std::set<NodeId>> list_tolerated_losses(const std::set<NodeId>& members, unsigned zone_count) {
  if (members.size() <= 10) return list_subsets(members, (members.size() - 1) / 2);
  const std::vector<NodeId> lines(members.begin(), members.end());
  const auto third_size = (std::ssize(lines) + 2) / 3;
  std::vector<std::set<NodeId>> losses(zone_count);
  for (const NodeId node : members) losses[node % zone_count].insert(node);
  std::erase_if(losses, [&](const std::set<NodeId>& zone) { return std::ssize(zone) > third_size; });
  for (auto first = lines.begin(); lines.end() - first >= third_size; ++first)
    losses.emplace_back(first, first + third_size);
  return losses;
}

void corrupt_byte(const std::filesystem::path& path, std::uint64_t offset) {
  const File file(path, O_RDWR);
  std::byte value{};
  file.read_at(offset, {&value, 1});
  value = ~value;
  file.write_at(offset, {&value, 1});
}

class StorageCluster::NodeRegister : public PlacementRegister {
 public:
  NodeRegister(StorageCluster& cluster, NodeId node) : cluster_(cluster), node_(node) {}

  Snapshot load_value() override { return cluster_.load_value(); }

  bool compare_and_swap(std::int64_t expected_version, const std::string& value) override {
    if (cluster_.is_placement_frozen || node_ < cluster_.first_placement_writer) return false;
    const std::scoped_lock lock(cluster_.mutex_);
    if (cluster_.snapshot_.version != expected_version) return false;
    cluster_.snapshot_ = {value, expected_version + 1};
    return true;
  }

 private:
  StorageCluster& cluster_;
  const NodeId node_;
};

StorageCluster::StorageCluster(unsigned node_count, StorageOptions options, unsigned max_added_count)
    : options(std::move(options)), network_(node_count + max_added_count) {
  this->options.min_free_disk_share = 0;
  for (NodeId node = 0; node < node_count; ++node) create_node();
  for (NodeId node = 0; node < node_count; ++node) start_node(node);
}

NodeId StorageCluster::create_node() {
  const NodeId node = services_.size();
  services_.emplace_back();
  registers_.push_back(std::make_unique<NodeRegister>(*this, node));
  members_.push_back({.node = node, .host = std::to_string(node), .zone = std::to_string(node % 3)});
  return node;
}

NodeId StorageCluster::add_node() {
  const NodeId node = create_node();
  start_node(node);
  publish_members();
  return node;
}

void StorageCluster::stop_node(NodeId node) {
  services_[node].reset();
  for (const MethodId method : kMethods) get_transport(node).unregister_handler(method);
  for (const StorageMember& peer : members_) get_transport(node).disconnect_peer(peer.node);
}

void StorageCluster::pause_node(NodeId node) {
  services_[node].reset();
  for (const MethodId method : kMethods) {
    get_transport(node).register_handler(method, [](NodeId, const Bytes&, const Responder&) {});
  }
}

void StorageCluster::start_node(NodeId node) {
  if (services_[node]) stop_node(node);
  options.directory = get_directory(node);
  services_[node] = std::make_unique<StorageService>(options, get_transport(node), *registers_[node]);
  services_[node]->set_members(members_);
}

void StorageCluster::set_healthy(NodeId node, bool is_healthy) {
  members_[node].is_healthy = is_healthy;
  publish_members();
}

void StorageCluster::fail_node(NodeId node) {
  stop_node(node);
  set_healthy(node, false);
}

void StorageCluster::renew_registration(NodeId node) {
  ++members_[node].registration;
  publish_members();
}

void StorageCluster::remove_node(NodeId node) {
  members_[node].is_removed = true;
  publish_members();
}

void StorageCluster::retire_node(NodeId node) {
  members_[node].is_retired = true;
  publish_members();
}

std::filesystem::path StorageCluster::get_directory(NodeId node) const {
  return directory_.get_path() / std::to_string(node);
}

bool StorageCluster::is_fully_redundant() const {
  const auto is_redundant = [](const auto& service) {
    return !service || service->get_status().is_fully_redundant;
  };
  // One sweep can miss a repair request that moves from a later node to an earlier one.
  return std::ranges::all_of(services_, is_redundant) &&
         std::all_of(services_.rbegin(), services_.rend(), is_redundant);
}

PlacementRegister::Snapshot StorageCluster::load_value() {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

void StorageCluster::publish_members() {
  for (const auto& service : services_) {
    if (service) service->set_members(members_);
  }
}

}  // namespace dfamin::storage
