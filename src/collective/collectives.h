// Typed collective operations on top of Communicator.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "base/serialization.h"
#include "collective/communicator.h"

namespace dfamin {

/// Records to send, indexed by destination rank.
template <typename Record>
using Outbox = std::vector<Buffer<Record>>;

/// Delivers `outbox[r]` to each rank r, and leaves `outbox` with one empty buffer per rank.
template <Serializable Record>
Delivery<Record> exchange_records(Communicator& communicator, Outbox<Record>& outbox,
                                  const ExchangeOptions& options = {}) {
  constexpr std::size_t kWordSize = sizeof(std::uint32_t);
  static_assert(sizeof(Record) % kWordSize == 0);
  std::vector<Bytes> messages;
  messages.reserve(outbox.size());
  for (Buffer<Record>& records : outbox) {
    messages.push_back(std::move(records).template reinterpret_as<std::byte>());
  }
  Delivery<std::byte> received =
      communicator.exchange_bytes(std::move(messages), sizeof(Record) / kWordSize, options);
  Delivery<Record> delivery{.summaries = std::move(received.summaries),
                            .announcements = std::move(received.announcements)};
  delivery.messages.reserve(received.messages.size());
  for (Bytes& message : received.messages) {
    delivery.messages.push_back(std::move(message).reinterpret_as<Record>());
  }
  return delivery;
}

/// One exchange. Its `messages` are the `records` of each rank.
template <Serializable Record>
Delivery<Record> announce_records(Communicator& communicator, std::span<const Record> records,
                                  const Summary& summary = {}) {
  Delivery<std::byte> received =
      communicator.exchange_bytes(std::vector<Bytes>(communicator.get_rank_count()), 0,
                                  {.summary = summary, .announcement = std::as_bytes(records)});
  Delivery<Record> delivery{.summaries = std::move(received.summaries)};
  for (Bytes& announcement : received.announcements)
    delivery.messages.push_back(std::move(announcement).reinterpret_as<Record>());
  return delivery;
}

/// Frees each of `messages` once it is copied. Requires at least one.
template <typename Record>
Buffer<Record> concatenate_messages(std::vector<Buffer<Record>> messages) {
  std::size_t record_count = 0;
  for (const Buffer<Record>& message : messages) record_count += message.size();
  Buffer<Record> records = std::exchange(messages[0], {});
  records.reserve(record_count);
  for (Buffer<Record>& message : messages) records.append(std::exchange(message, {}));
  return records;
}

/// Returns the sum of counter `index` over all ranks.
inline std::uint64_t sum_summaries(std::span<const Summary> summaries, std::size_t index) {
  std::uint64_t sum = 0;
  for (const Summary& summary : summaries) sum += summary[index];
  return sum;
}

/// One exchange without messages. Returns the `summary` of every rank.
inline std::vector<Summary> exchange_summaries(Communicator& communicator, const Summary& summary) {
  return communicator
      .exchange_bytes(std::vector<Bytes>(communicator.get_rank_count()), 0, {.summary = summary})
      .summaries;
}

/// One exchange.
inline bool is_true_on_any_rank(Communicator& communicator, bool condition) {
  return sum_summaries(exchange_summaries(communicator, {condition ? 1U : 0U}), 0) != 0;
}

/// Returns the records of all ranks, in rank order, on rank 0, and nothing on other ranks.
template <Serializable Record>
Buffer<Record> gather_records(Communicator& communicator, std::span<const Record> records) {
  Bytes all_records;
  for (const Bytes& message : communicator.gather_bytes(Bytes(std::as_bytes(records)))) {
    all_records.append(message);
  }
  return std::move(all_records).reinterpret_as<Record>();
}

/// Returns the `records` of rank 0 on every rank.
template <Serializable Record>
Buffer<Record> broadcast_records(Communicator& communicator, Buffer<Record> records) {
  return communicator.broadcast_bytes(std::move(records).template reinterpret_as<std::byte>())
      .template reinterpret_as<Record>();
}

/// Returns the records of all ranks, in rank order, on every rank.
template <Serializable Record>
Buffer<Record> all_gather_records(Communicator& communicator, std::span<const Record> records) {
  return broadcast_records(communicator, gather_records(communicator, records));
}

/// Folds the values of all ranks with `combine`, in rank order, and returns the result on every rank.
template <Serializable Value, typename Combine = std::plus<Value>>
Value all_reduce_value(Communicator& communicator, Value value, Combine combine = {}) {
  const Buffer<Value> values = gather_records<Value>(communicator, {&value, 1});
  for (std::size_t rank = 1; rank < values.size(); ++rank) value = combine(value, values[rank]);
  return broadcast_records(communicator, Buffer<Value>(1, value))[0];
}

}  // namespace dfamin
