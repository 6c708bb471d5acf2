#include "node/node.h"

#include "base/file.h"
#include "node/audit_record.h"
#include "node/node_job_service.h"
#include "node/published_job_service.h"

namespace dfamin {

using namespace std::chrono_literals;

Node::Node(NodeConfig config, RebuildFailures& rebuild_failures)
    : config_(std::move(config)),
      transport_(make_transport_options(config_)),
      groups_(transport_),
      membership_(config_, transport_, [this] { return record_store_.get_activity().has_records; }),
      rebuild_service_(config_, transport_, membership_, record_store_, rebuild_failures),
      placement_register_(membership_, write_barrier_),
      storage_(make_storage_options(config_), transport_, placement_register_),
      view_subscription_(membership_.subscribe_to_view([this](const ClusterView& view) {
        if (view.version != config_.program_version) return;
        // The first node to register must not take itself for the whole cluster.
        if (!view.nodes.empty() && view.nodes.size() >= config_.initial_voters.size())
          storage_.set_members(list_storage_members(view));
      })),
      placement_subscription_(membership_.subscribe_to_mirror([this](const MirrorSnapshot& mirror) {
        storage_.set_former_placements(list_former_placements(mirror));
      })),
      mirror_(membership_),
      context_{config_, transport_, membership_, membership_.get_etcd(), storage_, mirror_},
      worker_(context_, groups_),
      status_poller_(context_, [this] { return record_store_.get_activity().is_admitted; }),
      scheduler_(context_, worker_, write_barrier_, status_poller_,
                 [this](const Job& job) {
                   return get_audit_record(membership_).get_readability(job) == Readability::kLost;
                 }),
      garbage_collection_("garbage collection", 200ms, [this] { collect_garbage(); }),
      maintenance_("maintenance", 2s, [this] { run_coordinator_maintenance(); }),
      job_service_(create_published_job_service(create_job_service(context_, status_poller_, write_barrier_),
                                                context_, publications_)),
      token_reload_("reloading the tokens", 1s,
                    [this] {
                      const AccessTokens tokens = load_access_tokens(config_.file);
                      access_.set_tokens(tokens);
                      status_poller_.set_tokens(tokens);
                    }),
      api_server_({config_.listen_host, config_.address.api_port,
                   read_file(config_.credentials.certificate_file), read_file(config_.credentials.key_file)},
                  access_, *job_service_, [this] { return is_healthy(); }) {
  spdlog::info("event=node_started node={} version={} api_url={} thread_count={} memory_limit_bytes={}",
               config_.address.id, config_.program_version, config_.address.get_api_url(),
               config_.thread_count, config_.memory_limit_bytes);
}

Node::~Node() {
  spdlog::info("event=node_stopping node={}", config_.address.id);
  mirror_.interrupt_waits();
}

void Node::begin_drain() {
  spdlog::info("event=node_draining node={}", config_.address.id);
  worker_.begin_drain();
}

bool Node::can_stop() const {
  return worker_.find_own_job(*mirror_.get_snapshot()) == nullptr || !membership_.is_connected();
}

bool Node::is_healthy() const {
  return membership_.is_connected() && membership_.get_view()->is_healthy(config_.address.id) &&
         write_barrier_.has_member_quorum() && record_store_.get_activity().is_admitted &&
         !worker_.is_draining();
}

void Node::collect_garbage() {
  // A new coordinator that most members do not answer must get as far as to resign.
  if (const std::uint64_t count = record_store_.get_activity().completion_count;
      std::exchange(completion_count_, count) != count && record_store_.get_published_revision() > 0) {
    write_barrier_.record_publication(record_store_.read_content(
        [](const StoreContent& content) { return content.state.promise.counter; }));
  }
  const std::uint64_t end_count = record_store_.get_published_end_count();
  if (std::exchange(collected_end_count_, end_count) == end_count) return;
  EndedJobs ended_jobs;
  for (const JobHeader& job : record_store_.list_published_ends()) {
    if (!job.keeps_fragments) {
      (job.has_result ? ended_jobs.complete_ids : ended_jobs.discarded_ids).insert(job.id);
    } else if (job.stage == RecordStage::kEnded) {
      ended_jobs.inherited_ids.insert(job.id);
    }
  }
  storage_.delete_ended_jobs(std::move(ended_jobs));
}

void Node::run_coordinator_maintenance() {
  if (!context_.is_coordinator()) return;
  upload_expiry_.expire_uploads();
}

}  // namespace dfamin
