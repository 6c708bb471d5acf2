#include "refine/index/edge_index.h"

#include "refine/bitmap.h"
#include "refine/index/symbol_set_ids.h"
#include "refine/spilled_arrays.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kMinSetBits = 15;
constexpr unsigned kMaxSetBits = 20;

/// The bits of an entry or a RunKey of `total_bits` that its symbol set and its target share.
unsigned count_free_bits(unsigned total_bits, unsigned position_bits) {
  return total_bits - RunFormat::kPositionShift - position_bits;
}

/// Appends the sort keys of `runs` to the buckets of their partitions.
void append_runs(std::span<const EdgeRun> runs, std::uint32_t base_position, RunFormat format,
                 unsigned target_bits, SymbolSetIds& set_ids, PagedBuckets& buckets) {
  const auto append_run = [&](const EdgeRun& run, std::uint32_t set_id) __attribute__((always_inline)) {
    const auto append_key = [&](std::uint32_t first, std::uint32_t length) __attribute__((always_inline)) {
      buckets.append_value(
          run.target >> target_bits,
          IndexPartition::make_sort_key(run.target, target_bits,
                                        format.pack_run(base_position + first, length, set_id)));
    };
    std::uint32_t first = run.first_position;
    for (; run.end_position - first > RunFormat::kMaxLength; first += RunFormat::kMaxLength)
      append_key(first, RunFormat::kMaxLength);
    append_key(first, run.end_position - first);
  };
  for (const EdgeRun& run : runs) {
    if (const std::uint32_t set_id = set_ids.intern_set(run.mask, run.first_symbol);
        set_id != SymbolSetIds::kNoId) [[likely]] {
      append_run(run, set_id);
    } else {
      for_each_bit(run.mask, run.first_symbol,
                   [&](std::size_t symbol) { append_run(run, narrow_cast(symbol)); });
    }
  }
}

}  // namespace

EdgeIndex::EdgeIndex(const Shard& shard, InputRows& input, std::span<const Chunk> chunks)
    : chunk_bits_(shard.chunk_bits), position_bits_(get_bit_width((chunks.size() << chunk_bits_) - 1)) {
  constexpr int kMaxTargetBits = 31;
  constexpr int kMinPartitionBits = 4;
  constexpr int kMaxPartitionBits = 10;
  constexpr std::size_t kPatchesPerPartition = 8192;
  const auto state_bits = static_cast<int>(get_bit_width(shard.shape.state_count));
  const int partition_bits = std::clamp(
      static_cast<int>(get_bit_width(chunks.size() * input.get_patches_per_chunk() / kPatchesPerPartition)),
      kMinPartitionBits, kMaxPartitionBits);
  target_bits_ = std::min<unsigned>(std::clamp(state_bits - partition_bits, 1, kMaxTargetBits),
                                    count_free_bits(kRunKeyBits, position_bits_) - kMinSetBits);
  row_order_.reserve(chunks.size() << chunk_bits_);
  for (const Chunk& chunk : chunks) {
    shard.report_step({"ordering rows", chunk_starts_.size(), chunks.size()});
    chunk_starts_.push_back(chunk.first_state);
    append_row_order(input, chunk, row_order_);
  }
}

void EdgeIndex::build_entries(const Shard& shard, InputRows& input, MemoryLimits limits) {
  // A slot is a cache line or two in memory, and a small part of a page on disk.
  constexpr std::size_t kEntriesPerSlot = 12;
  constexpr std::size_t kEntriesPerSpilledSlot = 64;
  constexpr std::size_t kMinSortedKeyCount = 1024;
  ScratchWriter writer(shard.memory.scratch_space, "index");
  memory_bytes_ = 0;
  const auto has_room = [&](std::uint64_t bytes) { return memory_bytes_ + bytes < limits.index_bytes; };
  const auto keep_or_spill = [&](IndexPartition& partition) {
    if (!has_room(partition.get_memory_bytes())) partition.spill_entries(writer);
    memory_bytes_ += partition.get_memory_bytes();
  };
  if (entry_count_ != 0) {
    std::ranges::for_each(partitions_, keep_or_spill);
    return;
  }
  // An earlier call may have ended in an exception.
  partitions_.clear();

  PagedBuckets buckets = list_runs(shard, input, limits.unsorted_bytes);
  format_ = RunFormat(position_bits_, get_bit_width(symbol_sets_.size() - 1));
  // A slot for each target costs 4 bytes a state on every rank, so more ranks need more entries to justify
  // it.
  const std::size_t min_direct_count = (std::size_t{std::min(shard.rank_count, 4U)} << target_bits_) * 4 / 5;
  const IndexPartition::Layout layout{format_, target_bits_, min_direct_count, kEntriesPerSlot};
  const IndexPartition::Layout spilled_layout{format_, target_bits_, SIZE_MAX, kEntriesPerSpilledSlot};
  Buffer<RunKey> buffer;
  partitions_.reserve(buckets.get_bucket_count());
  for (std::size_t index = 0; index < buckets.get_bucket_count(); ++index) {
    const BucketContent keys = buckets.take_content(index);
    const bool fits = has_room(keys.count_values() * sizeof(PagedBuckets::Value));
    shard.report_step({fits ? "sorting edges" : "sorting edges to disk", index, buckets.get_bucket_count()});
    // A few hot targets can put most entries of a rank into one partition.
    const std::size_t max_key_count =
        limits.unsorted_bytes / 2 / sizeof(PagedBuckets::Value) + kMinSortedKeyCount;
    std::optional<IndexPartition> partition;
    if (!fits && keys.count_values() > max_key_count && writer.accepts_records())
      partition = IndexPartition::sort_on_disk(keys, spilled_layout, max_key_count,
                                               shard.memory.scratch_space, writer);
    if (!partition) partition.emplace(keys, fits ? layout : spilled_layout, buffer);
    keep_or_spill(partitions_.emplace_back(*std::move(partition)));
  }
  for (const IndexPartition& partition : partitions_) entry_count_ += partition.get_entry_count();
}

