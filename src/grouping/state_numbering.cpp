#include "grouping/state_numbering.h"

#include <fmt/core.h>

#include "base/sort.h"
#include "shardfile/stored_mapping.h"

namespace dfamin::grouping {
namespace {

constexpr std::uint64_t kBatchBytesPerId = 32;
constexpr std::uint64_t kMaxBatchIdCount = 1 << 22;

/// Takes about twice the memory of its distinct IDs.
class IdSet {
 public:
  void add_ids(std::span<const UserId> ids) {
    ids_.append(ids);
    if (ids_.size() > 2 * distinct_count_ + kMinUnsortedCount) remove_duplicates();
  }

  Buffer<UserId> take_sorted_ids() {
    remove_duplicates();
    ids_.shrink_to_fit();
    return std::move(ids_);
  }

 private:
  static constexpr std::size_t kMinUnsortedCount = 1 << 16;

  void remove_duplicates() {
    const std::span added = std::span(ids_).subspan(distinct_count_);
    sort_keys(added);
    Buffer<UserId> merged(ids_.size());
    merged.resize(std::set_union(ids_.begin(), added.data(), added.begin(),
                                 std::unique(added.begin(), added.end()), merged.begin()) -
                  merged.begin());
    ids_ = std::move(merged);
    distinct_count_ = ids_.size();
  }

  Buffer<UserId> ids_;  ///< The first `distinct_count_` ascend.
  std::size_t distinct_count_ = 0;
};

Buffer<UserId> collect_ids(const Context& context, const IdRanges& ranges,
                           std::span<const StoredPiece> pieces) {
  constexpr unsigned kCacheBits = 17;
  const UserId start_id = context.shape.start_id;
  const std::size_t batch_size = std::min(context.batch_bytes / kBatchBytesPerId, kMaxBatchIdCount);
  IdSet owned;
  if (ranges.find_owner(start_id) == context.rank) owned.add_ids({&start_id, 1});
  Buffer<UserId> recent_targets(1 << kCacheBits, start_id);
  Buffer<UserId> targets;
  ShardPiece decoded;
  for (std::size_t index = 0;;) {
    context.report_step({"collecting IDs", index, pieces.size()});
    for (targets.clear(); index < pieces.size() && targets.size() <= batch_size; ++index) {
      decode_piece_ids(pieces[index].read_bytes().bytes, context.shape.symbol_count, decoded);
      owned.add_ids(decoded.sources);
      if (decoded.has_matches()) continue;
      for (const UserId id : decoded.targets) {
        if (std::exchange(recent_targets[hash_to_slot(id ^ id >> 29, kCacheBits)], id) != id)
          targets.push_back(id);
      }
    }
    sort_distinct_keys(targets);
    Outbox<UserId> outbox = ranges.split_ids(targets);
    Delivery<UserId> delivery =
        exchange_records(context.communicator, outbox, {.summary = {pieces.size() - index}});
    for (Buffer<UserId>& message : delivery.messages) owned.add_ids(std::exchange(message, {}));
    if (sum_summaries(delivery.summaries, 0) == 0) return owned.take_sorted_ids();
  }
}

NumberRange allocate_states(const Context& context, std::size_t id_count) {
  const NumberRange states = allocate_numbers(context, id_count);
  // One state is left for the dead state.
  constexpr StateNumber kMaxIdCount = get_max_state_count(IdWidth::k64) - 1;
  if (states.total_count > kMaxIdCount) {
    throw InvalidInputError(
        fmt::format("shards have {} states, expected at most {}", states.total_count, kMaxIdCount));
  }
  if (id_count >= IdIndex::kAbsent) throw_narrowing_error(id_count, IdIndex::kAbsent - 1);
  return states;
}

}  // namespace

StateNumbering::StateNumbering(const Context& context, const IdRanges& ranges,
                               std::span<const StoredPiece> pieces)
    : context_(context),
      ranges_(ranges),
      ids_(collect_ids(context, ranges, pieces)),
      states_(allocate_states(context, ids_.size())),
      index_(ids_, /*thread_count=*/1) {}

Buffer<StateNumber> StateNumbering::fetch_states(std::span<const UserId> ids, Summary& summary) const {
  Buffer<SortKey<UserId, std::uint64_t>> keys(ids.size());
  for (std::size_t index = 0; index < ids.size(); ++index) keys[index] = {ids[index], index};
  sort_keys(keys);
  Buffer<std::uint64_t> values(ids.size());
  std::ranges::transform(keys, values.begin(), [](auto key) { return key.get_high(); });
  Outbox<UserId> outbox = ranges_.split_ids(values);
  Delivery<UserId> requests = exchange_records(context_.communicator, outbox, {.summary = summary});
  for (std::size_t index = 0; index < summary.size(); ++index)
    summary[index] = sum_summaries(requests.summaries, index);

  Buffer<std::uint32_t> rows;
  for (Buffer<UserId>& message : requests.messages) {
    index_.find_indexes(message, rows);
    std::ranges::transform(rows, message.begin(),
                           [&](std::uint32_t row) { return states_.first + require_row(row); });
  }
  const auto* key = keys.begin();
  for (const Buffer<StateNumber>& message :
       exchange_records(context_.communicator, requests.messages).messages) {
    for (const StateNumber state : message) values[(key++)->get_low()] = state;
  }
  return values;
}

Dataset StateNumbering::store_ids() const {
  DatasetWriter writer(context_.store, Retention::kResult);
  for (std::size_t first = 0; first < ids_.size(); first += kMaxMappingPieceSize) {
    const std::span ids = get_ids().subspan(first, std::min(kMaxMappingPieceSize, ids_.size() - first));
    writer.add_piece(states_.first + first, ids.size(), encode_id_piece(ids));
  }
  return gather_segments(context_, writer.take_segments());
}

}  // namespace dfamin::grouping
