// Lookups that trust neither LookupPlan, the placement nor the messages, which the refinement uses too.
#pragma once

#include <absl/functional/function_ref.h>

#include "collective/rank_service.h"
#include "shard/lookup_plan.h"
#include "shard/shard.h"
#include "verify/failure_propagation.h"

namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify {

/// The distinct elements of a list of states.
class DistinctStates {
 public:
  /// `list` must stay unchanged until take_indexes has visited it.
  explicit DistinctStates(std::span<const StateId> list) : list_(list) {
    std::tie(states_, indexes_) = LookupPlan::deduplicate_keys(list);
  }

  std::size_t get_count() const { return states_.size(); }

  /// Returns the index of each element of the list among the distinct ones. Checks each, and then calls
  /// `visit(position_in_list, index)`, which may overwrite that element.
  Buffer<std::uint32_t> take_indexes(auto visit) {
    const std::span<const StateId> states = states_;
    const std::uint32_t* indexes = indexes_.data();
    for (std::size_t position = 0; const StateId state : list_) {
      const std::uint32_t index = indexes[position];
      if (index >= states.size() || states[index] != state)
        fail_check("a lookup has no request for state {}", state);
      visit(position++, index);
    }
    return std::move(indexes_);
  }

  /// Follows take_indexes. They ascend.
  Buffer<StateId> take_states() { return std::move(states_); }

 private:
  std::span<const StateId> list_;
  Buffer<StateId> states_;
  Buffer<std::uint32_t> indexes_;
};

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
  /// for each state. `read_replies` may overwrite the states that it gets.
  void fetch_replies(std::span<const StateId> states, std::span<const SearchDepth> arguments,
                     ReplyReader read_replies) const;

 private:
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

  /// The same, but frees both lists before it waits for other ranks.
  Buffer<StateId> consume_states(Buffer<StateId> states, Buffer<SearchDepth> arguments) const;

 private:
  struct Request {
    Buffer<StateId> distinct_states;
    Buffer<SearchDepth> minimums;   ///< Of the arguments of each.
    Buffer<std::uint32_t> indexes;  ///< Of each original state among those.
  };

  static Request make_request(std::span<const StateId> states, std::span<const SearchDepth> arguments);
  Buffer<StateId> fetch_remote_values(Request request) const;
  Buffer<StateId> read_values(std::span<const std::uint32_t> indexes,
                              std::span<const SearchDepth> arguments) const;

  bool is_shared_;
  std::span<const StateId> values_;
  Observer observe_;
  CheckedLookup lookup_;
};

}  // namespace dfamin::inline DFAMIN_ID_NAMESPACE::verify
