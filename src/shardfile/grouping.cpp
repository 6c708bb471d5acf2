// Pass 1 collects the IDs, whose ranks are the states. Pass 2 stores each transition in its cell of the
// table, so the order and the skew of the records matter to neither memory nor the balance of the threads.
#include "shardfile/grouping.h"

#include <fmt/core.h>

#include "automaton/table_memory.h"
#include "base/parallel.h"
#include "base/sort.h"
#include "base/units.h"
#include "shardfile/grouping_check.h"
#include "shardfile/id_collection.h"
#include "shardfile/record_stream.h"
#include "shardfile/rule_sets.h"

namespace dfamin {
namespace {

constexpr std::uint32_t kMissingTarget = UINT32_MAX;
constexpr std::size_t kCellsPerTask = 1 << 18;

/// Refuses an input that does not fit. The sizes are floating-point, because their sums may exceed 2^64.
class SizeCheck {
 public:
  SizeCheck(std::span<const ShardFile> shards, std::uint64_t memory_limit_bytes)
      : path_(shards[0].path), shape_(shards[0].header.shape), memory_limit_bytes_(memory_limit_bytes) {
    for (const ShardFile& shard : shards) {
      match_count_ += static_cast<double>(shard.header.match_count);
      transition_count_ += static_cast<double>(shard.header.transition_count);
    }
  }

  /// Assumes that no record is a duplicate: only a pass over all records could tell.
  void check_headers() const { require_memory(transition_count_ / shape_.symbol_count); }

  void check_id_count(std::uint64_t id_count) const {
    // One state is left for the dead state.
    if (id_count >= get_max_state_count(IdWidth::k32)) {
      throw InvalidInputError(fmt::format("{}: shards have at least {} states, expected at most {}", path_,
                                          id_count, get_max_state_count(IdWidth::k32) - 1));
    }
    require_memory(static_cast<double>(id_count));
  }

 private:
  void require_memory(double state_count) const {
    constexpr double kBytesPerMatch = 16;
    constexpr double kBytesPerCell = sizeof(std::uint32_t) + 1.0 / 8;  // check_grouping has a bit for each.
    constexpr double kBytesPerState = sizeof(Label) + 2 * sizeof(UserId) + IdIndex::kBytesPerId + 1;
    const double size =
        state_count * (kBytesPerState + shape_.symbol_count * kBytesPerCell) + match_count_ * kBytesPerMatch;
    if (size <= static_cast<double>(memory_limit_bytes_)) return;
    throw OutOfMemoryError(fmt::format(
        "{}: out of memory: shards with {} transitions and {} matches need at least {}, for a table of {} or "
        "more states and {} symbols, but this machine has {}",
        path_, abbreviate_count(transition_count_), abbreviate_count(match_count_), format_bytes(size),
        abbreviate_count(state_count), shape_.symbol_count,
        format_bytes(static_cast<double>(memory_limit_bytes_))));
  }

