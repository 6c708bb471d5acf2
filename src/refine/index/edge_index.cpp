#include "refine/index/edge_index.h"

#include <absl/container/flat_hash_map.h>

#include <numeric>
#include <stdexcept>

#include "refine/bitmap.h"
#include "refine/sort.h"

namespace dfamin {
namespace {

using Entry = EdgeIndex::Entry;
constexpr std::size_t kEntriesPerLine = 8;

/// A stable counting sort by `digit_bits` bits, which start `skipped_bits` below the top. Sets `offsets` to
/// the start of each digit in `sorted`, followed by the end.
void sort_by_digit(std::span<const PagedBuckets::Page> pages, unsigned skipped_bits, unsigned digit_bits,
                   Entry* sorted, Buffer<std::uint32_t>& offsets) {
  const auto get_digit = [=](Entry entry) { return entry << skipped_bits >> (64 - digit_bits); };
  offsets.assign((std::size_t{1} << digit_bits) + 1, 0);
  std::uint32_t* cursors = offsets.data() + 1;
  const Entry* destination = sorted;
  for (std::size_t page = 0; page < pages.size(); ++page) {
    const PagedBuckets::Page next_page = pages[std::min(page + 1, pages.size() - 1)];
    std::size_t index = 0;
    for (const Entry entry : pages[page]) {
      if (index % kEntriesPerLine == 0 && index < next_page.size()) {
        __builtin_prefetch(&next_page[index]);
        __builtin_prefetch(destination + index, 1);
      }
      ++index;
      ++cursors[get_digit(entry)];
    }
    destination += index;
  }
  std::exclusive_scan(cursors, offsets.end(), cursors, 0U);
  for (const PagedBuckets::Page page : pages) {
    for (const Entry entry : page) sorted[cursors[get_digit(entry)]++] = entry;
  }
}

}  // namespace

/// Numbers the sets of several symbols.
class EdgeIndex::SymbolSetIds {
 public:
  static constexpr std::uint32_t kNoId = std::numeric_limits<std::uint32_t>::max();

  SymbolSetIds(Buffer<SymbolSet>& sets, std::uint32_t max_id) : sets_(sets), max_id_(max_id) {}

  /// Returns kNoId for a new set if there are too many.
  std::uint32_t intern_set(SymbolMask mask, std::uint16_t first_symbol) {
    CacheSlot& slot = cache_[hash_to_slot(mask + first_symbol, kCacheBits)];
    if (slot.mask != mask || slot.first_symbol != first_symbol)
      slot = {mask, first_symbol, find_or_add_set(mask, first_symbol)};
    return slot.id;
  }

 private:
  static constexpr unsigned kCacheBits = 9;
  /// So many sets are probably random, and a small one then costs more than an entry for each symbol.
  static constexpr std::uint32_t kMaxSmallSetId = (1U << 15) - 1;
  static constexpr int kMinLargeSetSize = 10;
  struct CacheSlot {
    SymbolMask mask;
    std::uint16_t first_symbol;
    std::uint32_t id;
  };

  [[gnu::noinline]] std::uint32_t find_or_add_set(SymbolMask mask, std::uint16_t first_symbol) {
    if (const auto found = ids_.find({mask, first_symbol}); found != ids_.end()) return found->second;
    if (sets_.size() > (std::popcount(mask) < kMinLargeSetSize ? kMaxSmallSetId : max_id_)) return kNoId;
    sets_.push_back({mask, first_symbol});
    return ids_[{mask, first_symbol}] = sets_.size() - 1;
  }

