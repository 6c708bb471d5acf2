#pragma once

#include <atomic>
#include <memory>

#include "verify/context.h"

namespace dfamin::verify {

/// Returns the value for Context::is_shared.
bool can_share_arrays(const Shard& shard);

/// Collective. Returns uninitialized memory. If Context::is_shared, all ranks get that of rank 0.
std::shared_ptr<Bytes> allocate_array(const Context& context, std::size_t byte_count);

/// An uninitialized array with one element per state. If Context::is_shared, all ranks have the same array,
/// which is indexed by state. Otherwise each has the elements of its own states, by local index. An exchange
/// orders the accesses of different ranks, and the memory lives as long as any rank refers to it.
template <typename Value>
class StateArray {
 public:
  StateArray() = default;

  /// Collective.
  StateArray(const Context& context, std::size_t total_count, std::size_t local_count)
      : is_shared_(context.is_shared),
        bytes_(allocate_array(context, (is_shared_ ? total_count : local_count) * sizeof(Value))) {}

  std::span<Value> get_values() const {
    return {reinterpret_cast<Value*>(bytes_->data()), bytes_->size() / sizeof(Value)};
  }

  /// Requires that the states of `range` are local.
  std::span<Value> select_range(const Chunk& range) const {
    return get_values().subspan(is_shared_ ? range.first_state : range.first_index, range.state_count);
  }

 private:
  bool is_shared_ = false;
  std::shared_ptr<Bytes> bytes_;
};

/// Collective. Returns an array with one element per output state.
template <typename Value>
StateArray<Value> make_output_array(const Context& context) {
  return {context, context.numbering.get_shape().state_count, context.numbering.get_representatives().size()};
}

/// For an element that several ranks access between two exchanges.
template <typename Word>
Word load_relaxed(Word& word) {
  return std::atomic_ref(word).load(std::memory_order_relaxed);
}
template <typename Word>
void store_relaxed(Word& word, std::type_identity_t<Word> value) {
  std::atomic_ref(word).store(value, std::memory_order_relaxed);
}

}  // namespace dfamin::verify
