#include "refine/rounds/keys.h"

#include "shard/lookup.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr std::size_t kBatchSize = KeyCombiner::kMaxBatchSize;
static_assert(Fingerprints::kMaxBatchSize <= kBatchSize);
/// Leaves 15 bits of the last word, which encode_records sends as two bytes.
constexpr unsigned kDroppedBitCount = 17;
static_assert(32 - kDroppedBitCount <= Key::kMaxLastWordBits);
constexpr std::uint32_t kMaxPageKeyCount = 1U << 20;
constexpr std::size_t kStatesPerPageKey = 8;
/// The hardware prefetcher follows states that are this close together.
constexpr std::size_t kMaxDenseSpacing = 2;

/// Writes both leading words of the fingerprint at once. GCC would assemble a returned key in a vector.
void write_key(const StateFingerprint& state, BlockMembership member, Key& key) {
  const std::uint64_t leading_words = std::rotl(state.high, 32);
  key.order = member.block;
  std::memcpy(key.fingerprint.data(), &leading_words, sizeof leading_words);
  key.fingerprint[2] =
      select_value(member.size_class == SizeClass::kHeavy, state.low >> kDroppedBitCount | 1, 0U);
  key.weighted_size = member.get_weighted_size();
}

}  // namespace

KeyCollector::KeyCollector(const RankPartition& partition, const RefineOptions& options)
    : partition_(partition),
      max_page_key_count_(std::min(options.batch_record_count, kMaxPageKeyCount)),
      max_page_state_count_(kStatesPerPageKey * max_page_key_count_) {}

void KeyCollector::add_states(std::span<const StateFingerprint> states) {
  if (states.empty()) return;
  if (combiner_.get_key_count() + states.size() > max_page_key_count_ ||
      touched_states_.size() + states.size() > max_page_state_count_)
    close_page();
  const std::span<const BlockMembership> members = partition_.get_members();
  if (states.back().position - states.front().position > kMaxDenseSpacing * states.size()) {
    for (const StateFingerprint& state : states) prefetch_to_l2(&members[state.position]);
  }
  std::array<Key, kBatchSize> keys;
  // Most keys are duplicates, so only close_page replaces their blocks by orders.
#pragma GCC unroll 4
  for (std::size_t index = 0; index < states.size(); ++index)
    write_key(states[index], members[states[index].position], keys[index]);

  std::array<std::uint32_t, kBatchSize> key_indexes;
  combiner_.add_keys({keys.data(), states.size()}, key_indexes.data());
  touched_states_.reserve(previous_page_state_count_);
  touched_states_.resize(touched_states_.size() + states.size());
  TouchedState* touched = touched_states_.end() - states.size();
  for (std::size_t index = 0; index < states.size(); ++index)
    touched[index] = std::bit_cast<TouchedState>(pack_pair(key_indexes[index], states[index].position));
}

RoundKeys KeyCollector::take_keys() {
  close_page();
  return std::exchange(keys_, {});
}

RoundKeys KeyCollector::drain_keys(Fingerprints& fingerprints) {
  fingerprints.drain_states([this](std::span<const StateFingerprint> states) { add_states(states); });
  return take_keys();
}

void KeyCollector::close_page() {
  if (touched_states_.empty()) return;
  keys_.key_count += combiner_.get_key_count();
  keys_.touched_count += touched_states_.size();
  const BlockOrder block_order = partition_.get_layout();
  for (Key& key : keys_.key_pages.emplace_back(combiner_.take_keys()))
    key.order = block_order.get_order(BlockId(key.order));
  previous_page_state_count_ = touched_states_.size();
  touched_states_.shrink_to_fit();
  keys_.state_pages.push_back(std::exchange(touched_states_, {}));
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
