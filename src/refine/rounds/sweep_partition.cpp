#include "refine/rounds/sweep_partition.h"

#include "refine/rounds/restored_partition.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// The peak of a round, without what can spill.
constexpr std::uint64_t kPeakBytesPerState = 36 + 5 * sizeof(StateId);
constexpr std::size_t kUpdateGroupSize = 512;
static_assert(kIsAlone == 1);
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
  ChildIndex* child_index = states.child_indexes.data();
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
  states_.flags.resize(partition.size());
  std::ranges::transform(partition, states_.flags.begin(),
                         [](const StateBlock& member) { return get_class_flags(member.size_class); });
  if (context.checkpoint.progress.round == 0) {
    // The flags say all, so the peak need not have both forms of the partition.
    partition = {};
    states_.child_indexes.assign(slot_count, 0);
    states_.blocks.resize(states_.flags.size());
    std::ranges::transform(states_.flags, states_.blocks.begin(),
                           [](std::uint8_t flags) { return (flags & kIsLeaf) != 0 ? kNoBlock : kRootBlock; });
    states_.parent_blocks.assign(states_.flags.size(), kNoBlock);
    return;
  }
  states_.child_indexes.assign(slot_count, 0);
  find_child_indexes(context, partition, [&](LocalIndex index, StateId child_index) {
    states_.child_indexes[index] = make_child_index(child_index - 1);
  });
  states_.source_radii.assign(partition.size(), 0);
  find_new_block_minimums(
      context, partition, [&](LocalIndex index) -> StateId { return radii_[index]; },
      [&](LocalIndex index, StateId radius) { states_.source_radii[index] = narrow_cast<Radius>(radius); });
  states_.blocks.resize(partition.size());
  std::ranges::transform(partition, states_.blocks.begin(), &StateBlock::block);
  states_.parent_blocks.resize(partition.size());
  std::ranges::transform(partition, states_.parent_blocks.begin(), &StateBlock::parent_block);
}

template <typename Value>
void SweepPartition::add_keys(const Chunk& chunk, std::span<const std::uint64_t> row_sums,
                              std::span<const Value> values, KeyPages& keys) const {
  constexpr std::size_t kBatchSize = KeyTable::kMaxBatchSize;
  static constexpr std::array<std::uint64_t, kBatchSize> kZeroSums{};
  static constexpr std::array<Value, kBatchSize> kZeroValues{};
  std::array<std::uint32_t, kBatchSize> indexes;
  std::array<SweepKey, kBatchSize> batch;
  // A store to a key may alias any member, but no local variable.
  const SweepHash hash = keys.get_hash();
  const auto source = static_cast<CompactRank>(shard_.rank);
  const unsigned weight_shift = weight_shift_;
  for (std::uint32_t first_row = 0; first_row < chunk.state_count; first_row += kBatchSize) {
    const std::size_t row_count = std::min<std::size_t>(kBatchSize, chunk.state_count - first_row);
    const std::uint32_t first = chunk.first_index + first_row;
    const std::uint64_t* sums = row_sums.empty() ? kZeroSums.data() : &row_sums[first_row];
    const Value* row_values = values.empty() ? kZeroValues.data() : &values[first_row];
    const std::uint8_t* flags = states_.flags.data() + first;
    if (are_zeros(0, row_count, [=](std::size_t row) { return ~flags[row] & kIsAlone; }) ||
        ((sums[0] | row_values[0]) == 0 &&
         are_zeros(0, row_count, [=](std::size_t row) { return sums[row] | row_values[row]; })))
      continue;
    std::size_t count = 0;
    for (std::uint32_t row = 0; row < row_count; ++row) {
      indexes[count] = row;
      count +=
          static_cast<std::size_t>((sums[row] | row_values[row]) != 0) & ~std::size_t{flags[row]} & kIsAlone;
    }
    const auto [blocks, radii, exponents] =
        std::tuple(states_.blocks.data() + first, radii_.data() + first, weight_exponents_.data() + first);
    const StateId first_state = chunk.first_state + first_row;
    for (std::size_t item = 0; item < count; ++item) {
      // Writes the fields one by one. GCC would assemble a whole key in a vector.
      const std::uint32_t row = std::exchange(indexes[item], first + indexes[item]);
      SweepKey& key = batch[item];
      key.fingerprint = hash.make_fingerprint(sums[row], row_values[row], (flags[row] & kIsHeavy) != 0);
      key.block = blocks[row];
      key.first_state = first_state + row;
      key.weighted_size = compute_weight(exponents[row], weight_shift);
      key.radius = radii[row];
      key.source = source;
    }
    keys.add_states({batch.data(), count}, indexes.data());
  }
}

template void SweepPartition::add_keys(const Chunk&, std::span<const std::uint64_t>,
                                       std::span<const std::uint32_t>, KeyPages&) const;
template void SweepPartition::add_keys(const Chunk&, std::span<const std::uint64_t>,
                                       std::span<const std::uint64_t>, KeyPages&) const;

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
        std::array<std::uint16_t, kUpdateGroupSize> affected_items;
        std::array<BlockMemberUpdate, kUpdateGroupSize> updates;
        LocalCount new_count = 0;
        // The outcome of a state is unpredictable, so these loops do not branch on it.
        for (std::size_t first = 0; first < states.size(); first += kUpdateGroupSize) {
          const std::span group = states.subspan(first, std::min(kUpdateGroupSize, states.size() - first));
          for (const KeyedState state : group) prefetch_to_l2(&assignments[state.key_index]);
          std::size_t affected_count = 0;
          for (std::size_t item = 0; item < group.size(); ++item) {
            const KeyedState state = group[item];
            const SweepAssignment& assignment = assignments[state.key_index];
            affected_items[affected_count] = static_cast<std::uint16_t>(item);
            affected_count += static_cast<std::size_t>(
                (assignment.child_index |
                 ChildIndex{!can_split(static_cast<SizeClass>(assignment.size_class))}) != 0);
            const unsigned is_duplicate = assignment.is_duplicate | state.is_duplicate;
            flags[state.index] = (flags[state.index] & ~kIsDuplicate) | is_duplicate * kIsDuplicate;
          }
          for (std::size_t update = 0; update < affected_count; ++update) {
            const KeyedState state = group[affected_items[update]];
            const std::uint32_t index = state.index;
            const SweepAssignment assignment = assignments[state.key_index];
            const auto size_class = static_cast<SizeClass>(assignment.size_class);
            const bool is_new = assignment.has_new_block();
            const StateId old_block = blocks[index];
            const BlockId block(select_value<StateId>(is_new, assignment.block, old_block));
            blocks[index] = block;
            parent_blocks[index] = BlockId(select_value<StateId>(is_new, old_block, parent_blocks[index]));
            child_indexes[index] = assignment.child_index;
            source_radii[index] = assignment.radius;
            flags[index] = (flags[index] & ~kSizeFlags) | get_class_flags(size_class);
            updates[update] = {shard_.get_state(LocalIndex(index)), block, size_class};
            new_count += static_cast<LocalCount>(is_new);
          }
          log.append_updates({updates.data(), affected_count});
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
