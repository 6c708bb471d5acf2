#include "verify/kernels/splits.h"

#include <numeric>

#include "verify/kernels/hot_parents.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// A rank sends at most this many splits of one parent directly to the parent's owner.
constexpr std::size_t kMaxDirectSplitCount = 16;
/// The subblocks of a part are listed at once, and its piece is decoded for them.
constexpr std::size_t kMaxPartSplitsPerRow = 4;

/// A stable radix sort. With AVX2, it is faster than a vectorized quicksort.
template <auto kField>
void sort_by_field(Buffer<SplitCount>& splits, Buffer<SplitCount>& scratch) {
  constexpr unsigned kMaxDigitBits = 11;
  StateId all_bits = 0;
  for (const SplitCount& split : splits) all_bits |= split.*kField;
  const unsigned width = get_bit_width(all_bits);
  scratch.resize(splits.size());
  for (unsigned shift = 0, pass_count = (width + kMaxDigitBits - 1) / kMaxDigitBits; pass_count > 0;
       --pass_count) {
    const unsigned digit_bits = (width - shift) / pass_count;
    const auto get_digit = [=](const SplitCount& split) {
      return split.*kField >> shift & ((1U << digit_bits) - 1);
    };
    std::array<std::uint32_t, 1 << kMaxDigitBits> offsets{};
    for (const SplitCount& split : splits) ++offsets[get_digit(split)];
    std::exclusive_scan(offsets.begin(), offsets.end(), offsets.begin(), 0U);
    SplitCount* sorted = scratch.data();
    for (const SplitCount& split : splits) {
      SplitCount* destination = sorted + offsets[get_digit(split)]++;
      *destination = split;
      __builtin_prefetch(destination + 8, /*rw=*/1);
    }
    splits.swap(scratch);
    shift += digit_bits;
  }
}

/// Returns the sum of the counts of each split, in ascending order of SplitCount::get_key.
Buffer<SplitCount> combine_counts(Buffer<SplitCount> splits) {
  Buffer<SplitCount> scratch;
  sort_by_field<&SplitCount::round>(splits, scratch);
  sort_by_field<&SplitCount::parent>(splits, scratch);
  std::size_t split_count = 0;
  SplitCount previous{kNoState, 0, 0};
  for (SplitCount split : splits) {
    // A product replaces an unpredictable branch.
    const auto is_repeated = static_cast<std::uint32_t>(split.get_key() == previous.get_key());
    split.child_count += is_repeated * previous.child_count;
    split_count += 1 - is_repeated;
    splits[split_count - 1] = previous = split;
  }
  splits.resize(split_count);
  return splits;
}

/// Returns counts that add up to the local children of each split. A direct-mapped cache combines most
/// children of a large split.
Buffer<SplitCount> count_local_children(std::span<const Lineage> lineage) {
  constexpr unsigned kCacheBits = 11;
  std::array<SplitCount, 1 << kCacheBits> cache{};
  Buffer<SplitCount> counts(lineage.size());
  SplitCount* end = counts.data();
  for (const Lineage child : lineage) {
    if (child.parent == kNoState) continue;
    SplitCount split{child.parent, child.birth_round, 1};
    SplitCount& entry = cache[hash_to_slot(fold_pair(child.birth_round, child.parent), kCacheBits)];
    const StateCount kept_count =
        static_cast<std::uint32_t>(entry.get_key() == split.get_key()) * entry.child_count;
    const auto is_evicted = static_cast<int>(kept_count != entry.child_count);
    split.child_count += kept_count;
    *end = std::exchange(entry, split);
    end += is_evicted;
  }
  end = std::ranges::copy_if(cache, end, std::identity{}, &SplitCount::child_count).out;
  counts.resize(end - counts.data());
  return counts;
}

