#include "refine/sweep_split/key_pages.h"

#include <numeric>

#include "refine/prefetch_ahead.h"
#include "refine/sweep_split/announced_blocks.h"
#include "shard/gather.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// A slice of this fraction of the keys takes about a byte a state, so smaller ones would save nothing.
constexpr std::uint64_t kMaxSliceCount = 64;
// Larger pages combine more keys and have longer sections, but leave the cache.
constexpr std::size_t kMinPageKeyCount = 1U << 17;
constexpr std::size_t kMaxPageKeyCount = 1U << KeyedState::kKeyBits;
constexpr std::size_t kPageKeysPerMessage = 320;
/// A page of this fraction of a rank's states takes less memory than the receiver's side of the split.
constexpr std::size_t kStatesPerPageKey = 5;
/// A page can have all states of a rank. One growing array would be copied, and would touch fresh memory.
constexpr std::size_t kGroupStateCount = 1U << 15;
/// If combining removes under this fraction of the keys of a page, the next pages omit it.
constexpr std::size_t kMinCombinedDivisor = 16;
constexpr std::uint32_t kUncombinedPageCount = 3;
/// So many consecutive blocks go the same way, because their keys compress well together.
constexpr unsigned kHeavyRunBits = 4;
constexpr unsigned kLightRunBits = 6;
/// A rank with more heavy blocks than this many announcements may hold does not list them.
constexpr std::size_t kListedAnnouncementCount = 8;

/// So many keys ahead, the gathering of a section prefetches.
constexpr std::size_t kGatherDistance = 48;

constexpr unsigned kKeyShift = KeyedState::kOffsetBits + 1;
constexpr std::uint32_t kOffsetMask = (1U << KeyedState::kOffsetBits) - 1;

std::uint64_t hash_heavy_key(const SweepKey& key) {
  return (key.fingerprint + (key.block >> kHeavyRunBits)) * 0xD6E8FEB86659FD93;
}

std::uint32_t choose_slice_count(const Shard& shard, const RefineOptions& options) {
  const std::uint64_t max_state_count = std::uint64_t{shard.placement.get_max_owned_count()}
                                        << shard.chunk_bits;
  return narrow_cast(std::min(max_state_count / (options.batch_record_count + 1) + 1, kMaxSliceCount));
}

std::size_t choose_page_key_count(const Shard& shard, const RefineOptions& options,
                                  std::uint32_t slice_count) {
  const std::size_t count = std::max(kPageKeysPerMessage * slice_count * shard.rank_count,
                                     shard.local_state_count / kStatesPerPageKey);
  return std::min<std::size_t>(std::clamp(count, kMinPageKeyCount, kMaxPageKeyCount),
                               options.batch_record_count);
}

}  // namespace

KeyPages::KeyPages(const Shard& shard, const RefineOptions& options, const BlockLayout& layout,
                   const SweepHash& hash, SpillStore& store)
    : shard_(shard),
      layout_(layout),
      hash_(hash),
      store_(store),
      slice_count_(choose_slice_count(shard, options)),
      max_page_key_count_(choose_page_key_count(shard, options, slice_count_)),
      max_page_state_count_(options.batch_record_count),
      max_heavy_block_count_(kListedAnnouncementCount * choose_announcement_limit(shard, options)),
      stream_sizes_(get_stream(slice_count_, 0) + 1, 0) {
  table_.reserve_keys(std::min<std::size_t>(max_page_key_count_, shard.local_state_count));
}

void KeyPages::add_states(std::span<const SweepKey> keys, const std::uint32_t* indexes) {
  if (keys.empty()) return;
  if (table_.get_keys().size() + keys.size() > max_page_key_count_ ||
      page_state_count_ + keys.size() > max_page_state_count_)
    close_page();
  std::array<std::uint32_t, KeyTable::kMaxBatchSize> key_indexes;
  if (uncombined_page_count_ == 0) {
    table_.add_keys</*kAscend=*/true>(keys, key_indexes.data());
  } else {
    table_.append_keys(keys, key_indexes.data());
  }
  find_streams(table_.get_keys().subspan(key_positions_.size()));
  const bool starts_group =
      state_groups_.empty() || state_groups_.back().size() + keys.size() > kGroupStateCount;
  if (starts_group) state_groups_.emplace_back().reserve(std::min(kGroupStateCount, max_page_state_count_));
  const std::uint32_t first_index = indexes[0] & ~kOffsetMask;
  if (starts_group || state_runs_.back().first_index != first_index) state_runs_.push_back({first_index, 0});
  state_runs_.back().state_count += narrow_cast(keys.size());
  Buffer<KeyedState>& group = state_groups_.back();
  group.resize(group.size() + keys.size());
  page_state_count_ += keys.size();
  KeyedState* states = group.end() - keys.size();
  for (std::size_t item = 0; item < keys.size(); ++item)
    states[item] = std::bit_cast<KeyedState>(key_indexes[item] << kKeyShift | (indexes[item] & kOffsetMask));
}

