// What etcd stores about a job. Every record has a bounded size.
#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "api/job_id.h"
#include "api/jump_mode.h"
#include "api/upload_types.h"
#include "automaton/verified_digests.h"
#include "base/memory_budget.h"
#include "checkpoint/checkpoint.h"
#include "etcd/client/etcd_client.h"
#include "shard/rank_shares.h"

namespace dfamin {

enum class JobState : std::uint8_t {
  kUploading,
  kQueued,
  kRunning,
  kStalled,
  kComplete,
  kFailed,
  kCancelled
};

/// Returns "uploading", "queued", "running", "stalled", "complete", "failed" or "cancelled".
std::string_view get_state_name(JobState state);

/// Seconds since 1970. Shown to users, and never used for ordering.
double get_unix_time();

/// One node process that computes in an epoch.
struct Participant {
  NodeId node = 0;
  std::uint64_t incarnation = 0;
  Rank first_shard = 0;  ///< Its ranks own consecutive shards.
  Rank rank_count = 0;

  bool operator==(const Participant&) const = default;
};

/// An epoch is one run of the engine on a fixed set of processes. The first participant has rank 0.
struct EpochPlan {
  std::vector<Participant> participants;  ///< Empty if the job is not computing.
  Rank shard_count = 0;                   ///< Includes the vacant shards of lost participants.
  std::uint64_t batch_bytes = 0;       ///< A rank's memory for one batch of records, or 0 for the defaults.
  std::uint64_t full_share_bytes = 0;  ///< The memory of a thread with a full share. See MemoryLayout.
  std::vector<MemoryShare> shard_shares;  ///< Empty if all are full.
  std::uint32_t latest_save_number = 0;   ///< That of the ProgressRecord when the epoch began.
  bool has_progress = true;               ///< Whether the job had a ProgressRecord then.

  std::vector<NodeId> get_node_ids() const;
  MemoryShare get_share(const Participant& participant) const {
    return shard_shares.empty() ? kFullShare : shard_shares.at(participant.first_shard);
  }
  /// Returns the argument of Placement.
  std::vector<Rank> get_shard_ranks() const;
};

struct Recovery {
  std::uint32_t resumed_from_round = 0;
  std::string phase;  ///< The interrupted one.
  std::string cause;
  double time = 0;
};

/// The fields of JobSpecification that have the same names.
struct JobDemand {
  std::uint64_t memory_bytes = 0;
  std::uint64_t in_memory_bytes = 0;
  std::uint64_t storage_bytes = 0;
  std::uint64_t extra_storage_bytes = 0;
  std::uint64_t scratch_bytes = 0;
};

enum class InputFaultKind : std::uint8_t {
  kNone,
  kTransition,  ///< It has a conflict, or is missing.
  kSize,        ///< There are too many IDs or rule sets.
};

/// Why a grouping took its records for no automaton.
struct InputFault {
  InputFaultKind kind = InputFaultKind::kNone;
  // Of the transition.
  std::uint64_t source_id = 0;
  std::uint32_t symbol = 0;
};

/// The input of a job of shard files. Its first epoch groups their records into rows, and ends by entering
/// those in the JobSpecification. See docs/design/shard-grouping.md.
struct ShardSpecification {
  ShardShape shape;    ///< Zero for any other job.
  SegmentRef records;  ///< Holds the InputManifest of the records.
  SegmentRef mapping;  ///< Holds the StoredMapping. Of size 0 until the records are grouped.
  StateNumber id_count = 0;
  std::uint64_t label_count = 0;
  bool is_invalid = false;     ///< The job has failed, because the records are no automaton.
  InputFault suspected_fault;  ///< Found by the previous attempt. This one has to confirm it.
  JobDemand grouping_demand;   ///< Saved by the grouping, for its repetition. Zero before release 0.6.0.
  TableDigests table_digests;  ///< Of a complete job. Zero before release 0.6.0.
};

/// Fixed when the job is sealed, except for `priority`. For shard files, `shape` and the estimates are
/// guesses until the grouping.
struct JobSpecification {
  Shape shape;
  SegmentRef initial_checkpoint;  ///< Holds the InputManifest.
  std::uint64_t input_checksum = 0;
  std::uint64_t input_digest = 0;
  bool has_input_digest = false;  ///< False if release 0.1.0 sealed the job.
  std::uint64_t input_bytes = 0;
  std::uint64_t memory_bytes = 0;         ///< See ResourceEstimate.
  std::uint64_t in_memory_bytes = 0;      ///< Likewise.
  std::uint64_t storage_bytes = 0;        ///< Likewise.
  std::uint64_t extra_storage_bytes = 0;  ///< Likewise. 0 before release 0.4.0.
  std::uint64_t scratch_bytes = 0;        ///< See DiskDemand. 0 before release 0.4.0.
  std::uint32_t requested_worker_count = 0;
  JumpMode jump_mode = JumpMode::kAutomatic;
  IdWidth id_width = IdWidth::k32;  ///< Of the engine.
  std::int32_t priority = 0;
  Revision queue_position = 0;
  bool has_metadata_segments = false;  ///< The job had symbol names or member lists at its seal.
  ShardSpecification shards;

