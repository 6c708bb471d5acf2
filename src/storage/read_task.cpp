#include "storage/read_task.h"

#include <fmt/core.h>

#include <deque>
#include <list>

#include "base/hash.h"
#include "base/serialization.h"
#include "base/trailing_bytes.h"
#include "storage/call_scope.h"
#include "storage/memory_shares.h"
#include "storage/range_read.h"

namespace dfamin::storage {
namespace {

using namespace std::chrono_literals;
using SourceState = RangeRead::SourceState;

/// When all nodes read from all others at once, more calls only queue, and each may need a handshake.
constexpr std::size_t kMaxCallsInFlight = 32;
constexpr std::size_t kMaxCallsPerHolder = 2;
constexpr Clock::duration kMinHedgeDelay = 250ms;
constexpr Clock::duration kRetryInterval = 250ms;
constexpr Clock::duration kLossCheckInterval = 2s;

class ReadTask {
 public:
  ReadTask(const ReadContext& context, Session& session, ReadMode mode)
      : context_(context), session_(session), mode_(mode) {}
  ~ReadTask() {
    context_.reconstruction_bytes -= reconstruction_bytes_;
    context_.bytes_in_flight -= bytes_in_flight_;
  }

  std::vector<SharedBytes> read_ranges(std::span<const FragmentRange> ranges) {
    session_.throw_if_aborted();
    for (const FragmentRange& range : ranges)
      reads_.emplace_back(range).refresh_sources(*view_->placement, node_);
    remaining_count_ = reads_.size();
    plan_all_reads();
    for (Clock::time_point poll_time = Clock::now(); remaining_count_ > 0;) {
      send_calls();
      for (Reply& reply : wait_for_replies()) handle_reply(reply);
      if (has_deferred_reads_ && can_reconstruct(shares_.reconstruction_bytes / 2)) plan_all_reads();
      if (remaining_count_ > 0 && Clock::now() - poll_time >= kPollInterval) {
        poll_time = Clock::now();
        check_progress();
      }
    }
    std::vector<SharedBytes> results(reads_.size());
    std::ranges::transform(reads_, results.begin(), &PlannedRead::get_result);
    return results;
  }

 private:
  struct PlannedRead : RangeRead {
    using RangeRead::RangeRead;
    bool is_blocked = false;  ///< Too many of its sources have failed.
    bool has_been_blocked = false;
    std::uint64_t reconstruction_bytes = 0;
  };
  struct Fetch {
    PlannedRead* read = nullptr;
    std::size_t source_index = 0;
  };
  struct Call {
    std::vector<Fetch> fetches;
    std::uint64_t size = 0;
    Clock::time_point start_time = Clock::now();
    bool is_overdue = false;  ///< It has been hedged, and is no longer among `calls_in_flight_`.
    /// Its callback has a copy, which may outlive this task.
    std::shared_ptr<const void> token = std::make_shared<bool>();
  };
  struct Holder {
    NodeId node = 0;
    HolderHealth health = HolderHealth::kGood;
    bool has_failed_call = false;
    std::deque<Fetch> queue;
    std::list<Call> calls;  ///< Oldest first.
  };
  struct Reply {
    Holder* holder = nullptr;
    std::list<Call>::iterator call;
    CallResult result;
  };

  /// A read without a reconstruction may always start one, so that it never waits for another read.
  bool can_reconstruct(std::uint64_t limit_bytes) const {
    return reconstruction_bytes_ == 0 || context_.reconstruction_bytes < limit_bytes;
  }

  Holder& get_holder(NodeId node) {
    // Each reader visits the holders in its own order, so that readers do not converge on one.
    const auto [entry, is_new] = holders_.try_emplace(mix_bits(std::uint64_t{node_} << 32 | node));
    if (is_new) {
      entry->second.node = node;
      entry->second.health = assess_holder(entry->second);
    }
    return entry->second;
  }

