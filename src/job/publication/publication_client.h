// How any node waits for a publication. See docs/design/records.md.
#pragma once

#include <atomic>

#include "job/node_context.h"
#include "records/answer_check.h"

namespace dfamin {

inline constexpr MethodId kPublishMethod = 210;             ///< PublishRequest to PublishReply.
inline constexpr MethodId kAwaitPublicationMethod = 211;    ///< PublicationDemand to PublicationResult.
inline constexpr MethodId kListRecordProblemsMethod = 212;  ///< Empty request to strings.

/// The coordinator gives up a publication that lacks a majority for this long.
inline constexpr std::chrono::seconds kPublicationTimeout{3};

struct PublicationDemand {
  std::vector<std::string> job_names;  ///< The PublicationResult describes the first.
  /// If not 0, a job is not read from etcd if its stored head has at least this revision.
  Revision sufficient_head_revision = 0;
  bool compares_all_jobs = false;
  /// With `sufficient_head_revision`: the job is read all the same if it has stored keys besides its head.
  bool expects_only_head = false;
  Revision fencing_token = 0;  ///< Of the coordinator that the sender knows. await_publication sets it.
};

/// Returns once a majority of the members has synced a read that began after this call, of the etcd that this
/// node's client uses. Outlasts a brief failure or an election. Throws UnavailableError.
PublicationResult request_publication(Transport& transport, Membership& membership, PublicationDemand demand);

class WriteBarrier;

/// Thread-safe.
class PublicationClient {
 public:
  /// A `write_barrier` is told of each completed publication.
  explicit PublicationClient(const NodeContext& node, WriteBarrier* write_barrier = nullptr)
      : node_(node), write_barrier_(write_barrier) {}

  /// See request_publication.
  PublicationResult await_publication(PublicationDemand demand);

  /// Every later linearizable read of this node includes the restorations up to the result.
  Revision get_known_revision() const;

  /// Returns what keeps the coordinator from publishing or adopting records, or nothing if it is silent.
  std::vector<std::string> fetch_problems() const;

 private:
  const NodeContext node_;
  WriteBarrier* const write_barrier_;
  std::atomic<Revision> read_revision_ = 0;  ///< Of a recent result.
};

}  // namespace dfamin
