#include "refine/jumps/block_symbols.h"

#include <boost/unordered/unordered_flat_set.hpp>

#include "refine/index/forward_edges.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A symbol that merges pairs of 2^16 members merges about 8 pairs of this many.
constexpr std::uint64_t kSampleSize = 1024;
/// A word of a sampled row takes this fraction of the memory of a record.
constexpr std::uint64_t kWordsPerRecord = 4;
/// No slice needs to be smaller than this, for each state of the rank.
constexpr std::uint64_t kMinSliceWordsPerState = 2;

/// The words of a *sampled row*: the index of its block at the owner, its state, and its targets.
enum SampledWord { kSlot, kState, kFirstTarget };

/// Selects the symbol for the sampled `rows` of one block.
std::uint32_t select_symbol(std::span<const StateId* const> rows, std::span<const std::uint32_t> ranking) {
  boost::unordered_flat_set<StateId> members(rows.size());
  for (const StateId* row : rows) members.insert(row[kState]);
  boost::unordered_flat_set<StateId> targets(rows.size());
  std::uint32_t best_symbol = ranking[0];
  std::size_t min_merged_count = rows.size();
  for (const std::uint32_t symbol : ranking) {
    const auto get_target = [&](const StateId* row) { return row[kFirstTarget + symbol]; };
    if (std::ranges::all_of(rows, [&](const StateId* row) { return members.contains(get_target(row)); }))
      continue;
    targets.clear();
    std::size_t merged_count = 0;
    for (std::size_t index = 0; index < rows.size() && merged_count < min_merged_count; ++index)
      merged_count += targets.insert(get_target(rows[index])).second ? 0 : 1;
    if (merged_count == min_merged_count) continue;
    best_symbol = symbol;
    min_merged_count = merged_count;
    if (merged_count == 0) break;
  }
  return best_symbol;
}

/// Sets the elements of `owned_symbols` for the blocks whose sampled rows are in `messages`.
void select_symbols(const Outbox<StateId>& messages, std::span<const std::uint32_t> ranking,
                    std::span<std::uint32_t> owned_symbols) {
  Buffer<const StateId*> rows;
  for (const Buffer<StateId>& message : messages) {
    for (std::size_t offset = 0; offset < message.size(); offset += kFirstTarget + ranking.size())
      rows.push_back(&message[offset]);
  }
  std::ranges::sort(rows, {}, [](const StateId* row) { return row[kSlot]; });
  for (const StateId** first = rows.begin(); first != rows.end();) {
    const StateId slot = (*first)[kSlot];
    const StateId** end =
        std::find_if(first, rows.end(), [&](const StateId* row) { return row[kSlot] != slot; });
    owned_symbols[slot] = select_symbol({std::exchange(first, end), end}, ranking);
  }
}

}  // namespace

Buffer<std::uint32_t> select_block_symbols(const JumpScope& scope, std::span<const std::uint32_t> block_sizes,
                                           std::span<const std::uint32_t> ranking) {
  const Shard& shard = scope.shard;
  const auto locate_block = [&](LocalIndex index) {
    return scope.partition.get_layout().locate_block(scope.partition.get_state_block(index).block);
  };
  Bitmap is_sampled(block_sizes.size());
  std::uint64_t word_count = 0;
  for (LocalIndex index{}; index < block_sizes.size(); ++index) {
    if (block_sizes[index] < 2 || mix_bits(shard.get_state(index)) % block_sizes[index] >= kSampleSize)
      continue;
    is_sampled.set_bit(index);
    word_count += kFirstTarget + ranking.size();
  }
  const std::uint64_t max_slice_word_count =
      std::max(kWordsPerRecord * scope.context.options.batch_record_count,
               kMinSliceWordsPerState * shard.local_state_count);
  const std::uint64_t slice_count =
      all_reduce_value(shard.communicator, word_count / max_slice_word_count + 1, std::ranges::max);

  Buffer<std::uint32_t> owned_symbols(scope.get_block_sizes().size(), ranking[0]);
  for (std::uint64_t slice = 0; slice < slice_count; ++slice) {
    shard.report_step({"jump: symbols", slice, slice_count});
    Outbox<StateId> outbox(shard.rank_count);
    const auto is_in_slice = [&](LocalIndex index) {
      return is_sampled.test_bit(index) &&
             mix_bits(scope.partition.get_state_block(index).block) % slice_count == slice;
    };
    for_each_row(scope.context, shard.chunks, is_in_slice,
                 [&](LocalIndex index, std::span<const StateId> targets) {
                   const StateLocation owner = locate_block(index);
                   outbox[owner.rank].append(std::array<StateId, 2>{owner.index, shard.get_state(index)});
                   outbox[owner.rank].append(targets);
                 });
    select_symbols(exchange_records(shard.communicator, outbox).messages, ranking, owned_symbols);
  }
  return scope.look_up_blocks<std::uint32_t>(owned_symbols, 0);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