void KeyPages::finish_keys() {
  table_.release_entries();
  close_page();
  table_ = {};
  state_groups_.clear();
  key_positions_ = {};
  sorted_keys_ = {};
}

void KeyPages::for_each_section(const Page& page, std::uint32_t slice, Rank receiver, auto visit) const {
  for (const std::uint32_t stream : {get_stream(slice, receiver), get_stream(slice, receiver) + 1}) {
    const std::size_t end = page.key_offsets[stream + 1];
    for (std::size_t first = page.key_offsets[stream]; first < end; first += kMaxSectionKeyCount)
      visit(first, std::min(kMaxSectionKeyCount, end - first));
  }
}

void KeyPages::add_heavy_blocks(std::span<const SweepKey> keys) {
  if (heavy_blocks_.size() > max_heavy_block_count_) return;
  constexpr unsigned kCacheBits = 12;
  if (heavy_block_cache_.empty()) heavy_block_cache_.assign(1U << kCacheBits, kNoState);
  for (const SweepKey& key : keys) {
    StateId& entry = heavy_block_cache_[hash_to_slot(key.block, kCacheBits)];
    if (key.block == entry) continue;
    heavy_blocks_.insert(entry = key.block);
    if (heavy_blocks_.size() > max_heavy_block_count_) return;
  }
}

std::optional<Buffer<StateId>> KeyPages::list_heavy_blocks() const {
  if (heavy_blocks_.size() > max_heavy_block_count_) return std::nullopt;
  Buffer<StateId> blocks;
  for (const StateId block : heavy_blocks_) blocks.push_back(block);
  sort_keys(std::span(blocks));
  return blocks;
}

void KeyPages::close_page() {
  if (page_state_count_ == 0) return;
  const std::size_t key_count = table_.get_keys().size();
  key_count_ += key_count;
  touched_count_ += page_state_count_;
  if (uncombined_page_count_ != 0) {
    --uncombined_page_count_;
  } else if (page_state_count_ - key_count < key_count / kMinCombinedDivisor) {
    uncombined_page_count_ = kUncombinedPageCount;
  }

  Page& page = pages_.emplace_back();
  page.key_offsets = sort_by_stream();
  for (std::uint32_t slice = 0; slice < slice_count_; ++slice)
    page.slices.push_back(encode_slice(page, slice));
  const std::uint32_t* positions = key_positions_.data();
  std::uint32_t seen_count = 0;
  for (Buffer<KeyedState>& group : state_groups_) {
    std::ranges::transform(group, group.begin(), [&](const KeyedState& state) {
      prefetch_ahead(&state);
      const auto is_first = static_cast<std::uint32_t>(state.key_index == seen_count);
      seen_count += is_first;
      return std::bit_cast<KeyedState>(positions[state.key_index] << kKeyShift |
                                       (1 - is_first) << KeyedState::kOffsetBits | state.offset);
    });
    group.shrink_to_fit();
    page.state_groups.push_back(store_.store_values(std::move(group)));
  }
  state_groups_.clear();
  page.state_runs = std::move(state_runs_);
  page_state_count_ = 0;
  key_positions_.clear();
  table_.clear_keys();
}

void KeyPages::find_streams(std::span<const SweepKey> keys) {
  key_positions_.resize(key_positions_.size() + keys.size());
  std::uint32_t* streams = key_positions_.end() - keys.size();
  // A store to `streams` may alias any member, but no local variable.
  const BlockOrder block_order = layout_;
  const RankShares& shares = shard_.placement.get_shares();
  for (std::size_t index = 0; index < keys.size(); ++index) {
    const SweepKey& key = keys[index];
    const std::uint64_t bucket = block_order.get_bucket(BlockId(key.block));
    const std::uint64_t fraction = select_value(key.is_heavy(), hash_heavy_key(key) >> 32,
                                                bucket << (32 - block_order.get_bucket_bits()));
    streams[index] = 2 * shares.find_owner(fraction, 32) + (key.is_heavy() ? 1 : 0);
  }
  for (std::size_t index = 0; slice_count_ > 1 && index < keys.size(); ++index) {
    const SweepKey& key = keys[index];
    const std::uint64_t hash = mix_bits(
        select_value<std::uint64_t>(key.is_heavy(), hash_heavy_key(key), key.block >> kLightRunBits));
    streams[index] += get_stream(get_high(get_low(hash) * std::uint64_t{slice_count_}), 0);
  }
  for (const std::uint32_t stream : std::span(streams, keys.size())) ++stream_sizes_[stream];
}

