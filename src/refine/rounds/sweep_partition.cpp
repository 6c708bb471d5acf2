#include "refine/rounds/sweep_partition.h"

#include "refine/rounds/restored_partition.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The peak of a round, without what can spill.
constexpr std::uint64_t kPeakBytesPerState = 36 + 5 * sizeof(StateId);
constexpr std::size_t kUpdateGroupSize = 1024;
constexpr std::uint8_t kSizeFlags = kIsAlone | kIsLeaf | kIsHeavy;
/// By SizeClass.
constexpr std::array<std::uint8_t, 4> kClassFlags{kIsAlone | kIsLeaf, kIsAlone, 0, kIsHeavy};

std::uint8_t get_class_flags(SizeClass size_class) {
  return kClassFlags[static_cast<std::size_t>(size_class)];
}

SizeClass get_size_class(std::uint8_t flags) {
  return static_cast<SizeClass>(std::ranges::find(kClassFlags, flags & kSizeFlags) - kClassFlags.begin());
}

/// The weights of Regions add up to at most 1.25 times the state count. Returns by how much their exponents
/// must fall for the sum to fit the narrowest IDs of `shape`, so that both widths number equally.
unsigned choose_weight_shift(const Shape& shape) {
  const std::uint64_t state_count = shape.state_count;
  if (get_id_width(state_count) != IdWidth::k32 || state_count + state_count / 3 <= UINT32_MAX) return 0;
  return get_bit_width(2 * state_count / (UINT32_MAX - state_count));
}

StateCount compute_weight(unsigned exponent, unsigned shift) {
  return StateCount{1} << (std::max(exponent, shift) - shift);
}

/// Sets kWasRenumbered from the child indexes of the local states, and clears those.
void retire_child_indexes(SweepStates& states) {
  StateId* child_index = states.child_indexes.data();
  for (std::uint8_t& flags : states.flags)
    flags |= std::exchange(*child_index++, 0) != 0 ? kWasRenumbered : 0;
}

}  // namespace

SweepPartition::SweepPartition(const RefineContext& context, const Regions& regions, Slot slot_count,
                               Partition partition)
    : shard_(context.shard),
      radii_(regions.get_radii()),
      weight_exponents_(regions.get_weight_exponents()),
      weight_shift_(choose_weight_shift(shard_.shape)),
      block_table_(shard_, /*needs_holders=*/false),
      parent_store_(shard_.memory, "parents") {
  parent_store_.set_used_bytes(kPeakBytesPerState * shard_.local_state_count);
  fill_block_table(
      context, partition,
      [&](LocalIndex index) { return compute_weight(weight_exponents_[index], weight_shift_); },
      block_table_);
  states_.child_indexes.assign(slot_count, 0);
  find_child_indexes(context, partition, [&](LocalIndex index, StateId child_index) {
    states_.child_indexes[index] = child_index;
  });
  states_.source_radii.assign(partition.size(), 0);
  find_new_block_minimums(
      context, partition, [&](LocalIndex index) -> StateId { return radii_[index]; },
      [&](LocalIndex index, StateId radius) { states_.source_radii[index] = narrow_cast<Radius>(radius); });

  states_.blocks.resize(partition.size());
  states_.parent_blocks.resize(partition.size());
  states_.flags.resize(partition.size());
  for (LocalIndex index{}; index < partition.size(); ++index) {
    states_.blocks[index] = partition[index].block;
    states_.parent_blocks[index] = partition[index].parent_block;
    states_.flags[index] = get_class_flags(partition[index].size_class);
  }
}

