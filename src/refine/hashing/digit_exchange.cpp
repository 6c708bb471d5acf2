#include "refine/hashing/digit_exchange.h"

#include "base/sort.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Consecutive states of one chunk.
struct StateRange {
  StateId get_end() const { return first + count; }

  StateId first;
  StateCount count;
};

/// Ascending ranges for each rank or index.
using Requests = std::vector<Buffer<StateRange>>;

/// Appends `range`, or extends the last of `ranges` by it. Requires that it starts no earlier than that one.
void merge_range(StateRange range, unsigned chunk_bits, Buffer<StateRange>& ranges) {
  if (ranges.empty() || range.first > ranges.back().get_end() ||
      (range.first ^ ranges.back().first) >> chunk_bits != 0)
    return ranges.push_back(range);
  ranges.back().count = std::max(ranges.back().count, range.get_end() - ranges.back().first);
}

Buffer<StateRange> list_targets(const Shard& shard, const EdgeIndex& edges) {
  Buffer<StateRange> ranges;
  edges.for_each_run(0, shard.shape.state_count, [&](StateId target, EdgeIndex::Run) {
    merge_range({target, 1}, shard.chunk_bits, ranges);
  });
  return ranges;
}

Buffer<StateRange> unite_requests(const Requests& requests, unsigned chunk_bits) {
  if (requests.size() == 1) return requests[0];
  Buffer<std::uint64_t> keys;
  for (const Buffer<StateRange>& request : requests) {
    for (const StateRange range : request)
      keys.push_back(pack_pair(narrow_cast(range.first), narrow_cast(range.count)));
  }
  sort_keys(keys);
  Buffer<StateRange> ranges;
  for (const std::uint64_t key : keys) merge_range({get_high(key), get_low(key)}, chunk_bits, ranges);
  return ranges;
}

/// Collective. Requests the union of `requests`, each range from the rank `get_source(owner)`. Returns the
/// hop that serves `requests` from the concatenated replies, and replaces `requests` by those that have
/// arrived.
std::vector<DigitSelection> forward_requests(const Shard& shard, Requests& requests,
                                             const ExchangeOptions& options,
                                             absl::FunctionRef<Rank(Rank)> get_source) {
  const Buffer<StateRange> ranges = unite_requests(requests, shard.chunk_bits);
  Buffer<Rank> sources(shard.rank_count);
  for (Rank owner = 0; owner < shard.rank_count; ++owner) sources[owner] = get_source(owner);
  const auto find_source = [&](StateRange range) {
    return sources[shard.placement.locate_state(range.first).rank];
  };

  Outbox<StateRange> outbox(shard.rank_count);
  Buffer<std::uint32_t> range_offsets(ranges.size());  // In digits, from the start of the reply.
  Buffer<std::uint32_t> reply_offsets(shard.rank_count, 0);
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    const Rank source = find_source(ranges[index]);
    outbox[source].push_back(ranges[index]);
    range_offsets[index] = std::exchange(reply_offsets[source], reply_offsets[source] + ranges[index].count);
  }
  std::uint32_t digit_count = 0;
  for (std::uint32_t& offset : reply_offsets)
    digit_count += count_digit_bytes(std::exchange(offset, digit_count)) * kDigitsPerByte;

  std::vector<DigitSelection> hop;
  for (Buffer<StateRange>& request : requests) {
    DigitSelection& selection = hop.emplace_back();
    const StateRange* outer = ranges.begin();
    for (const StateRange range : std::exchange(request, {})) {
      if (outer->get_end() <= range.first && (++outer)->get_end() <= range.first)
        outer = std::ranges::upper_bound(ranges, range.first, {}, &StateRange::get_end);
      selection.add_range(narrow_cast(reply_offsets[find_source(range)] +
                                      range_offsets[outer - ranges.begin()] + (range.first - outer->first)),
                          narrow_cast(range.count));
    }
  }
  requests = exchange_records(shard.communicator, outbox, options).messages;
  return hop;
}

