// Each record must be in the automaton, and marks what it accounts for. Afterwards every ID and every rule of
// every state must be marked, and so must every transition that does not enter the added dead state.
#include "shardfile/grouping_check.h"

#include <fmt/core.h>

#include "base/parallel.h"
#include "shardfile/record_stream.h"

namespace dfamin {
namespace {

[[noreturn]] void reject_grouping(std::string_view reason) {
  throw CorruptDataError(fmt::format("the automaton in memory differs from the shard files: {}", reason));
}

void require(bool condition, std::string_view reason) {
  if (!condition) reject_grouping(reason);
}

void require(bool condition, UserId id, std::string_view reason) {
  if (!condition) [[unlikely]]
    reject_grouping(fmt::format("state {}: {}", format_user_id(id), reason));
}

/// A bit set that threads may mark concurrently.
class Marks {
 public:
  explicit Marks(std::size_t size) : words_(size / 64 + 1, 0) {}

  [[gnu::always_inline]] void prefetch_mark(std::size_t index) const {
    __builtin_prefetch(&words_[index / 64]);
  }
  /// Writes only a new mark, so that the threads share the cache line of a frequent one.
  void set_mark(std::size_t index) {
    const std::atomic_ref word(words_[index / 64]);
    const std::uint64_t bit = std::uint64_t{1} << index % 64;
    if ((word.load(std::memory_order_relaxed) & bit) == 0) word.fetch_or(bit, std::memory_order_relaxed);
  }
  bool has_mark(std::size_t index) const { return (words_[index / 64] >> index % 64 & 1) != 0; }

 private:
  Buffer<std::uint64_t> words_;
};

/// Checks all that needs no record.
void check_structure(const ShardShape& shape, const GroupedShards& grouped) {
  const auto& [automaton_shape, rows] = grouped.automaton;
  const Buffer<UserId>& ids = grouped.mapping.state_ids;
  require(grouped.mapping.shape == shape && automaton_shape.symbol_count == shape.symbol_count &&
              rows.symbol_count == shape.symbol_count && rows.labels.size() == automaton_shape.state_count &&
              rows.targets.size() == automaton_shape.state_count * shape.symbol_count,
          "wrong shape");
  require(std::ranges::adjacent_find(ids, std::greater_equal()) == ids.end(), "IDs do not ascend");
  require(automaton_shape.start_state < ids.size() && ids[automaton_shape.start_state] == shape.start_id,
          "wrong start state");
  if (automaton_shape.state_count == ids.size()) return;
  require(automaton_shape.state_count == ids.size() + 1 && shape.allows_missing_transitions,
          "wrong state count");
  require(rows.labels.back() == 0 &&
              std::ranges::count(rows.get_row(ids.size()), ids.size()) == shape.symbol_count,
          "wrong dead state");
}

void check_label_table(const LabelTable& table, std::span<const Label> labels) {
  const std::size_t label_count = table.get_labels().size();
  std::vector<bool> is_used(label_count + 1);
  for (const Label label : labels) {
    require(label <= label_count, "a label is not in the label table");
    is_used[label] = true;
  }
  for (Label label = 1; label <= label_count; ++label) {
    const std::span rules = table.find_rules(label);
    require(is_used[label], "a label has no state");
    require(std::ranges::adjacent_find(rules, std::greater_equal()) == rules.end() &&
                std::ranges::lexicographical_compare(table.find_rules(label - 1), rules),
            "rule sets are not in lexicographic order");
  }
}

class RecordCheck {
 public:
  RecordCheck(const GroupedShards& grouped, const IdIndex& hints)
      : rows_(grouped.automaton.rows),
        ids_(grouped.mapping.state_ids),
        label_table_(grouped.mapping.label_table),
        hints_(hints),
        rule_offsets_(count_rules()),
        rule_marks_(rule_offsets_.back()),
        cell_marks_(rows_.targets.size()),
        state_marks_(ids_.size()) {
    state_marks_.set_mark(grouped.automaton.shape.start_state);
  }

  void check_matches(std::span<const MatchRecord> records) {
    for (const MatchRecord& record : records) {
      const std::uint32_t state = confirm_state(hints_.find_index(record.state_id), record.state_id);
      const std::span rules = label_table_.find_rules(rows_.labels[state]);
      const auto rule = std::ranges::lower_bound(rules, record.rule_id);
      require(rule != rules.end() && *rule == record.rule_id, record.state_id, "a rule is missing");
      rule_marks_.set_mark(rule_offsets_[state] + (rule - rules.begin()));
    }
  }

