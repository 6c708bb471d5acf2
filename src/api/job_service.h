// The operations behind the HTTP API. Every node serves all of them.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "api/jump_mode.h"
#include "api/upload_types.h"
#include "automaton/dataset.h"

namespace dfamin {

/// No job has this name, or the job with this ID was deleted.
class JobNotFoundError : public InvalidInputError {
 public:
  using InvalidInputError::InvalidInputError;
};

/// The name is taken by a job with different input.
class JobConflictError : public InvalidInputError {
 public:
  using InvalidInputError::InvalidInputError;
};

/// The request is valid but the job's state forbids it, or the job does not fit the cluster.
class JobRefusedError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct SubmitOptions {
  std::uint32_t worker_count = 0;  ///< The number of computing nodes, or 0 to choose it automatically.
  JumpMode jump_mode = JumpMode::kAutomatic;
  IdWidth min_id_width = IdWidth::k32;
  std::int32_t priority = 0;  ///< A job interrupts one of lower priority.
  bool changes_priority =
      false;  ///< Whether `priority` also applies to a waiting job that is already sealed.
  /// If not 0, the job must have this ID. It identifies the input of a job that create_job made.
  JobId job_id = 0;
  /// Likewise, but the client has only looked it up, so that a delayed request cannot affect a later job. It
  /// identifies no input.
  JobId observed_job_id = 0;
  std::optional<std::uint64_t> expected_input_digest;
  /// Of the job's JobSymbols. If the digest identifies the input, the default is that of no names.
  /// A created job that has none adopts the stored ones with this hash, in the transaction that seals it.
  std::optional<std::string> expected_symbol_hash;
  bool is_legacy_client = false;  ///< Of release 0.4.0. See legacy_submission.h.

  SubmittedInput get_input() const {
    return {job_id != 0 && !is_legacy_client, expected_input_digest, expected_symbol_hash};
  }
};

/// The pieces of kRows are encoded by encode_rows, and those of kStateMap by encode_records.
/// Only a job of shard files has the other two: see stored_mapping.h. Their pieces have no digest.
enum class ResultDataset : std::uint8_t { kRows, kStateMap, kStateIds, kLabelTable };

struct ResultPiece : Piece {
  std::uint64_t digest = 0;  ///< digest_rows or digest_state_map of the content, as the verifier computed it.
};

/// One sample of this node. `name` has no product prefix, and ends in "_total" if it is a counter.
struct MetricSample {
  std::string name;
  std::string help;
  double value = 0;
};

/// Thread-safe. Calls block. Besides the errors above they throw InvalidInputError, and UnavailableError if
/// etcd has no quorum or storage is unreachable; then the same request may be repeated on any node. Answers
/// are linearizable: a node that cannot confirm that its view is current throws instead of answering.
class JobService {
 public:
  virtual ~JobService() = default;

  /// Creates a job that accepts uploads only with `job_id`, in place of an unsealed one, and returns its
  /// status. Changes nothing if it exists. Throws JobNotFoundError if it was deleted or replaced, and
  /// JobConflictError if the name belongs to a sealed job, or to another one than `replaced_job_id`, which is
  /// 0 for none.
  virtual nlohmann::json create_job(const std::string& name, JobId job_id,
                                    std::optional<JobId> replaced_job_id) = 0;

  /// Records a conflict as the job's `refused_input`. Without parts, and with a `job_id` of 0, it only finds
  /// the job's ID, so that a delayed copy of a later request cannot mark another job.
  virtual PartCheckResult check_parts(const std::string& name, JobId job_id, const PartCheck& check) = 0;

  /// If `job_id` is 0, creates the job if `name` is free. The caller compares `part` through check_parts.
  virtual UploadSession begin_upload(const std::string& name, const PartRange& part, JobId job_id) = 0;

  /// Checks and durably stores `segment`, as DatasetWriter passes it to SegmentStore::put_segment. Its pieces
  /// are adjacent and inside `part`, and `checksum` is their transition checksum. For a shard file, it comes
  /// from read_shard_segments, and `checksum` is ignored.
  virtual SegmentReceipt store_segment(const std::string& name, JobId job_id, const PartRange& part,
                                       std::uint64_t checksum, Bytes segment) = 0;

  /// Stores `symbols`, which become those of the job when finish_parts or submit_job names their hash.
  virtual void store_symbols(const std::string& name, JobId job_id, const JobSymbols& symbols) = 0;
  virtual JobSymbols get_symbols(const std::string& name, JobId job_id) = 0;

  /// Adds the new `parts`, and compares the others and the symbol names with those of the job. Records a
  /// difference as `refused_input`.
  virtual void finish_parts(const std::string& name, const FinishOptions& options,
                            std::span<const FinishedPart> parts) = 0;

  /// Returns the first `limit` finished non-empty parts from `first_state` on, or nothing if there is no such
  /// job. With them a client finds a gap before it uploads anything.
  virtual std::vector<PartRange> list_parts(const std::string& name, StateNumber first_state,
                                            std::size_t limit) = 0;

  /// Makes the status show `refusal`: as `refused_input` if it is of a different input, and otherwise as the
  /// `reason`, until the next begin_upload of an uploading job or submit_job of a sealed one. Does nothing
  /// unless the job has `job_id`. For a submission, 0 stands for a free name, which gets a job without parts.
  virtual void record_refusal(const std::string& name, JobId job_id, const Refusal& refusal) = 0;

  /// Seals and queues the job, unless it is already sealed, and returns its status. In either case `options`
  /// must identify the input, by the digest if the job has refused a different one. Records a refusal.
  virtual nlohmann::json submit_job(const std::string& name, const SubmitOptions& options) = 0;

  /// Returns the object that docs/reference/openapi.yaml calls Status.
  virtual nlohmann::json get_status(const std::string& name) = 0;

  /// Returns the status once its `revision` exceeds `revision`, or after `timeout`.
  virtual nlohmann::json wait_for_status(const std::string& name, std::int64_t revision,
                                         std::chrono::milliseconds timeout) = 0;

  /// Returns an array of all statuses in order of creation, without `blocks_by_round` and `workers`.
  virtual nlohmann::json list_jobs() = 0;

  /// Returns the new status. A job that has already ended keeps its state. `job_id` is 0 or its ID.
  virtual nlohmann::json cancel_job(const std::string& name, JobId job_id) = 0;

  /// Stops the job and frees its name and storage. Does nothing if there is no such job, or if `job_id` is
  /// neither 0 nor its ID: with the ID, a repeated request cannot delete a new job of the same name.
  virtual void delete_job(const std::string& name, JobId job_id) = 0;

  /// Frees the fragments of a job that has no record, and keeps it from being adopted. Throws
  /// JobConflictError if a job has `job_id`.
  virtual void delete_fragments(JobId job_id) = 0;

  /// Returns adjacent pieces of a complete job's result, from the one that contains `first_state`, until
  /// `end_state` is covered or they have a few MiB. Requires `first_state` < `end_state` <= the item count.
  virtual std::vector<ResultPiece> read_result(const std::string& name, JobId job_id, ResultDataset dataset,
                                               StateNumber first_state, StateNumber end_state,
                                               PieceVersion version) = 0;

  /// Returns {coordinator (or null), nodes [{id, healthy, host, zone, ...}]}. Works without a quorum.
  virtual nlohmann::json get_cluster_status() = 0;

  virtual std::vector<MetricSample> collect_metrics() = 0;

  /// Whether this node believes that it is the coordinator. Does not block.
  virtual bool is_coordinator() const = 0;
};

}  // namespace dfamin