/// A counting sort, so the states of each stream still ascend. Returns Page::key_offsets.
Buffer<std::uint32_t> KeyPages::sort_by_stream() {
  sorted_keys_.resize(key_positions_.size() + kGatherDistance);
  std::ranges::fill(std::span(sorted_keys_).last(kGatherDistance), 0);
  std::exclusive_scan(stream_sizes_.begin(), stream_sizes_.end(), stream_sizes_.begin(), 0U);
  Buffer<std::uint32_t> offsets = stream_sizes_;
  const auto [cursors, sorted_keys] = std::pair(stream_sizes_.data(), sorted_keys_.data());
  std::uint32_t index = 0;
  for (std::uint32_t& position : key_positions_) sorted_keys[position = cursors[position]++] = index++;
  std::ranges::fill(stream_sizes_, 0);
  return offsets;
}

KeyPages::PageSlice KeyPages::encode_slice(const Page& page, std::uint32_t slice) {
  constexpr std::size_t kEncodedKeyBytes = 12;
  const SweepKey* keys = table_.get_keys().data();
  const std::span<const std::uint32_t> sorted_keys = sorted_keys_;
  Bytes sections;
  sections.reserve((page.key_offsets[get_stream(slice + 1, 0)] - page.key_offsets[get_stream(slice, 0)] +
                    std::size_t{shard_.rank_count}) *
                   (shard_.profile.shares_memory ? sizeof(SweepKey) + 1 : kEncodedKeyBytes));
  PageSlice result{.byte_offsets = {0}};
  for (Rank receiver = 0; receiver < shard_.rank_count; ++receiver) {
    for_each_section(page, slice, receiver, [&](std::size_t first, std::size_t count) {
      section_.resize(count);
      SweepKey* output = section_.data();
      for (const std::uint32_t& index : sorted_keys.subspan(first, count)) {
        __builtin_prefetch(&keys[(&index)[kGatherDistance]]);
        *output++ = keys[index];
      }
      if (section_[0].is_heavy()) {
        add_heavy_blocks(section_);
      } else {
        const BlockSlots slots = layout_.get_slots(receiver);
        for (SweepKey& key : section_) key.block = slots.get_block_slot(BlockId(key.block));
      }
      for (SweepKey& key : std::span(section_).first(radius_limit_ == 0 ? count : 0)) key.radius = 0;
      codec_.append_keys(sections, receiver, section_, values_);
    });
    result.byte_offsets.push_back(narrow_cast(sections.size()));
  }
  if (!shard_.profile.shares_memory) sections.shrink_to_fit();
  result.sections = store_.store_values(std::move(sections));
  return result;
}

void KeyPages::append_messages(SliceRange slices, std::span<Bytes> messages) {
  for (Rank receiver = 0; receiver < shard_.rank_count; ++receiver) {
    std::size_t size = messages[receiver].size() + 1;  // With an empty trailer.
    for (const Page& page : pages_) {
      for (std::uint32_t slice = slices.first; slice < slices.end; ++slice)
        size += page.slices[slice].byte_offsets[receiver + 1] - page.slices[slice].byte_offsets[receiver];
    }
    messages[receiver].reserve(size);
  }
  for (Page& page : pages_) {
    for (std::uint32_t slice = slices.first; slice < slices.end; ++slice) {
      const Bytes sections = page.slices[slice].sections.take_values();
      const Buffer<std::uint32_t> offsets = std::move(page.slices[slice].byte_offsets);
      for (Rank receiver = 0; receiver < shard_.rank_count; ++receiver)
        messages[receiver].append(
            {sections.data() + offsets[receiver], sections.data() + offsets[receiver + 1]});
    }
  }
}

void KeyPages::read_replies(SliceRange slices, std::span<ByteReader> replies,
                            absl::FunctionRef<void(Rank, std::span<SweepAssignment>)> complete_section) {
  for (Page& page : pages_) {
    for (std::uint32_t slice = slices.first; slice < slices.end; ++slice) {
      const std::uint32_t first_key = page.key_offsets[get_stream(slice, 0)];
      Buffer<SweepAssignment> assignments(page.key_offsets[get_stream(slice + 1, 0)] - first_key);
      for (Rank receiver = 0; receiver < shard_.rank_count; ++receiver) {
        for_each_section(page, slice, receiver, [&](std::size_t first, std::size_t count) {
          const std::span section(&assignments[first - first_key], count);
          codec_.read_assignments(replies[receiver], receiver, section);
          complete_section(receiver, section);
        });
      }
      page.slices[slice].assignments = store_.store_values(std::move(assignments));
    }
  }
}

void KeyPages::apply_assignments(PageVisitor visit) {
  for (Page& page : pages_) {
    Buffer<SweepAssignment> assignments = page.slices[0].assignments.take_values();
    assignments.reserve(page.key_offsets.back());
    for (PageSlice& slice : std::span(page.slices).subspan(1))
      assignments.append(slice.assignments.take_values());
    const StateRun* run = page.state_runs.data();
    for (StoredBuffer<KeyedState>& group : page.state_groups) {
      const Buffer<KeyedState> states = group.take_values();
      for (std::size_t first = 0; first < states.size(); first += run++->state_count)
        visit(run->first_index, {&states[first], run->state_count}, assignments);
    }
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