/// Collective. Relays pay if an owner would otherwise send three times as much as any rank receives: each of
/// their two exchanges costs about what a rank receives.
bool are_relays_profitable(const Shard& shard, const Requests& requests) {
  constexpr std::uint64_t kMinImbalance = 3;
  if (shard.profile.shares_memory) return false;
  Outbox<std::uint64_t> digit_counts(shard.rank_count, {0});
  std::uint64_t received_count = 0;
  for (const Buffer<StateRange>& request : requests) {
    for (const StateRange range : request) {
      const Rank owner = shard.placement.locate_state(range.first).rank;
      if (owner != shard.rank) digit_counts[owner][0] += range.count;
      received_count += range.count;
    }
  }
  std::uint64_t sent_count = 0;
  for (const auto& message : exchange_records(shard.communicator, digit_counts).messages)
    sent_count += message[0];
  const auto saturate_count = [](std::uint64_t count) -> std::uint32_t { return saturate_to_32_bits(count); };
  const std::vector<Summary> loads = exchange_summaries(
      shard.communicator, {saturate_count(sent_count / kMinImbalance), saturate_count(received_count)});
  const std::uint32_t max_sent_load = narrow_cast(std::ranges::max(loads)[0]);
  return std::ranges::all_of(loads, [&](const Summary& load) { return max_sent_load > load[1]; });
}

RankRange get_relay_group(const Shard& shard) {
  const Rank size = 1U << get_bit_width(shard.rank_count) / 2;
  const Rank first = shard.rank / size * size;
  return {first, std::min(size, shard.rank_count - first)};
}

/// Returns the rank through which `group` gets the digits of `owner`: the owner itself if it is a member.
Rank find_relay(RankRange group, Rank owner) {
  return group.first + (owner + group.count - group.first % group.count) % group.count;
}

}  // namespace

DigitExchange::DigitExchange(const Shard& shard, std::span<const EdgeIndex> indexes)
    : communicator_(shard.communicator) {
  // Requests travel against the digits, so the hops are found in reverse.
  Requests requests;
  for (const EdgeIndex& edges : indexes) requests.push_back(list_targets(shard, edges));
  hops_.emplace_back();
  const auto add_hop = [&](const ExchangeOptions& options, auto get_source) {
    hops_.back().selections = forward_requests(shard, requests, options, get_source);
    hops_.push_back({.options = options});
  };
  const bool uses_relays = are_relays_profitable(shard, requests);
  if (const RankRange node = communicator_.get_node_ranks(); node.count > 1 && !shard.profile.shares_memory)
    add_hop({.is_node_local = true}, std::bind_front(find_relay, node));
  if (uses_relays) add_hop({}, std::bind_front(find_relay, get_relay_group(shard)));
  add_hop({}, std::identity());
  for (Buffer<StateRange>& request : requests) {
    DigitSelection& selection = hops_.back().selections.emplace_back();
    for (const StateRange range : std::exchange(request, {}))
      selection.add_range(shard.placement.locate_state(range.first).index, narrow_cast(range.count));
  }
  std::ranges::reverse(hops_);
}

std::vector<Bytes> DigitExchange::exchange_digits(
    Bytes digits, absl::FunctionRef<void(Outbox<std::byte>&)> exchange_messages) const {
  for (auto hop = hops_.begin();; ++hop) {
    digits.append(std::array<std::byte, DigitSelection::kPaddingBytes>{});
    std::vector<Bytes> messages;
    for (const DigitSelection& selection : hop->selections)
      messages.push_back(selection.copy_digits(digits.data()));
    if (hop + 1 == hops_.end()) return messages;
    if (hop == hops_.begin()) {
      exchange_messages(messages);
    } else {
      messages = communicator_.exchange_bytes(std::move(messages), 0, hop->options).messages;
    }
    digits = concatenate_messages(std::move(messages));
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
