// Collective operations on all states of a rank, in batches of RefineOptions::batch_record_count.
#pragma once

#include "refine/context.h"
#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Calls `visit(index)` for each state of `chunk`.
void for_each_state(const Chunk& chunk, auto visit) {
  for (RowOffset row = 0; row < chunk.state_count; ++row) visit(chunk.first_index.add_offset(row));
}

/// Cuts the chunks into batches for `records_per_state`. Their number is equal on all ranks.
inline std::vector<std::span<const Chunk>> plan_state_batches(const RefineContext& context,
                                                              std::uint32_t records_per_state = 1) {
  return plan_balanced_batches(
      context.shard, context.options.batch_record_count / records_per_state >> context.shard.chunk_bits);
}

/// Collective. Calls `fill_outbox(chunk, outbox)` for each chunk, and `receive(record)` for each record that
/// any rank addresses to this one.
template <Serializable Record, typename FillOutbox, typename Receive>
void exchange_by_chunk(const RefineContext& context, FillOutbox fill_outbox, Receive receive) {
  std::span<const Chunk> chunks = context.shard.chunks;
  Outbox<Record> outbox(context.shard.rank_count);
  for (bool has_more = true; has_more;) {
    for (std::size_t count = 0; !chunks.empty() && count < context.options.batch_record_count;
         chunks = chunks.subspan(1)) {
      fill_outbox(chunks[0], outbox);
      count = 0;
      for (const Buffer<Record>& message : outbox) count += message.size();
    }
    const Delivery<Record> delivery =
        exchange_records(context.shard.communicator, outbox, {.summary = {chunks.empty() ? 0U : 1U}});
    for (const Buffer<Record>& message : delivery.messages) std::ranges::for_each(message, receive);
    has_more = sum_summaries(delivery.summaries, 0) != 0;
  }
}

/// A shrinking set of local states, each of which looks up another state in every step of an algorithm.
class Worklist {
 public:
  /// Has all states of this rank.
  explicit Worklist(const RefineContext& context)
      : context_(context),
        indexes_(context.shard.local_state_count),
        max_size_(std::uint64_t{context.shard.placement.get_max_owned_count()} << context.shard.chunk_bits) {
    for (LocalIndex index{}; index < indexes_.size(); ++index) indexes_[index] = index;
  }

  void keep_states(auto is_kept) {
    indexes_.resize(std::remove_if(indexes_.begin(), indexes_.end(), std::not_fn(is_kept)) -
                    indexes_.begin());
  }

  /// Collective. Returns the sum of the sizes on all ranks.
  std::uint64_t count_states() {
    using Sizes = std::array<std::uint64_t, 2>;
    const auto [sum, maximum] = all_reduce_value(
        context_.shard.communicator, Sizes{indexes_.size(), indexes_.size()}, [](Sizes left, Sizes right) {
          return Sizes{left[0] + right[0], std::max(left[1], right[1])};
        });
    max_size_ = maximum;
    return sum;
  }

  /// Collective. Calls `visit(index, value)` for each state, with the element of `get_target(index)` in
  /// `values`, which is by LocalIndex. A lookup may see what `visit` has written in an earlier batch.
  template <Serializable Value, typename GetTarget, typename Visit>
  void look_up_targets(std::span<const Value> values, GetTarget get_target, Visit visit) {
    const std::size_t batch_size = context_.options.batch_record_count;
    if (max_size_ > batch_size) count_states();
    std::span<const LocalIndex> remaining = indexes_;
    for (std::uint64_t first = 0; first < max_size_; first += batch_size) {
      Buffer<StateId> targets(std::min(batch_size, remaining.size()));
      std::ranges::transform(remaining.first(targets.size()), targets.begin(), get_target);
      const Buffer<Value> results = look_up_states(context_.shard, values, targets);
      for (std::size_t offset = 0; offset < results.size(); ++offset)
        visit(remaining[offset], results[offset]);
      remaining = remaining.subspan(results.size());
    }
  }

 private:
  const RefineContext& context_;
  Buffer<LocalIndex> indexes_;
  std::uint64_t max_size_;  ///< No rank has more states. Equal on all ranks.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
