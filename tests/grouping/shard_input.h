// Random shard files, and the collective functions on them.
#pragma once

#include <random>

#include "automaton/verified_digests.h"
#include "base/memory_store.h"
#include "grouping/cluster_grouping.h"
#include "shardfile/grouping.h"

namespace dfamin {

struct ShardRecords {
  ShardShape shape;
  std::vector<MatchRecord> matches;
  std::vector<TransitionRecord> transitions;
};

/// One ID receives 30% of the transitions. Some records are repeated.
ShardRecords make_random_records(std::mt19937_64& random, std::size_t id_count, std::uint32_t symbol_count,
                                 bool allows_missing_transitions);

/// Divides `records` among `shard_count` files, in their order, and stores those as an upload does.
class ShardInput {
 public:
  explicit ShardInput(const ShardRecords& records);

  /// Returns the result of the grouping on one machine.
  const GroupedShards& get_reference() const { return reference_.value(); }

  GroupedInput group_records(Rank rank_count, std::uint64_t batch_bytes, const RankMemory& memory = {});
  /// Returns the message of the VerificationError, or an empty string.
  std::string check_rows(const GroupedInput& grouped, Rank rank_count, std::uint64_t batch_bytes,
                         IdWidth width);

  /// Returns the result of find_transition_fault, or an empty string.
  std::string check_transition(UserId source_id, std::uint32_t symbol, Rank rank_count);

  TableDigests table_digests;  ///< Of the latest check_rows that passed.
  MemoryStore store{/*is_remote=*/true};
  StoredShards shards;

 private:
  std::optional<GroupedShards> reference_;
};

}  // namespace dfamin