  HolderHealth assess_holder(const Holder& holder) const {
    const bool is_unhealthy =
        !view_->healthy_nodes.contains(holder.node) || session_.silent_nodes.contains(holder.node);
    if (is_unhealthy && mode_ == ReadMode::kSinglePass) return HolderHealth::kExcluded;
    // On a saturated link all holders have overdue calls, and so none gets a hedge.
    if ((!holder.calls.empty() && holder.calls.front().is_overdue) ||
        context_.history.has_overdue_call(holder.node))
      return is_unhealthy ? HolderHealth::kSilent : HolderHealth::kStalled;
    if (is_unhealthy) return HolderHealth::kUnhealthy;
    return context_.history.is_slow(holder.node) ? HolderHealth::kSlow : HolderHealth::kGood;
  }

  void plan_all_reads() {
    has_deferred_reads_ = false;
    for (PlannedRead& read : reads_) {
      if (!read.is_complete()) plan_read(read);
    }
  }

  void plan_read(PlannedRead& read) {
    const std::vector<std::size_t> selected =
        read.select_sources([&](NodeId node) { return get_holder(node).health; }, HolderHealth::kSilent);
    read.is_blocked = selected.empty();
    read.has_been_blocked |= read.is_blocked;
    if (read.is_blocked) handle_blocked_read(read);
    if (selected.size() > 1 && read.reconstruction_bytes == 0) {
      if (!can_reconstruct(shares_.reconstruction_bytes)) {
        has_deferred_reads_ = true;
        return;
      }
      read.reconstruction_bytes = selected.size() * read.get_range().size;
      reconstruction_bytes_ += read.reconstruction_bytes;
      context_.reconstruction_bytes += read.reconstruction_bytes;
    }
    for (const std::size_t index : selected) {
      RangeRead::Source& source = read.get_source(index);
      if (source.state != SourceState::kUntried) continue;
      source.state = SourceState::kPending;
      get_holder(source.node).queue.push_back({&read, index});
    }
  }

  void handle_blocked_read(const PlannedRead& read) {
    if (mode_ == ReadMode::kSinglePass) {
      if (last_error_) throw UnavailableError(describe_failure(read));
      throw InsufficientFragmentsError(describe_failure(read));
    }
    if (get_locator(read.get_range().fragment.segment).placement_version > view_->placement->get_version()) {
      context_.tracker.request_reload();
    }
  }

  /// A read may always have one call in flight, so that it never waits for another read.
  bool is_window_full() const {
    return calls_in_flight_ >= kMaxCallsInFlight ||
           (calls_in_flight_ > 0 && context_.bytes_in_flight >= shares_.read_window_bytes);
  }

  void send_calls() {
    for (std::size_t call_count = 0; call_count < kMaxCallsPerHolder; ++call_count) {
      for (std::size_t visit = 0; visit < holders_.size(); ++visit) {
        if (is_window_full()) return;
        if (next_holder_ == holders_.end()) next_holder_ = holders_.begin();
        Holder& holder = (next_holder_++)->second;
        if (holder.calls.size() == call_count && !holder.queue.empty()) send_call(holder);
      }
    }
  }

  void send_call(Holder& holder) {
    Call call;
    ByteWriter request;
    for (; !holder.queue.empty() && call.size < kReadBatchSize; holder.queue.pop_front()) {
      const Fetch fetch = holder.queue.front();
      if (fetch.read->is_complete()) continue;
      FragmentRange range = fetch.read->get_range();
      range.fragment.index = fetch.read->get_source(fetch.source_index).fragment_index;
      request.write_value(range);
      call.fetches.push_back(fetch);
      call.size += range.size;
    }
    if (call.fetches.empty()) return;
    bytes_in_flight_ += call.size;
    context_.bytes_in_flight += call.size;
    ++calls_in_flight_;
    if (holder.node != node_) session_.bytes_sent += call.fetches.size() * sizeof(FragmentRange);
    const auto position = holder.calls.insert(holder.calls.end(), std::move(call));
    calls_.call_method(holder.node, kReadFragments, request.take_bytes(),
                       [this, &holder, position, token = position->token](CallResult result) {
                         const std::scoped_lock lock(mutex_);
                         replies_.push_back({&holder, position, std::move(result)});
                         reply_arrived_.notify_one();
                       });
  }

