#include "verify/kernels/checked_lookup.h"

#include <xxhash.h>

#include "base/trailing_bytes.h"
#include "base/varint.h"
#include "shard/distributed_array.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {
namespace {

using Message = CheckedLookup::Message;

std::uint64_t hash_message(const Message& message, std::uint64_t hash = 0) {
  for (const CheckedLookup::Column& column : message)
    hash = mix_bits(hash) + XXH3_64bits(column.bytes.data(), column.bytes.size());
  return hash;
}

/// Only a message that leaves the address space is encoded, and has a hash.
struct Envelope {
  bool is_encoded = false;
  std::uint64_t hash = 0;  ///< Of a reply and its request.
};

/// A varint for `is_encoded`, one with the size of each column, the columns, and the hash.
Bytes write_message(Envelope envelope, Message message) {
  std::array<std::byte, (CheckedLookup::kColumnCount + 1) * 2 * sizeof(std::uint64_t)> header;
  std::byte* header_end = write_varint(envelope.is_encoded ? 1U : 0U, header.data());
  std::size_t size = header.size() + sizeof envelope.hash;
  for (CheckedLookup::Column& column : message) {
    if (envelope.is_encoded && !column.bytes.empty())
      column.bytes = encode_records(column.bytes, column.word_count);
    header_end = write_varint(column.bytes.size(), header_end);
    size += column.bytes.size();
  }
  Bytes bytes;
  bytes.reserve(size);
  bytes.append({header.data(), header_end});
  for (const CheckedLookup::Column& column : message) bytes.append(column.bytes);
  bytes.append(std::as_bytes(std::span(&envelope.hash, 1)));
  return bytes;
}

std::pair<Envelope, Message> read_message(ByteSpan bytes) {
  ByteReader reader(bytes);
  const bool is_encoded = read_varint(reader) != 0;
  std::array<std::uint64_t, CheckedLookup::kColumnCount> sizes;
  for (std::uint64_t& size : sizes) size = read_varint(reader);
  Message message;
  for (std::size_t index = 0; index < sizes.size(); ++index) {
    const ByteSpan stored = reader.read_bytes(sizes[index]);
    message[index].bytes = is_encoded && !stored.empty() ? decode_records(stored) : Bytes(stored);
  }
  const Envelope envelope{is_encoded, reader.read_value<std::uint64_t>()};
  reject_trailing_bytes(reader, "message of a lookup");
  return {envelope, std::move(message)};
}

CheckedLookup::ColumnReaders make_readers(const Message& message) {
  const auto& [first, second, third] = message;
  return {ByteReader(first.bytes), ByteReader(second.bytes), ByteReader(third.bytes)};
}

}  // namespace

Buffer<std::uint32_t> find_local_indexes(std::span<const Chunk> ranges, std::span<const StateId> states) {
  Buffer<std::uint32_t> indexes(states.size());
  const auto get_end_state = [](const Chunk& range) { return range.first_state + range.state_count; };
  Chunk range;
  for (std::size_t index = 0; index < states.size(); ++index) {
    const StateId state = states[index];
    if (state - range.first_state >= range.state_count) {
      const auto next_range = std::ranges::upper_bound(ranges, state, {}, get_end_state);
      if (next_range == ranges.end() || state < next_range->first_state)
        throw CorruptDataError(
            fmt::format("a lookup requests state {} from another rank than its owner", state));
      range = *next_range;
    }
    indexes[index] = range.first_index + narrow_cast(state - range.first_state);
  }
  return indexes;
}

CheckedLookup::CheckedLookup(const Shard& shard, std::function<OwnerRange(StateId)> find_owner,
                             std::span<const Chunk> ranges, Answer answer)
    : shard_(shard),
      find_owner_(std::move(find_owner)),
      ranges_(ranges),
      answer_(std::move(answer)),
      service_(shard.communicator, std::bind_front(&CheckedLookup::answer_message, this)) {}

Bytes CheckedLookup::answer_message(ByteSpan encoded) const {
  auto [envelope, request] = read_message(encoded);
  const std::uint64_t request_hash = envelope.is_encoded ? hash_message(request) : 0;
  const auto states = std::move(request[0].bytes).reinterpret_as<StateId>();
  const auto arguments = std::move(request[1].bytes).reinterpret_as<SearchDepth>();
  if (!arguments.empty() && arguments.size() != states.size())
    throw CorruptDataError("a lookup has another number of arguments than of states");
  Message reply = answer_(find_local_indexes(ranges_, states), arguments);
  if (envelope.is_encoded) envelope.hash = hash_message(reply, request_hash);
  return write_message(envelope, std::move(reply));
}

