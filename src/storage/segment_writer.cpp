#include "storage/segment_writer.h"

#include <fmt/core.h>

#include <random>

#include "storage/fragment_record.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;

/// A fragment can be as large as its segment, and must fit in a message with its checksums.
constexpr std::uint64_t kMaxSegmentSize = kMaxMessageSize - (1 << 20);
constexpr std::uint64_t kMaxActiveBytes = 32 << 20;
constexpr std::size_t kMaxActiveWriteCount = 256;
/// A holder that is this far behind the quorums gets no more fragments, which bounds its send queue.
constexpr std::uint64_t kMaxPendingBytesPerHolder = 4 * kMaxActiveBytes;
/// Bounds the orphaned fragments of one write. Then one infeasible plan is resent until the timeout.
constexpr std::size_t kMaxAttemptCount = 6;
constexpr Clock::duration kMinHedgeDelay = 1s;
constexpr Clock::duration kMaxHedgeDelay = 5s;
constexpr Clock::duration kResendInterval = 250ms;
constexpr Clock::duration kFailureBackoff = 2s;

enum class FragmentState { kUnsent, kPending, kDurable, kFailed };

std::uint64_t draw_first_segment_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace

struct SegmentWriter::Attempt {
  WritePlan plan;
  std::vector<FragmentState> states;
  Clock::time_point send_time{};
  Clock::time_point progress_time{};  ///< Of the last send or acknowledgment.
  bool is_acknowledged = false;       ///< The caller has its SegmentRef.

  unsigned count_fragments(FragmentState state) const { return std::ranges::count(states, state); }
};

struct SegmentWriter::Write {
  std::shared_ptr<Session> session;
  SegmentGroup group;
  std::uint64_t segment_id = 0;
  std::shared_ptr<const Bytes> content;  ///< Null once the write has ended.
  std::promise<SegmentRef> promise;
  std::list<Attempt> attempts;
  Clock::time_point progress_time = Clock::now();  ///< Of the last acknowledgment.
};

SegmentWriter::SegmentWriter(const StorageOptions& options, Transport& transport,
                             const PlacementTracker& tracker)
    : options_(options),
      node_(transport.get_node_id()),
      tracker_(tracker),
      next_segment_ids_{draw_first_segment_id(), draw_first_segment_id()},
      calls_(transport, options.operation_timeout),
      thread_([this](std::stop_token stop_token) { run_loop(std::move(stop_token)); }) {}

SegmentWriter::~SegmentWriter() {
  const Lock lock(mutex_);
  for (const auto& write : std::vector(active_writes_)) {
    fail_write(write, std::make_exception_ptr(Session::make_aborted_error()));
  }
}

std::future<SegmentRef> SegmentWriter::put_segment(std::shared_ptr<Session> session, SegmentGroup group,
                                                   Bytes content) {
  const std::uint64_t size = content.size();
  if (size > kMaxSegmentSize) {
    throw std::length_error(fmt::format("segment has {} bytes, expected at most {}", size, kMaxSegmentSize));
  }
  Lock lock(mutex_);
  const auto has_capacity = [&] {
    return active_writes_.size() < kMaxActiveWriteCount &&
           (active_bytes_ < kMaxActiveBytes || size <= kMaxSmallSegmentSize);
  };
  do {
    session->throw_if_aborted();
  } while (!capacity_available_.wait_for(lock, kPollInterval, has_capacity));

  const std::uint64_t segment_id = next_segment_ids_[size <= kMaxSmallSegmentSize]++;
  const auto write = std::make_shared<Write>(
      Write{std::move(session), group, segment_id, std::make_shared<Bytes>(std::move(content))});
  std::future<SegmentRef> future = write->promise.get_future();
  if (active_writes_.empty()) work_available_.notify_one();
  active_writes_.push_back(write);
  active_bytes_ += size;
  advance_write(write, lock);
  return future;
}

std::map<NodeId, std::uint64_t> SegmentWriter::get_lagging_nodes() const {
  const Lock lock(mutex_);
  return lagging_nodes_;
}

