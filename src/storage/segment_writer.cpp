#include "storage/segment_writer.h"

#include <fmt/core.h>

#include <random>

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;

/// A fragment can be as large as its segment, and must fit in a message with its checksums.
constexpr std::uint64_t kMaxSegmentSize = kMaxMessageSize - (1 << 20);
constexpr std::size_t kMaxActiveWriteCount = 256;
/// Bounds the orphaned fragments of one write. Then one infeasible plan is resent until the timeout.
constexpr std::size_t kMaxAttemptCount = 6;
constexpr Clock::duration kMinHedgeDelay = 1s;
constexpr Clock::duration kMaxHedgeDelay = 5s;
constexpr Clock::duration kResendInterval = 250ms;
constexpr Clock::duration kFailureBackoff = 2s;
constexpr Clock::duration kDeferralInterval = 100ms;
constexpr Clock::duration kMaxBacklogWait = 100ms;
/// Writes that depend on a confirmed outage have it renewed after half of this time.
constexpr Clock::duration kMaxConfirmationAge = 10s;

std::uint64_t draw_first_segment_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

}  // namespace

enum class SegmentWriter::FragmentState {
  kUnsent,
  kPending,
  kDeferred,  ///< The holder's queue was full.
  kDurable,
  kFailed,
};

struct SegmentWriter::Attempt {
  WritePlan plan;
  std::vector<FragmentState> states;
  std::shared_ptr<const Stripe> stripe;
  Clock::time_point send_time{};                     ///< Not counting the sends of deferred fragments.
  Clock::time_point progress_time{};                 ///< `send_time`, or the time of the last acknowledgment.
  Clock::time_point deferral_time{};                 ///< Of the last send, or of the first refusal since.
  std::map<unsigned, Clock::time_point> call_times;  ///< Of the pending fragments.
  bool is_acknowledged = false;                      ///< The caller has its SegmentRef.

  unsigned count_fragments(FragmentState state) const { return std::ranges::count(states, state); }
  bool awaits_only_replies() const {
    return plan.is_feasible() &&
           count_fragments(FragmentState::kDurable) + count_fragments(FragmentState::kPending) >= plan.quorum;
  }
};

struct SegmentWriter::Write {
  std::shared_ptr<Session> session;
  SegmentGroup group;
  std::uint64_t segment_id = 0;
  std::shared_ptr<const Bytes> content;  ///< Null once the write has ended.
  std::promise<SegmentRef> promise;
  std::list<Attempt> attempts;
  Clock::time_point progress_time = Clock::now();  ///< Of the last reply of a working disk.
  /// Until then, it waits at most for other writes, and so their progress is its own.
  bool has_failed_call = false;
};

SegmentWriter::SegmentWriter(const StorageOptions& options, Transport& transport,
                             const PlacementTracker& tracker)
    : options_(options),
      node_(transport.get_node_id()),
      tracker_(tracker),
      next_segment_ids_{draw_first_segment_id(), draw_first_segment_id(), draw_first_segment_id()},
      majority_probe_(transport, options.operation_timeout,
                      [this] {
                        const Lock lock(mutex_);
                        wake_loop();
                      }),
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
           (active_bytes_ < shares_.active_write_bytes || size <= kMaxSmallSegmentSize);
  };
  do {
    session->throw_if_aborted();
  } while (!capacity_available_.wait_for(lock, kPollInterval, has_capacity));

  std::uint64_t segment_id = group.retention == Retention::kCheckpoint
                                 ? next_segment_ids_.back()++
                                 : next_segment_ids_[size <= kMaxSmallSegmentSize]++;
  if (group.retention == Retention::kSave)
    segment_id = segment_id % (1ULL << kSaveNumberShift) | std::uint64_t{group.save_number}
                                                               << kSaveNumberShift;
  const auto write = std::make_shared<Write>(
      Write{std::move(session), group, segment_id, std::make_shared<Bytes>(std::move(content))});
  std::future<SegmentRef> future = write->promise.get_future();
  if (active_writes_.empty()) work_available_.notify_one();
  active_writes_.push_back(write);
  active_bytes_ += size;
  advance_write(write, lock);
  return future;
}

