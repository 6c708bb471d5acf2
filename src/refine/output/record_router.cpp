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
  const auto is_lower = [&](BlockKey key) { return key.get_high() < block; };
  std::size_t step = 1;
  for (; step <= keys.size() && is_lower(keys[step - 1]); step *= 2) keys = keys.subspan(step);
  keys = {std::ranges::partition_point(keys.first(std::min(step - 1, keys.size())), is_lower), keys.end()};
}

}  // namespace

void RecordRouter::send_records(const BlockOwners& owners, std::span<const BlockKey> representatives,
                                std::span<Bytes> requests) {
  Outbox<KeyedValue> outbox(shard_.rank_count);
  RecordColumn outbox_column;
  Buffer<KeyedValue> local_values;
  const auto route_values = [&](RecordColumn column, StateId first_block,
                                std::span<const KeyedValue> values) {
    if (column != outbox_column) append_runs(std::exchange(outbox_column, column), outbox, requests);
    std::span<const BlockKey> keys = representatives;
    for (const auto [offset, value] : values) {
      const StateId block = first_block + offset;
      skip_keys(keys, block);
      if (!keys.empty() && keys[0].get_high() == block) {
        local_values.push_back({keys[0].get_low(), value});
      } else {
        const StateLocation owner = owners.locate_block(block);
        outbox[owner.rank].push_back({owner.index, value});
      }
    }
    if (!local_values.empty()) append_run(local_runs_, column, local_values);
    local_values.clear();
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
  for (const auto& [column, runs] : group_runs(replies)) {
    Buffer<KeyedValue> values;
    for (const RecordRun& run : runs) values.append(run.decode_values());
    append_to_pieces(column, values);
  }
}

void RecordRouter::append_to_pieces(RecordColumn column, std::span<const KeyedValue> values) {
  Buffer<std::uint64_t> keys(values.size());
  for (std::uint32_t index = 0; index < keys.size(); ++index)
    keys[index] = pack_pair(values[index].key, index);
  sort_keys(keys);
  Buffer<KeyedValue> run;
  for (const std::uint64_t* key = keys.begin(); key != keys.end(); run.clear()) {
    const std::uint32_t chunk_index = get_high(*key) >> shard_.chunk_bits;
    for (; key != keys.end() && get_high(*key) >> shard_.chunk_bits == chunk_index; ++key) {
      const std::uint32_t row = get_high(*key) - (chunk_index << shard_.chunk_bits);
      if (run.empty() || run.back().key != row) run.push_back({row, values[get_low(*key)].value});
    }
    append_run(pieces_[chunk_index], column, run);
  }
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE
