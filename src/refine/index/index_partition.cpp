#include "refine/index/index_partition.h"

#include <numeric>
#include <stdexcept>

#include "base/sort.h"
#include "refine/index/external_sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

std::size_t get_key_target(RunKey key, unsigned target_bits) {
  return static_cast<std::size_t>(key >> (kRunKeyBits - target_bits));
}

/// The first pass of a counting sort. Returns 0, followed by the index of the first key of each digit.
Buffer<std::uint32_t> count_digits(const BucketContent& keys, unsigned digit_bits, auto get_digit) {
  Buffer<std::uint32_t> offsets((std::size_t{1} << digit_bits) + 1, 0);
  keys.for_each_page([&](BucketContent::Page page) {
    std::ranges::for_each(page, [get_digit, counts = &offsets[1]](RunKey key) { ++counts[get_digit(key)]; });
  });
  std::exclusive_scan(&offsets[1], offsets.end(), &offsets[1], 0U);
  return offsets;
}

/// Copies `keys` to `sorted`, so that the keys of each slot ascend by target.
void presort_keys(const BucketContent& keys, unsigned target_bits, unsigned slot_bits,
                  Buffer<RunKey>& sorted) {
  sorted.clear();
  if (keys.count_values() >> slot_bits == 0) {
    keys.for_each_page([&](BucketContent::Page page) { sorted.append(page); });
    return sort_keys(sorted);
  }
  const auto get_digit = [target_bits, mask = (1U << slot_bits) - 1](RunKey key) {
    return get_key_target(key, target_bits) & mask;
  };
  Buffer<std::uint32_t> offsets = count_digits(keys, slot_bits, get_digit);
  sorted.resize(keys.count_values());
  keys.for_each_page([&](BucketContent::Page page) {
    std::ranges::for_each(page, [get_digit, cursors = &offsets[1], output = sorted.data()](RunKey key) {
      output[cursors[get_digit(key)]++] = key;
    });
  });
}

/// Returns the entry of a sort key, without its flag.
std::uint64_t make_entry(RunKey key, unsigned target_bits, unsigned target_shift) {
  return static_cast<std::uint64_t>(key << target_bits >> (target_bits - 1)) |
         get_key_target(key, target_bits) << target_shift;
}

unsigned get_entry_bytes(const RunFormat& format, unsigned slot_bits) {
  return std::max((format.target_shift + slot_bits + 7) / 8, 4U);
}

/// Returns the slot size with which the entries and the directory together are smallest.
unsigned choose_slot_bits(std::size_t entry_count, const IndexPartition::Layout& layout) {
  if (entry_count >= layout.min_direct_count) return 0;
  const auto count_bytes = [&](unsigned slot_bits) {
    return entry_count * get_entry_bytes(layout.format, slot_bits) +
           (sizeof(std::uint32_t) << (layout.target_bits - slot_bits));
  };
  unsigned best_bits =
      layout.target_bits -
      std::min<unsigned>(get_bit_width(entry_count / layout.entries_per_slot), layout.target_bits);
  best_bits = std::min(best_bits, 64 - layout.format.target_shift);  // An entry has at most 64 bits.
  for (unsigned slot_bits = best_bits; slot_bits-- > 0;) {
    if (count_bytes(slot_bits) < count_bytes(best_bits)) best_bits = slot_bits;
  }
  return best_bits;
}

}  // namespace

IndexPartition::IndexPartition(std::size_t entry_count, const Layout& layout)
    : target_shift_(layout.format.target_shift) {
  if (entry_count > std::numeric_limits<std::uint32_t>::max())
    throw std::length_error("an edge index partition has 2^32 entries or more; use more threads or nodes");
  slot_bits_ = choose_slot_bits(entry_count, layout);
  entry_bytes_ = get_entry_bytes(layout.format, slot_bits_);
}

IndexPartition::IndexPartition(const BucketContent& sort_keys, const Layout& layout, Buffer<RunKey>& buffer)
    : IndexPartition(sort_keys.count_values(), layout) {
  const std::size_t entry_count = sort_keys.count_values();
  entries_.resize(entry_count * entry_bytes_ + kSentinelBytes);

  // Only a sparse partition takes two passes, so `buffer` is bounded by the targets, however skewed they are.
  if (slot_bits_ != 0 && 2 * entry_count >> layout.target_bits == 0) {
    presort_keys(sort_keys, layout.target_bits, slot_bits_, buffer);
    scatter_entries({.pages = {buffer}}, layout.target_bits, slot_bits_);
  } else {
    scatter_entries(sort_keys, layout.target_bits, 0);
  }
  flag_first_entries();
}

