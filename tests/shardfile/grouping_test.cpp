#include "shardfile/grouping.h"

#include <gmock/gmock.h>

#include <functional>

#include "shardfile/grouping_check.h"
#include "shardfile/shard_writer.h"
#include "tests/support/temporary_directory.h"

namespace dfamin {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class GroupingTest : public testing::Test {
 public:
  std::vector<ShardFile> write_shard(const ShardShape& shape, const std::vector<MatchRecord>& matches,
                                     const std::vector<TransitionRecord>& transitions) const {
    const std::string path = directory.get_path() / "a.shard";
    ShardWriter writer(path, shape, 0, 1);
    writer.add_transitions(transitions);
    writer.add_matches(matches);
    writer.commit_file();
    return open_shards({&path, 1});
  }

  /// The last ID is unreachable, and only in a match.
  std::vector<ShardFile> write_example() const {
    return write_shard({2, 1, 50, true}, {{0, 9}, {UINT64_MAX, 4}, {0, 4}, {70, 4}, {0, 9}},
                       {{50, 0, 0}, {0, 1, 70}, {50, 1, 50}, {50, 0, 0}});
  }

  TemporaryDirectory directory;
};

bool passes_check(std::span<const ShardFile> shards, const GroupedShards& grouped,
                  std::span<const UserId> hinted_ids) {
  try {
    check_grouping(shards, grouped, IdIndex(hinted_ids, 1), 1);
    return true;
  } catch (const CorruptDataError&) {
    return false;
  }
}

LabelTable make_label_table(const std::vector<std::pair<Label, RuleId>>& rows) {
  LabelTable table;
  for (const auto& [label, rule_id] : rows) table.add_rule(label, rule_id);
  return table;
}

TEST_F(GroupingTest, NumbersStatesAndRuleSets) {
  const auto [automaton, mapping] = group_shards(write_example(), {});
  EXPECT_EQ(automaton.shape, (Shape{5, 2, 1}));
  EXPECT_THAT(automaton.rows.labels, ElementsAre(2, 0, 1, 1, 0));
  EXPECT_THAT(automaton.rows.targets, ElementsAre(4, 2, 0, 1, 4, 4, 4, 4, 4, 4));
  EXPECT_THAT(mapping.state_ids, ElementsAre(0, 50, 70, UINT64_MAX));
  EXPECT_TRUE(std::ranges::equal(mapping.label_table.find_rules(2), std::array{4U, 9U}));
}

TEST_F(GroupingTest, CheckRejectsEveryOtherLabelAndTarget) {
  const std::vector<ShardFile> shards = write_example();
  GroupedShards grouped = group_shards(shards, {});
  for (Buffer<std::uint32_t>* words : {&grouped.automaton.rows.labels, &grouped.automaton.rows.targets}) {
    for (std::uint32_t& word : *words) {
      const std::uint32_t expected = word;
      for (word = 0; word < 7; ++word)
        EXPECT_EQ(passes_check(shards, grouped, grouped.mapping.state_ids), word == expected)
            << &word - words->data();
      word = expected;
    }
  }
}

TEST_F(GroupingTest, CheckRejectsWrongMappings) {
  const std::vector<ShardFile> shards = write_example();
  const GroupedShards correct = group_shards(shards, {});
  const std::vector<std::function<void(Automaton32&, ShardMapping&)>> mutations = {
      [](auto& automaton, auto&) { automaton.shape.start_state = 0; },
      [](auto&, auto& mapping) { ++mapping.digest; },
      [](auto&, auto& mapping) { mapping.state_ids[2] = 71; },
      [](auto&, auto& mapping) {
        mapping.label_table = make_label_table({{1, 4}, {2, 4}, {2, 8}, {2, 9}});
      },
      [](auto&, auto& mapping) {
        mapping.label_table = make_label_table({{1, 4}, {2, 9}});
      },
      [](auto&, auto& mapping) {
        mapping.label_table = make_label_table({{1, 4}, {2, 4}, {2, 9}, {3, 5}});
      },
      // The remaining ones keep the language.
      [](auto& automaton, auto& mapping) {
        automaton.rows.labels = {1, 0, 2, 2, 0};
        mapping.label_table = make_label_table({{1, 4}, {1, 9}, {2, 4}});
      },
      [](auto& automaton, auto& mapping) {
        std::swap(mapping.state_ids[2], mapping.state_ids[3]);
        automaton.rows.targets[1] = 3;
      },
      [](auto& automaton, auto& mapping) {
        mapping.state_ids = {0, 50, 70, 71, UINT64_MAX};
        automaton = {{6, 2, 1}, {2, {2, 0, 1, 0, 1, 0}, {5, 2, 0, 1, 5, 5, 5, 5, 5, 5, 5, 5}}};
      },
      [](auto& automaton, auto& mapping) {
        mapping.state_ids = {0, 50, 70};
        automaton = {{4, 2, 1}, {2, {2, 0, 1, 0}, {3, 2, 0, 1, 3, 3, 3, 3}}};
      },
  };
  for (std::size_t index = 0; index < mutations.size(); ++index) {
    GroupedShards grouped = correct;
    mutations[index](grouped.automaton, grouped.mapping);
    EXPECT_FALSE(passes_check(shards, grouped, grouped.mapping.state_ids)) << index;
  }
}

TEST_F(GroupingTest, CheckRejectsATableThatWasBuiltFromWrongHints) {
  const std::vector<ShardFile> shards = write_example();
  GroupedShards grouped = group_shards(shards, {});
  grouped.automaton.rows.targets[1] = 3;
  EXPECT_FALSE(passes_check(shards, grouped, std::array<UserId, 4>{0, 50, UINT64_MAX, 70}));
}

TEST_F(GroupingTest, CheckRejectsANeedlessDeadState) {
  const std::vector<ShardFile> shards = write_shard({1, 1, 5, true}, {}, {{5, 0, 5}});
  GroupedShards grouped = group_shards(shards, {});
  grouped.automaton = {{2, 1, 0}, {1, {0, 0}, {0, 1}}};
  EXPECT_FALSE(passes_check(shards, grouped, grouped.mapping.state_ids));
}

TEST_F(GroupingTest, RefusesSparseRecordsBeforeItHasReadAll) {
  std::vector<TransitionRecord> chain;
  for (UserId id = 0; id < 100'000; ++id) chain.push_back({id, 0, id + 1});
  const std::vector<ShardFile> shards = write_shard({4096, 1, 0, true}, {}, chain);
  EXPECT_THAT([&] { group_shards(shards, {.memory_limit_bytes = 1 << 20}); },
              ThrowsMessage<OutOfMemoryError>(HasSubstr("a table of 8.19k or more states and 4096 symbols")));
}

}  // namespace
}  // namespace dfamin
