#include "tests/grouping/shard_input.h"

#include "collective/in_process.h"
#include "shardfile/shard_segments.h"
#include "shardfile/shard_writer.h"
#include "tests/support/temporary_directory.h"
#include "verify/shards/shard_check.h"
#include "verify/shards/transition_check.h"

namespace dfamin {
namespace {

template <typename Record>
void repeat_and_shuffle(std::mt19937_64& random, std::vector<Record>& records) {
  for (std::size_t count = random() % 3 * records.size() / 8; count > 0; --count)
    records.push_back(records[random() % records.size()]);
  if (random() % 2 == 0) std::ranges::shuffle(records, random);
}

template <typename Record>
std::span<const Record> select_share(const std::vector<Record>& records, std::size_t index,
                                     std::size_t count) {
  return std::span(records)
      .first(records.size() * (index + 1) / count)
      .subspan(records.size() * index / count);
}

}  // namespace

ShardRecords make_random_records(std::mt19937_64& random, std::size_t id_count, std::uint32_t symbol_count,
                                 bool allows_missing_transitions) {
  const UserId mask =
      std::array<UserId, 3>{UINT64_MAX, 0x30000FFFFFF, 2 * std::bit_ceil(id_count) - 1}[random() % 3];
  Buffer<UserId> ids{0, mask};
  while (ids.size() < id_count) ids.push_back(random() & mask);
  ids.resize(id_count);
  std::ranges::sort(ids);
  ids.resize(std::unique(ids.begin(), ids.end()) - ids.begin());
  const auto draw_id = [&] { return ids[random() % ids.size()]; };
  const UserId hot_id = draw_id();
  const std::uint64_t missing_percent = allows_missing_transitions ? random() % 3 * 40 : 0;
  ShardRecords records{
      {symbol_count, static_cast<std::uint32_t>(1 + random() % 5), draw_id(), allows_missing_transitions}};
  for (const UserId id : ids) {
    for (std::uint32_t symbol = 0; symbol < symbol_count; ++symbol) {
      if (random() % 100 >= missing_percent)
        records.transitions.push_back({id, symbol, random() % 10 < 3 ? hot_id : draw_id()});
    }
    while (random() % 3 == 0) records.matches.push_back({id, static_cast<RuleId>(random() % 6 - 1)});
  }
  repeat_and_shuffle(random, records.matches);
  repeat_and_shuffle(random, records.transitions);
  return records;
}

ShardInput::ShardInput(const ShardRecords& records) : shards{records.shape} {
  const TemporaryDirectory directory;
  const std::uint32_t count = records.shape.shard_count;
  std::vector<std::string> paths;
  for (std::uint32_t index = 0; index < count; ++index) {
    ShardWriter writer(paths.emplace_back(directory.get_path() / (std::to_string(index) + ".shard")),
                       records.shape, index, 1);
    writer.add_matches(select_share(records.matches, index, count));
    writer.add_transitions(select_share(records.transitions, index, count));
    writer.commit_file();
  }
  const std::vector<ShardFile> files = open_shards(paths);
  for (const ShardFile& file : files) {
    shards.checksum +=
        read_shard_segments(file, {}, 1, [&](ShardSegment segment) {
          const StateRange pieces =
              validate_shard_segment(segment.content, records.shape.symbol_count).pieces;
          shards.segments.push_back({store.put_segment(std::move(segment.content), Retention::kInput).get(),
                                     pieces.first_state, pieces.get_end_state(),
                                     static_cast<std::uint32_t>(pieces.row_count)});
        }).checksum;
  }
  try {
    reference_ = group_shards(files, {});
  } catch (const InvalidInputError&) {
    // The test expects the same of the ranks.
  }
}

GroupedInput ShardInput::group_records(Rank rank_count, std::uint64_t batch_bytes, const RankMemory& memory) {
  const Placement placement({1, 1}, rank_count);
  GroupedInput result;
  run_in_process(rank_count, [&](Communicator& communicator) {
    const bool is_root = communicator.get_rank() == 0;
    GroupedInput grouped = group_stored_shards({communicator, store, placement, {}, memory},
                                               is_root ? shards : StoredShards{shards.shape}, batch_bytes);
    if (is_root) result = std::move(grouped);
  });
  return result;
}

std::string ShardInput::check_transition(UserId source_id, std::uint32_t symbol, Rank rank_count) {
  const Placement placement({1, 1}, rank_count);
  std::string reason;
  run_in_process(rank_count, [&](Communicator& communicator) {
    const std::optional fault =
        find_transition_fault({communicator, store, placement}, shards, source_id, symbol, 1024);
    if (communicator.get_rank() == 0) reason = fault.value_or("");
  });
  return reason;
}

std::string ShardInput::check_rows(const GroupedInput& grouped, Rank rank_count, std::uint64_t batch_bytes,
                                   IdWidth width) try {
  const Placement placement(grouped.rows.automaton.shape, rank_count);
  run_in_process(rank_count, [&](Communicator& communicator) {
    const TableDigests digests = verify_shard_rows(
        {communicator, store, placement}, {shards, grouped.rows, grouped.mapping, batch_bytes}, width);
    if (communicator.get_rank() == 0) table_digests = digests;
  });
  return {};
} catch (const VerificationError& error) {
  return std::string("rejected: ") + error.what();
}

}  // namespace dfamin
