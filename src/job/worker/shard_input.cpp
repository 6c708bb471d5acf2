#include "job/worker/shard_input.h"

#include <spdlog/spdlog.h>

#include "collective/collectives.h"
#include "grouping/cluster_grouping.h"
#include "job/records/manifests.h"
#include "job/scheduler/job_demand.h"
#include "job/worker/batch_bytes.h"
#include "shard/range_reader.h"
#include "shard/segment_scan.h"
#include "verify/shards/shard_check.h"
#include "verify/shards/transition_check.h"

namespace dfamin {
namespace {

/// Returns the specification of the job on the stored rows, on rank 0.
JobSpecification store_grouped_rows(const RankEnvironment& environment, const JobRecord& record,
                                    const Checkpoint& input, const ClusterView& view) {
  JobSpecification job = record.specification;
  GroupedInput grouped =
      group_stored_shards(environment, {job.shards.shape, input.input.rows}, get_batch_bytes(record));
  if (environment.communicator.get_rank() != 0) return job;
  job.shape = grouped.rows.automaton.shape;
  job.id_width = grouped.statistics.min_id_width = get_id_width(job.shape.state_count, job.id_width);
  job.input_checksum = grouped.rows.checksum;
  job.initial_checkpoint = write_input_manifest(
      environment.store, {grouped.rows.automaton, job.input_checksum}, Retention::kScratch);
  job.shards.mapping = write_mapping_manifest(environment.store, grouped.mapping);
  job.shards.id_count = grouped.mapping.id_count;
  job.shards.label_count = grouped.mapping.label_count;
  job.shards.suspected_fault = {};
  job.shards.grouping_demand = job.get_demand();
  record_demand(estimate_resources(grouped.statistics), view, job);
  spdlog::info("event=shards_grouped job_id={} state_count={} label_count={} row_bytes={} memory_bytes={}",
               record.job_id, job.shape.state_count, job.shards.label_count, grouped.statistics.input_bytes,
               job.memory_bytes);
  return job;
}

/// The segments and the checksum are set on rank 0 only.
StoredShards read_stored_shards(const RankEnvironment& environment, const ShardSpecification& shards) {
  if (environment.communicator.get_rank() != 0) return {shards.shape};
  InputManifest records = read_input_manifest(environment.store, shards.records);
  return {shards.shape, std::move(records.automaton.rows), records.checksum};
}

/// `mapping` is set on rank 0 only.
TableDigests check_grouping(const RankEnvironment& environment, const JobRecord& record,
                            StoredMapping mapping) {
  const JobSpecification& job = record.specification;
  ShardCheckTask task{read_stored_shards(environment, job.shards),
                      {{job.shape}, job.input_checksum},
                      std::move(mapping),
                      get_batch_bytes(record)};
  if (environment.communicator.get_rank() == 0) {
    task.rows.automaton.rows = read_computed_data([&] {
                                 return read_input_manifest(environment.store, job.initial_checkpoint);
                               }).automaton.rows;
  }
  task.shards.checksum = all_reduce_value(environment.communicator, task.shards.checksum);
  // Downloads take these from the record.
  task.mapping.id_count = job.shards.id_count;
  task.mapping.label_count = job.shards.label_count;
  return verify_shard_rows(environment, task, job.id_width);
}

/// Returns this rank's share of the pieces of rank 0's `table`.
Buffer<VerifiedPiece> digest_pieces(const RankEnvironment& environment, const JobRecord& record,
                                    const Dataset& table,
                                    const std::function<std::uint64_t(const Piece&)>& digest_piece) {
  const std::vector<PieceLocation> locations =
      read_piece_locations(environment.store, assign_segments(environment, table));
  std::vector<SegmentRange> ranges(locations.size());
  std::ranges::transform(locations, ranges.begin(), &PieceLocation::range);
  RangeReader reader(environment.store, std::move(ranges), get_batch_bytes(record));
  Buffer<VerifiedPiece> pieces;
  for (const PieceLocation& location : locations)
    pieces.push_back(
        {location, digest_piece({location.first_state, location.row_count, reader.read_next()})});
  return pieces;
}

}  // namespace

void group_job_input(const RankEnvironment& environment, const JobRecord& record, const Checkpoint& input,
                     const ClusterView& view, Committer* committer) {
  const ShardSpecification& shards = record.specification.shards;
  const InputFault& suspected = shards.suspected_fault;
  if (suspected.kind == InputFaultKind::kTransition) {
    if (const std::optional<std::string> reason =
            find_transition_fault(environment, read_stored_shards(environment, shards), suspected.source_id,
                                  suspected.symbol, get_batch_bytes(record))) {
      if (committer != nullptr) committer->reject_input(*reason);
      return;
    }
  }
  try {
    const JobSpecification grouped = store_grouped_rows(environment, record, input, view);
    if (committer != nullptr) committer->complete_grouping(grouped);
  } catch (const UnsupportedVersionError&) {
    throw;  // It concerns one rank, and not the input.
  } catch (const TransitionError& error) {
    if (committer != nullptr)
      committer->suspect_input({InputFaultKind::kTransition, error.get_source_id(), error.get_symbol()},
                               error.what());
  } catch (const InvalidInputError& error) {
    if (committer == nullptr) return;
    if (suspected.kind == InputFaultKind::kSize) return committer->reject_input(error.what());
    committer->suspect_input({InputFaultKind::kSize}, error.what());
  }
}

std::vector<VerifiedDataset> verify_job_input(const RankEnvironment& environment, const JobRecord& record,
                                              TableDigests& table_digests) {
  const ShardSpecification& shards = record.specification.shards;
  const bool is_root = environment.communicator.get_rank() == 0;
  StoredMapping mapping;
  if (is_root)
    mapping = read_computed_data([&] { return read_mapping_manifest(environment.store, shards.mapping); });
  if (is_true_on_any_rank(environment.communicator, is_root && table_digests == TableDigests{}))
    table_digests = check_grouping(environment, record, mapping);
  environment.report_step({"reading the IDs and labels"});
  const auto digest_id_piece = [](const Piece& piece) {
    return digest_ids(piece.first_state, decode_id_piece(piece));
  };
  const auto digest_label_piece = [](const Piece& piece) {
    LabelTable table;
    return decode_label_piece(piece, /*first_label=*/1, table);
  };
  return {{shards.id_count, table_digests.state_ids,
           digest_pieces(environment, record, mapping.state_ids, digest_id_piece)},
          {shards.label_count, table_digests.label_table,
           digest_pieces(environment, record, mapping.label_table, digest_label_piece)}};
}

}  // namespace dfamin
