#include "refine/hashing/digit_exchange.h"

#include <numeric>

#include "refine/bitmap.h"
#include "refine/sort.h"

namespace dfamin {
namespace {

constexpr std::size_t kDigitsPerByte = 8 / kDigitBits;

std::size_t round_up_to_bytes(std::size_t digit_count) {
  return (digit_count + kDigitsPerByte - 1) / kDigitsPerByte * kDigitsPerByte;
}

Buffer<StateId> list_distinct_targets(const Shard& shard, const EdgeIndex& edges) {
  Buffer<std::uint64_t> pairs;
  edges.list_targets(0, shard.shape.state_count, pairs);
  Buffer<StateId> targets(pairs.size());
  std::ranges::transform(pairs, targets.begin(), get_high);
  return targets;
}

/// For each distinct target of each index, returns the index of its digit in the concatenated messages.
std::vector<Buffer<std::uint32_t>> assign_slots(const Shard& shard, std::span<const EdgeIndex> indexes) {
  std::vector<Buffer<std::uint32_t>> slots;  // They hold the targets at first.
  Buffer<StateId> targets;
  for (const EdgeIndex& edges : indexes)
    targets.append(slots.emplace_back(list_distinct_targets(shard, edges)));
  if (indexes.size() > 1) sort_distinct_keys(targets);

  Buffer<std::uint32_t> next_slots(shard.rank_count, 0);
  for (const StateId target : targets) ++next_slots[shard.placement.locate_state(target).rank];
  std::transform_exclusive_scan(next_slots.begin(), next_slots.end(), next_slots.begin(), 0U, std::plus<>(),
                                round_up_to_bytes);
  std::vector<std::size_t> cursors(slots.size());
  for (const StateId target : targets) {
    const std::uint32_t slot = next_slots[shard.placement.locate_state(target).rank]++;
    for (std::size_t index = 0; index < slots.size(); ++index) {
      if (cursors[index] < slots[index].size() && slots[index][cursors[index]] == target)
        slots[index][cursors[index]++] = slot;
    }
  }
  return slots;
}

}  // namespace

DigitExchange::DigitExchange(const Shard& shard, std::span<const EdgeIndex> indexes,
                             const Subscriptions& subscriptions, std::span<const Position> positions,
                             std::uint64_t seed)
    : shard_(shard), sent_positions_(shard.rank_count) {
  for (LocalIndex index{}; index < shard.local_state_count; ++index) {
    if (subscriptions.get_in_degree(index) == 0) continue;
    for (const Rank subscriber : subscriptions.get_subscribers(index))
      sent_positions_[subscriber].push_back(positions[index]);
  }
  for (Buffer<Position>& sent : sent_positions_) {
    while (sent.size() % kDigitsPerByte != 0) sent.push_back(Position{});
  }
  const std::vector<Buffer<std::uint32_t>> slots = assign_slots(shard, indexes);
  for (std::size_t index = 0; index < indexes.size(); ++index) add_runs(indexes[index], slots[index], seed);
}

void DigitExchange::add_runs(const EdgeIndex& edges, std::span<const std::uint32_t> slots,
                             std::uint64_t seed) {
  Buffer<DigitSum> set_weights;
  for (const SymbolSet& set : edges.get_symbol_sets()) {
    DigitSum weight = 0;
    for_each_bit(set.mask, set.first_symbol,
                 [&](std::size_t symbol) { weight += get_digit_weight(seed, symbol); });
    set_weights.push_back(weight);
  }
  const EdgeIndex::EntryFormat format = edges.get_format();
  const unsigned chunk_bits = shard_.chunk_bits;
  Buffer<std::size_t> counts(edges.get_chunk_starts().size(), 0);
  edges.for_each_partition([&](std::span<const EdgeIndex::Entry> entries) {
    for (const EdgeIndex::Entry entry : entries) ++counts[format.get_position(entry) >> chunk_bits];
  });
  for (const std::size_t count : counts) runs_.emplace_back(count);
  const std::span<DigitRuns> chunks = std::span(runs_).last(counts.size());

  std::size_t target_count = 0;
  edges.for_each_partition([&](std::span<const EdgeIndex::Entry> entries) {
    EdgeIndex::Entry previous = entries.empty() ? 0 : ~entries[0];
    for (const EdgeIndex::Entry entry : entries) {
      target_count +=
          static_cast<std::size_t>(!format.has_same_target(entry, std::exchange(previous, entry)));
      const std::uint32_t position = format.get_position(entry);
      chunks[position >> chunk_bits].add_run(slots[target_count - 1], position % (1U << chunk_bits),
                                             EdgeIndex::EntryFormat::get_length(entry),
                                             set_weights[format.get_symbol_set(entry)]);
    }
  });
}

void DigitExchange::sum_target_digits(std::span<const TraceWord> words, Visitor visit) const {
  const Buffer<std::uint32_t> digits = exchange_digits(words);
  const std::size_t chunk_size = std::size_t{1} << shard_.chunk_bits;
  std::array<DigitSum, (1U << kMaxChunkBits) + 1> sums;
  for (std::size_t chunk = 0; chunk < runs_.size(); ++chunk) {
    runs_[chunk].sum_digits(digits, {sums.data(), chunk_size + 1});
    visit(Position(chunk * chunk_size), {sums.data(), chunk_size});
  }
}

Buffer<std::uint32_t> DigitExchange::exchange_digits(std::span<const TraceWord> words) const {
  std::vector<Bytes> messages;
  for (const Buffer<Position>& sent : sent_positions_) {
    const Position* position = sent.data();
    for (std::byte& digits : messages.emplace_back(sent.size() / kDigitsPerByte)) {
      std::uint32_t bits = 0;
      for (unsigned shift = 0; shift < 8; shift += kDigitBits)
        bits |= (words[*position++] & kDigitMask) << shift;
      digits = static_cast<std::byte>(bits);
    }
  }
  Bytes digits =
      concatenate_messages(shard_.communicator.exchange_bytes(std::move(messages), 0, {}).messages);
  while (digits.size() % sizeof(std::uint32_t) != 0) digits.push_back({});
  return std::move(digits).reinterpret_as<std::uint32_t>();
}

}  // namespace dfamin