void SweepPartition::add_touched_states(const Chunk& chunk, std::span<const std::uint32_t> indexes,
                                        const std::uint64_t* sums, const SweepHash& hash,
                                        KeyPages& keys) const {
  std::array<SweepKey, KeyTable::kMaxBatchSize> batch;
  const auto [blocks, flags] = std::pair(states_.blocks.data(), states_.flags.data());
  for (std::size_t item = 0; item < indexes.size(); ++item) {
    // Writes the fields one by one. GCC would assemble a whole key in a vector.
    const std::uint32_t index = indexes[item];
    SweepKey& key = batch[item];
    key.fingerprint = hash.truncate_sum(sums[item], (flags[index] & kIsHeavy) != 0);
    key.block = blocks[index];
    key.first_state = chunk.first_state + (index - chunk.first_index);
    key.weighted_size = compute_weight(weight_exponents_[index], weight_shift_);
    key.radius = radii_[index];
    key.source = static_cast<CompactRank>(shard_.rank);
  }
  keys.add_states({batch.data(), indexes.size()}, indexes.data());
}

void SweepPartition::store_parent_blocks() {
  stored_parents_ = parent_store_.store_values<BlockId>(std::move(states_.parent_blocks));
}

LocalCount SweepPartition::apply_split(KeyPages& keys, RoundLog& log) {
  stored_parents_.take_values().swap(states_.parent_blocks);
  states_.source_radii.assign(shard_.local_state_count, 0);
  retire_child_indexes(states_);

  LocalCount change_count = 0;
  keys.apply_assignments(
      [&](std::span<const KeyedState> states, std::span<const SweepAssignment> assignments) {
        // A store to a flag may alias any captured variable, but no local one.
        const auto [blocks, parent_blocks, flags, child_indexes, source_radii] =
            std::tuple(states_.blocks.data(), states_.parent_blocks.data(), states_.flags.data(),
                       states_.child_indexes.data(), states_.source_radii.data());
        std::array<MemberUpdate, kUpdateGroupSize> updates;
        LocalCount new_count = 0;
        for (std::size_t first = 0; first < states.size(); first += kUpdateGroupSize) {
          MemberUpdate* end = updates.data();
          // Whether a state gets a new block is unpredictable, so this loop does not branch on it.
          for (std::size_t item = first; item < std::min(first + kUpdateGroupSize, states.size()); ++item) {
            __builtin_prefetch(
                &assignments[states[std::min(item + kPrefetchDistance, states.size() - 1)].key_index]);
            const KeyedState state = states[item];
            const std::uint32_t index = state.index;
            const SweepAssignment assignment = assignments[state.key_index];
            const auto size_class = static_cast<SizeClass>(assignment.size_class);
            const bool is_new = assignment.has_new_block();
            const bool has_effect = (assignment.child_index | StateId{!can_split(size_class)}) != 0;
            const StateId old_block = blocks[index];
            const BlockId block(select_value<StateId>(is_new, assignment.block, old_block));
            blocks[index] = block;
            parent_blocks[index] = BlockId(select_value<StateId>(is_new, old_block, parent_blocks[index]));
            child_indexes[index] = assignment.child_index;
            source_radii[index] = assignment.radius;
            const unsigned is_duplicate = assignment.is_duplicate | state.is_duplicate;
            const std::uint8_t old_flags = (flags[index] & ~kIsDuplicate) | is_duplicate * kIsDuplicate;
            flags[index] = select_value<std::uint8_t>(
                has_effect, (old_flags & ~kSizeFlags) | get_class_flags(size_class), old_flags);
            *end = {StateId{index}, block, size_class};
            end += static_cast<std::size_t>(has_effect);
            new_count += static_cast<LocalCount>(is_new);
          }
          const std::span group(updates.data(), end);
          for (MemberUpdate& update : group)
            update.state = shard_.get_state(LocalIndex(narrow_cast(StateId{update.state})));
          log.append_updates(group);
        }
        change_count += new_count;
      });
  return change_count;
}

Partition SweepPartition::take_partition() {
  const SweepStates states{std::move(states_.blocks), std::move(states_.parent_blocks),
                           std::move(states_.flags)};
  states_ = {};
  Partition partition(states.blocks.size());
  for (LocalIndex index{}; index < partition.size(); ++index) {
    partition[index] = {states.blocks[index], states.parent_blocks[index],
                        get_size_class(states.flags[index])};
  }
  return partition;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
