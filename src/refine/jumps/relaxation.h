#pragma once

#include <map>

#include "refine/bitmap.h"
#include "refine/context.h"
#include "refine/sort.h"

namespace dfamin {

/// A message of a Relaxation.
struct Offer {
  std::uint64_t get_value() const { return pack_pair(length, tag); }

  StateId state;
  std::uint32_t argument;  ///< For the receiver to interpret.
  std::uint32_t length;
  std::uint32_t tag;
};

/// Raises the value of each state to the greatest that any path brings it. A value is pack_pair(length, tag),
/// and loses 1 of its length along an edge, so this is a label-correcting search for shortest paths. In a
/// step, each rank searches its own states by descending length, and one exchange delivers the offers to the
/// others.
///
/// The result is the least fixpoint, whatever the order of the work. So callers may raise values along any
/// real path, by hints that depend on the topology or on timing.
class Relaxation {
 public:
  Relaxation(const RefineContext& context, std::size_t state_count)
      : context_(context),
        values_(state_count, 0),
        is_expanded_(state_count),
        is_queued_(state_count),
        is_deferred_(state_count),
        outbox_(context.shard.rank_count),
        repetition_budget_(static_cast<std::int64_t>(kInitialRepetitionsPerState * state_count)) {}

  std::uint64_t get_value(LocalIndex index) const { return values_[index]; }

  void raise_value(LocalIndex index, std::uint64_t value) {
    if (value <= values_[index]) return;
    const bool keeps_bucket = get_high(std::exchange(values_[index], value)) == get_high(value);
    is_deferred_.clear_bit(index);
    if (!keeps_bucket || !is_queued_.test_bit(index)) queue_state(index);
  }

  /// Like raise_value, but the state is not expanded before all other work is done. For a value that a better
  /// one will probably replace.
  void raise_value_lazily(LocalIndex index, std::uint64_t value) {
    if (!is_deferring_) return raise_value(index, value);
    if (value <= values_[index]) return;
    values_[index] = value;
    is_queued_.clear_bit(index);
    is_deferred_.set_bit(index);
  }

  void send_offer(Rank rank, const Offer& offer) {
    outbox_[rank].push_back(offer);
    ++offer_count_;
  }

  /// Collective. Calls `expand(indexes)` with groups of raised states, and then `receive(offers)` for each
  /// message to this rank. Returns whether any work remains.
  template <typename Expand, typename Receive>
  bool run_step(Expand expand, Receive receive) {
    const std::uint32_t first_length = buckets_.empty() ? 0 : buckets_.begin()->first;
    repetition_budget_ += kRepetitionsPerStep;
    offer_count_ = 0;
    while (!buckets_.empty() && offer_count_ < context_.options.batch_record_count &&
           (repetition_budget_ > 0 || buckets_.begin()->first == first_length)) {
      expand(take_group());
    }

    const bool is_busy = offer_count_ != 0 || !buckets_.empty();
    Delivery<Offer> delivery =
        exchange_records(context_.shard.communicator, outbox_,
                         {.summary = {is_busy, first_length, static_cast<std::uint32_t>(offer_count_)},
                          .is_sparse = is_sparse_});
    for (Buffer<Offer>& message : delivery.messages) receive(std::span<Offer>(message));
    max_length_ = 0;
    for (const Summary& summary : delivery.summaries) max_length_ = std::max(max_length_, summary[1]);
    is_sparse_ = sum_summaries(delivery.summaries, 2) <= kMaxSparseOfferCount;
    if (sum_summaries(delivery.summaries, 0) != 0) return true;
    if (!std::exchange(is_deferring_, false)) return false;
    for (LocalIndex index{}; index < values_.size(); ++index) {
      if (is_deferred_.test_bit(index)) queue_state(index);
    }
    return true;
  }

  /// The greatest length that any rank expanded in the last step.
  std::uint32_t get_max_length() const { return max_length_; }

 private:
  /// Enough for the cache misses of a group to overlap.
  static constexpr std::size_t kGroupSize = 128;
  // A rank that runs ahead of the others may expand the same states in every step. Once that has used up this
  // budget, it expands only the states of its greatest length, as a breadth-first search does.
  static constexpr std::size_t kInitialRepetitionsPerState = 4;
  static constexpr std::int64_t kRepetitionsPerStep = 256;
  static constexpr std::uint64_t kMaxSparseOfferCount = 512;

  void queue_state(LocalIndex index) {
    is_queued_.set_bit(index);
    buckets_[get_high(values_[index])].push_back(index);
  }

  /// Removes some states of the greatest length from the queue. The result is valid until the next call.
  std::span<const LocalIndex> take_group() {
    auto& [length, bucket] = *buckets_.begin();
    const std::size_t remaining_count = bucket.size() - std::min(bucket.size(), kGroupSize);
    group_.clear();
    for (const LocalIndex index : std::span(bucket).subspan(remaining_count)) {
      if (!is_queued_.test_bit(index) || get_high(values_[index]) != length) continue;
      is_queued_.clear_bit(index);
      repetition_budget_ -= is_expanded_.test_bit(index) ? 1 : 0;
      is_expanded_.set_bit(index);
      group_.push_back(index);
    }
    bucket.resize(remaining_count);
    if (bucket.empty()) buckets_.erase(buckets_.begin());
    return group_;
  }

  const RefineContext& context_;
  IndexedBuffer<LocalIndex, std::uint64_t> values_;
  /// The raised states by length. A state that is not queued, or has another length, is stale.
  std::map<std::uint32_t, Buffer<LocalIndex>, std::greater<>> buckets_;
  Buffer<LocalIndex> group_;
  Bitmap is_expanded_;
  Bitmap is_queued_;
  Bitmap is_deferred_;
  Outbox<Offer> outbox_;
  std::size_t offer_count_ = 0;
  std::int64_t repetition_budget_;
  std::uint32_t max_length_ = 0;
  bool is_deferring_ = true;
  bool is_sparse_ = false;
};

}  // namespace dfamin
