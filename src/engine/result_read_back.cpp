#include "engine/result_read_back.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <future>

#include "collective/collectives.h"
#include "shard/range_reader.h"

namespace dfamin {
namespace {

/// An index segment decodes to 300 kB at most.
constexpr std::size_t kIndexSegmentsPerRead = 8;

std::uint64_t hash_entry(const VerifiedPiece& piece) {
  static_assert(Serializable<VerifiedPiece>);
  return XXH3_64bits(&piece, sizeof piece);
}

/// What a stored index lists.
struct IndexTotals {
  StateNumber item_count = 0;
  std::uint64_t digest = 0;
  std::uint64_t entry_hash = 0;  ///< The sum of hash_entry.
  bool is_contiguous = true;
};

IndexTotals sum_index(SegmentStore& store, std::span<const DatasetSegment> index) {
  IndexTotals totals;
  auto& [next_state, digest, entry_hash, is_contiguous] = totals;
  while (!index.empty()) {
    const std::span segments = index.first(std::min(index.size(), kIndexSegmentsPerRead));
    index = index.subspan(segments.size());
    const Buffer<VerifiedPiece> entries = read_result_index(store, segments);
    const VerifiedPiece* entry = entries.begin();
    // A download selects the segments by these ranges.
    for (const DatasetSegment& segment : segments) {
      is_contiguous &= segment.first_state == next_state;
      for (; entry != entries.end() && next_state < segment.end_state; ++entry) {
        is_contiguous &= entry->location.first_state == next_state;
        next_state += entry->location.row_count;
        digest += entry->digest;
        entry_hash += hash_entry(*entry);
      }
      is_contiguous &= segment.end_state == next_state;
    }
    is_contiguous &= entry == entries.end();
  }
  return totals;
}

/// `entry_hash` is the sum of hash_entry over the pieces of all ranks.
void check_index(const IndexTotals& index, const VerifiedDataset& dataset, std::uint64_t entry_hash) {
  if (!index.is_contiguous || index.entry_hash != entry_hash)
    throw CorruptDataError("a stored result index does not list the verified pieces");
  if (index.item_count != dataset.item_count || index.digest != dataset.digest) {
    throw VerificationError(
        fmt::format("a dataset of the result has {} items and digest {:016x}, expected {} and {:016x}",
                    index.item_count, index.digest, dataset.item_count, dataset.digest));
  }
}

}  // namespace

void read_back_ranges(SegmentStore& store, std::vector<SegmentRange> ranges, std::size_t batch_bytes) {
  const std::size_t range_count = ranges.size();
  RangeReader reader(store, std::move(ranges), batch_bytes);
  for (std::size_t index = 0; index < range_count; ++index) reader.read_next();
}

void read_back_result(const RankEnvironment& environment, std::span<const VerifiedDataset> datasets,
                      std::span<const Dataset* const> indexes, std::size_t batch_bytes) {
  const bool is_root = environment.communicator.get_rank() == 0;
  std::vector<std::future<IndexTotals>> index_totals;
  for (std::size_t index = 0; is_root && index < datasets.size(); ++index) {
    index_totals.push_back(
        std::async(std::launch::async, sum_index, std::ref(environment.store), std::span(*indexes[index])));
  }
  std::vector<SegmentRange> ranges;
  Buffer<std::uint64_t> entry_hashes;
  for (const VerifiedDataset& dataset : datasets) {
    entry_hashes.push_back(0);
    for (const VerifiedPiece& piece : dataset.pieces) {
      ranges.push_back(piece.location.range);
      entry_hashes.back() += hash_entry(piece);
    }
  }
  read_back_ranges(environment.store, std::move(ranges), batch_bytes);
  entry_hashes = gather_records<std::uint64_t>(environment.communicator, entry_hashes);
  if (!is_root) return;
  for (std::size_t index = datasets.size(); index < entry_hashes.size(); ++index)
    entry_hashes[index % datasets.size()] += entry_hashes[index];
  for (std::size_t index = 0; index < datasets.size(); ++index)
    check_index(index_totals[index].get(), datasets[index], entry_hashes[index]);
}

}  // namespace dfamin