void SegmentWriter::clear_lagging_node(NodeId node, std::uint64_t version) {
  const Lock lock(mutex_);
  const auto entry = lagging_nodes_.find(node);
  if (entry != lagging_nodes_.end() && entry->second == version) lagging_nodes_.erase(entry);
}

bool SegmentWriter::has_undelivered_fragments() const {
  const Lock lock(mutex_);
  return straggler_count_ > 0 || !lagging_nodes_.empty();
}

void SegmentWriter::run_loop(std::stop_token stop_token) {
  Lock lock(mutex_);
  while (work_available_.wait(lock, stop_token, [&] { return !active_writes_.empty(); })) {
    work_available_.wait_for(lock, stop_token, kPollInterval, [&] { return has_new_failure_; });
    has_new_failure_ = false;
    for (const auto& write : std::vector(active_writes_)) {
      if (write->content) advance_write(write, lock);
    }
  }
}

void SegmentWriter::advance_write(const std::shared_ptr<Write>& write, Lock& lock) {
  if (write->session->abort_source.stop_requested()) {
    return fail_write(write, std::make_exception_ptr(Session::make_aborted_error()));
  }
  if (Clock::now() - write->progress_time > options_.operation_timeout) {
    const UnavailableError error(
        fmt::format("too few nodes stored a segment of job {} within {} ms: {}", write->group.job_id,
                    options_.operation_timeout.count(),
                    last_error_.value_or("no reply from the nodes or the placement log")));
    return fail_write(write, std::make_exception_ptr(error));
  }
  std::list<Attempt>& attempts = write->attempts;
  if (!attempts.empty() && !needs_retry(attempts.back())) return;
  const std::shared_ptr<const PlacementView> view = tracker_.get_view();
  if (!view->is_writable) return;

  WritePlan plan = plan_attempt(*write, *view);
  // Without a feasible plan, every slot gets a full copy. One large write at a time bounds the memory.
  if (!plan.is_feasible() && plan.segment.size > kMaxSmallSegmentSize && write != active_writes_.front())
    return;
  if (attempts.empty() || plan.is_feasible() || attempts.back().plan.is_feasible()) {
    const std::size_t fragment_count = plan.holders.size();
    attempts.push_back({std::move(plan), std::vector(fragment_count, FragmentState::kUnsent)});
  } else if (Clock::now() - attempts.back().send_time < kResendInterval) {
    return;
  }
  send_fragments(write, lock);
}

bool SegmentWriter::needs_retry(const Attempt& attempt) {
  const unsigned durable_count = attempt.count_fragments(FragmentState::kDurable);
  const unsigned pending_count = attempt.count_fragments(FragmentState::kPending);
  if (durable_count + pending_count < attempt.plan.quorum) return true;

  // Load delays all holders alike. A holder is a straggler only relative to the majority that has replied.
  const Clock::duration hedge_delay =
      std::max(durable_count > pending_count ? kMinHedgeDelay : kMaxHedgeDelay,
               3 * (attempt.progress_time - attempt.send_time));
  const Clock::duration hedge_cost = estimate_transfer_time(2 * active_bytes_);
  if (Clock::now() - attempt.progress_time < hedge_delay + hedge_cost) return false;
  for (std::size_t index = 0; index < attempt.states.size(); ++index) {
    if (attempt.states[index] == FragmentState::kPending)
      holders_[attempt.plan.holders[index]].is_stalled = true;
  }
  return true;
}

WritePlan SegmentWriter::plan_attempt(const Write& write, const PlacementView& view) {
  const Clock::time_point now = Clock::now();
  const auto is_usable = [&](NodeId node) {
    const Holder& holder = holders_[node];
    return view.healthy_nodes.contains(node) && write.attempts.size() < kMaxAttemptCount &&
           !holder.is_stalled && holder.pending_bytes < kMaxPendingBytesPerHolder &&
           now >= holder.backoff_deadline;
  };
  return plan_write(*view.placement, {write.segment_id, write.content->size(), write.group.retention,
                                      view.cluster_size, is_usable});
}

