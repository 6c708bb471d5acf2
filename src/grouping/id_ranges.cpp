#include "grouping/id_ranges.h"

#include "base/sort.h"

namespace dfamin::grouping {
namespace {

/// The size of a range deviates from the mean by about one over the root of this.
constexpr std::uint64_t kSampleSizePerRank = 256;

/// Takes one pseudo-random position from each stratum of `spacing` consecutive ones.
Buffer<UserId> sample_ids(std::span<const RemotePiece> pieces, std::uint64_t offset, std::uint64_t spacing) {
  Buffer<UserId> sample;
  for (const auto& [header, range] : pieces) {
    const std::uint64_t weight = header.get_weight();
    for (std::uint64_t stratum = offset / spacing; stratum * spacing < offset + weight; ++stratum) {
      const std::uint64_t position = stratum * spacing + mix_bits(stratum) % spacing - offset;
      if (position < weight) sample.push_back(header.sample[position * header.sample.size() / weight]);
    }
    offset += weight;
  }
  return sample;
}

}  // namespace

IdRanges::IdRanges(const Context& context, std::span<const RemotePiece> pieces) {
  std::uint64_t weight = 0;
  for (const RemotePiece& piece : pieces) weight += piece.header.get_weight();
  const NumberRange positions = allocate_numbers(context, weight);
  const std::uint64_t spacing = positions.total_count / (context.rank_count * kSampleSizePerRank) + 1;
  Buffer<UserId> sample =
      gather_records<UserId>(context.communicator, sample_ids(pieces, positions.first, spacing));
  sample.push_back(context.shape.start_id);
  sort_keys(sample);
  for (Rank rank = 1; rank < context.rank_count; ++rank)
    splitters_.push_back(sample[get_splitter_index(context, rank, sample.size())]);
  splitters_ = broadcast_records(context.communicator, std::move(splitters_));
}

Outbox<UserId> IdRanges::split_ids(std::span<const UserId> ids) const {
  Outbox<UserId> outbox(splitters_.size() + 1);
  visit_owners(ids, [&](Rank rank, std::size_t first, std::size_t end) {
    outbox[rank].append(ids.subspan(first, end - first));
  });
  return outbox;
}

}  // namespace dfamin::grouping
