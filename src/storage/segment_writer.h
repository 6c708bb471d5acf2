#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <condition_variable>
#include <future>
#include <list>
#include <map>
#include <mutex>

#include "storage/call_scope.h"
#include "storage/fragment_record.h"
#include "storage/majority_probe.h"
#include "storage/memory_shares.h"
#include "storage/placement_tracker.h"
#include "storage/session.h"

namespace dfamin::storage {

/// Encodes segments and sends their fragments. A write completes with a quorum, which leaves out its slowest
/// holders. If more holders fail or stall than that allows, the segment is encoded again without them, with
/// fewer data fragments, and the first attempt to reach its quorum wins. A node in a cut-off minority
/// completes no write: see count_surplus_holders. Thread-safe.
class SegmentWriter {
 public:
  SegmentWriter(const StorageOptions& options, Transport& transport, const PlacementTracker& tracker);
  /// Pending writes fail with AbortedError.
  ~SegmentWriter();

  std::future<SegmentRef> put_segment(std::shared_ptr<Session> session, SegmentGroup group, Bytes content);

  /// The nodes that have missed a fragment from this writer, each with a version that every miss increases.
  /// Includes those that `placement` has given a slot of a segment that was written with an earlier version.
  std::map<NodeId, std::uint64_t> collect_lagging_nodes(const PlacementLog& placement);
  /// Does nothing if `node` has missed another fragment since `version`.
  void clear_lagging_node(NodeId node, std::uint64_t version);
  /// Whether a node lags, or a fragment of an acknowledged write still awaits its holder's reply.
  bool has_undelivered_fragments() const;
  /// Whether a write with a placement before `version` is under way, or collect_lagging_nodes has yet to see
  /// it.
  bool has_outdated_writes(std::uint32_t version) const;
  /// Returns, with index 0, each segment without an epoch whose reference no caller has or will get: the
  /// attempts of a write that has failed, or that another attempt has completed.
  std::vector<FragmentId> take_abandoned_segments();

 private:
  enum class FragmentState;
  struct Attempt;
  struct Write;

  struct Holder {
    std::uint64_t backlog_bytes = 0;       ///< Pending fragments of ended writes.
    Clock::time_point backlog_time{};      ///< When `backlog_bytes` last grew.
    bool is_stalled = false;               ///< It delayed a write, and has not replied since.
    Clock::time_point backoff_deadline{};  ///< After a failure, it is avoided until this time.
  };

  using Lock = std::unique_lock<std::mutex>;

  void run_loop(std::stop_token stop_token);
  // These require that `mutex_` is held. Those that take the lock release it while they encode.
  void advance_write(const std::shared_ptr<Write>& write, Lock& lock);
  bool has_timed_out(const Write& write) const;
  /// Also marks the stragglers of `attempt` as stalled.
  bool needs_retry(const Attempt& attempt);
  /// Whether `holder` is so far behind the quorums that it gets no more fragments.
  bool is_backlogged(const Holder& holder) const;
  /// Whether a holder has just become backlogged. A short wait for it is cheaper than a degraded write.
  bool has_recent_backlog() const;
  /// Counts the holders of the slots of `stripe` that a write does not fill as lagging.
  void add_later_holders(const Stripe& stripe);
  bool is_usable(NodeId node, const PlacementView& view) const;
  /// Returns nothing while this node may be in a cut-off minority.
  std::optional<WritePlan> plan_attempt(const Write& write, const PlacementView& view);
  void probe_majority(const PlacementView& view, Lock& lock);
  void wake_loop();
  void send_fragments(const std::shared_ptr<Write>& write, Lock& lock);
  void handle_reply(const std::shared_ptr<Write>& write, Attempt& attempt, unsigned index,
                    const CallResult& result);
  void handle_refusal(const std::shared_ptr<Write>& write, Attempt& attempt, unsigned index,
                      WriteRefusal refusal);
  void acknowledge_write(const std::shared_ptr<Write>& write, Attempt& attempt);
  void fail_write(const std::shared_ptr<Write>& write, std::exception_ptr error);
  void release_write(const std::shared_ptr<Write>& write);

  const StorageOptions& options_;
  const MemoryShares shares_{options_.memory_limit_bytes};
  const NodeId node_;
  const PlacementTracker& tracker_;

  mutable std::mutex mutex_;  ///< Guards the members below, and every Write.
  std::condition_variable_any work_available_;
  std::condition_variable capacity_available_;
  bool has_new_event_ = false;  ///< The loop should not wait for its next poll.
  bool needs_majority_probe_ = false;
  /// For large and for small segments, so that each kind rotates evenly over the holders, and for
  /// checkpoints, whose IDs show their order.
  std::array<std::uint64_t, 3> next_segment_ids_;
  std::uint64_t active_bytes_ = 0;
  std::vector<std::shared_ptr<Write>> active_writes_;
  boost::unordered_flat_map<NodeId, Holder> holders_;
  std::uint64_t backlog_bytes_ = 0;  ///< Of all holders.
  std::map<NodeId, std::uint64_t> lagging_nodes_;
  /// The placement versions and stripe indexes of acknowledged writes.
  std::set<std::pair<std::uint32_t, std::uint32_t>> written_stripes_;
  std::vector<FragmentId> abandoned_segments_;
  std::uint64_t straggler_count_ = 0;  ///< Pending fragments of acknowledged attempts.
  std::optional<std::string> last_error_;
  MajorityProbe majority_probe_;
  CallScope calls_;
  std::jthread thread_;
};

}  // namespace dfamin::storage
