#pragma once

#include <atomic>
#include <memory>

#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {

/// Whether a DistributedArray is one array that all ranks access in place.
inline bool shares_arrays(const Shard& shard) { return shard.rank_count == 1 || shard.profile.shares_memory; }

/// Collective. Returns the result of `make_object`: that of rank 0 on all ranks if shares_arrays(shard). It
/// lives as long as any rank refers to it.
template <typename Object>
std::shared_ptr<Object> share_object(const Shard& shard, const auto& make_object) {
  using Pointer = std::shared_ptr<Object>;
  if (!shard.profile.shares_memory) return std::make_shared<Object>(make_object());
  const Pointer own_object = shard.rank == 0 ? std::make_shared<Object>(make_object()) : nullptr;
  Pointer object;
  shard.communicator.visit_shared_memory(std::as_bytes(std::span(&own_object, 1)),
                                         [&](std::span<const ByteSpan> memory) {
                                           object = *reinterpret_cast<const Pointer*>(memory[0].data());
                                         });
  return object;
}

/// Collective. Returns an uninitialized array, as share_object does.
template <typename Value>
std::shared_ptr<Buffer<Value>> allocate_shared_array(const Shard& shard, std::size_t size) {
  return share_object<Buffer<Value>>(shard, [=] { return Buffer<Value>(size); });
}

/// An array with one element per state, which `Layout` assigns to the ranks in ranges.
///
/// If shares_arrays(shard), the ranks access one array in place, and the operations on any states neither
/// communicate nor wait. Otherwise each rank holds its own elements, and by default those operations are
/// collective. Code that calls them on all ranks, and synchronize_ranks wherever one rank writes what another
/// reads, is correct in both cases.
template <typename Value, typename Layout = Placement>
class DistributedArray {
 public:
  /// Collective. The elements are uninitialized. This rank owns `local_count` of them.
  DistributedArray(const Shard& shard, const Layout& layout, std::size_t local_count)
      : shard_(shard),
        layout_(layout),
        values_(
            allocate_shared_array<Value>(shard, is_shared() ? layout.get_shape().state_count : local_count)),
        lookup_(std::make_shared<ArrayLookup<Value>>(shard.communicator, *values_)) {}

  /// Collective. One element per input state.
  explicit DistributedArray(const Shard& shard)
      : DistributedArray(shard, shard.placement, shard.local_state_count) {}

  bool is_shared() const { return shares_arrays(shard_); }

  /// Returns the elements of a `range` that this rank owns.
  std::span<Value> select_range(const Chunk& range) const {
    return get_memory().subspan(is_shared() ? range.first_state : range.first_index, range.state_count);
  }

  /// Sets the elements of this rank's input states from `values`, which is by LocalIndex.
  void set_local_values(std::span<const Value> values) const {
    for (const Chunk& chunk : shard_.chunks)
      std::copy_n(&values[chunk.first_index], chunk.state_count, select_range(chunk).data());
  }

  /// For kernels: all elements by state if is_shared(), and otherwise the owned ones by LocalIndex.
  std::span<Value> get_memory() const { return *values_; }

  /// Collective. Orders the earlier accesses of all ranks before their later ones.
  void synchronize_ranks() const {
    if (is_shared()) exchange_summaries(shard_.communicator, {});
  }

  /// Sets `results` to the elements of any `states`. `states` may be `results` itself.
  void read_values(std::span<const StateId> states, Buffer<Value>& results,
                   CallMode mode = CallMode::kCollective) const {
    if (is_shared()) return gather_values<Value>(*values_, states, std::identity{}, results);
    lookup_->read_values(plan_lookup(states), results, mode);
  }

  /// Lowers the element of each of `states` to its element of `bounds`, unless it is lower already.
  void lower_values(std::span<const StateId> states, std::span<const StateId> bounds) const {
    if (!is_shared()) {
      plan_lookup(states).lower_values(shard_.communicator, bounds, *values_);
      return;
    }
    Value* values = values_->data();
    for (std::size_t index = 0; index < states.size(); ++index) {
      // Needless stores would make the ranks contend for the cache line of a hot state.
      const std::atomic_ref value(values[states[index]]);
      const StateId bound = bounds[index];
      Value seen = value.load(std::memory_order_relaxed);
      while (bound < seen && !value.compare_exchange_weak(seen, bound, std::memory_order_relaxed)) continue;
    }
  }

 private:
  LookupPlan plan_lookup(std::span<const StateId> states) const {
    return {shard_.rank_count, states, [this](StateId state) { return layout_.locate_state(state); }};
  }

  const Shard& shard_;
  const Layout& layout_;
  std::shared_ptr<Buffer<Value>> values_;
  std::shared_ptr<ArrayLookup<Value>> lookup_;  ///< Last, because its handler reads `values_`.
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