  bool has_shards() const { return shards.shape.shard_count != 0; }
  bool needs_grouping() const { return has_shards() && shards.mapping.size == 0; }
  /// Makes a job whose records are grouped need the grouping again. Has no effect on any other.
  void discard_grouping();
  JobDemand get_demand() const {
    return {memory_bytes, in_memory_bytes, storage_bytes, extra_storage_bytes, scratch_bytes};
  }
  void set_demand(const JobDemand& demand);
  std::uint64_t get_transition_count() const { return std::uint64_t{shape.state_count} * shape.symbol_count; }
};

/// What the epochs of a job have shown about its need for memory. See respond_to_fault.
struct MemoryHistory {
  std::uint32_t reduction_count = 0;  ///< How often the batches were made smaller.
  std::uint64_t exhausted_bytes = 0;  ///< The usable memory of the latest epoch that may have lacked memory.
  std::uint64_t required_bytes = 0;   ///< Less is known not to suffice.
  /// Nodes with at most this much memory for a thread are left out, because one could not hold its share.
  std::uint64_t insufficient_thread_bytes = 0;
  TransferMode transfer_mode = TransferMode::kConcurrent;  ///< Of all nodes, while the job has an epoch.
  std::uint32_t oom_kill_count = 0;  ///< Of the epochs in which the kernel killed a node for lack of memory.
  Revision oom_kill_epoch = 0;       ///< The latest of them.
};

/// Changes only with the state or the epoch, so that all nodes can mirror it.
struct JobRecord {
  // If one of the next two is 0, decode_job sets it to the record's create_revision, and later writes keep
  // it.
  JobId job_id = 0;                ///< 0 before release 0.5.0.
  Revision creation_position = 0;  ///< Higher than that of all earlier jobs.
  RowHashKey hash_key{};           ///< Zero before release 0.5.0: see load_hash_key.
  JobState state = JobState::kUploading;
  std::string reason;
  // Both defaults are those of a job that a release before 0.4.0 created.
  DigestFormula digest_formula = DigestFormula::kSeeded;
  bool records_symbol_names = false;  ///< If so, an input that stored no JobSymbols had no names.
  bool requires_job_id = false;       ///< JobService::create_job made it, so its ID identifies its input.
  /// False until a key under JobKeys::refusal_prefix is written, if that precedes the job's start.
  bool may_have_refusals = true;
  /// Another history of the cluster may have this job at another stage. So its end frees no input or result.
  bool may_be_forked = false;
  bool shares_id = false;  ///< With a job of a discarded database. So its deletion frees nothing either.
  JobSpecification specification;
  std::uint32_t attempt = 1;
  std::uint32_t rejection_count = 0;  ///< Of attempts that failed verification. Selects the seed.
  std::uint32_t epoch_number = 0;  ///< Each update_job of this record raises it, because that ends the epoch.
  EpochPlan plan;
  MemoryHistory memory;
  double retry_at = 0;       ///< Until then, a stalled job gets no epoch.
  bool is_requeued = false;  ///< A stalled job waits only for the nodes of others.
  /// Since then, higher priorities have kept the oldest job from a full time slice. 0 if not. See QueueOrder.
  double deferred_at = 0;
  bool has_overtaken =
      false;                 ///< It last left the queue while an earlier job waited, to which it must yield.
  std::string interruption;  ///< Why the last epoch ended, until the next one starts.
  std::vector<Recovery> recoveries;  ///< The latest ones.
  std::uint32_t recovery_count = 0;
  std::vector<NodeId> excluded_nodes;  ///< Lost by the job or suspected of a fault, as of the latest epoch.
  double requeued_seconds = 0;         ///< Spent in the queue after the first start.
  SegmentRef result;                   ///< Holds the ResultManifest of a complete job.
  std::string result_version;          ///< Of the release that verified the result. Empty for 0.1.0.
  Shape minimal_shape;
  StateNumber reachable_state_count = 0;  ///< 0 if release 0.1.0 completed the job.
  std::uint64_t digest = 0;
  double created_at = 0;
  double submitted_at = 0;
  double started_at = 0;
  double finished_at = 0;