  std::vector<Reply> wait_for_replies() {
    std::unique_lock lock(mutex_);
    reply_arrived_.wait_for(lock, kPollInterval, [&] { return !replies_.empty(); });
    return std::exchange(replies_, {});
  }

  void handle_reply(Reply& reply) {
    Holder& holder = *reply.holder;
    const Call call = std::move(*reply.call);
    holder.calls.erase(reply.call);
    if (!call.is_overdue) --calls_in_flight_;
    bytes_in_flight_ -= call.size;
    context_.bytes_in_flight -= call.size;
    if (reply.result.error) {
      last_error_ = reply.result.error;
      holder.has_failed_call = true;
      context_.history.mark_slow(holder.node);
      update_health();
    } else if (holder.node != node_ && (!call.is_overdue || !call.fetches.front().read->is_complete())) {
      // A call that beats its hedge shows that the delay is on this node's own link.
      context_.history.record_latency(Clock::now() - call.start_time);
    }

    const SharedBytes content = share_bytes(std::move(reply.result.reply));
    if (holder.node != node_) session_.bytes_received += content.bytes.size();
    ByteReader reader(content.bytes);
    for (const Fetch& fetch : call.fetches) {
      if (reply.result.error || reader.read_value<std::uint8_t>() == 0) {
        fail_fetch(fetch);
      } else {
        complete_fetch(fetch, {content.owner, reader.read_bytes(fetch.read->get_range().size)});
      }
    }
    reject_trailing_bytes(reader, "reply with fragments");
  }

  void fail_fetch(const Fetch& fetch) {
    if (fetch.read->is_complete()) return;
    fetch.read->get_source(fetch.source_index).state = SourceState::kFailed;
    plan_read(*fetch.read);
  }

  void complete_fetch(const Fetch& fetch, SharedBytes bytes) {
    if (fetch.read->is_complete()) return;
    progress_time_ = Clock::now();
    fetch.read->receive_bytes(fetch.source_index, std::move(bytes));
    if (!fetch.read->is_complete()) return;
    --remaining_count_;
    reconstruction_bytes_ -= fetch.read->reconstruction_bytes;
    context_.reconstruction_bytes -= fetch.read->reconstruction_bytes;
  }

  /// A call outlasts its timeout only while its connection transfers other frames. A hedge to a working
  /// holder can start late, whereas a retry must not prolong the read.
  bool is_queued_on_link() const {
    return std::ranges::any_of(holders_, [&](const auto& entry) {
      const Holder& holder = entry.second;
      const bool is_working = !holder.has_failed_call && view_->healthy_nodes.contains(holder.node);
      return !holder.calls.empty() &&
             holder.calls.front().start_time <
                 progress_time_ + context_.options.operation_timeout / (is_working ? 1 : 10);
    });
  }

  void check_progress() {
    session_.throw_if_aborted();
    if (Clock::now() - progress_time_ > context_.options.operation_timeout && !is_queued_on_link()) {
      throw UnavailableError(describe_failure(*std::ranges::find(reads_, false, &PlannedRead::is_complete)));
    }
    view_ = context_.tracker.get_view();
    mark_overdue_calls();
    update_health();
    check_for_loss();
    if (Clock::now() - retry_time_ < kRetryInterval) return;
    retry_time_ = Clock::now();
    for (PlannedRead& read : reads_) {
      if (!read.is_blocked || read.is_complete()) continue;
      read.refresh_sources(*view_->placement, node_);
      plan_read(read);
    }
  }

  void check_for_loss() {
    if (!session_.check_unreadable_segment ||
        Clock::now() < std::max(progress_time_, loss_check_time_) + kLossCheckInterval)
      return;
    const auto read = std::ranges::find(reads_, false, &PlannedRead::is_complete);
    if (read->has_been_blocked) session_.check_unreadable_segment(read->get_range().fragment.segment);
    loss_check_time_ = Clock::now();
  }

  void update_health() {
    bool has_changed = false;
    for (auto& [key, holder] : holders_) {
      const HolderHealth health = assess_holder(holder);
      has_changed |= std::exchange(holder.health, health) != health;
    }
    if (has_changed) plan_all_reads();
  }