  void check_transitions(std::span<const TransitionRecord> records, Buffer<IdIndex::Endpoints>& endpoints) {
    constexpr std::size_t kPrefetchDistance = 16;
    hints_.find_endpoints(records, endpoints);
    for (std::size_t index = 0; index < records.size(); ++index) {
      if (const std::size_t later = index + kPrefetchDistance; later < records.size())
        prefetch_transition(endpoints[later], records[later].symbol);
      const TransitionRecord& record = records[index];
      const std::size_t cell =
          get_cell(confirm_state(endpoints[index].source, record.source_id), record.symbol);
      require(rows_.targets[cell] == confirm_state(endpoints[index].target, record.target_id),
              record.source_id, "a transition has another target");
      cell_marks_.set_mark(cell);
    }
  }

  /// Requires that all records were checked.
  void check_marks(unsigned thread_count) const {
    constexpr std::size_t kStatesPerTask = 1 << 14;
    std::atomic<bool> has_missing_transition = false;
    for_each_range(ids_.size(), kStatesPerTask, thread_count, [&](std::size_t first, std::size_t end) {
      bool is_complete = true;
      for (std::size_t state = first; state < end; ++state) is_complete &= check_state_marks(state);
      if (!is_complete) has_missing_transition = true;
    });
    require(has_missing_transition == (rows_.get_row_count() > ids_.size()), "wrong state count");
  }

 private:
  /// Returns the number of rules before each state, and their total.
  Buffer<std::size_t> count_rules() const {
    Buffer<std::size_t> offsets(ids_.size() + 1, 0);
    for (std::size_t state = 0; state < ids_.size(); ++state)
      offsets[state + 1] = offsets[state] + label_table_.find_rules(rows_.labels[state]).size();
    return offsets;
  }

  std::size_t get_cell(std::size_t state, std::uint32_t symbol) const {
    return state * rows_.symbol_count + symbol;
  }

  /// GCC drops a call of a function that only prefetches, unless it is inlined first.
  [[gnu::always_inline]] void prefetch_transition(IdIndex::Endpoints hint, std::uint32_t symbol) const {
    if (std::max(hint.source, hint.target) >= ids_.size()) return;
    __builtin_prefetch(&ids_[hint.source]);
    __builtin_prefetch(&ids_[hint.target]);
    __builtin_prefetch(&rows_.targets[get_cell(hint.source, symbol)]);
    cell_marks_.prefetch_mark(get_cell(hint.source, symbol));
  }

  /// Returns `hint` if it is the state of `id`.
  std::uint32_t confirm_state(std::uint32_t hint, UserId id) {
    require(hint < ids_.size() && ids_[hint] == id, id, "the ID has no state");
    state_marks_.set_mark(hint);
    return hint;
  }

  /// Returns whether each transition of `state` has a record.
  bool check_state_marks(std::size_t state) const {
    require(state_marks_.has_mark(state), ids_[state], "the ID is in no record");
    for (std::size_t rule = rule_offsets_[state]; rule < rule_offsets_[state + 1]; ++rule)
      require(rule_marks_.has_mark(rule), ids_[state], "a rule is in no record");
    bool is_complete = true;
    for (std::size_t cell = get_cell(state, 0); cell < get_cell(state + 1, 0); ++cell) {
      if (cell_marks_.has_mark(cell)) continue;
      require(rows_.targets[cell] == ids_.size(), ids_[state], "a transition is in no record");
      is_complete = false;
    }
    return is_complete;
  }

  const DenseRows32& rows_;
  std::span<const UserId> ids_;
  const LabelTable& label_table_;
  const IdIndex& hints_;
  Buffer<std::size_t> rule_offsets_;
  Marks rule_marks_;
  Marks cell_marks_;
  Marks state_marks_;
};

}  // namespace

void check_grouping(std::span<const ShardFile> shards, const GroupedShards& grouped, const IdIndex& hints,
                    unsigned thread_count) {
  check_structure(shards[0].header.shape, grouped);
  check_label_table(grouped.mapping.label_table, grouped.automaton.rows.labels);
  RecordCheck check(grouped, hints);
  // An equal digest shows that this pass has read the bytes that the reported digest stands for.
  const std::uint64_t digest = scan_records(shards, {thread_count, /*needs_digest=*/true}, [&] {
    return [&, endpoints = Buffer<IdIndex::Endpoints>()](const RecordBlock& block) mutable {
      check.check_matches(block.matches);
      check.check_transitions(block.transitions, endpoints);
    };
  });
  require(digest == grouped.mapping.digest, "wrong digest");
  check.check_marks(thread_count);
}

}  // namespace dfamin