  bool has_ended() const { return state >= JobState::kComplete; }
  bool is_waiting() const {
    return (state == JobState::kQueued || state == JobState::kStalled) && !has_epoch();
  }
  /// Whether the job has neither progress nor refusals, so that the mirror has its whole status.
  bool is_self_contained() const {
    return state == JobState::kQueued && started_at == 0 && !may_have_refusals;
  }
  /// Of a sealed job. One of a release before 0.4.0 can get symbol names after its seal.
  bool may_have_metadata_segments() const {
    return specification.has_metadata_segments || !records_symbol_names;
  }
  bool has_epoch() const { return !plan.participants.empty(); }
  std::uint64_t get_required_memory() const {
    return std::max(specification.memory_bytes, memory.required_bytes);
  }
  void add_recovery(Recovery recovery);
  /// The latest recoveries could not resume from `discarded_round`, so the job resumes from `round`.
  void correct_recoveries(std::uint32_t discarded_round, std::uint32_t round);
  void stall_job(const std::string& stall_reason, const std::string& interruption_cause,
                 double retry_time = 0);
  void end_job(JobState final_state, const std::string& final_reason = {});
};

/// Over the computing nodes.
struct Spread {
  std::uint64_t mean = 0;
  std::uint64_t max = 0;
};

/// How long the other workers have waited for one. See DelayMeter.
struct NodeDelay {
  NodeId node = 0;
  double seconds = 0;
};

struct UsageSummary {
  std::vector<NodeId> workers;
  Spread bytes_sent;
  Spread peak_memory_bytes;
  std::map<std::string, Spread> phase_bytes_sent;
  std::vector<NodeId> slow_nodes;      ///< Those for which the others wait, or that got a smaller share.
  std::vector<NodeDelay> node_delays;  ///< Of the epoch in a report, and of the whole job in its record.
};

/// The current Step. `name` is empty if there is none.
struct StepRecord {
  std::string name;
  double fraction = -1;              ///< Negative if unknown.
  double seconds_left = -1;          ///< Likewise.
  std::uint64_t exchange_count = 0;  ///< Since the step began, or else the round or phase.
};

/// When an attempt first reached a phase and a round.
struct Milestone {
  Phase phase = Phase::kLoad;
  std::uint32_t round = 0;
  std::uint64_t block_count = 0;
  double seconds = 0;  ///< The result of sum_computing_seconds at that time.
};

struct CheckpointRef {
  SegmentRef segment;  ///< Of size 0 for the input.
  std::uint32_t round = 0;
  Phase phase = Phase::kLoad;
};

/// Written by the node of rank 0 about twice a second, and watched by nobody.
struct ProgressRecord {
  /// Returns the checkpoint from which the next epoch resumes.
  CheckpointRef get_resume_checkpoint() const;
  void record_commit(const CheckpointRef& committed, Revision epoch);
  /// Returns the record of a new attempt, which keeps only the times, the delays and `latest_save_number`.
  ProgressRecord make_next_attempt() const;

  SegmentRef checkpoint;  ///< Of size 0 until the attempt has committed one.
  std::uint32_t committed_round = 0;
  Revision checkpoint_epoch = 0;  ///< The epoch that committed `checkpoint`.
  Phase checkpoint_phase = Phase::kLoad;
  /// The last checkpoint of each earlier phase, in case a later one is lost. They may be of an earlier
  /// attempt with the same seed.
  std::vector<CheckpointRef> fallback_checkpoints;
  bool has_fallen_back = false;          ///< The attempt began at one of them.
  std::uint32_t latest_save_number = 0;  ///< Of all committed checkpoints.

  // The remaining fields are for display only.
  double committed_at = 0;  ///< When the engine last stored a checkpoint.
  double advanced_at = 0;   ///< When it last reported progress or finished an exchange.
  Progress current;
  StepRecord step;
  double seconds_left = -1;                     ///< Of the job, at `advanced_at`. Negative if unknown.
  std::map<std::string, double> phase_seconds;  ///< Until `advanced_at`.
  std::vector<std::array<std::uint64_t, 2>> blocks_by_round;
  std::vector<Milestone> milestones;  ///< The start of each phase and some rounds, in ascending order.
  UsageSummary usage;
};

/// The records of one job at one etcd revision.
struct Job {
  /// Returns the state that users see. A job that stalled on errors retries in new epochs, and runs again
  /// once one of them commits. Its record cannot say so, because a change would end that epoch.
  JobState get_state() const {
    if (record.state != JobState::kStalled) return record.state;
    if (record.is_requeued) return JobState::kQueued;
    return progress.checkpoint_epoch == revision ? JobState::kRunning : JobState::kStalled;
  }

  /// Requires that the job has started. Returns the end of the time that `progress.phase_seconds` can cover.
  double get_last_activity_time() const {
    return std::max({progress.advanced_at, record.started_at,
                     record.recoveries.empty() ? 0 : record.recoveries.back().time});
  }

  Revision get_status_revision() const { return std::max({revision, progress_revision, upload_revision}); }

  /// Jobs are listed in ascending order of this.
  std::pair<Revision, JobId> get_creation_key() const { return {record.creation_position, id}; }

