#include "refine/output/record_router.h"

#include <map>

#include "refine/bitmap.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE {
namespace {

/// Appends each non-empty element of `outbox` to its message as a run, and clears it.
void append_runs(RecordColumn column, Outbox<KeyedValue>& outbox, std::span<Bytes> messages) {
  for (Rank rank = 0; rank < outbox.size(); ++rank) {
    if (!outbox[rank].empty()) append_run(messages[rank], column, outbox[rank]);
    outbox[rank].clear();
  }
}

/// Returns the runs that remain in `messages`.
std::map<RecordColumn, std::vector<RecordRun>> group_runs(std::span<ByteReader> messages) {
  std::map<RecordColumn, std::vector<RecordRun>> columns;
  for (ByteReader& reader : messages) {
    while (!reader.get_remaining().empty()) {
      const RecordRun run = read_run(reader);
      columns[run.column].push_back(run);
    }
  }
  return columns;
}

/// Drops the ascending `keys` below `block`, in time logarithmic in their number.
void skip_keys(std::span<const BlockKey>& keys, StateId block) {
  constexpr std::size_t kWindowSize = 8;
  const auto is_lower = [&](BlockKey key) { return key.get_high() < block; };
  // Most records are of the blocks of one round, and so skip few keys. Counting those takes no branch.
  if (keys.size() >= kWindowSize && !is_lower(keys[kWindowSize - 1])) {
    std::size_t count = 0;
    for (const BlockKey key : keys.first<kWindowSize>()) count += static_cast<std::size_t>(is_lower(key));
    keys = keys.subspan(count);
    return;
  }
  std::size_t step = kWindowSize;
  for (; step <= keys.size() && is_lower(keys[step - 1]); step *= 2) keys = keys.subspan(step);
  keys = {std::ranges::partition_point(keys.first(std::min(step - 1, keys.size())), is_lower), keys.end()};
}

/// Sorts the values of one chunk by their keys, and drops repetitions.
class RowSorter {
 public:
  explicit RowSorter(unsigned chunk_bits)
      : row_values_(std::size_t{1} << chunk_bits), has_value_(row_values_.size()) {}

  void sort_values(Buffer<KeyedValue>& values) {
    for (const auto [row, value] : values) {
      row_values_[row] = value;
      has_value_.set_bit(row);
    }
    KeyedValue* end = values.data();
    for (std::size_t first = 0; first < row_values_.size(); first += Bitmap::kWordBits) {
      for_each_bit(std::exchange(has_value_.get_word(first / Bitmap::kWordBits), 0), first,
                   [&](std::size_t row) {
                     *end++ = {get_low_bits(row), row_values_[row]};
                   });
    }
    values.resize(end - values.data());
  }

 private:
  Buffer<std::uint64_t> row_values_;
  Bitmap has_value_;
};

}  // namespace

void RecordRouter::send_records(const BlockOwners& owners, std::span<const BlockKey> representatives,
                                std::span<Bytes> requests) {
  Outbox<KeyedValue> outbox(shard_.rank_count);
  RecordColumn outbox_column;
  Buffer<KeyedValue> local_values;
  Buffer<KeyedValue> remote_values;
  const auto route_values = [&](RecordColumn column, StateId first_block,
                                std::span<const KeyedValue> values) {
    if (column != outbox_column) append_runs(std::exchange(outbox_column, column), outbox, requests);
    local_values.resize(values.size());
    remote_values.resize(values.size());
    KeyedValue* local_end = local_values.data();
    KeyedValue* remote_end = remote_values.data();
    std::span<const BlockKey> keys = representatives;
    for (const KeyedValue value : values) {
      skip_keys(keys, first_block + value.key);
      const BlockKey key = keys.empty() ? BlockKey(kNoBlock, {}) : keys[0];
      const auto is_local = static_cast<std::size_t>(key.get_high() == first_block + value.key);
      *local_end = {key.get_low(), value.value};
      *remote_end = value;
      local_end += is_local;
      remote_end += 1 - is_local;
    }
    if (local_end != local_values.data()) append_run(local_runs_, column, {local_values.data(), local_end});
    for (const auto [offset, value] : std::span(remote_values.data(), remote_end)) {
      const StateLocation owner = owners.locate_block(first_block + offset);
      outbox[owner.rank].push_back({owner.index, value});
    }
  };
  records_.drain_records(owners.get_blocks(), last_round_, route_values);
  append_runs(outbox_column, outbox, requests);
}

void RecordRouter::forward_records(std::span<ByteReader> requests, std::span<const StateId> packed_states,
                                   std::span<Bytes> replies) const {
  Outbox<KeyedValue> outbox(shard_.rank_count);
  for (const auto& [column, runs] : group_runs(requests)) {
    Bitmap is_forwarded(packed_states.size());
    for (const RecordRun& run : runs) {
      for (const auto [slot, value] : run.decode_values()) {
        if (is_forwarded.test_bit(slot)) continue;
        is_forwarded.set_bit(slot);
        const StateLocation location = shard_.placement.locate_state(packed_states[slot]);
        outbox[location.rank].push_back({location.index, value});
      }
    }
    append_runs(column, outbox, replies);
  }
}

void RecordRouter::receive_records(std::vector<ByteReader> replies) {
  const Bytes local_runs = std::move(local_runs_);
  replies.emplace_back(local_runs);
  const unsigned chunk_bits = shard_.chunk_bits;
  std::vector<Buffer<KeyedValue>> chunk_values(pieces_.size());
  RowSorter sorter(chunk_bits);
  for (const auto& [column, runs] : group_runs(replies)) {
    for (const RecordRun& run : runs) {
      for (const auto [index, value] : run.decode_values())
        chunk_values[index >> chunk_bits].push_back({index & ((1U << chunk_bits) - 1), value});
    }
    for (std::size_t chunk = 0; chunk < pieces_.size(); ++chunk) {
      if (chunk_values[chunk].empty()) continue;
      sorter.sort_values(chunk_values[chunk]);
      append_run(pieces_[chunk], column, chunk_values[chunk]);
      chunk_values[chunk].clear();
    }
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