/// Collective. Returns the splits that this rank holds, given its `counts` of children. Those of a parent
/// that is not hot, but has children in many rounds, are first combined on ranks chosen by hash, so that its
/// owner receives each once and not once per rank.
Buffer<SplitCount> send_to_holders(const Context& context, const HotParents& hot_parents,
                                   Buffer<SplitCount> counts) {
  const Shard& shard = context.shard;
  if (shard.rank_count == 1) return counts;
  Outbox<SplitCount> direct(shard.rank_count);
  Outbox<SplitCount> indirect(shard.rank_count);
  for (Buffer<SplitCount>& message : direct) message.reserve(counts.size() / shard.rank_count * 9 / 8);
  const auto send_directly = [&](SplitCount split) {
    direct[context.layout.locate_state(split.parent).rank].push_back(split);
  };
  StateId previous_parent = kNoState;
  std::size_t split_count = 0;
  for (const SplitCount& split : std::exchange(counts, {})) {
    split_count = std::exchange(previous_parent, split.parent) == split.parent ? split_count + 1 : 1;
    if (hot_parents.is_hot(split.parent)) {
      direct[hot_parents.find_holder(split.parent, split.round)].push_back(split);
    } else if (split_count > kMaxDirectSplitCount) {
      indirect[mix_bits(fold_pair(split.parent, split.round)) % shard.rank_count].push_back(split);
    } else {
      send_directly(split);
    }
  }
  std::ranges::for_each(
      combine_counts(concatenate_messages(exchange_records(shard.communicator, indirect).messages)),
      send_directly);
  return combine_counts(concatenate_messages(exchange_records(shard.communicator, direct).messages));
}

/// Returns the sum of two results of combine_counts.
Buffer<SplitCount> merge_counts(std::span<const SplitCount> left, std::span<const SplitCount> right) {
  Buffer<SplitCount> merged;
  merged.reserve(left.size() + right.size());
  auto next = left.begin();
  for (SplitCount split : right) {
    for (; next != left.end() && next->get_key() < split.get_key(); ++next) merged.push_back(*next);
    if (next != left.end() && next->get_key() == split.get_key()) split.child_count += (next++)->child_count;
    merged.push_back(split);
  }
  merged.append({next, left.end()});
  return merged;
}

std::span<const SplitCount> select_splits(std::span<const SplitCount> splits, StateNumber first_parent,
                                          StateNumber parent_count) {
  const auto get_parent = [](const SplitCount& split) -> StateNumber { return split.parent; };
  return {std::ranges::lower_bound(splits, first_parent, {}, get_parent),
          std::ranges::lower_bound(splits, first_parent + parent_count, {}, get_parent)};
}

void list_detached_subblocks(const SplitPart& part, SubblockList& subblocks) {
  subblocks.list.clear();
  subblocks.offsets.assign(part.state_count + 1, 0);
  for (const SplitCount& split : part.splits) {
    subblocks.list.push_back(
        {narrow_cast(split.parent - part.first_state), split.round, split.parent, split.child_count});
    ++subblocks.offsets[subblocks.list.back().row + 1];
  }
  std::partial_sum(subblocks.offsets.begin(), subblocks.offsets.end(), subblocks.offsets.begin());
}

}  // namespace

Splits::Splits(const Context& context, Buffer<Lineage> lineage)
    : context_(context), lineage_(std::move(lineage)) {
  // A count is sorted, sent and sorted again.
  const std::size_t slice_count = context.count_slices(4 * sizeof(SplitCount));
  const auto count_slice = [&](std::size_t slice) {
    return count_local_children(select_slice(get_lineage(), slice, slice_count));
  };
  HotParents hot_parents(context);
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    for (const SplitCount& split : count_slice(slice)) hot_parents.count_split(split.parent);
  }
  hot_parents.find_hot_groups();
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    Buffer<SplitCount> counts = send_to_holders(context, hot_parents, combine_counts(count_slice(slice)));
    if (hot_parents.has_hot_group()) {
      SplitCount* detached =
          std::stable_partition(counts.begin(), counts.end(),
                                [&](const SplitCount& split) { return !hot_parents.is_hot(split.parent); });
      detached_splits_ = merge_counts(detached_splits_, {detached, counts.end()});
      counts.resize(detached - counts.begin());
    }
    splits_ = merge_counts(splits_, counts);
  }
  if (hot_parents.has_hot_group()) request_parent_pieces();
}

