#include "collective/router.h"

#include <fmt/core.h>

#include "base/serialization.h"

namespace dfamin {
namespace {

/// A run of only gathers or only broadcasts never confirms delivery, and lets senders outrun receivers.
/// After this many unconfirmed operations, one traverses the tree in both directions.
constexpr std::uint64_t kMaxUnconfirmedOperationCount = 16;

/// Ranks that compute for longer than this need the processor more than early messages do.
constexpr std::chrono::milliseconds kMaxShortPause{1};

std::unordered_map<NodeId, MemberIndex> index_members(const std::vector<NodeId>& nodes) {
  std::unordered_map<NodeId, MemberIndex> indexes;
  for (const NodeId node : nodes) {
    if (!indexes.emplace(node, indexes.size()).second) {
      throw std::invalid_argument(fmt::format("node {} occurs twice in a group", node));
    }
  }
  return indexes;
}

}  // namespace

Router::Router(Transport& transport, EpochId epoch, std::vector<NodeId> nodes, const RoutingOptions& options,
               FailureCallback on_failure)
    : transport_(transport),
      epoch_(epoch),
      nodes_(std::move(nodes)),
      member_indexes_(index_members(nodes_)),
      self_(member_indexes_.at(transport.get_node_id())),
      options_(options),
      on_failure_(std::move(on_failure)),
      sender_(std::make_shared<ReliableSender>(transport, /*measures_round_trips=*/self_ == 0)) {
  choose_routes_locked();
  if (radix_ < 2) throw std::invalid_argument(fmt::format("radix is {}, expected at least 2", radix_));
  if (options.fan_out == 0U) throw std::invalid_argument("fan_out is 0, expected at least 1");
}

template <typename Update>
void Router::advance_operation(const Update& update) {
  try {
    std::unique_lock lock(mutex_);
    if (is_closed_) return;
    // If `update` throws, no other thread may continue from the state that it leaves.
    is_closed_ = true;
    update();
    std::vector<OutgoingMessage> messages =
        operation_ ? operation_->take_ready_messages() : std::vector<OutgoingMessage>();
    is_closed_ = false;
    if (!messages.empty()) step_start_time_ = Clock::now();

    const std::uint64_t sequence = sequence_;
    const bool is_complete = operation_ && operation_->has_received_all();
    const CompletionCallback on_complete = is_complete ? std::exchange(on_complete_, nullptr) : nullptr;
    OperationResult result = is_complete ? finish_operation_locked() : OperationResult();
    lock.unlock();

    for (OutgoingMessage& message : messages) {
      sender_->send_message({sequence, nodes_[message.peer], message.is_direct},
                            std::make_shared<std::vector<Bytes>>(std::move(message.buffers)));
    }
    if (is_complete) on_complete(std::move(result));
  } catch (const std::exception& error) {
    abort();
    on_failure_(error.what());
  }
}

void Router::connect_peers() {
  const std::lock_guard lock(mutex_);
  for (const Pattern pattern : {Pattern::kTreeUp, Pattern::kBruck}) {
    for (const PlannedSend& send : get_plan_locked(pattern).sends) {
      transport_.connect_peer(nodes_[send.peer], Lane::kCollective);
    }
  }
}

void Router::start_operation(Pattern pattern, OperationInput input, CompletionCallback on_complete) {
  advance_operation([&] {
    const bool needs_confirmation = sequence_ - confirmed_sequence_ >= kMaxUnconfirmedOperationCount;
    pattern_ = needs_confirmation && pattern != Pattern::kBruck ? Pattern::kTreeUpDown : pattern;
    const std::size_t direct_threshold = choose_direct_threshold_locked(pattern, input);
    if (self_ == 0) input.step_cost_kib = estimate_step_cost(sender_->get_network_estimate());
    operation_.emplace(get_plan_locked(pattern_), epoch_, sequence_, std::move(input), direct_threshold);
    on_complete_ = std::move(on_complete);
    transport_.set_spin_deadline(Clock::time_point::max());
    operation_start_time_ = step_start_time_ = Clock::now();
    while (auto early = early_messages_.extract(sequence_)) {
      deliver_message_locked(early.mapped().source, std::move(early.mapped().message));
    }
  });
}

void Router::receive_message(NodeId source, std::uint64_t sequence, Bytes message) {
  advance_operation([&] {
    if (operation_ && sequence == sequence_) {
      deliver_message_locked(source, std::move(message));
    } else if (sequence >= sequence_) {
      early_messages_.emplace(sequence, EarlyMessage{source, std::move(message)});
    }
  });
}

void Router::abort() {
  CompletionCallback abandoned_callback;  // Destroyed after the lock is released.
  const std::lock_guard lock(mutex_);
  is_closed_ = true;
  abandoned_callback.swap(on_complete_);
  early_messages_.clear();
  sender_->release_messages_before(std::numeric_limits<std::uint64_t>::max());
}

std::size_t Router::get_scatter_threshold() const {
  const std::lock_guard lock(mutex_);
  return std::max(
      options_.scatter_threshold.value_or(choose_scatter_threshold(nodes_.size(), step_cost_kib_)),
      nodes_.size());
}

GroupProgress Router::get_progress() const {
  const std::lock_guard lock(mutex_);
  GroupProgress progress{.operation_count = sequence_,
                         .bytes_sent = sender_->get_bytes_sent(),
                         .total_wait_time = total_wait_time_,
                         .unsent_nodes = sender_->list_queued_peers(),
                         .network = sender_->get_network_estimate()};
  if (!operation_) return progress;
  const Clock::time_point now = Clock::now();
  ++progress.operation_count;
  progress.total_wait_time += now - operation_start_time_;
  progress.current_wait_time = now - step_start_time_;
  for (const MemberIndex peer : operation_->list_awaited_peers())
    progress.awaited_nodes.push_back(nodes_[peer]);
  for (const MemberIndex peer : operation_->list_unsent_peers())
    progress.unsent_nodes.push_back(nodes_[peer]);
  return progress;
}

void Router::choose_routes_locked() {
  radix_ = options_.radix.value_or(choose_radix(nodes_.size(), mean_routed_size_, step_cost_kib_));
  fan_out_ = options_.fan_out.value_or(choose_fan_out(nodes_.size(), step_cost_kib_));
}

const RoutePlan& Router::get_plan_locked(Pattern pattern) {
  const bool is_bruck = pattern == Pattern::kBruck;
  const auto [entry, is_new] = plans_.try_emplace({pattern, is_bruck ? radix_ : fan_out_});
  if (is_new) {
    entry->second = is_bruck ? plan_bruck_route(self_, nodes_.size(), radix_)
                             : plan_tree_route(pattern, self_, nodes_.size(), fan_out_);
  }
  return entry->second;
}

std::size_t Router::choose_direct_threshold_locked(Pattern pattern, const OperationInput& input) const {
  if (options_.direct_threshold) return *options_.direct_threshold;
  if (pattern == Pattern::kBruck) return choose_direct_threshold(nodes_.size(), radix_);
  if (pattern != Pattern::kTreeUpDown) return kMaxDirectThreshold;
  return choose_tree_direct_threshold(std::count_if(input.payloads.begin(), input.payloads.end(),
                                                    [](const Payload& payload) { return !payload.empty(); }));
}

void Router::deliver_message_locked(NodeId source, Bytes message) {
  try {
    const auto member = member_indexes_.find(source);
    if (member == member_indexes_.end()) throw CorruptDataError("the sender is not a member");
    operation_->receive_message(member->second, std::move(message));
  } catch (const CorruptDataError& error) {
    throw CorruptDataError(
        fmt::format("invalid message from node {} in operation {}: {}", source, sequence_, error.what()));
  }
}

OperationResult Router::finish_operation_locked() {
  OperationResult result = operation_->take_result();
  operation_.reset();
  transport_.set_spin_deadline(Clock::now() + kMaxShortPause);
  total_wait_time_ += Clock::now() - operation_start_time_;
  if (pattern_ != Pattern::kTreeDown) last_gathered_sequence_ = sequence_;
  if (pattern_ != Pattern::kTreeUp) {
    confirmed_sequence_ = last_gathered_sequence_;
    sender_->release_messages_before(confirmed_sequence_);
  }
  if (pattern_ == Pattern::kBruck) {  // All members have the same results.
    mean_routed_size_ = (3 * mean_routed_size_ + result.max_routed_size) / 4;
    step_cost_kib_ = result.step_cost_kib;
    choose_routes_locked();
  }
  ++sequence_;
  return result;
}

}  // namespace dfamin