  std::string name;
  JobId id = 0;  ///< Equals `record.job_id`.
  Revision create_revision =
      0;  ///< Of `record`. It identifies the job only in the etcd that it was read from.
  /// The mod_revision of `record`. It is also the ID of the record's epoch, so any change ends the epoch.
  Revision revision = 0;
  JobRecord record;
  Revision progress_revision = 0;
  ProgressRecord progress;
  Revision read_revision = 0;    ///< Of the whole store, when find_job read the job.
  Revision change_revision = 0;  ///< Of kLatestChangeKey, likewise.
  std::string refused_input;     ///< The reason of the latest Refusal of a different input, or empty.
  std::string upload_error;      ///< The reason of any other Refusal since the latest upload began, or empty.
  std::string refused_submission;       ///< Why the latest submission of a sealed job failed, or empty.
  bool is_digest_ambiguous = false;     ///< A refused input may have the digest of the job's own.
  bool has_digest_collision = false;    ///< Such an input may have had other rows.
  bool has_unconfirmed_upload = false;  ///< Under release 0.4.0, an upload died before it was compared.
  Revision upload_revision = 0;  ///< Of the latest refusal, `data_status`, or activity of an uploading job.
  int data_status = 0;           ///< See record_data_status.
  std::string symbol_hash;       ///< Of its JobSymbols. Only find_job reads it.
  std::optional<std::string> legacy_symbol_hash;  ///< See legacy_submission.h.
};

/// The grouping runs as Phase::kLoad of its own epochs. This gives that time the name that users see.
void attribute_load_to_grouping(std::map<std::string, double>& phase_seconds);
inline constexpr std::string_view kGroupingPhaseName = "grouping";

/// The time in the phases of the engine, which excludes the upload, the queue, the grouping and outages.
double sum_computing_seconds(const std::map<std::string, double>& phase_seconds);

/// Shortens text that goes into a record.
std::string truncate_message(const std::string& message);

// An array instead of an object, because every node receives every participant.
void to_json(nlohmann::json& json, const Participant& participant);
void from_json(const nlohmann::json& json, Participant& participant);
// Likewise for the milestones in the history.
void to_json(nlohmann::json& json, const Milestone& milestone);
void from_json(const nlohmann::json& json, Milestone& milestone);

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SegmentRef, locator, size)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Progress, phase, round, block_count, numbering_digest,
                                                reached_state_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(EpochPlan, participants, shard_count, batch_bytes,
                                                full_share_bytes, shard_shares, latest_save_number,
                                                has_progress)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemoryHistory, reduction_count, exhausted_bytes,
                                                required_bytes, insufficient_thread_bytes, transfer_mode,
                                                oom_kill_count, oom_kill_epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CheckpointRef, segment, round, phase)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Recovery, resumed_from_round, phase, cause, time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(JobDemand, memory_bytes, in_memory_bytes, storage_bytes,
                                   extra_storage_bytes, scratch_bytes)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(InputFault, kind, source_id, symbol)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TableDigests, state_ids, label_table)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ShardSpecification, shape, records, mapping, id_count,
                                                label_count, is_invalid, suspected_fault, grouping_demand,
                                                table_digests)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(JobSpecification, shape, initial_checkpoint, input_checksum,
                                                input_digest, has_input_digest, input_bytes, memory_bytes,
                                                in_memory_bytes, storage_bytes, extra_storage_bytes,
                                                scratch_bytes, requested_worker_count, jump_mode, id_width,
                                                priority, queue_position, has_metadata_segments, shards)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    JobRecord, job_id, creation_position, hash_key, state, reason, digest_formula, records_symbol_names,
    specification, attempt, rejection_count, plan, memory, retry_at, is_requeued, interruption, recoveries,
    recovery_count, result, result_version, minimal_shape, reachable_state_count, digest, created_at,
    submitted_at, started_at, finished_at, excluded_nodes, requeued_seconds, epoch_number, requires_job_id,
    may_have_refusals, deferred_at, has_overtaken, may_be_forked, shares_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Spread, mean, max)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeDelay, node, seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(UsageSummary, workers, bytes_sent, peak_memory_bytes,
                                                phase_bytes_sent, slow_nodes, node_delays)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StepRecord, name, fraction, seconds_left, exchange_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(ProgressRecord, checkpoint, committed_round, checkpoint_epoch,
                                                checkpoint_phase, fallback_checkpoints, current,
                                                phase_seconds, blocks_by_round, usage, committed_at,
                                                advanced_at, step, seconds_left, latest_save_number,
                                                milestones, has_fallen_back)

/// Returns the JSON text of `fields` with a format version.
std::string encode_record(nlohmann::json fields);

/// Throws UnsupportedVersionError.
nlohmann::json decode_record(const std::string& text);

}  // namespace dfamin