  std::string path_;
  ShardShape shape_;
  std::uint64_t memory_limit_bytes_;
  double match_count_ = 0;
  double transition_count_ = 0;
};

/// Returns a row without transitions for each of `state_count` states, and has capacity for one more.
DenseRows32 allocate_rows(const ShardFile& shard, std::size_t state_count, unsigned thread_count) {
  DenseRows32 rows{.symbol_count = shard.header.shape.symbol_count};
  reserve_table(rows, state_count + 1, shard.path);
  rows.resize_rows(state_count, rows.symbol_count);
  std::ranges::fill(rows.labels, 0);
  for_each_range(rows.targets.size(), kCellsPerTask, thread_count, [&](std::size_t first, std::size_t end) {
    std::fill(rows.targets.begin() + first, rows.targets.begin() + end, kMissingTarget);
  });
  return rows;
}

[[noreturn]] void reject_conflict(const ShardFile& shard, const TransitionRecord& record, UserId other_id) {
  throw InvalidInputError(fmt::format("{}: {}", shard.path, describe_conflict(record, other_id)));
}

/// Thread-safe for one `rows`.
void store_transitions(const RecordBlock& block, std::span<const IdIndex::Endpoints> endpoints,
                       std::span<const UserId> state_ids, DenseRows32& rows) {
  constexpr std::size_t kPrefetchDistance = 24;
  const auto get_cell = [&](std::size_t index) -> std::uint32_t& {
    return rows.get_row(endpoints[index].source)[block.transitions[index].symbol];
  };
  // Pass 1 has seen the same version of the file, but a faulty disk may return other bytes.
  if (std::ranges::any_of(endpoints, [](const IdIndex::Endpoints& pair) {
        return std::max(pair.source, pair.target) == IdIndex::kAbsent;
      })) {
    throw InvalidInputError(fmt::format("{}: file changed while it was read", block.shard.path));
  }
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    __builtin_prefetch(&get_cell(std::min(index + kPrefetchDistance, endpoints.size() - 1)), /*rw=*/1);
    std::uint32_t previous = kMissingTarget;
    const std::uint32_t target = endpoints[index].target;
    if (!std::atomic_ref(get_cell(index)).compare_exchange_strong(previous, target) && previous != target)
      reject_conflict(block.shard, block.transitions[index], state_ids[previous]);
  }
}

/// Stores the transitions in `rows`, and returns the matches as pack_pair(state, rule_id).
Buffer<std::uint64_t> distribute_records(std::span<const ShardFile> shards, std::span<const UserId> state_ids,
                                         const IdIndex& index, unsigned thread_count, DenseRows32& rows) {
  std::size_t match_count = 0;
  for (const ShardFile& shard : shards) match_count += shard.header.match_count;
  Buffer<std::uint64_t> matches(match_count);
  std::atomic<std::size_t> next_match = 0;
  scan_records(shards, {thread_count}, [&] {
    return [&, endpoints = Buffer<IdIndex::Endpoints>()](const RecordBlock& block) mutable {
      std::ranges::transform(block.matches, matches.begin() + next_match.fetch_add(block.matches.size()),
                             [&](const MatchRecord& record) {
                               return pack_pair(index.find_index(record.state_id), record.rule_id);
                             });
      index.find_endpoints(block.transitions, endpoints);
      store_transitions(block, endpoints, state_ids, rows);
    };
  });
  return matches;
}

/// Sets the `labels` of the states that have `matches`, and returns their meaning.
LabelTable assign_labels(Buffer<std::uint64_t> matches, std::span<Label> labels) {
  sort_distinct_keys(matches);
  if (!matches.empty() && get_high(matches.back()) >= labels.size())
    throw InvalidInputError("a shard file changed while it was read");
  RuleSetIndex sets;
  sets.add_matches(std::exchange(matches, {}), labels);
  SortedRuleSets sorted = sets.sort_sets();
  for (Label& label : labels) label = sorted.labels[label];
  return std::move(sorted.table);
}

/// Adds the dead state if a transition is missing.
void complete_rows(const ShardFile& shard, std::span<const UserId> state_ids, unsigned thread_count,
                   DenseRows32& rows) {
  const auto dead_state = static_cast<std::uint32_t>(state_ids.size());
  const bool is_allowed = shard.header.shape.allows_missing_transitions;
  std::atomic<std::uint64_t> missing_count = 0;
  for_each_range(rows.targets.size(), kCellsPerTask, thread_count, [&](std::size_t first, std::size_t end) {
    const std::span cells = std::span(rows.targets).subspan(first, end - first);
    const std::size_t count = std::ranges::count(cells, kMissingTarget);
    if (count > 0) std::ranges::replace(cells, kMissingTarget, dead_state);
    missing_count += count;
  });
  if (missing_count == 0) return;
  if (!is_allowed) {
    const std::size_t cell = std::ranges::find(rows.targets, dead_state) - rows.targets.begin();
    throw InvalidInputError(
        fmt::format("{}: {}", shard.path,
                    describe_missing_transition(state_ids[cell / rows.symbol_count], cell % rows.symbol_count,
                                                missing_count)));
  }
  rows.resize_rows(state_ids.size() + 1, rows.symbol_count);
  rows.labels[dead_state] = 0;
  std::ranges::fill(rows.get_row(dead_state), dead_state);
}

}  // namespace

GroupedShards group_shards(std::span<const ShardFile> shards, const GroupingOptions& options) {
  validate_shard_coverage(shards);
  const SizeCheck size_check(shards, options.memory_limit_bytes);
  size_check.check_headers();
  auto [ids, digest] = collect_ids(shards, options.thread_count,
                                   [&](std::uint64_t id_count) { size_check.check_id_count(id_count); });
  GroupedShards grouped{
      .mapping = {.shape = shards[0].header.shape, .state_ids = std::move(ids), .digest = digest}};
  ShardMapping& mapping = grouped.mapping;
  const IdIndex index(mapping.state_ids, options.thread_count);

  DenseRows32& rows = grouped.automaton.rows;
  rows = allocate_rows(shards[0], mapping.state_ids.size(), options.thread_count);
  Buffer<std::uint64_t> matches =
      distribute_records(shards, mapping.state_ids, index, options.thread_count, rows);
  complete_rows(shards[0], mapping.state_ids, options.thread_count, rows);
  mapping.label_table =
      assign_labels(std::move(matches), std::span(rows.labels).first(mapping.state_ids.size()));
  grouped.automaton.shape = {rows.get_row_count(), rows.symbol_count,
                             index.find_index(mapping.shape.start_id)};
  check_grouping(shards, grouped, index, options.thread_count);
  return grouped;
}

}  // namespace dfamin