void CheckedLookup::fetch_replies(std::span<const StateId> states, std::span<const SearchDepth> arguments,
                                  ReplyReader read_replies) const {
  std::vector<std::pair<Rank, std::span<const StateId>>> runs;
  std::vector<Message> messages(shard_.rank_count, {{{{}, kWordsPerId}, {{}, kWordsPerId}, {}}});
  for (std::size_t first = 0; first < states.size(); first += runs.back().second.size()) {
    const auto [owner, end_state] = find_owner_(states[first]);
    // Doubling steps find the end of a long run in few reads, and that of a short one in adjacent ones.
    std::size_t end = first + 1;
    for (std::size_t step = 1; end < states.size() && states[end] < end_state;) {
      const bool is_inside = end + step < states.size() && states[end + step] < end_state;
      end += is_inside ? step + 1 : 1;
      step = is_inside ? 2 * step : 1;
    }
    runs.emplace_back(owner, states.subspan(first, end - first));
    if (owner == shard_.rank) continue;
    messages[owner][0].bytes.append(std::as_bytes(runs.back().second));
    if (!arguments.empty())
      messages[owner][1].bytes.append(std::as_bytes(arguments.subspan(first, end - first)));
  }

  std::vector<Bytes> encoded(messages.size());
  std::vector<std::optional<std::uint64_t>> request_hashes(messages.size());
  for (Rank rank = 0; rank < messages.size(); ++rank) {
    if (messages[rank][0].bytes.empty()) continue;
    if (!shares_arrays(shard_)) request_hashes[rank] = hash_message(messages[rank]);
    encoded[rank] = write_message({request_hashes[rank].has_value()}, std::move(messages[rank]));
  }
  std::optional<std::vector<Bytes>> replies = service_.try_call_ranks(std::move(encoded));
  if (!replies) fail_after_other_rank();
  encoded = std::move(*replies);

  std::vector<ColumnReaders> readers;
  for (Rank rank = 0; rank < messages.size(); ++rank) {
    Envelope envelope;
    if (!encoded[rank].empty())
      std::tie(envelope, messages[rank]) = read_message(std::exchange(encoded[rank], {}));
    if (request_hashes[rank] && envelope.hash != hash_message(messages[rank], *request_hashes[rank]))
      fail_check("a lookup returned other values than the owners of its states sent");
    readers.push_back(make_readers(messages[rank]));
  }
  for (const auto& [owner, run] : runs) {
    if (owner != shard_.rank) {
      read_replies(run, readers[owner]);
      continue;
    }
    // The reply for one run stays in the cache.
    const Message reply =
        answer_(find_local_indexes(ranges_, run),
                arguments.empty() ? arguments : arguments.subspan(run.data() - states.data(), run.size()));
    readers[owner] = make_readers(reply);
    read_replies(run, readers[owner]);
  }
}

ColumnLookup::ColumnLookup(const Shard& shard, std::span<const StateId> values, Observer observe)
    : is_shared_(shares_arrays(shard)),
      values_(values),
      observe_(std::move(observe)),
      lookup_(
          shard,
          [&shard](StateId state) {
            return OwnerRange{shard.placement.locate_state(state).rank,
                              shard.placement.get_first_state((state >> shard.chunk_bits) + 1)};
          },
          shard.chunks,
          [this](std::span<const std::uint32_t> indexes, std::span<const SearchDepth> arguments) {
            return Message{CheckedLookup::Column::wrap_records(read_values(indexes, arguments))};
          }) {}

Buffer<StateId> ColumnLookup::read_values(std::span<const std::uint32_t> indexes,
                                          std::span<const SearchDepth> arguments) const {
  if (!arguments.empty()) observe_(indexes, arguments);
  Buffer<StateId> values(indexes.size());
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    prefetch_to_l2(&values_[indexes[std::min(index + 3 * kPrefetchDistance, indexes.size() - 1)]]);
    values[index] = values_[indexes[index]];
  }
  return values;
}

Buffer<StateId> ColumnLookup::fetch_values(std::span<const StateId> states,
                                           std::span<const SearchDepth> arguments) const {
  if (Buffer<std::uint32_t> storage; is_shared_)
    return read_values(view_as_indexes(states, storage), arguments);
  return fetch_remote_values(make_request(states, arguments));
}

Buffer<StateId> ColumnLookup::consume_states(Buffer<StateId> states, Buffer<SearchDepth> arguments) const {
  if (is_shared_) return fetch_values(states, arguments);
  Request request = make_request(states, arguments);
  states = {};
  arguments = {};
  return fetch_remote_values(std::move(request));
}

ColumnLookup::Request ColumnLookup::make_request(std::span<const StateId> states,
                                                 std::span<const SearchDepth> arguments) {
  DistinctStates distinct(states);
  Request request;
  request.minimums.assign(arguments.empty() ? 0 : distinct.get_count(),
                          std::numeric_limits<SearchDepth>::max());
  request.indexes = distinct.take_indexes(
      [=, minimums = request.minimums.data()](std::size_t position, std::uint32_t index) {
        if (!arguments.empty()) minimums[index] = std::min(minimums[index], arguments[position]);
      });
  request.distinct_states = distinct.take_states();
  return request;
}

Buffer<StateId> ColumnLookup::fetch_remote_values(Request request) const {
  // Each value replaces its state, and then the indexes of that, to touch no further memory.
  StateId* const distinct_values = request.distinct_states.data();
  lookup_.fetch_replies(request.distinct_states, request.minimums,
                        [&](std::span<const StateId> run, CheckedLookup::ColumnReaders& readers) {
                          std::ranges::copy(
                              readers[0].read_bytes(run.size_bytes()),
                              reinterpret_cast<std::byte*>(distinct_values + (run.data() - distinct_values)));
                        });
  const std::size_t count = request.indexes.size();
  const std::uint32_t* indexes = request.indexes.data();
  Buffer<StateId> values =
      kWordsPerId == 1 ? std::move(request.indexes).reinterpret_as<StateId>() : Buffer<StateId>(count);
  for (std::size_t position = 0; position < count; ++position)
    values[position] = distinct_values[indexes[position]];
  return values;
}

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
