#include "refine/split/keys.h"

#include "refine/prefetch_ahead.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

static_assert(StateFingerprint::kMaxBatchSize <= KeyCombiner::kMaxBatchSize);
/// Larger pages combine more keys, but leave the cache (journal/sweep-rounds.md).
constexpr std::uint32_t kMaxPageKeyCount = 1U << 17;
constexpr std::size_t kStatesPerPageKey = 4;

/// Depends on the state count, and not on the width of the engine, so that both widths number equally.
unsigned choose_tail_bits(const Shape& shape) {
  constexpr unsigned kNarrowTailBits = 15;  // encode_records sends them as two bytes.
  return get_id_width(shape.state_count) == IdWidth::k32 ? kNarrowTailBits : Key::kMaxTailBits;
}

}  // namespace

KeyCollector::KeyCollector(const Shard& shard, const RefineOptions& options, const BlockLayout& layout,
                           SpillStore& store)
    : layout_(layout),
      store_(store),
      tail_bits_(choose_tail_bits(shard.shape)),
      max_page_key_count_(std::min(options.batch_record_count, kMaxPageKeyCount)),
      max_page_state_count_(kStatesPerPageKey * max_page_key_count_),
      heavy_key_counts_(shard.rank_count, 0) {}

void KeyCollector::add_keys(std::span<const StateFingerprint> states, const Key* keys) {
  if (states.empty()) return;
  if (combiner_.get_key_count() + states.size() > max_page_key_count_ ||
      touched_states_.size() + states.size() > max_page_state_count_)
    close_page();
  std::array<std::uint32_t, KeyCombiner::kMaxBatchSize> key_indexes;
  combiner_.add_keys({keys, states.size()}, key_indexes.data());
  touched_states_.reserve(previous_page_state_count_);
  touched_states_.resize(touched_states_.size() + states.size());
  TouchedState* touched = touched_states_.end() - states.size();
  for (std::size_t index = 0; index < states.size(); ++index) {
    prefetch_ahead(&touched[index]);
    touched[index] = std::bit_cast<TouchedState>(pack_pair(key_indexes[index], states[index].position));
  }
}

RoundKeys KeyCollector::take_keys() {
  close_page();
  if (keys_.key_count != 0 && heavy_key_counts_.size() > 1) {
    keys_.max_heavy_key_count = std::ranges::max(heavy_key_counts_);
    std::ranges::fill(heavy_key_counts_, 0);
  }
  return std::exchange(keys_, {});
}

void KeyCollector::close_page() {
  if (touched_states_.empty()) return;
  Buffer<Key> keys = combiner_.take_keys();
  keys_.key_count += keys.size();
  keys_.touched_count += touched_states_.size();
  const BlockOrder block_order = layout_;
  for (Key& key : keys) key.sort_key = block_order.get_sort_key(BlockId(key.sort_key));
  if (heavy_key_counts_.size() > 1) {
    for (const Key& key : keys)
      heavy_key_counts_[layout_.get_sort_key_owner(key.sort_key)] += key.is_heavy() ? 1 : 0;
  }
  previous_page_state_count_ = touched_states_.size();
  touched_states_.shrink_to_fit();
  keys_.pages.push_back(
      {store_.store_values(std::move(keys)), store_.store_values(std::move(touched_states_))});
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
