#include "refine/jumps/relaxation.h"

#include "refine/paths/saved_links.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Enough for the cache misses of a group to overlap.
constexpr std::size_t kGroupSize = 128;
// A rank that runs ahead of the others may expand the same states in every step. Once that has used up this
// budget, it expands only the states of its greatest length, as a breadth-first search does.
constexpr std::size_t kInitialRepetitionsPerState = 4;
constexpr std::int64_t kRepetitionsPerStep = 256;
constexpr std::uint64_t kMaxSparseOfferCount = 512;
/// About half the exchanges of follow_forest.
constexpr std::uint64_t kMinForestInterval = 16;

enum Counter { kIsBusy, kOfferCount, kIsSaveDue };

/// `value` is the greatest that the states of the path offer to its first one.
struct ValueLink {
  bool is_final() const { return next == kNoState; }
  void append_path(const ValueLink& suffix) {
    if (get_high(suffix.value) >= length)
      value = std::max(value, suffix.value - pack_pair(narrow_cast(length), 0));
    length += suffix.length;
    next = suffix.next;
  }
  void close_cycle() { next = kNoState; }

  StateId next;
  SearchDepth length;
  std::uint64_t value;
};

}  // namespace

Relaxation::Relaxation(const RefineContext& context, Buffer<std::uint64_t> values,
                       std::span<const ExpansionState> states, bool is_resumed)
    : context_(context),
      values_(std::move(values)),
      is_expanded_(values_.size()),
      is_queued_(values_.size()),
      is_deferred_(values_.size()),
      outbox_(context.shard.rank_count),
      save_timer_(context, is_resumed),
      max_expansion_count_(get_max_expansion_count(values_.size(), is_resumed)),
      repetition_budget_(static_cast<std::int64_t>(kInitialRepetitionsPerState * values_.size())),
      min_forest_interval_(context.options.jump_mode == JumpMode::kForced ? 1 : kMinForestInterval),
      forest_step_(min_forest_interval_) {
  for (LocalIndex index{}; index < values_.size(); ++index) {
    if (values_[index] == 0) continue;
    const ExpansionState state = states.empty() ? ExpansionState::kQueued : states[index];
    if (state == ExpansionState::kQueued) queue_state(index);
    if (state == ExpansionState::kDeferred) is_deferred_.set_bit(index);
  }
}

Buffer<ExpansionState> Relaxation::list_expansion_states() const {
  Buffer<ExpansionState> states(values_.size(), ExpansionState::kDone);
  for (LocalIndex index{}; index < states.size(); ++index) {
    if (is_deferring_ && is_deferred_.test_bit(index)) states[index] = ExpansionState::kDeferred;
    if (is_queued_.test_bit(index)) states[index] = ExpansionState::kQueued;
  }
  return states;
}

bool Relaxation::run_step(absl::FunctionRef<void(std::span<const LocalIndex>)> expand,
                          absl::FunctionRef<void(std::span<Offer>)> receive) {
  merge_raised_states();
  const std::uint32_t first_length = queue_.empty() ? 0 : get_high(queue_.back());
  ++step_count_;
  repetition_budget_ += kRepetitionsPerStep;
  offer_count_ = 0;
  std::size_t expansion_count = 0;
  while (!queue_.empty() && offer_count_ < context_.options.batch_record_count &&
         expansion_count < max_expansion_count_) {
    const std::uint32_t length = get_high(queue_.back());
    if (repetition_budget_ <= 0 && length != first_length) break;
    const std::span<const LocalIndex> group = take_group();
    expansion_count += group.size();
    expand(group);
    if (queue_.empty() || get_high(queue_.back()) != length) merge_raised_states();
  }

  Summary summary{};
  summary[kIsBusy] = offer_count_ != 0 || !queue_.empty() ? 1 : 0;
  summary[kOfferCount] = offer_count_;
  summary[kIsSaveDue] = save_timer_.poll_timer() ? 1 : 0;
  Delivery<Offer> delivery =
      exchange_records(context_.shard.communicator, outbox_, {.summary = summary, .is_sparse = is_sparse_});
  for (Buffer<Offer>& message : delivery.messages) {
    if (!message.empty()) receive(message);
  }
  is_sparse_ = sum_summaries(delivery.summaries, kOfferCount) <= kMaxSparseOfferCount;
  is_save_due_ = sum_summaries(delivery.summaries, kIsSaveDue) != 0;
  if (sum_summaries(delivery.summaries, kIsBusy) != 0) return true;
  if (!std::exchange(is_deferring_, false)) return false;
  for (LocalIndex index{}; index < values_.size(); ++index) {
    if (is_deferred_.test_bit(index)) queue_state(index);
  }
  return true;
}

void Relaxation::follow_forest(std::span<const StateId> parents) {
  forest_step_ = step_count_ + std::max(min_forest_interval_, step_count_ / 4);
  if (queue_.empty()) queue_ = {};
  Buffer<ValueLink> links(values_.size());
  for (LocalIndex index{}; index < links.size(); ++index) links[index] = {parents[index], 1, values_[index]};
  follow_paths_within_budget(context_, links);
  for (LocalIndex index{}; index < links.size(); ++index) raise_value(index, links[index].value);
}

/// Each transition can raise its source, so the entries could otherwise outnumber the states many times.
void Relaxation::remove_stale_entries() {
  Bitmap lacks_entry = is_queued_;
  const auto is_stale = [&](std::uint64_t entry) {
    const LocalIndex index(get_low(entry));
    if (!lacks_entry.test_bit(index) || get_high(values_[index]) != get_high(entry)) return true;
    lacks_entry.clear_bit(index);
    return false;
  };
  for (Buffer<std::uint64_t>* entries : {&queue_, &raised_})
    entries->resize(std::remove_if(entries->begin(), entries->end(), is_stale) - entries->begin());
}

/// The states that an expansion raises belong at the end of the queue, so this seldom moves other entries.
void Relaxation::merge_raised_states() {
  if (raised_.empty()) return;
  sort_keys(raised_);
  if (queue_.empty()) return queue_.swap(raised_);
  queue_.append(raised_);
  std::uint64_t* middle = queue_.end() - raised_.size();
  std::ranges::inplace_merge(
      std::ranges::upper_bound(queue_.begin(), middle, get_high(*middle), {}, get_high), middle, queue_.end(),
      {}, get_high);
  raised_.clear();
}

/// Removes some states of the greatest length from the queue. The result is valid until the next call.
std::span<const LocalIndex> Relaxation::take_group() {
  const std::uint32_t length = get_high(queue_.back());
  group_.clear();
  for (; !queue_.empty() && get_high(queue_.back()) == length && group_.size() < kGroupSize;
       queue_.resize(queue_.size() - 1)) {
    const LocalIndex index(get_low(queue_.back()));
    if (!is_queued_.test_bit(index) || get_high(values_[index]) != length) continue;
    is_queued_.clear_bit(index);
    repetition_budget_ -= is_expanded_.test_bit(index) ? 1 : 0;
    is_expanded_.set_bit(index);
    group_.push_back(index);
  }
  std::ranges::reverse(group_);  // Ascending states compress best.
  return group_;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
