// The one list of a job's stored segments and their roles. The audit, the drain of a node and the collection
// of unused segments all follow it. The Retention of a segment says only when it is deleted.
#pragma once

#include <functional>

#include "job/records/job_record.h"
#include "storage/storage_service.h"

namespace dfamin {

/// The set of a job's irreplaceable segments is replaced with each stage.
enum class JobStage : std::uint8_t { kUnknown, kUploading, kSealed, kComplete, kAbandoned };

JobStage get_stage(const Job& job);

/// What the loss of a segment costs. The roles of computed segments apply until the job ends.
enum class SegmentRole : std::uint8_t {
  kIrreplaceable,  ///< The job: its symbol names, and its finished parts, its input or its result.
  kRequired,       ///< A new attempt: the latest checkpoint, and the tables of shard files.
  /// Nothing while a later checkpoint exists: an earlier one, and the list of the grouped rows.
  kFallback,
  /// An upload or a comparison: unfinished parts, and member lists.
  kAuxiliary,
};

using SegmentConsumer = std::function<void(std::span<const SegmentRef>)>;

/// Segments of one role that are listed together.
struct SegmentSet {
  SegmentRole role;
  /// Reads the references from the store, and passes all segments to the consumer, in batches. Throws
  /// CorruptDataError, UnsupportedVersionError, or the errors of etcd and the store.
  std::function<void(SegmentStore&, const SegmentConsumer&)> list_segments;
  SegmentRef root;  ///< Identifies a computed set.
};

/// kWithoutLog lists only the sets that can name segments of Retention::kSave.
enum class LogListing : std::uint8_t { kWithLog, kWithoutLog };

/// Returns the sets of SegmentRole::kRequired and kFallback, the latest checkpoint first. Each refers to
/// `job`.
std::vector<SegmentSet> list_computed_sets(const Job& job, LogListing log_listing = LogListing::kWithLog);

/// Returns all other sets. Each refers to `etcd` and `job`.
std::vector<SegmentSet> list_retained_sets(EtcdClient& etcd, const Job& job);

/// Lists the computed segments of `job`, except for those of a lost fallback. Any other may be deleted.
NamedSegments list_named_segments(SegmentStore& store, const Job& job, LogListing log_listing);

}  // namespace dfamin
