#include "verify/kernels/splits.h"

#include <numeric>

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

/// A rank sends at most this many splits of one parent directly to the parent's owner.
constexpr std::size_t kMaxDirectSplitCount = 16;
/// A task has this many detached splits for each row of a chunk, at most.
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
Buffer<SplitCount> count_local_children(std::span<const LocalCertificate::Origin> origins) {
  constexpr unsigned kCacheBits = 11;
  std::array<SplitCount, 1 << kCacheBits> cache{};
  Buffer<SplitCount> counts(origins.size());
  SplitCount* end = counts.data();
  for (const LocalCertificate::Origin& child : origins) {
    if (child.birth == kRootBirth) continue;
    SplitCount split{child.parent, child.birth - 1, 1};
    SplitCount& entry = cache[hash_to_slot(fold_pair(split.round, split.parent), kCacheBits)];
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

/// Returns the output pieces of this rank that have a hot state.
Buffer<ParentPiece> list_hot_pieces(const Context& context, const HotParents& hot_parents,
                                    const OutputPieces& pieces) {
  Buffer<ParentPiece> hot_pieces;
  for (const Chunk* chunk = context.shard.chunks.data(); const Chunk& range : context.layout.get_ranges()) {
    if (hot_parents.has_hot_state(range)) hot_pieces.push_back({chunk->first_state, pieces.find_rows(range)});
    ++chunk;
  }
  return hot_pieces;
}

/// Collective. Sends each of the ascending `splits` that is not hot to the owner of its parent, unless that
/// is this rank. Returns the others, with those that it receives.
Buffer<SplitCount> forward_to_owners(const Context& context, const HotParents& hot_parents,
                                     Buffer<SplitCount> splits) {
  const Shard& shard = context.shard;
  Outbox<SplitCount> outbox(shard.rank_count);
  OwnerCursor owners(context.layout);
  SplitCount* end = splits.data();
  for (const SplitCount split : splits) {
    const Rank holder = hot_parents.is_hot(split.parent) ? shard.rank : owners.find_owner(split.parent);
    if (holder == shard.rank) {
      *end++ = split;
    } else {
      outbox[holder].push_back(split);
    }
  }
  return merge_counts(
      {splits.data(), end},
      combine_counts(concatenate_messages(exchange_records(shard.communicator, outbox).messages)));
}

/// Collective. Returns the splits that this rank holds, given its `counts` of children. Those of a parent
/// that is not hot, but has children in many rounds, are first combined on ranks chosen by hash, so that its
/// owner receives each once and not once per rank. Replaces `hot_pieces` by those of all ranks.
Buffer<SplitCount> send_to_holders(const Context& context, const HotParents& hot_parents,
                                   Buffer<SplitCount> counts, Buffer<ParentPiece>& hot_pieces) {
  const Shard& shard = context.shard;
  if (shard.rank_count == 1) return counts;
  Outbox<SplitCount> outbox(shard.rank_count);
  for (Buffer<SplitCount>& message : outbox) message.reserve(counts.size() / shard.rank_count * 9 / 8);
  OwnerCursor owners(context.layout);
  StateId previous_parent = kNoState;
  std::size_t split_count = 0;
  std::uint64_t indirect_count = 0;
  for (const SplitCount& split : std::exchange(counts, {})) {
    split_count = std::exchange(previous_parent, split.parent) == split.parent ? split_count + 1 : 1;
    if (hot_parents.is_hot(split.parent)) {
      outbox[hot_parents.find_holder(split.parent, split.round)].push_back(split);
    } else if (split_count > kMaxDirectSplitCount) {
      outbox[mix_bits(fold_pair(split.parent, split.round)) % shard.rank_count].push_back(split);
      ++indirect_count;
    } else {
      outbox[owners.find_owner(split.parent)].push_back(split);
    }
  }
  Delivery<SplitCount> delivery =
      exchange_records(shard.communicator, outbox,
                       {.summary = {indirect_count}, .announcement = std::as_bytes(std::span(hot_pieces))});
  hot_pieces = concatenate_messages(std::move(delivery.announcements)).reinterpret_as<ParentPiece>();
  counts = combine_counts(concatenate_messages(std::move(delivery.messages)));
  if (sum_summaries(delivery.summaries, 0) == 0) return counts;
  return forward_to_owners(context, hot_parents, std::move(counts));
}

std::span<const SplitCount> select_splits(std::span<const SplitCount> splits, StateNumber first_parent,
                                          StateNumber parent_count) {
  const auto get_parent = [](const SplitCount& split) -> StateNumber { return split.parent; };
  return {std::ranges::lower_bound(splits, first_parent, {}, get_parent),
          std::ranges::lower_bound(splits, first_parent + parent_count, {}, get_parent)};
}

}  // namespace

Splits::Splits(const Context& context, std::span<const LocalCertificate::Origin> origins,
               const OutputPieces& pieces) {
  // A count is sorted, sent and sorted again.
  const std::size_t slice_count = context.count_slices(4 * sizeof(SplitCount));
  const auto count_slice = [&](std::size_t slice) {
    return count_local_children(select_slice(origins, slice, slice_count));
  };
  HotParents hot_parents(context);
  Buffer<SplitCount> first_counts;
  for (std::size_t slice = slice_count; slice-- > 0;) {
    first_counts = count_slice(slice);
    for (const SplitCount& split : first_counts) hot_parents.count_split(split.parent);
  }
  hot_parents.find_hot_groups();
  hot_groups_ = hot_parents.get_hot_groups();
  Buffer<ParentPiece> hot_pieces;
  for (std::size_t slice = 0; slice < slice_count; ++slice) {
    if (slice + 1 == slice_count) hot_pieces = list_hot_pieces(context, hot_parents, pieces);
    Buffer<SplitCount> counts = send_to_holders(
        context, hot_parents,
        combine_counts(slice == 0 ? std::exchange(first_counts, {}) : count_slice(slice)), hot_pieces);
    if (hot_parents.has_hot_group()) {
      SplitCount* detached =
          std::stable_partition(counts.begin(), counts.end(),
                                [&](const SplitCount& split) { return !hot_parents.is_hot(split.parent); });
      detached_splits_ = merge_counts(detached_splits_, {detached, counts.end()});
      counts.resize(detached - counts.begin());
    }
    splits_ = splits_.empty() ? std::move(counts) : merge_counts(splits_, counts);
  }
  splits_.shrink_to_fit();
  context.progress.totals.split_count = splits_.size() + detached_splits_.size();
  std::ranges::sort(hot_pieces, {}, &ParentPiece::first_input_state);
  list_detached_parts(context, hot_pieces);
}

void Splits::list_detached_parts(const Context& context, std::span<const ParentPiece> pieces) {
  const std::size_t max_count = kMaxPartSplitsPerRow << context.shard.chunk_bits;
  for (const ParentPiece& piece : pieces) {
    for (auto splits = select_splits(detached_splits_, piece.rows.first_state, piece.rows.row_count);
         !splits.empty(); splits = splits.subspan(detached_parts_.back().splits.size()))
      detached_parts_.push_back({piece, splits.first(std::min(splits.size(), max_count))});
  }
}

std::span<const SplitCount> Splits::select_range(const Chunk& range) const {
  return select_splits(splits_, range.first_state, range.state_count);
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