std::map<NodeId, std::uint64_t> SegmentWriter::collect_lagging_nodes(const PlacementLog& placement) {
  Lock lock(mutex_);
  while (!written_stripes_.empty() && written_stripes_.begin()->first < placement.get_version()) {
    const auto entry = *written_stripes_.begin();
    lock.unlock();
    const Stripe* const stripe = placement.find_stripe(entry.first, entry.second);
    lock.lock();
    if (stripe != nullptr) add_later_holders(*stripe);
    written_stripes_.erase(entry);
  }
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

bool SegmentWriter::has_outdated_writes(std::uint32_t version) const {
  const Lock lock(mutex_);
  return (!written_stripes_.empty() && written_stripes_.begin()->first < version) ||
         std::ranges::any_of(active_writes_, [&](const auto& write) {
           return !write->attempts.empty() &&
                  get_locator(write->attempts.front().plan.segment).placement_version < version;
         });
}

std::vector<FragmentId> SegmentWriter::take_abandoned_segments() {
  const Lock lock(mutex_);
  return std::exchange(abandoned_segments_, {});
}

void SegmentWriter::run_loop(std::stop_token stop_token) {
  Lock lock(mutex_);
  while (work_available_.wait(lock, stop_token, [&] { return !active_writes_.empty(); })) {
    work_available_.wait_for(lock, stop_token, kPollInterval, [&] { return has_new_event_; });
    has_new_event_ = false;
    for (const auto& write : std::vector(active_writes_)) {
      if (write->content) advance_write(write, lock);
    }
    if (std::exchange(needs_majority_probe_, false)) probe_majority(*tracker_.get_view(), lock);
  }
}

void SegmentWriter::advance_write(const std::shared_ptr<Write>& write, Lock& lock) {
  if (write->session->abort_source.stop_requested()) {
    return fail_write(write, std::make_exception_ptr(Session::make_aborted_error()));
  }
  if (has_timed_out(*write)) {
    const UnavailableError error(
        fmt::format("too few nodes stored a segment of job {} within {} ms: {}", write->group.job_id,
                    options_.operation_timeout.count(),
                    last_error_.value_or("no reply from the nodes or the placement log")));
    return fail_write(write, std::make_exception_ptr(error));
  }
  std::list<Attempt>& attempts = write->attempts;
  if (attempts.empty() && write->content->size() > kMaxSmallSegmentSize &&
      Clock::now() - write->progress_time < kMaxBacklogWait && has_recent_backlog())
    return;
  if (!attempts.empty() && !needs_retry(attempts.back())) {
    if (attempts.back().count_fragments(FragmentState::kDeferred) > 0 &&
        Clock::now() - attempts.back().deferral_time >= kDeferralInterval)
      send_fragments(write, lock);
    return;
  }
  const std::shared_ptr<const PlacementView> view = tracker_.get_view();
  if (!view->is_writable) return;

  std::optional<WritePlan> planned = plan_attempt(*write, *view);
  if (!planned) return;
  WritePlan& plan = *planned;
  // Without a feasible plan, every slot gets a full copy. One large write at a time bounds the memory, and
  // the copies would only queue behind the fragments of an attempt that can still succeed.
  if (!plan.is_feasible() && plan.segment.size > kMaxSmallSegmentSize &&
      (write != active_writes_.front() || std::ranges::any_of(attempts, &Attempt::awaits_only_replies)))
    return;
  const Locator locator = get_locator(plan.segment);
  if (attempts.empty() || plan.is_feasible() || attempts.back().plan.is_feasible() ||
      get_locator(attempts.back().plan.segment).placement_version != locator.placement_version) {
    const std::size_t fragment_count = plan.holders.size();
    const Stripe& stripe = view->placement->get_job_log(write->group.job_id)
                               .get_stripes(locator.placement_version)[locator.stripe_index];
    attempts.push_back(
        {std::move(plan), std::vector(fragment_count, FragmentState::kUnsent), {view->placement, &stripe}});
  } else {
    // Both plans copy the segment to the same stripe, whose quorum falls when an outage is confirmed.
    Attempt& attempt = attempts.back();
    attempt.plan.quorum = plan.quorum;
    if (attempt.count_fragments(FragmentState::kDurable) >= plan.quorum)
      return acknowledge_write(write, attempt);
    if (Clock::now() - attempt.send_time < kResendInterval) return;
  }
  attempts.back().send_time = attempts.back().progress_time = Clock::now();
  send_fragments(write, lock);
}

bool SegmentWriter::has_timed_out(const Write& write) const {
  // A call outlasts its timeout only while its connection transfers other frames.
  const auto is_queued_on_link = [&](const Write& sender) {
    return std::ranges::any_of(sender.attempts, [&](const Attempt& attempt) {
      return std::ranges::any_of(attempt.call_times, [&](const auto& call) {
        return call.second < sender.progress_time + options_.operation_timeout / 10;
      });
    });
  };
  if (Clock::now() - write.progress_time <= options_.operation_timeout || is_queued_on_link(write))
    return false;
  return write.has_failed_call || !is_queued_on_link(*active_writes_.front());
}

bool SegmentWriter::needs_retry(const Attempt& attempt) {
  const unsigned durable_count = attempt.count_fragments(FragmentState::kDurable);
  const unsigned deferred_count = attempt.count_fragments(FragmentState::kDeferred);
  const unsigned pending_count = attempt.count_fragments(FragmentState::kPending) + deferred_count;
  if (durable_count + pending_count < attempt.plan.quorum) return true;
  // Another attempt would add to the queues that are full.
  if (deferred_count > 0 && durable_count <= pending_count) return false;

  // Load delays all holders alike. A holder is a straggler only relative to the majority that has replied.
  const Clock::duration hedge_delay =
      std::max(durable_count > pending_count ? kMinHedgeDelay : kMaxHedgeDelay,
               3 * (attempt.progress_time - attempt.send_time));
  const Clock::duration hedge_cost = estimate_transfer_time(2 * active_bytes_);
  if (Clock::now() - attempt.progress_time < hedge_delay + hedge_cost) return false;
  for (std::size_t index = 0; index < attempt.states.size(); ++index) {
    if (attempt.states[index] == FragmentState::kPending)
      holders_[attempt.plan.holders[index]].is_stalled = true;
    if (attempt.states[index] == FragmentState::kDeferred)
      holders_[attempt.plan.holders[index]].backoff_deadline = Clock::now() + kFailureBackoff;
  }
  return true;
}

bool SegmentWriter::is_backlogged(const Holder& holder) const {
  const std::size_t share_count = backlog_bytes_ < shares_.backlog_bytes ? 2 : 2 * holders_.size();
  return holder.backlog_bytes > shares_.backlog_bytes / share_count;
}

bool SegmentWriter::has_recent_backlog() const {
  const Clock::time_point min_time = Clock::now() - kMaxBacklogWait;
  return std::ranges::any_of(holders_, [&](const auto& holder) {
    return holder.second.backlog_time > min_time && is_backlogged(holder.second);
  });
}

void SegmentWriter::add_later_holders(const Stripe& stripe) {
  for (std::size_t slot = 0; slot < stripe.slots.size(); ++slot) {
    if (slot >= stripe.width || stripe.slots[slot].size() > 1 || stripe.has_shared_holders)
      ++lagging_nodes_[stripe.slots[slot].back()];
  }
}

bool SegmentWriter::is_usable(NodeId node, const PlacementView& view) const {
  if (!view.healthy_nodes.contains(node) || view.placement->get_roster().is_absent(node)) return false;
  const auto entry = holders_.find(node);
  if (entry == holders_.end()) return true;
  const Holder& holder = entry->second;
  return !holder.is_stalled && !is_backlogged(holder) &&
         (holder.backoff_deadline == Clock::time_point() || Clock::now() >= holder.backoff_deadline);
}

std::optional<WritePlan> SegmentWriter::plan_attempt(const Write& write, const PlacementView& view) {
  const PlacementLog& placement = view.placement->get_job_log(write.group.job_id);
  WriteRequest request{write.segment_id,
                       write.content->size(),
                       write.group.retention,
                       view.cluster_size,
                       [&](NodeId node) { return is_usable(node, view); },
                       write.session->epoch_number};
  const auto count_surplus = [&](Clock::duration max_confirmation_age) {
    request.confirmed_outage = majority_probe_.get_confirmed_outage(max_confirmation_age, request.is_usable);
    return count_surplus_holders(placement, request);
  };
  // Without a surplus, the write would wait for its slowest holder.
  if (count_surplus(kMaxConfirmationAge / 2) <= 0) {
    needs_majority_probe_ = true;
    if (count_surplus(kMaxConfirmationAge) < 0) {
      last_error_ = "this node reaches no majority of the members";
      return std::nullopt;
    }
  }
  if (write.attempts.size() >= kMaxAttemptCount) request.is_usable = [](NodeId) { return false; };
  return plan_write(placement, request);
}

void SegmentWriter::probe_majority(const PlacementView& view, Lock& lock) {
  std::set<NodeId> usable_nodes;
  std::set<NodeId> unusable_nodes;
  for (const auto& member : view.placement->get_roster().list_members())
    (is_usable(member.first, view) ? usable_nodes : unusable_nodes).insert(member.first);
  lock.unlock();
  majority_probe_.start_probe(usable_nodes, std::move(unusable_nodes));
  lock.lock();
}

void SegmentWriter::wake_loop() {
  has_new_event_ = true;
  work_available_.notify_one();
}

void SegmentWriter::send_fragments(const std::shared_ptr<Write>& write, Lock& lock) {
  Attempt& attempt = write->attempts.back();
  const WritePlan& plan = attempt.plan;
  const unsigned fragment_count = plan.is_feasible() ? plan.usable_count : plan.holders.size();
  std::vector<unsigned> indexes;
  for (unsigned index = 0; index < fragment_count; ++index) {
    FragmentState& state = attempt.states[index];
    if (state == FragmentState::kPending || state == FragmentState::kDurable) continue;
    state = is_backlogged(holders_[plan.holders[index]]) ? FragmentState::kDeferred : FragmentState::kPending;
    if (state == FragmentState::kPending) indexes.push_back(index);
  }
  for (const unsigned index : indexes) attempt.call_times[index] = Clock::now();
  attempt.deferral_time = Clock::now();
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
  if (!write->content) {
    holder.backlog_bytes -= get_record_size(attempt.plan.segment);
    backlog_bytes_ -= get_record_size(attempt.plan.segment);
  }
  attempt.call_times.erase(index);
  holder.is_stalled = false;
  if (attempt.is_acknowledged) --straggler_count_;
  if (!result.error && !result.reply.empty())
    return handle_refusal(write, attempt, index, static_cast<WriteRefusal>(result.reply[0]));
  attempt.states[index] = result.error ? FragmentState::kFailed : FragmentState::kDurable;
  if (result.error) {
    holder.backoff_deadline = Clock::now() + kFailureBackoff;
    if (attempt.is_acknowledged) ++lagging_nodes_[node];
    write->has_failed_call = true;
    last_error_ = result.error;
    return wake_loop();
  }
  holder.backoff_deadline = {};
  attempt.progress_time = write->progress_time = Clock::now();
  for (const std::shared_ptr<Write>& other : active_writes_) {
    if (!other->has_failed_call) other->progress_time = write->progress_time;
  }
  if (write->content && attempt.count_fragments(FragmentState::kDurable) >= attempt.plan.quorum) {
    acknowledge_write(write, attempt);
  }
}

void SegmentWriter::handle_refusal(const std::shared_ptr<Write>& write, Attempt& attempt, unsigned index,
                                   WriteRefusal refusal) {
  if (attempt.count_fragments(FragmentState::kDeferred) == 0) attempt.deferral_time = Clock::now();
  attempt.states[index] = FragmentState::kDeferred;
  if (refusal == WriteRefusal::kQueueFull) {
    write->progress_time = Clock::now();
    if (attempt.is_acknowledged) ++lagging_nodes_[attempt.plan.holders[index]];
  } else if (write->content) {
    const UnavailableError error(
        fmt::format("the segments of job {} have been deleted", write->group.job_id));
    fail_write(write, std::make_exception_ptr(error));
  }
}

void SegmentWriter::acknowledge_write(const std::shared_ptr<Write>& write, Attempt& attempt) {
  const Locator locator = get_locator(attempt.plan.segment);
  // The periodic comparison reaches the later holders of a job with other version numbers.
  if (!tracker_.get_view()->placement->has_job_log(write->group.job_id))
    written_stripes_.emplace(locator.placement_version, locator.stripe_index);
  add_later_holders(*attempt.stripe);
  attempt.is_acknowledged = true;
  straggler_count_ += attempt.count_fragments(FragmentState::kPending);
  for (std::size_t index = 0; index < attempt.states.size(); ++index) {
    const FragmentState state = attempt.states[index];
    if (state != FragmentState::kPending && state != FragmentState::kDurable) {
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
  const auto winner = std::ranges::find(write->attempts, true, &Attempt::is_acknowledged);
  for (const Attempt& attempt : write->attempts) {
    // Two attempts can have the same reference.
    const SegmentRef& segment = attempt.plan.segment;
    if (get_locator(segment).epoch_number == 0 &&
        (winner == write->attempts.end() || winner->plan.segment != segment))
      abandoned_segments_.push_back({write->group.job_id, segment});
    for (std::size_t index = 0; index < attempt.states.size(); ++index) {
      if (attempt.states[index] != FragmentState::kPending) continue;
      Holder& holder = holders_[attempt.plan.holders[index]];
      holder.backlog_bytes += get_record_size(attempt.plan.segment);
      holder.backlog_time = Clock::now();
      backlog_bytes_ += get_record_size(attempt.plan.segment);
    }
  }
  active_bytes_ -= write->content->size();
  write->content.reset();
  std::erase(active_writes_, write);
  capacity_available_.notify_all();
}

}  // namespace dfamin::storage
