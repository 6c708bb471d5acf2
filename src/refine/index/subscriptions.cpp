// A message is a sequence of requests. A request has the local index of a group, as the zigzag varint of its
// difference from the one before, a 16-bit mask, and a varint in-degree for each bit of the mask.
#include "refine/index/subscriptions.h"

#include <numeric>

#include "base/varint.h"
#include "refine/bitmap.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

constexpr unsigned kMaxGroupBits = 4;

/// Turns the transitions into ascending targets into a message for each owner.
class RequestEncoder {
 public:
  RequestEncoder(const Shard& shard, unsigned group_bits)
      : placement_(shard.placement),
        group_bits_(group_bits),
        messages_(shard.rank_count),
        last_groups_(shard.rank_count, 0) {}

  void add_targets(const EdgeIndex& edges, std::span<const std::uint8_t> set_sizes, StateId first_target,
                   StateId end_target) {
    edges.for_each_run(first_target, end_target, [&](StateId target, EdgeIndex::Run run) {
      if ((target ^ first_state_) >> group_bits_ != 0) start_group(target);
      in_degrees_[target - first_state_] += (run.end - run.first) * set_sizes[run.symbol_set];
    });
    start_group(0);
  }

  std::vector<Bytes> take_messages() { return std::move(messages_); }

 private:
  static constexpr std::size_t kGroupSize = 1U << kMaxGroupBits;

  /// Encodes the request of the current group, if it has one.
  [[gnu::noinline]] void start_group(StateId next_target) {
    const StateLocation owner =
        placement_.locate_state(std::exchange(first_state_, next_target >> group_bits_ << group_bits_));
    std::uint16_t mask = 0;
    for (std::size_t bit = 0; bit < kGroupSize; ++bit)
      mask |= static_cast<unsigned>(in_degrees_[bit] != 0) << bit;
    if (mask == 0) return;
    Bytes& message = messages_[owner.rank];
    const std::size_t size = message.size();
    message.resize(size + (1 + kGroupSize) * kMaxVarint32Size + sizeof mask);
    const std::uint32_t group = owner.index >> group_bits_;
    std::byte* end =
        write_varint(encode_zigzag(group - std::exchange(last_groups_[owner.rank], group)), &message[size]);
    end = std::ranges::copy(std::as_bytes(std::span(&mask, 1)), end).out;
    for_each_bit(mask, 0, [&](std::size_t bit) {
      end = write_varint(std::min<std::uint64_t>(std::exchange(in_degrees_[bit], 0), UINT32_MAX), end);
    });
    message.resize(end - message.data());
  }

  const Placement& placement_;
  unsigned group_bits_;
  StateId first_state_ = 0;  ///< Of the current group.
  std::array<std::uint64_t, kGroupSize> in_degrees_{};
  std::vector<Bytes> messages_;
  Buffer<std::uint32_t> last_groups_;  ///< By owner.
};

Buffer<std::uint8_t> list_set_sizes(const EdgeIndex& edges) {
  Buffer<std::uint8_t> sizes;
  for (const SymbolSet& set : edges.get_symbol_sets()) sizes.push_back(std::popcount(set.mask));
  return sizes;
}

}  // namespace

Subscriptions::Subscriptions(const Shard& shard, std::span<const EdgeIndex> indexes,
                             std::uint32_t batch_record_count)
    : group_bits_(std::min(shard.chunk_bits, kMaxGroupBits)), in_degrees_(shard.local_state_count, 0) {
  // An entry causes at most a quarter of the bytes that a batch allows for a record.
  constexpr std::uint64_t kEntriesPerRecord = 4;
  std::uint64_t entry_count = 0;
  std::vector<Buffer<std::uint8_t>> set_sizes;
  for (const EdgeIndex& edges : indexes) {
    entry_count += edges.get_entry_count();
    set_sizes.push_back(list_set_sizes(edges));
  }
  const std::uint64_t entries_per_chunk =
      all_reduce_value(shard.communicator, entry_count) / shard.placement.get_chunk_count() + 1;

  group_lists_.reserve((shard.local_state_count >> group_bits_) + 1);
  StateId first_target = 0;
  std::uint64_t owned_count = 0;
  for (const ChunkBatch& batch :
       plan_batches(shard, 0, kEntriesPerRecord * batch_record_count / entries_per_chunk)) {
    const auto end_target = static_cast<StateId>(
        std::min<std::uint64_t>(std::uint64_t{batch.end_chunk} << shard.chunk_bits, shard.shape.state_count));
    shard.report_step({"exchanging targets", first_target, shard.shape.state_count});
    RequestEncoder encoder(shard, group_bits_);
    for (std::size_t index = 0; index < indexes.size(); ++index)
      encoder.add_targets(indexes[index], set_sizes[index], first_target, end_target);
    for (const Chunk& chunk : batch.owned_chunks) owned_count += chunk.state_count;
    append_groups((owned_count + (1U << group_bits_) - 1) >> group_bits_,
                  shard.communicator.exchange_bytes(encoder.take_messages(), 0, {}).messages);
    first_target = end_target;
  }
  constexpr std::uint32_t kMinHighInDegree = 64;
  for (LocalIndex index{}; index < in_degrees_.size(); ++index) {
    if (in_degrees_[index] >= kMinHighInDegree) has_high_in_degree_.set_bit(index);
  }
}

/// A counting sort of the requests in `messages`, which name only new groups below `end_group`.
void Subscriptions::append_groups(std::size_t end_group, std::span<const Bytes> messages) {
  struct Request {
    std::uint32_t group;  ///< Relative to the first new one.
    Subscription subscription;
  };
  const std::size_t first_group = group_lists_.size();
  Buffer<Request> requests;
  Buffer<std::uint32_t> counts(end_group - first_group, 0);
  for (std::size_t rank = 0; rank < messages.size(); ++rank) {
    std::uint32_t group = 0;
    for (ByteReader reader(messages[rank]); !reader.get_remaining().empty();) {
      group += decode_zigzag(narrow_cast(read_varint(reader)));
      const auto mask = reader.read_value<std::uint16_t>();
      for_each_bit(mask, group << group_bits_, [&](std::size_t index) {
        std::uint32_t& in_degree = in_degrees_[LocalIndex(index)];
        in_degree = saturate_to_32_bits(in_degree + read_varint(reader));
      });
      requests.push_back({narrow_cast(group - first_group), {static_cast<CompactRank>(rank), mask}});
      ++counts[group - first_group];
    }
  }

  Subscription* end =
      pages_.emplace_back(std::make_unique<Buffer<Subscription>>(requests.size(), Subscription{}))->data();
  for (std::uint32_t& count : counts) {
    group_lists_.push_back({end, count});
    end += std::exchange(count, 0);
  }
  for (const auto [group, request] : requests) {
    Subscription* list = group_lists_[first_group + group].data();
    // A rank sends a request for each of its indexes. Merging them leaves unused elements without a mask.
    if (counts[group] != 0 && list[counts[group] - 1].rank == request.rank) {
      list[counts[group] - 1].mask |= request.mask;
    } else {
      list[counts[group]++] = request;
    }
  }
}

Subscriptions build_subscriptions(const RefineContext& context, std::span<EdgeIndex> indexes) {
  build_edge_entries(context.shard, context.input, indexes);
  return {context.shard, indexes, context.options.batch_record_count};
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
