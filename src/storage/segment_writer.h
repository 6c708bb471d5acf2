#pragma once

#include <absl/container/flat_hash_map.h>

#include <condition_variable>
#include <future>
#include <list>
#include <map>
#include <mutex>

#include "storage/call_scope.h"
#include "storage/locator.h"
#include "storage/placement_tracker.h"
#include "storage/session.h"

namespace dfamin::storage {

/// Encodes segments and sends their fragments. A write completes with a quorum, which leaves out its slowest
/// holders. If more holders fail or stall than that allows, the segment is encoded again without them, with
/// fewer data fragments, and the first attempt to reach its quorum wins. Thread-safe.
class SegmentWriter {
 public:
  SegmentWriter(const StorageOptions& options, Transport& transport, const PlacementTracker& tracker);
  /// Pending writes fail with AbortedError.
  ~SegmentWriter();

  std::future<SegmentRef> put_segment(std::shared_ptr<Session> session, SegmentGroup group, Bytes content);

  /// The nodes that have missed a fragment from this writer, each with a version that every miss increases.
  std::map<NodeId, std::uint64_t> get_lagging_nodes() const;
  /// Does nothing if `node` has missed another fragment since `version`.
  void clear_lagging_node(NodeId node, std::uint64_t version);
  /// Whether a node lags, or a fragment of an acknowledged write still awaits its holder's reply.
  bool has_undelivered_fragments() const;

 private:
  struct Attempt;
  struct Write;

  struct Holder {
    std::uint64_t pending_bytes = 0;
    bool is_stalled = false;               ///< It delayed a write, and has not replied since.
    Clock::time_point backoff_deadline{};  ///< After a failure, it is avoided until this time.
  };

  using Lock = std::unique_lock<std::mutex>;

  void run_loop(std::stop_token stop_token);
  // These require that `mutex_` is held. Those that take the lock release it while they encode.
  void advance_write(const std::shared_ptr<Write>& write, Lock& lock);
  /// Also marks the stragglers of `attempt` as stalled.
  bool needs_retry(const Attempt& attempt);
  WritePlan plan_attempt(const Write& write, const PlacementView& view);
  void send_fragments(const std::shared_ptr<Write>& write, Lock& lock);
  void handle_reply(const std::shared_ptr<Write>& write, Attempt& attempt, unsigned index,
                    const CallResult& result);
  void acknowledge_write(const std::shared_ptr<Write>& write, Attempt& attempt);
  void fail_write(const std::shared_ptr<Write>& write, std::exception_ptr error);
  void release_write(const std::shared_ptr<Write>& write);

  const StorageOptions& options_;
  const NodeId node_;
  const PlacementTracker& tracker_;

  mutable std::mutex mutex_;  ///< Guards the members below, and every Write.
  std::condition_variable_any work_available_;
  std::condition_variable capacity_available_;
  bool has_new_failure_ = false;
  /// For large and for small segments, so that each kind rotates evenly over the holders.
  std::array<std::uint64_t, 2> next_segment_ids_;
  std::uint64_t active_bytes_ = 0;
  std::vector<std::shared_ptr<Write>> active_writes_;
  absl::flat_hash_map<NodeId, Holder> holders_;
  std::map<NodeId, std::uint64_t> lagging_nodes_;
  std::uint64_t straggler_count_ = 0;  ///< Pending fragments of acknowledged attempts.
  std::optional<std::string> last_error_;
  CallScope calls_;
  std::jthread thread_;
};

}  // namespace dfamin::storage
