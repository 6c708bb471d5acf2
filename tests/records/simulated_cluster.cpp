#include "tests/records/simulated_cluster.h"

#include <system_error>

#include "records/record_encoding.h"

namespace dfamin {
namespace {

constexpr int kMaxRoundCount = 16;
constexpr int kMaxExchangeCount = 100;

}  // namespace

void MemoryLog::save_content(const StoreContent& new_content, const RecordChanges& changes) {
  if (is_failing) throw std::system_error(std::make_error_code(std::errc::io_error));
  ByteWriter writer;
  write_store_state(writer, new_content.state);
  for (const RecordChange& change : changes) write_record_change(writer, change);
  const Bytes bytes = writer.take_bytes();
  ByteReader reader(bytes);
  content.state = read_store_state(reader);
  content.state.disk = new_content.state.disk;
  content.state.admitting_generation = new_content.state.admitting_generation;
  while (!reader.get_remaining().empty()) content.records.apply_change(read_record_change(reader));
}

void MemoryLog::rewrite_content(const StoreContent& new_content) {
  save_content(new_content, {});
  content = new_content;
}

void SimulatedNode::replace_disk(StoreContent content, DiskState disk) {
  log.content = std::move(content);
  log.content.state.disk = std::min(log.content.state.disk, disk);
  if (disk != DiskState::kIntact) log.content.state.admitting_generation = {};
  restart_process();
}

SimulatedCluster::SimulatedCluster(NodeId node_count, NodeId member_count, std::uint64_t seed)
    : random(seed), nodes(node_count) {
  for (NodeId node = 0; node < member_count; ++node) initial_members.insert(node);
  etcd.extend_placement(1);
}

std::set<NodeId> SimulatedCluster::list_nodes() const {
  std::set<NodeId> node_ids;
  for (NodeId node = 0; node < nodes.size(); ++node) node_ids.insert(node);
  return node_ids;
}

void SimulatedCluster::admit_all_stores() {
  for (SimulatedNode& node : nodes) node.replace_disk({.state = {.is_complete = true}}, DiskState::kIntact);
}

std::shared_ptr<SimulatedCoordinator> SimulatedCluster::elect_coordinator(std::optional<NodeId> node) {
  ++etcd.revision;
  return std::make_shared<SimulatedCoordinator>(
      etcd, node ? nodes.at(*node).store->copy_records() : RecordSet(), random);
}

PublicationScope SimulatedCluster::make_scope(std::set<std::string> job_names) const {
  return {.query = {.job_names = std::move(job_names), .includes_cluster_record = true},
          .initial_members = initial_members};
}

PublishReply SimulatedCluster::deliver_request(NodeId node, const PublishRequest& request) {
  const Bytes encoded = encode_message(request);
  request_byte_count += encoded.size();
  return decode_message<PublishReply>(
      encode_message(nodes.at(node).store->handle_publication(decode_message<PublishRequest>(encoded))));
}

void SimulatedCluster::exchange_messages(Publisher& publisher, const std::set<NodeId>& reachable_nodes) {
  bool has_reply = true;
  for (int exchange = 0; std::exchange(has_reply, false); ++exchange) {
    if (exchange == kMaxExchangeCount) throw std::logic_error("the exchange of records does not end");
    for (const NodeId node : reachable_nodes) {
      const std::optional<Publisher::Call> call = publisher.make_request(node);
      if (call) publisher.handle_reply(node, call->round_number, deliver_request(node, call->request));
      has_reply |= call.has_value();
    }
  }
}

bool SimulatedCluster::publish_records(SimulatedCoordinator& coordinator,
                                       const std::set<NodeId>& reachable_nodes,
                                       const PublicationScope& scope) {
  Publisher& publisher = coordinator.publisher;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    publisher.begin_round(scope);
    exchange_messages(publisher, reachable_nodes);
    if (publisher.needs_new_round()) continue;
    if (!publisher.has_majority()) return false;
    if (!publisher.finish_round()) continue;
    if (publisher.has_waiting_store()) continue;
    exchange_messages(publisher, reachable_nodes);
    return true;
  }
  throw std::logic_error("the adoption does not end");
}

bool SimulatedCluster::publish_all(SimulatedCoordinator& coordinator) {
  PublicationScope scope = make_scope({});
  scope.compares_all_jobs = true;
  for (const auto& [name, job] : etcd.jobs) scope.query.job_names.insert(name);
  return publish_records(coordinator, list_nodes(), scope);
}

bool SimulatedCluster::change_members(SimulatedCoordinator& coordinator, const std::set<NodeId>& members,
                                      const std::set<NodeId>& reachable_nodes) {
  do {
    if (!publish_records(coordinator, reachable_nodes, make_scope({}))) return false;
  } while (coordinator.publisher.change_members(members));
  return true;
}

}  // namespace dfamin
