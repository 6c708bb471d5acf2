#include "refine/rounds/sweep_partition.h"

#include "refine/prefetch_ahead.h"
#include "refine/rounds/restored_partition.h"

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

std::uint8_t get_duplicate_flag(KeyedState state, const SweepAssignment& assignment) {
  return (assignment.is_duplicate | state.is_duplicate) * kIsDuplicate;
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

/// By exponent.
Buffer<StateCount> list_weights(const Shape& shape) {
  const unsigned shift = choose_weight_shift(shape);
  Buffer<StateCount> weights(std::numeric_limits<StateCount>::digits);
  for (unsigned exponent = 0; exponent < weights.size(); ++exponent)
    weights[exponent] = StateCount{1} << (std::max(exponent, shift) - shift);
  return weights;
}

/// For the local states from `first` up to `end`: sets kWasRenumbered from the child index, and clears that
/// and the radius of the source.
void reset_outcomes(SweepStates& states, std::size_t first, std::size_t end) {
  ChildIndex* child_index = states.child_indexes.data() + first;
  for (std::uint8_t& flags : std::span(states.flags.data() + first, end - first))
    flags |= std::exchange(*child_index++, 0) != 0 ? kWasRenumbered : 0;
  std::fill_n(states.source_radii.data() + first, end - first, 0);
}

void mark_duplicates(std::uint8_t* flags, std::span<const KeyedState> states,
                     const SweepAssignment* assignments) {
  for (const KeyedState state : states)
    flags[state.offset] =
        (flags[state.offset] & ~kIsDuplicate) | get_duplicate_flag(state, assignments[state.key_index]);
}

/// Copies the `states` that get a new block, or are now alone, to `output`. Returns its end.
KeyedState* select_affected_states(std::span<const KeyedState> states, const SweepAssignment* assignments,
                                   KeyedState* output) {
  for (const KeyedState& state : states) {
    prefetch_ahead(&state);
    const SweepAssignment& assignment = assignments[state.key_index];
    *output = state;
    output += static_cast<std::size_t>(
        (assignment.child_index | ChildIndex{!can_split(static_cast<SizeClass>(assignment.size_class))}) !=
        0);
  }
  return output;
}

}  // namespace

