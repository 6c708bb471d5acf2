#include "refine/edge_index.h"

#include <numeric>
#include <stdexcept>

#include "refine/bitmap.h"
#include "refine/sort.h"

namespace dfamin {

EdgeIndex::EdgeIndex(const Shard& shard, InputRows& input, std::span<const Chunk> chunks)
    : chunk_bits_(shard.chunk_bits) {
  constexpr int kPartitionCountBits = 10;
  constexpr int kMinSetBits = 15;
  constexpr int kMaxSetBits = 20;
  const auto position_bits = static_cast<int>(std::bit_width((chunks.size() << shard.chunk_bits) - 1));
  const int free_bits = 64 - int{kLengthBits} - position_bits;
  const auto state_bits = static_cast<int>(std::bit_width(shard.shape.state_count));
  target_bits_ = std::clamp(state_bits - kPartitionCountBits, 1, free_bits - kMinSetBits);
  const unsigned set_bits = std::min<unsigned>(kMaxSetBits, free_bits - target_bits_);
  format_ = {64 - target_bits_, set_bits + kLengthBits,
             static_cast<std::uint32_t>((std::uint64_t{1} << position_bits) - 1), (1U << set_bits) - 1};
  row_order_.reserve(chunks.size() << chunk_bits_);
  for (const Chunk& chunk : chunks) {
    chunk_starts_.push_back(chunk.first_state);
    append_row_order(input, chunk, row_order_);
  }
}

void EdgeIndex::build_entries(const Shard& shard, InputRows& input) {
  if (entry_count_ != 0) return;
  // An earlier call may have ended in an exception.
  partitions_.assign(((shard.shape.state_count - 1) >> target_bits_) + 1, {});
  symbol_sets_.clear();
  for (std::uint32_t symbol = 0; symbol < shard.shape.symbol_count; ++symbol) {
    symbol_sets_.push_back({SymbolMask{1} << (symbol % kSymbolsPerMask), symbol - symbol % kSymbolsPerMask});
  }

  SymbolSetIds set_ids;
  Buffer<EdgeRun> runs;
  for (std::size_t chunk = 0; chunk < chunk_starts_.size(); ++chunk) {
    const auto base_position = static_cast<std::uint32_t>(chunk << chunk_bits_);
    const LocalIndex first_index = shard.placement.locate_state(chunk_starts_[chunk]).index;
    find_edge_runs(input.unpack_chunk(shard.chunks[first_index >> chunk_bits_]),
                   std::span(row_order_).subspan(base_position), runs);
    add_runs(runs, base_position, static_cast<double>(chunk + 1) / static_cast<double>(chunk_starts_.size()),
             set_ids);
  }
  for (Partition& partition : partitions_) finish_partition(partition);
  for (const Partition& partition : partitions_) entry_count_ += partition.entries.size();
}

void EdgeIndex::add_runs(std::span<const EdgeRun> runs, std::uint32_t base_position, double progress,
                         SymbolSetIds& set_ids) {
  // The entries are the largest allocation of a job. Doubling would waste up to half of it, so a partition
  // grows to its extrapolated final size.
  const double growth = std::clamp(1.02 / progress, 1.06, 8.0);
  const unsigned target_bits = target_bits_;
  const unsigned position_shift = format_.position_shift;
  const auto add_entries = [&](const EdgeRun& run, Entry set_id) {
    Buffer<Entry>& entries = partitions_[run.target >> target_bits].entries;
    const Entry common_bits = Entry{run.target} << (64 - target_bits) | set_id << kLengthBits;
    std::uint32_t position = run.first_position;
    do {
      if (entries.size() == entries.capacity()) {
        entries.reserve(static_cast<std::size_t>(static_cast<double>(entries.size()) * growth) + 16);
      }
      const std::uint32_t length = std::min(kMaxLength, run.end_position - position);
      __builtin_prefetch(entries.end() + 16, 1);
      entries.push_back(common_bits | Entry{base_position + position} << position_shift | (length - 1));
      position += length;
    } while (position < run.end_position);
  };
  for (const EdgeRun& run : runs) {
    if ((run.mask & (run.mask - 1)) != 0) {
      auto set_id = set_ids.find({run.mask, run.first_symbol});
      if (set_id == set_ids.end() && symbol_sets_.size() <= format_.set_mask) {
        set_id = set_ids.try_emplace({run.mask, run.first_symbol}, symbol_sets_.size()).first;
        symbol_sets_.push_back({run.mask, run.first_symbol});
      }
      if (set_id != set_ids.end()) {
        add_entries(run, set_id->second);
        continue;
      }
    }
    for_each_bit(run.mask, run.first_symbol, [&](std::size_t symbol) { add_entries(run, symbol); });
  }
}

void EdgeIndex::finish_partition(Partition& partition) const {
  constexpr std::size_t kEntriesPerSlot = 8;
  if (partition.entries.size() > std::numeric_limits<std::uint32_t>::max()) {
    throw std::length_error("an edge index partition has 2^32 entries or more; use more threads or nodes");
  }
  sort_keys(partition.entries);
  const unsigned directory_bits =
      std::clamp<unsigned>(std::bit_width(partition.entries.size() / kEntriesPerSlot), 1, target_bits_);
  partition.directory_shift = target_bits_ - directory_bits;
  Buffer<std::uint32_t>& directory = partition.directory;
  directory.assign((std::size_t{1} << directory_bits) + 1, 0);
  std::uint32_t end_offset = 0;
  for (const Entry entry : partition.entries) directory[(entry >> (64 - directory_bits)) + 1] = ++end_offset;
  std::partial_sum(directory.begin(), directory.end(), directory.begin(), std::ranges::max);
}

void EdgeIndex::list_targets(StateId first_target, StateId end_target, Buffer<StateId>& targets) const {
  StateId previous = kNoState;
  for (StateId index = first_target >> target_bits_; index <= (end_target - 1) >> target_bits_; ++index) {
    const Buffer<Entry>& entries = partitions_[index].entries;
    std::size_t count = targets.size();
    targets.resize(count + entries.size());
    for (const Entry entry : entries) {
      const StateId target = index << target_bits_ | static_cast<StateId>(entry >> (64 - target_bits_));
      targets[count] = target;
      count +=
          static_cast<std::size_t>(target != previous && target - first_target < end_target - first_target);
      previous = target;
    }
    targets.resize(count);
  }
}

void update_edge_indexes(const Shard& shard, InputRows& input, std::vector<EdgeIndex>& indexes) {
  const auto is_foreign = [&](StateId state) {
    return shard.placement.locate_state(state).rank != shard.rank;
  };
  std::erase_if(indexes, [&](const EdgeIndex& index) {
    return std::ranges::any_of(index.get_chunk_starts(), is_foreign);
  });
  Bitmap is_indexed(shard.chunks.size());
  for (const EdgeIndex& index : indexes) {
    for (const StateId state : index.get_chunk_starts()) {
      is_indexed.set_bit(shard.placement.locate_state(state).index >> shard.chunk_bits);
    }
  }
  std::vector<Chunk> missing = shard.chunks;
  std::erase_if(missing, [&](const Chunk& chunk) {
    return is_indexed.test_bit(chunk.first_index >> shard.chunk_bits);
  });
  if (!missing.empty()) indexes.emplace_back(shard, input, missing);
}

}  // namespace dfamin