  Buffer<SymbolSet>& sets_;
  std::uint32_t max_id_;
  absl::flat_hash_map<std::pair<SymbolMask, std::uint16_t>, std::uint32_t> ids_;
  std::array<CacheSlot, 1U << kCacheBits> cache_{};
};

EdgeIndex::EdgeIndex(const Shard& shard, InputRows& input, std::span<const Chunk> chunks)
    : chunk_bits_(shard.chunk_bits) {
  constexpr int kMinPartitionBits = 4;
  constexpr int kMaxPartitionBits = 10;
  constexpr std::size_t kPatchesPerPartition = 8192;
  constexpr int kMinSetBits = 15;
  constexpr int kMaxSetBits = 20;
  const auto position_bits = static_cast<int>(std::bit_width((chunks.size() << shard.chunk_bits) - 1));
  const int free_bits = 64 - int{kLengthBits} - position_bits;
  const auto state_bits = static_cast<int>(std::bit_width(shard.shape.state_count));
  const int partition_bits = std::clamp(
      static_cast<int>(std::bit_width(chunks.size() * input.get_patches_per_chunk() / kPatchesPerPartition)),
      kMinPartitionBits, kMaxPartitionBits);
  target_bits_ = std::clamp(state_bits - partition_bits, 1, free_bits - kMinSetBits);
  const unsigned set_bits = std::min<unsigned>(kMaxSetBits, free_bits - target_bits_);
  format_ = {64 - target_bits_, set_bits + kLengthBits,
             static_cast<std::uint32_t>((std::uint64_t{1} << position_bits) - 1), (1U << set_bits) - 1};
  row_order_.reserve(chunks.size() << chunk_bits_);
  for (const Chunk& chunk : chunks) {
    shard.report_step({"ordering rows", chunk_starts_.size(), chunks.size()});
    chunk_starts_.push_back(chunk.first_state);
    append_row_order(input, chunk, row_order_);
  }
}

void EdgeIndex::build_entries(const Shard& shard, InputRows& input) {
  if (entry_count_ != 0) return;
  input.release_memory(shard, 4 * sizeof(Entry) * shard.chunks.size() * input.get_patches_per_chunk());
  // An earlier call may have ended in an exception.
  partitions_.assign(((shard.shape.state_count - 1) >> target_bits_) + 1, {});
  symbol_sets_.clear();
  for (std::uint32_t symbol = 0; symbol < shard.shape.symbol_count; ++symbol) {
    symbol_sets_.push_back({SymbolMask{1} << (symbol % kSymbolsPerMask), symbol - symbol % kSymbolsPerMask});
  }

  SymbolSetIds set_ids(symbol_sets_, format_.set_mask);
  PagedBuckets buckets(partitions_.size(), chunk_starts_.size() * input.get_patches_per_chunk());
  for (std::size_t chunk = 0; chunk < chunk_starts_.size(); ++chunk) {
    shard.report_step({"listing edges", chunk, chunk_starts_.size()});
    const auto base_position = static_cast<std::uint32_t>(chunk << chunk_bits_);
    const LocalIndex first_index = shard.placement.locate_state(chunk_starts_[chunk]).index;
    find_edge_runs(input.unpack_chunk(shard.chunks[first_index >> chunk_bits_]),
                   std::span(row_order_).subspan(base_position),
                   [&](std::span<const EdgeRun> runs) { add_runs(runs, base_position, set_ids, buckets); });
  }
  Partition scratch;
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    shard.report_step({"sorting edges", index, partitions_.size()});
    partitions_[index] = sort_partition(buckets.take_pages(index), scratch);
  }
  for (const Partition& partition : partitions_) entry_count_ += partition.entries.size();
}

void EdgeIndex::add_runs(std::span<const EdgeRun> runs, std::uint32_t base_position, SymbolSetIds& set_ids,
                         PagedBuckets& buckets) const {
  const unsigned target_bits = target_bits_;
  const unsigned position_shift = format_.position_shift;
  const auto add_entries = [&](const EdgeRun& run, Entry set_id) __attribute__((always_inline)) {
    const std::size_t partition = run.target >> target_bits;
    Entry entry = Entry{run.target} << (64 - target_bits) |
                  Entry{base_position + run.first_position} << position_shift | set_id << kLengthBits;
    std::uint32_t length = run.end_position - run.first_position;
    for (; length > kMaxLength; length -= kMaxLength, entry += Entry{kMaxLength} << position_shift)
      buckets.append_value(partition, entry | (kMaxLength - 1));
    buckets.append_value(partition, entry | (length - 1));
  };
  for (const EdgeRun& run : runs) {
    const std::uint32_t set_id = (run.mask & (run.mask - 1)) == 0
                                     ? run.first_symbol + std::countr_zero(run.mask)
                                     : set_ids.intern_set(run.mask, run.first_symbol);
    if (set_id != SymbolSetIds::kNoId) [[likely]] {
      add_entries(run, set_id);
    } else {
      for_each_bit(run.mask, run.first_symbol, [&](std::size_t symbol) { add_entries(run, symbol); });
    }
  }
}

