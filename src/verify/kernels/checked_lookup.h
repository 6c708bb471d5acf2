// Lookups that trust neither LookupPlan, the placement nor the messages, which the refinement uses too.
#pragma once

#include <absl/functional/function_ref.h>

#include "collective/rank_service.h"
#include "shard/lookup_plan.h"
#include "shard/shard.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// Returns a plan with the distinct `states` in ascending order, and the index of each of `states` in those.
LookupPlan list_distinct_states(std::span<const StateId> states);

/// Returns the index of each of the ascending `states`. Throws CorruptDataError unless all are in `ranges`.
Buffer<std::uint32_t> find_local_indexes(std::span<const Chunk> ranges, std::span<const StateId> states);

/// Consecutive states with one owner.
struct OwnerRange {
  Rank owner;
  StateNumber end_state;
};

/// Has the lifetime requirements of RankService. No function is collective, and fetch_replies is thread-safe.
class CheckedLookup {
 public:
  /// Records of `word_count` 32-bit words.
  struct Column {
    template <Serializable Record>
    static Column wrap_records(Buffer<Record> records) {
      return {std::move(records).template reinterpret_as<std::byte>(),
              sizeof(Record) / sizeof(std::uint32_t)};
    }

    Bytes bytes;
    std::uint32_t word_count = 1;
  };

  static constexpr std::size_t kColumnCount = 3;
  /// A request has states and their arguments. A reply has a record for each state, and any further ones.
  using Message = std::array<Column, kColumnCount>;
  using ColumnReaders = std::array<ByteReader, kColumnCount>;
  /// Gets the ascending indexes of states in their owner's arrays, and their arguments, if any. Has the
  /// requirements of CallHandler.
  using Answer = std::function<Message(std::span<const std::uint32_t>, std::span<const SearchDepth>)>;
  /// Gets some states, and consumes their records from the readers of the columns of a reply.
  using ReplyReader = absl::FunctionRef<void(std::span<const StateId>, ColumnReaders&)>;

  /// `ranges` are the states of this rank.
  CheckedLookup(const Shard& shard, std::function<OwnerRange(StateId)> find_owner,
                std::span<const Chunk> ranges, Answer answer);

  /// Passes the distinct, ascending `states` to `read_replies` in order. `arguments` is empty, or has one
  /// for each state.
  void fetch_replies(std::span<const StateId> states, std::span<const SearchDepth> arguments,
                     ReplyReader read_replies) const;

 private:
  Message answer_request(Message request) const;
  Bytes answer_message(ByteSpan encoded) const;

  const Shard& shard_;
  std::function<OwnerRange(StateId)> find_owner_;
  std::span<const Chunk> ranges_;
  Answer answer_;
  RankService service_;
};

/// A CheckedLookup of an array with an ID for each state of a shard.
class ColumnLookup {
 public:
  /// Gets the indexes in `values` of some requested states, and their arguments. Has the requirements of
  /// CallHandler.
  using Observer = std::function<void(std::span<const std::uint32_t>, std::span<const SearchDepth>)>;

  /// `values` is by state if shares_arrays(shard), and otherwise by LocalIndex.
  ColumnLookup(const Shard& shard, std::span<const StateId> values, Observer observe = nullptr);

  /// Returns the value of each of `states`. With an observer, each has one of `arguments`. For a repeated
  /// state, the observer may get only the lowest.
  Buffer<StateId> fetch_values(std::span<const StateId> states,
                               std::span<const SearchDepth> arguments = {}) const;

 private:
  Buffer<StateId> read_values(std::span<const std::uint32_t> indexes,
                              std::span<const SearchDepth> arguments) const;

  bool is_shared_;
  std::span<const StateId> values_;
  Observer observe_;
  CheckedLookup lookup_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
