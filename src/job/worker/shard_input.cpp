#include "job/worker/shard_input.h"

#include <spdlog/spdlog.h>

#include "collective/collectives.h"
#include "grouping/cluster_grouping.h"
#include "job/records/manifests.h"
#include "job/scheduler/job_demand.h"
#include "verify/shards/shard_check.h"

namespace dfamin {
namespace {

std::uint64_t get_batch_bytes(const JobRecord& record) {
  constexpr std::uint64_t kDefaultBatchBytes = 64 << 20;
  return record.plan.batch_bytes == 0 ? kDefaultBatchBytes : record.plan.batch_bytes;
}

}  // namespace

JobSpecification group_job_input(const RankEnvironment& environment, const JobRecord& record,
                                 const Checkpoint& input, const ClusterView& view) {
  JobSpecification job = record.specification;
  GroupedInput grouped =
      group_stored_shards(environment, {job.shards.shape, input.input.rows}, get_batch_bytes(record));
  if (environment.communicator.get_rank() != 0) return job;
  job.shape = grouped.rows.automaton.shape;
  job.id_width = grouped.statistics.min_id_width = get_id_width(job.shape.state_count, job.id_width);
  job.input_checksum = grouped.rows.checksum;
  job.initial_checkpoint =
      write_input_manifest(environment.store, {grouped.rows.automaton, job.input_checksum});
  job.shards.mapping = write_mapping_manifest(environment.store, grouped.mapping);
  job.shards.id_count = grouped.mapping.id_count;
  job.shards.label_count = grouped.mapping.label_count;
  job.shards.grouping_demand = job.get_demand();
  record_demand(estimate_resources(grouped.statistics), view, job);
  spdlog::info("event=shards_grouped job_id={} state_count={} label_count={} row_bytes={} memory_bytes={}",
               record.job_id, job.shape.state_count, job.shards.label_count, grouped.statistics.input_bytes,
               job.memory_bytes);
  return job;
}

void verify_job_input(const RankEnvironment& environment, const JobRecord& record, const Checkpoint& input,
                      bool has_checkpoint) {
  const bool is_root = environment.communicator.get_rank() == 0;
  if (is_true_on_any_rank(environment.communicator, is_root && has_checkpoint)) return;
  const JobSpecification& job = record.specification;
  ShardCheckTask task{.shards = {job.shards.shape},
                      .rows = {{job.shape, input.input.rows}, job.input_checksum},
                      .batch_bytes = get_batch_bytes(record)};
  if (is_root) {
    InputManifest records = read_input_manifest(environment.store, job.shards.records);
    task.shards = {job.shards.shape, std::move(records.automaton.rows), records.checksum};
    task.mapping = read_mapping_manifest(environment.store, job.shards.mapping);
    // The engine takes the start state and the checksum from the manifest.
    task.rows = {input.input, input.input_checksum};
  }
  task.shards.checksum = all_reduce_value(environment.communicator, task.shards.checksum);
  // Downloads take these from the record.
  task.mapping.id_count = job.shards.id_count;
  task.mapping.label_count = job.shards.label_count;
  verify_shard_rows(environment, task, job.id_width);
}

}  // namespace dfamin