void SegmentWriter::send_fragments(const std::shared_ptr<Write>& write, Lock& lock) {
  Attempt& attempt = write->attempts.back();
  const WritePlan& plan = attempt.plan;
  const unsigned fragment_count = plan.is_feasible() ? plan.usable_count : plan.holders.size();
  std::vector<unsigned> indexes;
  for (unsigned index = 0; index < fragment_count; ++index) {
    FragmentState& state = attempt.states[index];
    if (state == FragmentState::kPending || state == FragmentState::kDurable) continue;
    state = FragmentState::kPending;
    holders_[plan.holders[index]].pending_bytes += get_record_size(plan.segment);
    indexes.push_back(index);
  }
  attempt.send_time = attempt.progress_time = Clock::now();
  if (indexes.empty()) return;

  const std::shared_ptr<const Bytes> content = write->content;
  lock.unlock();
  std::vector<Bytes> records;
  try {
    records = encode_segment(write->group.job_id, plan.segment, *content);
  } catch (const std::bad_alloc&) {
    lock.lock();
    if (write->content) fail_write(write, std::current_exception());
    for (const unsigned index : indexes) {
      handle_reply(write, attempt, index, {.error = "out of memory"});
      holders_[plan.holders[index]].backoff_deadline = {};  // The fault is not theirs.
    }
    return;
  }
  for (const unsigned index : indexes) {
    if (plan.holders[index] != node_) write->session->bytes_sent += records[index].size();
    calls_.call_method(plan.holders[index], kWriteFragment, std::move(records[index]),
                       [this, write, &attempt, index](const CallResult& result) {
                         const Lock reply_lock(mutex_);
                         handle_reply(write, attempt, index, result);
                       });
  }
  lock.lock();
}

void SegmentWriter::handle_reply(const std::shared_ptr<Write>& write, Attempt& attempt, unsigned index,
                                 const CallResult& result) {
  const NodeId node = attempt.plan.holders[index];
  Holder& holder = holders_[node];
  holder.pending_bytes -= get_record_size(attempt.plan.segment);
  holder.is_stalled = false;
  if (attempt.is_acknowledged) --straggler_count_;
  attempt.states[index] = result.error ? FragmentState::kFailed : FragmentState::kDurable;
  if (result.error) {
    holder.backoff_deadline = Clock::now() + kFailureBackoff;
    if (attempt.is_acknowledged) ++lagging_nodes_[node];
    last_error_ = result.error;
    has_new_failure_ = true;
    work_available_.notify_one();
    return;
  }
  holder.backoff_deadline = {};
  attempt.progress_time = write->progress_time = Clock::now();
  if (write->content && attempt.count_fragments(FragmentState::kDurable) >= attempt.plan.quorum) {
    acknowledge_write(write, attempt);
  }
}

void SegmentWriter::acknowledge_write(const std::shared_ptr<Write>& write, Attempt& attempt) {
  attempt.is_acknowledged = true;
  straggler_count_ += attempt.count_fragments(FragmentState::kPending);
  for (std::size_t index = 0; index < attempt.states.size(); ++index) {
    const FragmentState state = attempt.states[index];
    if (state == FragmentState::kUnsent || state == FragmentState::kFailed) {
      ++lagging_nodes_[attempt.plan.holders[index]];
    }
  }
  if (active_writes_.size() == 1) last_error_.reset();
  write->promise.set_value(attempt.plan.segment);
  release_write(write);
}

void SegmentWriter::fail_write(const std::shared_ptr<Write>& write, std::exception_ptr error) {
  write->promise.set_exception(std::move(error));
  release_write(write);
}

void SegmentWriter::release_write(const std::shared_ptr<Write>& write) {
  active_bytes_ -= write->content->size();
  write->content.reset();
  std::erase(active_writes_, write);
  capacity_available_.notify_all();
}

}  // namespace dfamin::storage