  /// A holder is late if a call takes several times the mean latency. The read gives up on it once the wait
  /// has cost as much as reading around all late holders would. Under overload many are late, so none is.
  void mark_overdue_calls() {
    const Clock::time_point late_time =
        Clock::now() - std::max(kMinHedgeDelay, 4 * context_.history.get_mean_latency());
    // However long the queues of the healthy holders are, they must be asked before the read times out.
    const Clock::time_point unhealthy_late_time =
        std::max(late_time, Clock::now() - context_.options.operation_timeout / 4);
    std::vector<Holder*> late_holders;
    std::uint64_t hedge_bytes = 0;
    const auto add_cost = [&](const Fetch& fetch) {
      const FragmentRange& range = fetch.read->get_range();
      if (fetch.read->is_complete()) return;
      const bool is_reconstructing = fetch.read->reconstruction_bytes > 0;
      hedge_bytes += range.size * (is_reconstructing ? 1 : get_locator(range.fragment.segment).data_count);
    };
    for (auto& [key, holder] : holders_) {
      const auto oldest = std::ranges::find(holder.calls, false, &Call::is_overdue);
      const bool is_unhealthy = holder.health == HolderHealth::kUnhealthy;
      if (oldest == holder.calls.end() ||
          oldest->start_time > (is_unhealthy ? unhealthy_late_time : late_time))
        continue;
      late_holders.push_back(&holder);
      hedge_bytes += kMessageCostBytes *
                     get_locator(oldest->fetches.front().read->get_range().fragment.segment).data_count;
      std::ranges::for_each(holder.queue, add_cost);
      for (const Call& call : holder.calls) std::ranges::for_each(call.fetches, add_cost);
    }
    for (Holder* holder : late_holders) {
      const bool is_unhealthy = holder->health == HolderHealth::kUnhealthy;
      if (!is_unhealthy && holder->calls.front().start_time + estimate_transfer_time(hedge_bytes) > late_time)
        continue;
      context_.history.mark_overdue(holder->node, holder->calls.back().token);
      for (Call& call : holder->calls) {
        if (!std::exchange(call.is_overdue, true)) --calls_in_flight_;
      }
    }
  }

  std::string describe_failure(const PlannedRead& read) const {
    const FragmentId& fragment = read.get_range().fragment;
    const Locator locator = get_locator(fragment.segment);
    return fmt::format("segment {:016x} of job {} has fewer than {} readable fragments: {}",
                       locator.segment_id, fragment.job_id, locator.data_count,
                       last_error_.value_or("missing, corrupt or no reply"));
  }

  const ReadContext& context_;
  Session& session_;
  const ReadMode mode_;
  const MemoryShares shares_{context_.options.memory_limit_bytes};
  const NodeId node_ = context_.transport.get_node_id();
  std::shared_ptr<const PlacementView> view_ = context_.tracker.get_view();
  std::deque<PlannedRead> reads_;
  std::map<std::uint64_t, Holder> holders_;
  std::map<std::uint64_t, Holder>::iterator next_holder_ = holders_.end();
  std::size_t remaining_count_ = 0;
  std::uint64_t bytes_in_flight_ = 0;
  std::size_t calls_in_flight_ = 0;
  std::uint64_t reconstruction_bytes_ = 0;
  bool has_deferred_reads_ = false;
  Clock::time_point progress_time_ = Clock::now();
  Clock::time_point retry_time_ = Clock::now();
  Clock::time_point loss_check_time_{};
  std::optional<std::string> last_error_;

  std::mutex mutex_;  ///< Guards `replies_`, the only member that callbacks use.
  std::condition_variable reply_arrived_;
  std::vector<Reply> replies_;
  CallScope calls_{context_.transport, context_.options.operation_timeout};
};

}  // namespace

std::vector<SharedBytes> read_fragment_ranges(const ReadContext& context, Session& session,
                                              std::span<const FragmentRange> ranges, ReadMode mode) {
  return ReadTask(context, session, mode).read_ranges(ranges);
}

}  // namespace dfamin::storage
