#include "job/transfer/submission.h"

#include <spdlog/spdlog.h>

#include "engine/input_statistics.h"
#include "grouping/grouping_resources.h"
#include "job/records/input_marks.h"
#include "job/records/job_table.h"
#include "job/records/manifests.h"
#include "job/records/part_table.h"
#include "job/records/symbol_store.h"
#include "job/scheduler/job_demand.h"
#include "job/scheduler/planning.h"
#include "job/transfer/submitted_input.h"
#include "job/transfer/unreadable_parts.h"

namespace dfamin {
namespace {

/// Counts a healthy node that does not answer like this one.
std::vector<std::uint64_t> estimate_free_disk_bytes(StatusPoller& poller, const ClusterView& view) {
  std::map<NodeId, NodeStatus> statuses = poller.fetch_statuses(view);
  const NodeStatus local_status = poller.get_local_status();
  const std::vector<NodeId> node_ids = view.get_healthy_node_ids();
  if (local_status.storage.is_disk_full && 2 * statuses.size() < node_ids.size())
    throw UnavailableError("this node's disk is full, and most nodes did not report their free space");
  std::vector<std::uint64_t> free_bytes;
  free_bytes.reserve(node_ids.size());
  for (const NodeId node_id : node_ids)
    free_bytes.push_back(statuses.try_emplace(node_id, local_status).first->second.free_disk_share_bytes);
  return free_bytes;
}

/// Adds the results that the accepted jobs have yet to store: at most their rows, and their state maps.
ResourceEstimate add_pending_results(ResourceEstimate estimate, const JobSnapshot& snapshot) {
  for (const auto& [name, job] : snapshot.jobs) {
    const JobSpecification& specification = job->record.specification;
    if (!job->record.has_ended())
      estimate.storage_bytes +=
          specification.input_bytes + specification.shape.state_count * get_id_bytes(specification.id_width);
  }
  return estimate;
}

/// Returns the size of the inputs whose wide copies may have yet to be written.
std::uint64_t sum_pending_inputs(const JobSnapshot& snapshot) {
  std::uint64_t bytes = 0;
  for (const auto& [name, job] : snapshot.jobs) {
    if (!job->record.has_ended()) bytes += job->record.specification.input_bytes;
  }
  return bytes;
}

/// For shard files, the statistics are a guess of the rows that they stand for.
InputStatistics collect_statistics(std::span<const PartRecord> parts, const Dataset& segments,
                                   std::uint64_t input_bytes) {
  InputStatistics statistics{
      .shape = parts[0].range.shape,
      .input_bytes = input_bytes,
      .is_permuted = std::ranges::any_of(segments, &DatasetSegment::permuted_piece_count)};
  IdSketch ids;
  for (const PartRecord& part : parts) {
    statistics += {.patch_count = part.patch_count,
                   .run_count = part.run_count,
                   .extra_patch_count = part.extra_patch_count};
    ids += part.ids;
  }
  if (!parts[0].range.is_shard()) return statistics;
  return estimate_grouped_input({parts[0].range.shard_shape, statistics.patch_count, statistics.run_count,
                                 input_bytes, ids.estimate_count()});
}

JobSpecification admit_job(const NodeContext& node, StatusPoller& poller, RequestStores& stores,
                           const Job& job, std::span<const PartRecord> parts, const std::string& symbol_hash,
                           IdWidth min_id_width) {
  const auto view = node.membership.get_view();
  if (!view->is_healthy(node.config.address.id))
    throw UnavailableError("this node has not joined the cluster");
  const auto store = stores.open_store(job, Retention::kInput);
  InputManifest input{{parts[0].range.shape}};
  require_readable_upload(probe_parts(*store, parts, input.automaton.rows), "some of the input");
  require_readable_symbols(node.etcd, *store, job, symbol_hash);
  for (const PartRecord& part : parts) input.checksum += part.checksum;
  JobSpecification specification{.shape = input.automaton.shape, .input_checksum = input.checksum};
  for (const DatasetSegment& segment : input.automaton.rows)
    specification.input_bytes += segment.segment.size;
  specification.shards.shape = parts[0].range.shard_shape;
  InputStatistics statistics = collect_statistics(parts, input.automaton.rows, specification.input_bytes);
  statistics.min_id_width = min_id_width;
  specification.shape = statistics.shape;
  specification.id_width =
      specification.has_shards() ? min_id_width : get_id_width(specification.shape.state_count, min_id_width);

  const ResourceEstimate estimate =
      estimate_job_resources(statistics, specification.has_shards() ? specification.input_bytes : 0);
  const auto snapshot = node.mirror.get_snapshot();
  require_capacity(add_pending_results(estimate, *snapshot), *view, estimate_free_disk_bytes(poller, *view),
                   specification.input_bytes + sum_pending_inputs(*snapshot));
  record_demand(estimate, *view, specification);
  specification.initial_checkpoint = write_input_manifest(*store, input);
  if (specification.has_shards()) specification.shards.records = specification.initial_checkpoint;
  return specification;
}

/// Updates `job`, also if it throws.
void seal_identified_input(const NodeContext& node, StatusPoller& poller, RequestStores& stores,
                           const LabelChecker& labels, Job& job, const SubmitOptions& options) {
  const JobKeys keys(job.name);
  const std::optional<std::string> symbol_hash =
      identify_input(job, options.get_input(),
                     options.is_legacy_client && options.job_id != 0 ? job.legacy_symbol_hash : std::nullopt);
  while (job.record.state == JobState::kUploading) {
    // The update below proves that these are the parts of `job`.
    std::vector<PartRecord> parts = read_covering_parts(node.etcd, job);
    const std::uint64_t input_digest = compute_input_digest(node, job, parts, options.expected_input_digest);
    // The last part may have brought names since `job` was read.
    if (symbol_hash.value_or(job.symbol_hash) != job.symbol_hash)
      job.symbol_hash = read_job(node.etcd, job.name, job.id).symbol_hash;
    const bool adopts_tables = job.record.requires_job_id && options.get_input().has_job_id &&
                               job.symbol_hash.empty() && !symbol_hash.value_or("").empty() &&
                               has_stored_symbols(node.etcd, job, *symbol_hash);
    if (!adopts_tables) require_job_symbols(node.etcd, job, symbol_hash);
    if (!options.expected_input_digest) require_single_result(job, parts);
    JobRecord record = job.record;
    record.state = JobState::kQueued;
    record.specification = admit_job(node, poller, stores, job, parts,
                                     adopts_tables ? *symbol_hash : job.symbol_hash, options.min_id_width);
    labels.require_known_labels(job, parts, adopts_tables ? *symbol_hash : job.symbol_hash);
    record.specification.input_digest = input_digest;
    record.specification.has_input_digest = true;
    record.specification.has_metadata_segments =
        adopts_tables || !job.symbol_hash.empty() ||
        std::ranges::any_of(parts, [](const PartRecord& part) { return part.member_list.size > 0; });
    record.specification.requested_worker_count = options.worker_count;
    record.specification.jump_mode = options.jump_mode;
    record.specification.priority = options.priority;
    record.specification.queue_position = job.read_revision;
    record.submitted_at = get_unix_time();
    JobUpdate update{.record = record, .operations = {make_delete_prefix(keys.receipt_prefix)}};
    if (job.has_unconfirmed_upload) update.operations.push_back(keys.make_confirmation());
    if (adopts_tables)
      update.operations.push_back(make_symbol_hash_update(keys, *symbol_hash, {.is_whole_input = false}));
    // Unlike its parts, a job's names can still change: from none to some.
    if (job.symbol_hash.empty()) update.conditions.push_back(compare_create_revision(keys.symbol_hash, 0));
    if (update_job(node.etcd, job, std::move(update)) == UpdateOutcome::kApplied) {
      job.has_unconfirmed_upload = false;
      spdlog::info("event=job_accepted job={} state_count={} part_count={} input_bytes={} memory_bytes={}",
                   job.name, record.specification.shape.state_count, parts.size(),
                   record.specification.input_bytes, record.specification.memory_bytes);
      return;
    }
    job = read_job(node.etcd, job.name, job.id);
  }
  require_not_abandoned(job);
  if (options.expected_input_digest) {
    std::vector<PartRecord> parts = read_covering_parts(node.etcd, job);
    compute_input_digest(node, job, parts, options.expected_input_digest);
  }
  require_job_symbols(node.etcd, job, symbol_hash);
  confirm_input(node.etcd, job);
}

}  // namespace

void require_admission(const NodeContext& node, StatusPoller& poller, RequestStores& stores, const Job& job,
                       std::span<const PartRecord> parts, const std::string& symbol_hash) {
  admit_job(node, poller, stores, job, parts, symbol_hash, IdWidth::k32);
}

Job seal_job(const NodeContext& node, StatusPoller& poller, RequestStores& stores, const LabelChecker& labels,
             Job job, const SubmitOptions& options) {
  const auto record_refusal = [&](const std::exception& error) {
    write_refusal(node.etcd, job, {.reason = error.what(), .is_submission = true});
  };
  try {
    seal_identified_input(node, poller, stores, labels, job, options);
  } catch (const InvalidInputError& error) {
    if (options.expected_symbol_hash) mark_refused_symbols(node.etcd, job, *options.expected_symbol_hash);
    record_refusal(error);
    throw;
  } catch (const JobRefusedError& error) {
    record_refusal(error);
    throw;
  }
  return job;
}

}  // namespace dfamin