std::optional<IndexPartition> IndexPartition::sort_on_disk(const BucketContent& sort_keys,
                                                           const Layout& layout, std::size_t max_key_count,
                                                           ScratchSpace* space, ScratchWriter& writer) {
  constexpr std::size_t kEntriesPerWrite = 4 * ScratchRecord::kPageBytes;
  IndexPartition partition(sort_keys.count_values(), layout);
  std::optional<ScratchRecord> entries;
  Bytes unwritten;
  const auto write_entries = [&] {
    if (std::optional<ScratchRecord> record = writer.append_record(unwritten); entries && record) {
      entries->append_record(*record);
    } else {
      entries = std::move(record);
    }
    unwritten.clear();
  };
  std::uint32_t entry_count = 0;
  const auto extend_directory = [&](std::size_t slot) {
    while (partition.directory_.size() <= slot) partition.directory_.push_back(entry_count);
  };
  std::uint64_t previous_target = UINT64_MAX;
  const auto append_entry = [&](RunKey key) {
    const std::uint64_t target = get_key_target(key, layout.target_bits);
    extend_directory(target >> partition.slot_bits_);
    const std::uint64_t entry = make_entry(key, layout.target_bits, partition.target_shift_) |
                                (std::exchange(previous_target, target) != target ? 1 : 0);
    unwritten.append(std::as_bytes(std::span(&entry, 1)).first(partition.entry_bytes_));
    if (++entry_count % kEntriesPerWrite == 0) write_entries();
  };
  const std::size_t slot_count = std::size_t{1} << (layout.target_bits - partition.slot_bits_);
  partition.directory_.reserve(slot_count + 1);
  if (!visit_sorted_values(sort_keys, max_key_count, space, append_entry)) return std::nullopt;
  extend_directory(slot_count);
  unwritten.append(std::array<std::byte, kSentinelBytes>{std::byte{1}});
  write_entries();
  if (!entries) return std::nullopt;
  partition.spilled_ = std::make_unique<ScratchRecord>(*std::move(entries));
  return partition;
}

/// A stable counting sort by the target without its low `ignored_bits`. Sets the directory.
void IndexPartition::scatter_entries(const BucketContent& sort_keys, unsigned target_bits,
                                     unsigned ignored_bits) {
  const auto get_digit = [=](RunKey key) { return get_key_target(key, target_bits) >> ignored_bits; };
  Buffer<std::uint32_t> offsets = count_digits(sort_keys, target_bits - ignored_bits, get_digit);
  const auto store_entry = [=, cursors = &offsets[1], entries = entries_.data(), target_shift = target_shift_,
                            size = std::size_t{entry_bytes_}](RunKey key) {
    const std::uint64_t entry = make_entry(key, target_bits, target_shift);
    // Two overlapping words leave the neighbors intact.
    const std::uint32_t last_word = get_low_bits(entry >> 8 * (size - sizeof last_word));
    std::byte* output = entries + cursors[get_digit(key)]++ * size;
    std::memcpy(output, &entry, sizeof last_word);
    std::memcpy(output + size - sizeof last_word, &last_word, sizeof last_word);
  };
  sort_keys.for_each_page([&](BucketContent::Page page) { std::ranges::for_each(page, store_entry); });

  if (slot_bits_ == ignored_bits) return directory_.swap(offsets);
  directory_.resize((std::size_t{1} << (target_bits - slot_bits_)) + 1);
  for (std::size_t slot = 0; slot < directory_.size(); ++slot) directory_[slot] = offsets[slot << slot_bits_];
}

void IndexPartition::flag_first_entries() {
  std::fill(entries_.end() - kSentinelBytes, entries_.end(), std::byte{});
  std::byte* const bytes = entries_.data();
  const EntryPointer entries{bytes, entry_bytes_};
  for (const std::size_t index : directory_) bytes[index * entries.entry_bytes] |= std::byte{1};
  const std::uint64_t key_mask = get_key_mask();
  if (key_mask == 0) return;
  std::uint64_t previous = entries[0];
  for (std::size_t index = 1, count = get_entry_count(); index < count; ++index) {
    const std::uint64_t entry = entries[index];
    bytes[index * entries.entry_bytes] |=
        static_cast<std::byte>(((entry ^ std::exchange(previous, entry)) & key_mask) != 0);
  }
}

void IndexPartition::spill_entries(ScratchWriter& writer) {
  if (is_spilled() || get_entry_count() == 0) return;
  if (std::optional<ScratchRecord> record = writer.append_record(entries_)) {
    spilled_ = std::make_unique<ScratchRecord>(std::move(*record));
    entries_ = {};
  }
}

void IndexPartition::visit_targets(StateId first_target, StateId end_target, ScratchWindow& window,
                                   TargetVisitor visit) const {
  constexpr std::size_t kBlockSize = 4096;
  std::array<StateId, kBlockSize> block;
  const std::size_t end = directory_[((end_target - 1) >> slot_bits_) + 1];
  const std::uint64_t key_mask = get_key_mask();
  const unsigned slot_bits = slot_bits_;
  const unsigned target_shift = target_shift_;
  StateId slot = first_target >> slot_bits;
  StateId slot_target = 0;
  for (std::size_t first = directory_[slot]; first < end; first += kBlockSize) {
    const std::span targets(block.data(), std::min(kBlockSize, end - first));
    // Each slot marks its first entry, and a running maximum fills in the rest: a loop per slot would branch.
    std::ranges::fill(targets, 0);
    for (; directory_[slot] < first + targets.size(); ++slot)
      targets[directory_[slot] - first] = slot << slot_bits;
    const EntryPointer entries = read_entries(first, first + targets.size(), window);
    for (std::size_t index = 0; index < targets.size(); ++index) {
      slot_target = std::max(slot_target, targets[index]);
      targets[index] = slot_target | (entries[index] & key_mask) >> target_shift;
    }
    const auto selected = std::ranges::lower_bound(targets, first_target);
    visit(entries + (selected - targets.begin()), {selected, std::ranges::lower_bound(targets, end_target)});
  }
}

void IndexPartition::visit_entries(ScratchWindow& window, EntryVisitor visit) const {
  constexpr std::size_t kBlockSize = 32768;
  for (std::size_t first = 0; first < get_entry_count(); first += kBlockSize) {
    const std::size_t count = std::min(kBlockSize, get_entry_count() - first);
    visit(read_entries(first, first + count, window), count);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
