#include "node/rebuild_service.h"

#include <absl/random/random.h>
#include <fmt/format.h>

#include <boost/asio/post.hpp>

#include "cluster/membership/records.h"
#include "cluster/membership/registration.h"
#include "cluster/membership/stored_cluster_keys.h"
#include "cluster/membership/upgrade.h"
#include "cluster/provisioning/recovery.h"
#include "node/inherited_jobs.h"
#include "node/rebuild_import.h"

namespace dfamin {
namespace {

using namespace std::chrono_literals;

constexpr MethodId kListAddressesMethod = 223;  ///< Known node IDs to the addresses of the others.

constexpr auto kCheckInterval = 500ms;
constexpr auto kReportCallTimeout = 3s;
constexpr auto kPageCallTimeout = 30s;
constexpr auto kIsolationRetryInterval = 5s;
constexpr int kMaxRetryPauseMilliseconds = 1000;
constexpr int kMaxInterruptionCount = 10;
/// The operator starts the other nodes after this one.
constexpr auto kStartWaitTime = 20s;

void set_highest_node_ids(const NodeConfig& config, RecordStore& store, StoreReport& report) {
  store.read_content([&](const StoreContent& content) {
    report.highest_node_id = static_cast<NodeId>(std::max<std::size_t>(config.initial_hosts.size(), 1) - 1);
    for (const auto& [key, value] : content.records.get_cluster_record().entries) {
      if (key == kVersionKey) continue;  // It has kPendingPrefix.
      const bool has_started = key.starts_with(kNodePrefix) || key.starts_with(kRemovedPrefix);
      if (has_started) report.highest_started_id = std::max(report.highest_started_id, parse_node_key(key));
      if (has_started || key.starts_with(kPendingPrefix))
        report.highest_node_id = std::max(report.highest_node_id, parse_node_key(key));
    }
  });
}

/// The nodes of another version answer no rebuild. They would count as lost, and might continue as a fork.
void require_no_working_release(const ClusterView& view, const NodeConfig& config) {
  const std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  if (view.version == config.program_version || node_ids.empty()) return;
  throw RebuildRefusedError(
      fmt::format("the nodes [{}] run the cluster's version {}, and would take no part: finish the upgrade, "
                  "stop them, or "
                  "run this command with that version",
                  fmt::join(node_ids, ", "), view.version));
}

}  // namespace

RebuildService::RebuildService(const NodeConfig& config, Transport& transport, Membership& membership,
                               RecordStore& store, RebuildFailures& failures)
    : config_(config),
      transport_(transport),
      membership_(membership),
      store_(store),
      discarded_database_(config, membership, store),
      trigger_(config, transport, membership, store, failures),
      rebuild_task_("rebuilding etcd", kCheckInterval, [this] {
        run_requested_rebuild();
        if (const std::optional<RebuildRequest> request = trigger_.find_due_rebuild())
          request_rebuild(*request);
        if (!trigger_.may_end_working_etcd()) return;
        request_isolation_if_needed();
        request_rescue_if_needed();
      }) {
  serve_store_calls<StoreQuery>(kStoreQueryMethod, [this](const StoreQuery& query) {
    StoreReport report = answer_store_query(store_, query);
    set_highest_node_ids(config_, store_, report);
    report.required_id_count = membership_.get_required_id_count();
    return report;
  });
  serve_store_calls<std::set<NodeId>>(kListAddressesMethod,
                                      std::bind_front(&RebuildService::list_stored_addresses, this));
  serve_store_calls(kRebuildStatusMethod, [this] { return get_status(); });
  serve_store_calls(kConfirmDiskMethod, [this] {
    store_.confirm_disk();
    return get_status();
  });
  serve_calls<RebuildRequest>(transport, kStartRebuildMethod,
                              std::bind_front(&RebuildService::request_rebuild, this));
  if (is_rebuild_requested(config)) {
    request_rebuild({.generation = membership.get_history().generation,
                     .nodes = config.seeds,
                     .wait_time = kStartWaitTime,
                     .accepts_data_loss = true});
  } else {
    clear_rebuild_request(config);  // Another restore could bring back the second marker.
  }
}

RebuildService::~RebuildService() {
  stop_source_.request_stop();
  for (const MethodId method : {kStoreQueryMethod, kListAddressesMethod, kRebuildStatusMethod,
                                kConfirmDiskMethod, kStartRebuildMethod})
    transport_.unregister_handler(method);
  store_thread_.join();
}

std::optional<RebuildError> RebuildService::request_rebuild(const RebuildRequest& request) {
  const std::lock_guard lock(mutex_);
  if (const auto error = errors_.find(request.id); error != errors_.end()) return error->second;
  if (!request_ && !is_fulfilled(request)) {
    request_ = request;
    rebuild_task_.request_run();
  }
  return std::nullopt;
}

/// Like serve_calls, but `compute_reply` may wait for the disk.
template <typename... Request>
void RebuildService::serve_store_calls(MethodId method, auto compute_reply) {
  transport_.register_handler(
      method, [=, this](NodeId, [[maybe_unused]] const Bytes& request, const Responder& responder) {
        boost::asio::post(store_thread_,
                          [=, call = std::bind_front(compute_reply, decode_message<Request>(request)...)] {
                            try {
                              responder.send_reply(encode_message(call()));
                            } catch (const std::exception& error) {
                              responder.send_error(error.what());
                            }
                          });
      });
}

/// Such a publication has the registration of this process. A deposed coordinator could send an older one.
bool RebuildService::has_current_publication() const {
  const auto view = membership_.get_view();
  const auto self = view->nodes.find(config_.address.id);
  return !membership_.needs_restart() && self != view->nodes.end() && self->second.alive &&
         store_.get_published_revision() >= self->second.registration_revision;
}

RebuildStatus RebuildService::get_status() {
  const MemberList members =
      store_.read_content([](const StoreContent& content) { return content.records.get_members(); });
  const Generation generation = membership_.get_history().generation;
  const bool is_published = members.generation == generation && has_current_publication();
  const std::lock_guard lock(mutex_);
  return {generation, is_published, members.members.contains(config_.address.id), request_.has_value()};
}

std::vector<NodeAddress> RebuildService::list_stored_addresses(const std::set<NodeId>& excluded_nodes) {
  return store_.read_content([&](const StoreContent& content) {
    std::vector<NodeAddress> addresses = list_node_addresses(content.records.get_cluster_record().entries);
    std::erase_if(addresses, [&](const NodeAddress& address) { return excluded_nodes.contains(address.id); });
    return addresses;
  });
}

/// A fork from before a growth has the etcd cluster ID of the later voters until it is rebuilt.
void RebuildService::request_isolation_if_needed() {
  const EtcdHistory history = membership_.get_history();
  if (history.generation.nonce != 0 || Clock::now() < next_isolation_time_) return;
  const VoterList later_voters = membership_.get_diverged_voters();
  const bool is_fork = !history.member_changes.covers_node_ids(later_voters.get_required_id_count());
  const bool is_upgraded = membership_.get_view()->is_coordinator(config_.address.id) &&
                           awaits_upgrade_rebuild(*membership_.get_mirror()) && has_current_publication();
  if (!is_fork && !is_upgraded) return;
  next_isolation_time_ = Clock::now() + kIsolationRetryInterval;
  RebuildRequest request{.generation = history.generation, .is_automatic = true};
  for (const NodeAddress& voter : later_voters.addresses) {
    if (is_fork && voter.id >= history.member_changes.node_id_count) request.silent_nodes.insert(voter.id);
  }
  spdlog::warn("event=rebuild_due reason=\"this etcd is {}\"",
               is_fork ? "from before a growth" : "of an earlier release");
  request_rebuild(request);
}

void RebuildService::request_rescue_if_needed() {
  const bool is_current = membership_.is_drained()
                              ? membership_.get_history().has_stored_records() && !membership_.needs_restart()
                              : membership_.is_connected() && has_current_publication();
  if (!is_current || !discarded_database_.needs_rebuild()) return;
  // The store of a drained node may name no other node.
  request_rebuild({.id = absl::BitGen()(),
                   .generation = membership_.get_history().generation,
                   .nodes = membership_.get_latest_voters().addresses,
                   .is_automatic = true});
}

void RebuildService::run_requested_rebuild() {
  std::unique_lock lock(mutex_);
  const std::optional<RebuildRequest> request = request_;
  lock.unlock();
  if (!request) return;
  std::optional<RebuildError> failure;
  trigger_.record_rebuild_start();
  has_requested_promises_ = false;
  try {
    run_rebuild(*request);
  } catch (const std::exception& error) {
    spdlog::error("event=rebuild_failed: {}", error.what());
    failure = {error.what(), dynamic_cast<const RebuildRefusedError*>(&error) == nullptr};
    failure->is_local ? trigger_.record_local_failure(has_requested_promises_) : trigger_.yield_candidacy();
  }
  if (is_fulfilled(*request) || failure) clear_rebuild_request(config_);
  lock.lock();
  if (failure && !request->is_automatic) errors_[request->id] = *failure;
  request_.reset();
}

bool RebuildService::is_fulfilled(const RebuildRequest& request) const {
  return membership_.get_history().generation > request.generation;
}

/// Also returns if another rebuild has fulfilled `request`, or the node stops.
void RebuildService::run_rebuild(const RebuildRequest& request) {
  if (!request.is_automatic && membership_.is_connected())
    require_no_working_release(*membership_.get_view(), config_);
  spdlog::info("event=rebuild_started");
  const auto deadline = Clock::now() + request.wait_time;
  absl::BitGen random;
  for (int interruption_count = 0; !is_fulfilled(request) && !stop_source_.stop_requested();) {
    const bool is_last_attempt = Clock::now() >= deadline;
    try {
      return run_attempt(
          request,
          {.min_counter =
               std::max(request.generation, membership_.get_latest_voters().history.generation).counter,
           .nonce = absl::Uniform<std::uint64_t>(random, 1, std::numeric_limits<std::uint64_t>::max()),
           .max_rollback_count = request.no_disk_rollback ? 0 : std::numeric_limits<std::size_t>::max(),
           .accepts_data_loss = request.accepts_data_loss,
           .awaits_silent_nodes = !is_last_attempt,
           .is_automatic = request.is_automatic});
    } catch (const RebuildRefusedError&) {
      if (is_last_attempt) throw;
    } catch (const RebuildInterruptedError& error) {
      if (stop_source_.stop_requested()) break;
      if (++interruption_count == kMaxInterruptionCount) throw;
      spdlog::warn("the rebuild starts again: {}", error.what());
    }
    // A random pause lets one of several concurrent rebuilds finish.
    sleep_until(Clock::now() + (1 + interruption_count) * std::chrono::milliseconds(absl::Uniform(
                                                              random, 0, kMaxRetryPauseMilliseconds)),
                stop_source_.get_token());
  }
}

/// The operator's directory, and this node's store, may lack later nodes.
std::set<NodeId> RebuildService::find_nodes(const RebuildRequest& request) {
  std::set<NodeId> nodes;
  std::vector<NodeAddress> addresses = request.nodes;
  addresses.push_back(config_.address);
  while (!addresses.empty()) {
    std::vector<NodeId> new_nodes;
    for (const NodeAddress& address : std::exchange(addresses, {})) {
      if (!nodes.insert(address.id).second) continue;
      transport_.set_peer_address(address.id, address.get_peer_address());
      if (!request.silent_nodes.contains(address.id)) new_nodes.push_back(address.id);
    }
    for (const auto& [node, reply] : call_peers<std::vector<NodeAddress>>(
             transport_, new_nodes, kListAddressesMethod, encode_message(nodes), kReportCallTimeout))
      addresses.insert(addresses.end(), reply.begin(), reply.end());
  }
  return nodes;
}

void RebuildService::run_attempt(const RebuildRequest& request, const RebuildOptions& options) {
  const std::set<NodeId> nodes = find_nodes(request);
  Rebuild rebuild(nodes, options);
  run_step(request, rebuild);  // The survey changes nothing, and may refuse the rebuild.
  RebuiltRecords records;
  membership_.replace_etcd({nodes.begin(), nodes.end()}, [&] {
    if (is_fulfilled(request)) throw RebuildInterruptedError("another rebuild has ended");
    has_requested_promises_ = true;
    while (!rebuild.get_result()) run_step(request, rebuild);
    records = *rebuild.get_result();
    discarded_database_.rescue_jobs(records);
    // Every node of a fork has lost its latest records, or has not stored any before this upgrade.
    if (records.may_have_lost_records ||
        !store_.read_content([](const StoreContent& content) { return content.state.is_admitted(); }) ||
        awaits_upgrade_rebuild(*membership_.get_mirror()))
      mark_inherited_jobs(records.jobs);
    return EtcdImport{{records.members.generation, records.members.changes}, [&](EtcdClient& etcd) {
                        import_records(etcd, records, config_.program_version);
                        expect_registrations(etcd, config_, records.confirmed_nodes);
                      }};
  });
  spdlog::info("event=rebuild_finished generation={} record_count={} accepted_data_loss={}",
               records.members.generation.counter, records.jobs.size(), records.may_have_lost_records);
}

void RebuildService::run_step(const RebuildRequest& request, Rebuild& rebuild) {
  if (stop_source_.stop_requested()) throw RebuildInterruptedError("the node is shutting down");
  std::map<NodeId, std::future<Bytes>> calls;
  for (const auto& [node, query] : rebuild.get_queries()) {
    if (request.silent_nodes.contains(node)) continue;
    const bool is_page = query.kind == StoreQuery::kClusterRecords || query.kind == StoreQuery::kJobs;
    calls[node] =
        transport_.call_method(node, is_page ? Lane::kBulk : Lane::kControl, kStoreQueryMethod,
                               encode_message(query), is_page ? kPageCallTimeout : kReportCallTimeout);
  }
  rebuild.finish_step(collect_replies<StoreReport>(calls));
}

}  // namespace dfamin