void Splits::request_parent_pieces() {
  const Shard& shard = context_.shard;
  Outbox<StateId> parents(shard.rank_count);
  for (StateId previous = kNoState; const SplitCount& split : detached_splits_) {
    if (std::exchange(previous, split.parent) != split.parent)
      parents[context_.layout.locate_state(split.parent).rank].push_back(split.parent);
  }
  const auto get_end_state = [](const Chunk& range) { return range.first_state + range.state_count; };
  for (const Buffer<StateId>& message : exchange_records(shard.communicator, parents).messages) {
    Buffer<Chunk>& ranges = requested_ranges_.emplace_back();
    Buffer<PieceLocation>& pieces = parent_pieces_.emplace_back();
    for (const StateId parent : message) {
      if (!ranges.empty() && parent < get_end_state(ranges.back())) continue;
      ranges.push_back(*std::ranges::upper_bound(context_.layout.get_ranges(), parent, {}, get_end_state));
      pieces.push_back(context_.reader.get_output_piece(ranges.back()).location);
    }
  }
  parent_pieces_ = exchange_records(shard.communicator, parent_pieces_).messages;
}

SplitPart Splits::select_part(const Chunk& range) const {
  const std::span<const SplitCount> splits = select_splits(splits_, range.first_state, range.state_count);
  return {range.first_state, range.state_count, select_lineage(range), splits,
          range.first_index + static_cast<std::size_t>(splits.data() - splits_.data())};
}

std::vector<SplitPart> Splits::list_detached_parts(const PieceLocation& piece) const {
  const std::size_t max_count = kMaxPartSplitsPerRow << context_.shard.chunk_bits;
  std::vector<SplitPart> parts;
  for (auto splits = select_splits(detached_splits_, piece.first_state, piece.row_count); !splits.empty();
       splits = splits.subspan(parts.back().splits.size())) {
    parts.push_back({piece.first_state,
                     piece.row_count,
                     {},
                     splits.first(std::min(splits.size(), max_count)),
                     lineage_.size() + splits_.size() + (splits.data() - detached_splits_.data())});
  }
  return parts;
}

void Splits::for_each_detached_part(
    absl::FunctionRef<void(const SplitPart&, const PieceLocation&)> visit) const {
  for (const Buffer<PieceLocation>& pieces : parent_pieces_) {
    for (const PieceLocation& piece : pieces) {
      for (const SplitPart& part : list_detached_parts(piece)) visit(part, piece);
    }
  }
}

void list_subblocks(const SplitPart& part, SubblockList& subblocks) {
  if (part.lineage.empty()) return list_detached_subblocks(part, subblocks);
  const StateNumber first_state = part.first_state;
  const std::span<const Lineage> lineage = part.lineage;
  const std::span<const SplitCount> splits = part.splits;
  const std::uint32_t root_row =
      narrow_cast(std::ranges::find_if(lineage, [](Lineage origin) { return origin.parent == kNoState; }) -
                  lineage.begin());
  const auto count_births_before = [=](std::uint32_t row) {
    return row - static_cast<std::uint32_t>(row > root_row);
  };
  subblocks.list.resize(count_births_before(narrow_cast(lineage.size())) + splits.size());

  // A merge without unpredictable branches. At first, `offsets` counts only the splits.
  subblocks.offsets.assign(lineage.size() + 1, 0);
  for (std::uint32_t index = 0; index < splits.size(); ++index) {
    const SplitCount split = splits[index];
    const std::uint32_t row = narrow_cast(split.parent - first_state);
    subblocks.list[count_births_before(row + 1) + index] = {row, split.round, split.parent,
                                                            split.child_count};
    subblocks.offsets[row + 1] = index + 1;
  }
  std::uint32_t split_count = 0;
  for (std::uint32_t row = 0; row < lineage.size(); ++row) {
    split_count = std::max(split_count, subblocks.offsets[row]);
    const std::uint32_t offset = subblocks.offsets[row] = count_births_before(row) + split_count;
    if (row != root_row) subblocks.list[offset] = {row, lineage[row].birth_round, lineage[row].parent, 0};
  }
  subblocks.offsets.back() = narrow_cast(subblocks.list.size());
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