SweepPartition::SweepPartition(const RefineContext& context, const Regions& regions, Slot slot_count,
                               Partition partition)
    : shard_(context.shard),
      radii_(regions.get_radii()),
      weight_exponents_(regions.get_weight_exponents()),
      weights_(list_weights(shard_.shape)),
      block_table_(shard_, /*needs_holders=*/false),
      parent_store_(shard_.memory, "parents") {
  parent_store_.set_used_bytes(kPeakBytesPerState * shard_.local_state_count);
  fill_block_table(
      context, partition, [&](LocalIndex index) { return weights_[weight_exponents_[index]]; }, block_table_);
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
  std::array<std::uint8_t, kBatchSize> is_touched;
  std::array<SweepKey, kBatchSize> batch;
  // A store to a key may alias any member, but no local variable.
  const SweepHash hash = keys.get_hash();
  const BlockId* const blocks = states_.blocks.data();
  const Radius* const radii = radii_.data();
  const std::uint8_t* const exponents = weight_exponents_.data();
  const StateCount* const weights = weights_.data();
  for (SweepKey& key : batch) key.source = static_cast<CompactRank>(shard_.rank);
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
    for (std::size_t row = 0; row < row_count; ++row) {
      const std::uint64_t bits = sums[row] | row_values[row];
      is_touched[row] =
          static_cast<std::uint8_t>((get_low(bits) | get_high(bits)) != 0) & ~flags[row] & kIsAlone;
    }
    std::size_t count = 0;
#pragma GCC unroll 4
    for (std::uint32_t row = 0; row < row_count; ++row) {
      indexes[count] = first + row;
      count += is_touched[row];
    }
    const StateId state_offset = chunk.first_state - chunk.first_index;
    const auto write_keys = [&](auto get_value) {
      for (std::size_t item = 0; item < count; ++item) {
        // Writes the fields one by one. GCC would assemble a whole key in a vector.
        const std::uint32_t index = indexes[item];
        const std::uint32_t row = index - first;
        SweepKey& key = batch[item];
        key.fingerprint = hash.make_fingerprint(sums[row], get_value(row), (flags[row] & kIsHeavy) != 0);
        prefetch_ahead(blocks + index);
        prefetch_ahead(radii + index);
        key.block = blocks[index];
        key.first_state = state_offset + index;
        key.weighted_size = weights[exponents[index]];
        key.radius = radii[index];
      }
    };
    if (values.empty()) {
      write_keys([](std::uint32_t /*row*/) { return Value{0}; });
    } else {
      write_keys([&](std::uint32_t row) {
        prefetch_ahead(row_values + row);
        return row_values[row];
      });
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
  states_.source_radii.resize(shard_.local_state_count);
  // The states below it have no outcome of the round before any more.
  std::size_t reset_count = 0;
  const auto reset_until = [&](std::size_t end) {
    if (end > reset_count) reset_outcomes(states_, std::exchange(reset_count, end), end);
  };
  LocalCount change_count = 0;
  keys.apply_assignments([&](std::uint32_t first_index, std::span<const KeyedState> states,
                             std::span<const SweepAssignment> assignments) {
    reset_until(first_index + states.back().offset + 1);
    // The new blocks get the flag below. Of the other states, only those with a value have records.
    if (!states_.values.empty())
      mark_duplicates(states_.flags.data() + first_index, states, assignments.data());
    std::array<KeyedState, 1U << KeyedState::kOffsetBits> affected_states;
    const KeyedState* const end = select_affected_states(states, assignments.data(), affected_states.data());
    for (const KeyedState* first = affected_states.data(); first < end; first += kUpdateGroupSize)
      change_count +=
          assign_states(first_index, {first, std::min<std::size_t>(kUpdateGroupSize, end - first)},
                        assignments.data(), log);
  });
  reset_until(shard_.local_state_count);
  return change_count;
}

LocalCount SweepPartition::assign_states(std::uint32_t first_index, std::span<const KeyedState> states,
                                         const SweepAssignment* assignments, RoundLog& log) {
  // A store to a flag may alias any member, but no local variable.
  const auto [blocks, parent_blocks, flags, child_indexes, source_radii] =
      std::tuple(states_.blocks.data(), states_.parent_blocks.data(), states_.flags.data(),
                 states_.child_indexes.data(), states_.source_radii.data());
  const Chunk* const chunks = shard_.chunks.data();
  const unsigned chunk_bits = shard_.chunk_bits;
  std::array<BlockMemberUpdate, kUpdateGroupSize> updates;
  BlockMemberUpdate* update = updates.data();
  LocalCount new_count = 0;
  // The outcome of a state is unpredictable, so this loop does not branch on it.
  for (const KeyedState state : states) {
    const std::size_t index = first_index + state.offset;
    prefetch_ahead(blocks + index);
    prefetch_ahead(parent_blocks + index);
    const SweepAssignment& assignment = assignments[state.key_index];
    const auto size_class = static_cast<SizeClass>(assignment.size_class);
    const bool is_new = assignment.has_new_block();
    const StateId old_block = blocks[index];
    const BlockId block(select_value<StateId>(is_new, assignment.block, old_block));
    blocks[index] = block;
    parent_blocks[index] = BlockId(select_value<StateId>(is_new, old_block, parent_blocks[index]));
    child_indexes[index] = assignment.child_index;
    source_radii[index] = assignment.radius;
    flags[index] = (flags[index] & ~(kSizeFlags | kIsDuplicate)) | get_class_flags(size_class) |
                   get_duplicate_flag(state, assignment);
    const Chunk& chunk = chunks[index >> chunk_bits];
    *update++ = {to_id(chunk.first_state + (index - chunk.first_index)), block, size_class};
    new_count += static_cast<LocalCount>(is_new);
  }
  log.append_updates({updates.data(), update});
  return new_count;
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
