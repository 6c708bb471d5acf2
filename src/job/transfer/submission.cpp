#include "job/transfer/submission.h"

#include <spdlog/spdlog.h>

#include "api/input_check.h"
#include "automaton/digest.h"
#include "engine/input_statistics.h"
#include "grouping/grouping_resources.h"
#include "job/records/input_marks.h"
#include "job/records/job_table.h"
#include "job/records/manifests.h"
#include "job/records/part_table.h"
#include "job/scheduler/job_demand.h"
#include "job/scheduler/planning.h"
#include "job/transfer/input_identity.h"

namespace dfamin {
namespace {

/// Requires that `parts` cover all states. Checks the expectation of `options`.
std::uint64_t compute_input_digest(const NodeContext& node, const Job& job, std::span<PartRecord> parts,
                                   const SubmitOptions& options) {
  hash_stored_parts(node, job, parts);
  const std::uint64_t digest = sum_input_digest(parts);
  if (options.expected_input_digest) {
    const std::string remedy =
        job.record.state == JobState::kUploading
            ? fmt::format("; if the expected digest is right, delete the job {} and upload the right parts",
                          job.name)
            : fmt::format(", or job {} is that of another input", job.name);
    require_input_digest(
        digest, *options.expected_input_digest,
        fmt::format("{}{}", remedy,
                    explain_digest_formula(job.record.digest_formula, parts[0].range.shape.symbol_count)));
  }
  return digest;
}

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

void require_readable_input(JobStore& store, std::span<const SegmentRef> segments) {
  const Readability readability = store.probe_segments(segments);
  if (readability == Readability::kLost)
    throw JobRefusedError(
        "some of the input is lost, because too many disks failed; delete the job and submit it again");
  if (readability != Readability::kReadable)
    throw UnavailableError("some of the input is unreadable without nodes that are down; start them");
}

Dataset read_readable_segments(JobStore& store, std::span<const PartRecord> parts) {
  std::vector<SegmentRef> references;
  for (const PartRecord& part : parts) {
    if (part.segments.empty()) references.push_back(part.manifest);
  }
  require_readable_input(store, references);
  Dataset segments = read_part_segments(store, parts);
  references.resize(segments.size());
  std::ranges::transform(segments, references.begin(), &DatasetSegment::segment);
  require_readable_input(store, references);
  return segments;
}

/// Returns the hash of the symbol names that the job must have, or nothing for any. Throws InvalidInputError
/// unless `options` identify an input. Its digest is compared later.
std::optional<std::string> identify_input(const Job& job, const SubmitOptions& options) {
  if (!job.refused_input.empty() && (!options.expected_input_digest || job.is_digest_ambiguous))
    reject_ambiguous_job(job.name, job.refused_input, job.is_digest_ambiguous);
  if (options.job_id != 0 && job.record.requires_job_id) return options.expected_symbol_hash;
  if (options.job_id != 0 && options.is_legacy_client && job.legacy_symbol_hash)
    return job.legacy_symbol_hash;
  if (options.expected_input_digest) return options.expected_symbol_hash.value_or("");
  reject_unidentified_input(job.name, options.job_id == 0 || options.is_legacy_client
                                          ? "the submission does not identify its own"
                                          : "its ID identifies none, because `create` did not make it");
}

/// The digest does not cover the names. A release before 0.4.0 stored none, whatever the input had.
void require_symbol_hash(const Job& job, const std::optional<std::string>& expected_hash) {
  if (!expected_hash || expected_hash == job.symbol_hash) return;
  if (job.symbol_hash.empty() && !job.record.records_symbol_names) return;
  if (expected_hash->empty()) {
    throw InvalidInputError(
        fmt::format("job {0} has symbol names or tables, which no digest covers; if they are those of this "
                    "input, pass them with "
                    "--symbol-table (an upload of AT&T text saves it as {0}.syms), --label-table and "
                    "--byte-classes, or pass the --job-id of `dfamin create`",
                    job.name));
  }
  throw InvalidInputError(describe_different_input(job.name, job.symbol_hash.empty()
                                                                 ? "it has no symbol names or tables"
                                                                 : "it has other symbol names or tables"));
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

JobSpecification admit_job(const NodeContext& node, StatusPoller& poller,
                           const std::shared_ptr<JobStore>& store, std::span<const PartRecord> parts,
                           IdWidth min_id_width) {
  const auto view = node.membership.get_view();
  if (!view->is_healthy(node.config.address.id))
    throw UnavailableError("this node has not joined the cluster");
  InputManifest input{{parts[0].range.shape, read_readable_segments(*store, parts)}};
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
  require_capacity(add_pending_results(estimate, *node.mirror.get_snapshot()), *view,
                   estimate_free_disk_bytes(poller, *view));
  record_demand(estimate, *view, specification);
  specification.initial_checkpoint = write_input_manifest(*store, input);
  if (specification.has_shards()) specification.shards.records = specification.initial_checkpoint;
  return specification;
}

/// Updates `job`, also if it throws.
void seal_identified_input(const NodeContext& node, StatusPoller& poller, RequestStores& stores, Job& job,
                           const SubmitOptions& options) {
  const JobKeys keys(job.name);
  const std::optional<std::string> symbol_hash = identify_input(job, options);
  while (job.record.state == JobState::kUploading) {
    // The update below proves that these are the parts of `job`.
    std::vector<PartRecord> parts = read_covering_parts(node.etcd, job);
    const std::uint64_t input_digest = compute_input_digest(node, job, parts, options);
    // The last part may have brought names since `job` was read.
    if (symbol_hash.value_or(job.symbol_hash) != job.symbol_hash)
      job.symbol_hash = read_job(node.etcd, job.name, job.id).symbol_hash;
    require_symbol_hash(job, symbol_hash);
    JobRecord record = job.record;
    record.state = JobState::kQueued;
    record.specification =
        admit_job(node, poller, stores.open_store(job, Retention::kInput), parts, options.min_id_width);
    record.specification.input_digest = input_digest;
    record.specification.has_input_digest = true;
    record.specification.has_metadata_segments =
        !job.symbol_hash.empty() ||
        std::ranges::any_of(parts, [](const PartRecord& part) { return part.member_list.size > 0; });
    record.specification.requested_worker_count = options.worker_count;
    record.specification.jump_mode = options.jump_mode;
    record.specification.priority = options.priority;
    record.specification.queue_position = job.read_revision;
    record.submitted_at = get_unix_time();
    JobUpdate update{.record = record, .operations = {make_delete_prefix(keys.receipt_prefix)}};
    if (job.has_unconfirmed_upload) update.operations.push_back(keys.make_confirmation());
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
    compute_input_digest(node, job, parts, options);
  }
  require_symbol_hash(job, symbol_hash);
  confirm_input(node.etcd, job);
}

}  // namespace

Job seal_job(const NodeContext& node, StatusPoller& poller, RequestStores& stores, Job job,
             const SubmitOptions& options) {
  const auto record_refusal = [&](const std::exception& error) {
    write_refusal(node.etcd, job, {.reason = error.what(), .is_submission = true});
  };
  try {
    seal_identified_input(node, poller, stores, job, options);
  } catch (const InvalidInputError& error) {
    record_refusal(error);
    throw;
  } catch (const JobRefusedError& error) {
    record_refusal(error);
    throw;
  }
  return job;
}

}  // namespace dfamin