PagedBuckets EdgeIndex::list_runs(const Shard& shard, InputRows& input, std::uint64_t max_memory_bytes) {
  // The final format differs only in having fewer bits for the symbol set.
  // An entry has as many bits of its target as the set leaves, and the directory has the others.
  const unsigned free_bits = count_free_bits(64, position_bits_);
  const RunFormat format(position_bits_,
                         std::clamp(free_bits - std::min(free_bits, target_bits_), kMinSetBits, kMaxSetBits));
  // A set takes up to 130 bytes here and 66 in the rounds. The sets get a quarter of the memory of the runs.
  constexpr std::uint64_t kRunBytesPerSet = 512;
  const std::uint64_t max_set_count =
      std::max<std::uint64_t>(max_memory_bytes / kRunBytesPerSet, 1U << kMinSetBits);
  SymbolSetIds set_ids(shard.shape.symbol_count,
                       narrow_cast(std::min<std::uint64_t>(format.set_mask, max_set_count - 1)));
  PagedBuckets buckets(((shard.shape.state_count - 1) >> target_bits_) + 1,
                       std::min(chunk_starts_.size() * input.get_patches_per_chunk(),
                                max_memory_bytes / sizeof(PagedBuckets::Value)));
  ScratchWriter writer(shard.memory.scratch_space, "runs");
  for (std::size_t chunk = 0; chunk < chunk_starts_.size(); ++chunk) {
    shard.report_step({"listing edges", chunk, chunk_starts_.size()});
    const auto base_position = narrow_cast(chunk << chunk_bits_);
    const LocalIndex first_index = shard.placement.locate_state(chunk_starts_[chunk]).index;
    find_edge_runs(input.unpack_chunk(shard.chunks[first_index >> chunk_bits_]),
                   std::span(row_order_).subspan(base_position), [&](std::span<const EdgeRun> runs) {
                     append_runs(runs, base_position, format, target_bits_, set_ids, buckets);
                   });
    if (buckets.get_memory_bytes() > max_memory_bytes) buckets.spill_values(writer);
  }
  input.release_buffers();
  symbol_sets_ = set_ids.take_sets();
  return buckets;
}

std::uint64_t EdgeIndex::search_in_memory(std::span<const StateId> targets,
                                          IndexPartition::Search* searches) const {
  constexpr std::size_t kLineBytes = 64;
  constexpr std::size_t kMaxPrefetchedBytes = 10 * kLineBytes;
  for (const StateId target : targets)
    partitions_[target >> target_bits_].prefetch_slot(get_relative_target(target));
  std::uint64_t spilled_mask = 0;
  std::array<IndexPartition::Search*, kMaxLookupCount> unfinished;
  std::size_t unfinished_count = 0;
  for (std::size_t index = 0; index < targets.size(); ++index) {
    const IndexPartition& partition = partitions_[targets[index] >> target_bits_];
    if (partition.is_spilled()) [[unlikely]] {
      spilled_mask |= std::uint64_t{1} << index;
      continue;
    }
    IndexPartition::Search& search = searches[index] =
        partition.start_search(get_relative_target(targets[index]));
    prefetch_to_l2((search.first + search.count / 2).bytes);
    if (search.key_mask == 0) {  // All entries of the slot are those of the target.
      const std::size_t size = std::min(search.count * search.first.entry_bytes, kMaxPrefetchedBytes);
      prefetch_to_l2(search.first.bytes);
      prefetch_to_l2(search.first.bytes + size);
      for (std::size_t offset = kLineBytes; offset + kLineBytes < size; offset += kLineBytes)
        prefetch_to_l2(search.first.bytes + offset);
      search.count = std::min(search.count, 1U);
    }
    unfinished[unfinished_count] = &search;
    unfinished_count += static_cast<std::size_t>(search.count > 1);
  }
  while (unfinished_count != 0) {
    for (IndexPartition::Search* search : std::span(unfinished).first(std::exchange(unfinished_count, 0))) {
      search->halve_range();
      prefetch_to_l2((search->first + search->count / 2).bytes);
      unfinished[unfinished_count] = search;
      unfinished_count += static_cast<std::size_t>(search->count > 1);
    }
  }
  return spilled_mask;
}

void build_edge_entries(const Shard& shard, InputRows& input, std::span<EdgeIndex> indexes,
                        std::uint64_t reserved_bytes_per_state) {
  // A patch causes up to two runs.
  input.release_memory(shard,
                       2 * sizeof(PagedBuckets::Value) * shard.chunks.size() * input.get_patches_per_chunk());
  const std::uint64_t round_bytes = scale_to_id_width(reserved_bytes_per_state) * shard.local_state_count;
  std::uint64_t used_bytes = input.get_memory_bytes() + round_bytes;
  for (EdgeIndex& edges : indexes) {
    // The unsorted runs borrow the memory of the rounds, and the index grows as they are released.
    const std::uint64_t spare_bytes = shard.memory.get_spare_bytes(used_bytes);
    edges.build_entries(
        shard, input,
        {.unsorted_bytes = std::min(round_bytes / 2, shard.memory.budget_bytes / 4) + spare_bytes / 2,
         .index_bytes = spare_bytes});
    used_bytes += edges.get_memory_bytes();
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

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