EdgeIndex::Partition EdgeIndex::sort_partition(std::span<const PagedBuckets::Page> pages,
                                               Partition& scratch) const {
  constexpr std::size_t kEntriesPerSlot = 6;
  std::size_t entry_count = 0;
  for (const PagedBuckets::Page page : pages) entry_count += page.size();
  if (entry_count > std::numeric_limits<std::uint32_t>::max()) {
    throw std::length_error("an edge index partition has 2^32 entries or more; use more threads or nodes");
  }
  // A slot for each target saves the search, and is worth more memory.
  const bool is_direct = (entry_count + entry_count / 4) >> target_bits_ != 0;
  const unsigned directory_bits =
      is_direct ? target_bits_ : std::max<unsigned>(std::bit_width(entry_count / kEntriesPerSlot), 1);
  Partition partition{.entries = Buffer<Entry>(entry_count),
                      .directory_shift = target_bits_ - directory_bits};

  PagedBuckets::Page presorted;
  if (partition.directory_shift != 0) {
    scratch.entries.clear();
    if (entry_count >> partition.directory_shift != 0) {
      scratch.entries.resize(entry_count);
      sort_by_digit(pages, directory_bits, partition.directory_shift, scratch.entries.data(),
                    scratch.directory);
    } else {
      for (const PagedBuckets::Page page : pages) scratch.entries.append(page);
      sort_keys(scratch.entries);
    }
    presorted = scratch.entries;
    pages = {&presorted, 1};
  }
  sort_by_digit(pages, 0, directory_bits, partition.entries.data(), partition.directory);
  return partition;
}

void EdgeIndex::find_entries(std::span<const Change> changes, std::span<const Entry>* ranges) const {
  constexpr std::size_t kMaxPrefetchedCount = 96;
  struct Search {
    const Entry* first;
    Entry key;
    std::uint32_t count;
    std::uint32_t index;
  };
  for (const Change& change : changes) __builtin_prefetch(find_slot(change.state));
  std::array<Search, kMaxLookupCount> searches;
  std::size_t search_count = 0;
  for (std::uint32_t index = 0; index < changes.size(); ++index) {
    const StateId target = changes[index].state;
    const Partition& partition = partitions_[target >> target_bits_];
    const std::uint32_t* slot = find_slot(target);
    const Entry* first = partition.entries.data() + slot[0];
    const std::uint32_t count = slot[1] - slot[0];
    ranges[index] = {first, count};
    __builtin_prefetch(first + count / 2);
    if (partition.directory_shift != 0) {
      searches[search_count] = {first, Entry{target} << format_.target_shift, count, index};
      search_count += static_cast<std::size_t>(count > 1);
    } else if (count > kEntriesPerLine) {
      for (std::size_t offset = 0;
           offset < std::min<std::size_t>(count + kEntriesPerLine - 1, kMaxPrefetchedCount);
           offset += kEntriesPerLine)
        __builtin_prefetch(first + offset, 0, 0);
    }
  }
  // The binary searches advance in lockstep and without branches.
  while (search_count != 0) {
    for (Search search : std::span(searches).first(std::exchange(search_count, 0))) {
      const std::uint32_t half = search.count / 2;
      search.first += select_value(search.first[half - 1] < search.key, half, 0U);
      search.count -= half;
      __builtin_prefetch(search.first + search.count / 2);
      ranges[search.index] = {search.first, std::to_address(ranges[search.index].end())};
      searches[search_count] = search;
      search_count += static_cast<std::size_t>(search.count > 1);
    }
  }
}

std::span<const EdgeIndex::Entry> EdgeIndex::select_entries(StateId partition_index, StateId first_target,
                                                            StateId end_target) const {
  const Buffer<Entry>& entries = partitions_[partition_index].entries;
  const auto project = std::bind_front(&EdgeIndex::get_target, this, partition_index);
  return {std::ranges::lower_bound(entries, first_target, {}, project),
          std::ranges::lower_bound(entries, end_target, {}, project)};
}

void EdgeIndex::list_targets(StateId first_target, StateId end_target, Buffer<std::uint64_t>& targets) const {
  const EntryFormat format = format_;
  for (StateId index = first_target >> target_bits_; index <= (end_target - 1) >> target_bits_; ++index) {
    const auto get_target = [base = index << target_bits_, format](Entry entry) -> StateId {
      return base | entry >> format.target_shift;
    };
    const std::span<const Entry> range = select_entries(index, first_target, end_target);
    std::size_t count = targets.size();
    targets.resize(count + range.size());
    std::uint64_t* const output = targets.data();
    StateId previous = kNoState;
    std::uint64_t degree = 0;
    for (const Entry entry : range) {
      const bool is_new = get_target(entry) != std::exchange(previous, get_target(entry));
      count += static_cast<std::size_t>(is_new);
      degree =
          select_value<std::uint64_t>(is_new, 0, degree) +
          EntryFormat::get_length(entry) * std::popcount(symbol_sets_[format.get_symbol_set(entry)].mask);
      output[count - 1] = pack_pair(previous, std::min<std::uint64_t>(degree, UINT32_MAX));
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
