// Stores a correct grouping with one fault, with valid encodings and checksums. The check must reject it.
#include <gmock/gmock.h>

#include <map>
#include <numeric>

#include "base/record_codec.h"
#include "rows/row_digest.h"
#include "rows/row_set.h"
#include "shardfile/shard_piece.h"
#include "tests/grouping/shard_input.h"

namespace dfamin {
namespace {

using testing::HasSubstr;

/// What a grouping claims.
struct Claim {
  Automaton32 automaton;
  std::vector<UserId> ids;
  std::vector<std::vector<RuleId>> sets;
  std::vector<Repetition> repetitions;  ///< Each `row` is a state.
  std::vector<std::uint32_t> states;    ///< The rows that are stored.
};

Claim make_correct_claim(ShardInput& input) {
  const auto& [automaton, mapping] = input.get_reference();
  Claim claim{automaton, {mapping.state_ids.begin(), mapping.state_ids.end()}};
  for (const Label label : mapping.label_table.get_labels())
    claim.sets.emplace_back(mapping.label_table.find_rules(label).begin(),
                            mapping.label_table.find_rules(label).end());
  for (const std::uint32_t state : list_indexes(automaton.shape.state_count)) claim.states.push_back(state);
  std::map<std::tuple<std::uint32_t, std::uint32_t, RuleId>, std::uint32_t> counts;
  for (const DatasetSegment& entry : input.shards.segments) {
    const SegmentRange range{entry.segment, 0, entry.segment.size};
    for (const Piece& stored : parse_segment(input.store.read_ranges({&range, 1})[0])) {
      ShardPiece piece;
      decode_shard_piece(stored.encoded.bytes, automaton.shape.symbol_count, piece);
      for (std::size_t index = 0; index < piece.sources.size(); ++index) {
        const auto state = std::ranges::lower_bound(claim.ids, piece.sources[index]) - claim.ids.begin();
        for (auto [offset, end] = piece.get_run(index); offset < end; ++offset)
          ++counts[{state, piece.symbols[piece.codes[offset]],
                    piece.has_matches() ? piece.targets[piece.codes[offset]] : 0}];
      }
    }
  }
  for (const auto& [key, count] : counts) {
    if (count > 1)
      claim.repetitions.push_back({std::get<0>(key), std::get<1>(key), std::get<2>(key), count - 1});
  }
  return claim;
}

/// Stores permuted rows, and pieces of 1 or 2 items, so that most neighbors are on different ranks.
GroupedInput store_claim(SegmentStore& store, Claim claim, std::mt19937_64& random) {
  const Shape& shape = claim.automaton.shape;
  const auto store_pieces = [&](std::size_t size, const auto& encode) {
    DatasetWriter writer(store, Retention::kScratch);
    for (std::size_t first = 0, count = 0; first < size; first += count) {
      count = std::min<std::size_t>(1 + random() % 2, size - first);
      writer.add_piece(first, count, encode(first, count));
    }
    return writer.take_segments();
  };
  GroupedInput stored{{{shape}}, {claim.ids.size(), claim.sets.size()}};
  stored.mapping.state_ids = store_pieces(claim.ids.size(), [&](std::size_t first, std::size_t count) {
    return encode_id_piece(std::span(claim.ids).subspan(first, count));
  });
  LabelTable table;
  for (Label label = 1; label <= claim.sets.size(); ++label) {
    for (const RuleId rule_id : claim.sets[label - 1]) table.add_rule(label, rule_id);
  }
  stored.mapping.label_table = store_pieces(claim.sets.size(), [&](std::size_t first, std::size_t count) {
    return encode_label_piece(table, first + 1, count);
  });

  std::ranges::shuffle(claim.states, random);
  RowSet set(shape.symbol_count);
  set.append_rows(list_states(0, shape.state_count), claim.automaton.rows);
  RowSetCodec codec(shape);
  DatasetWriter repetition_writer(store, Retention::kScratch);
  stored.rows.automaton.rows = store_pieces(claim.states.size(), [&](std::size_t first, std::size_t count) {
    const std::span states = std::span(claim.states).subspan(first, count);
    Buffer<Repetition> repetitions;
    for (std::uint32_t row = 0; row < count; ++row) {
      stored.rows.checksum += checksum_rows(states[row], claim.automaton.rows.copy_rows(states[row], 1));
      for (const Repetition& repetition : claim.repetitions) {
        if (repetition.row == states[row])
          repetitions.push_back({row, repetition.symbol, repetition.rule_id, repetition.count});
      }
    }
    std::ranges::sort(repetitions, {}, &Repetition::get_key);
    repetition_writer.add_piece(first, count, encode_records(repetitions));
    return codec.encode_piece(set, states);
  });
  stored.mapping.repetitions = repetition_writer.take_segments();
  return stored;
}

/// Replaces each state `s` by `new_states[s]`. A state that gets no row has label 0 and the last target.
void renumber_states(Claim& claim, const std::vector<std::uint32_t>& new_states, std::uint32_t state_count) {
  const Automaton32 old = claim.automaton;
  auto& [shape, rows] = claim.automaton;
  shape = {state_count, shape.symbol_count, new_states[shape.start_state]};
  rows.labels.assign(state_count, 0);
  rows.targets.assign(std::size_t{state_count} * shape.symbol_count, state_count - 1);
  for (std::uint32_t state = 0; state < old.shape.state_count; ++state) {
    rows.labels[new_states[state]] = old.rows.labels[state];
    std::ranges::transform(old.rows.get_row(state), rows.get_row(new_states[state]).begin(),
                           [&](std::uint32_t target) { return new_states[target]; });
  }
  for (Repetition& repetition : claim.repetitions) repetition.row = new_states[repetition.row];
  claim.states.resize(state_count);
  std::iota(claim.states.begin(), claim.states.end(), 0);
}

class ShardCheckTest : public testing::Test {
 public:
  std::string check_claim(const Claim& claim) {
    return input.check_rows(store_claim(input.store, claim, random), 1 + random() % 3, 1 << random() % 12,
                            random() % 2 == 0 ? IdWidth::k32 : IdWidth::k64);
  }

  /// State 0 has the rules 4 and 9, state 1 is the start, 3 is only a target, 4 only a match, and 5 is dead.
  ShardRecords records{{2, 4, 50, true},
                       {{0, 9}, {UINT64_MAX, 4}, {0, 4}, {70, 4}, {0, 9}},
                       {{50, 0, 0}, {0, 1, 70}, {50, 1, 50}, {70, 0, 80}, {50, 0, 0}}};
  ShardInput input{records};
  const Claim correct = make_correct_claim(input);
  std::mt19937_64 random{1};
};

TEST_F(ShardCheckTest, AcceptsOnlyTheCorrectLabelsAndTargets) {
  ASSERT_EQ(correct.repetitions.size(), 2U);
  Claim claim = correct;
  for (Buffer<std::uint32_t>* words : {&claim.automaton.rows.labels, &claim.automaton.rows.targets}) {
    for (std::uint32_t& word : *words) {
      const std::uint32_t expected = word;
      for (word = 0; word < 7; ++word)
        EXPECT_EQ(check_claim(claim).empty(), word == expected) << &word - words->data();
      word = expected;
    }
  }
}

TEST_F(ShardCheckTest, RejectsEachFlippedBitOfAnId) {
  for (unsigned bit = 0; bit < 64; ++bit) {
    Claim claim = correct;
    claim.ids[bit < 4 ? 0 : 4] ^= UserId{1} << bit;
    EXPECT_NE(check_claim(claim), "") << bit;
    claim = correct;
    claim.ids[3] ^= UserId{1} << bit;
    EXPECT_NE(check_claim(claim), "") << bit;
  }
}

TEST_F(ShardCheckTest, RejectsForgeriesByTheCheckThatIsMeantForThem) {
  const std::vector<std::pair<const char*, void (*)(Claim&)>> forgeries = {
      {"start state", [](Claim& claim) { claim.automaton.shape.start_state = 0; }},
      {"wrong shape", [](Claim& claim) { claim.automaton.shape.start_state = 5; }},
      {"wrong shape",
       [](Claim& claim) {
         renumber_states(claim, {0, 1, 2, 3, 4, 5}, 7);
       }},
      {"IDs do not ascend",
       [](Claim& claim) {
         std::swap(claim.ids[2], claim.ids[3]);
         renumber_states(claim, {0, 1, 3, 2, 4, 5}, 6);
       }},
      {"IDs do not ascend",
       [](Claim& claim) {
         claim.ids.insert(claim.ids.begin() + 3, 80);
         renumber_states(claim, {0, 1, 2, 3, 5, 6}, 7);
       }},
      {"75 is in no record",
       [](Claim& claim) {
         claim.ids.insert(claim.ids.begin() + 3, 75);
         renumber_states(claim, {0, 1, 2, 4, 5, 6}, 7);
       }},
      {"has no row", [](Claim& claim) { std::erase(claim.states, 3); }},
      {"has two rows", [](Claim& claim) { claim.states.push_back(3); }},
      {"dead state is missing", [](Claim& claim) { claim.states.pop_back(); }},
      {"dead state is missing", [](Claim& claim) { claim.states.push_back(5); }},
      {"rule sets do not ascend",
       [](Claim& claim) {
         std::swap(claim.sets[0], claim.sets[1]);
         claim.automaton.rows.labels = {1, 0, 2, 0, 2, 0};
       }},
      {"rule sets do not ascend",
       [](Claim& claim) {
         claim.sets.insert(claim.sets.begin(), {4});
         claim.automaton.rows.labels = {3, 0, 1, 0, 2, 0};
       }},
      {"they do not ascend",
       [](Claim& claim) {
         claim.sets[1] = {4, 9, 9};
       }},
      {"label has no state", [](Claim& claim) { claim.sets.push_back({7}); }},
      {"other records",
       [](Claim& claim) {
         claim.sets[1] = {4, 8, 9};
       }},
      {"other records", [](Claim& claim) { claim.repetitions.pop_back(); }},
      {"repetitions do not ascend", [](Claim& claim) { claim.repetitions.push_back(claim.repetitions[0]); }},
      {"names no record",
       [](Claim& claim) {
         claim.repetitions.push_back({1, 2, 0, 1});
       }},
      // The repetition would account for both records of the rule 9.
      {"which its state lacks", [](Claim& claim) {
         claim.sets.pop_back();
         claim.automaton.rows.labels[0] = 1;
         claim.repetitions[0].count = 2;
       }}};
  for (const auto& [message, forge] : forgeries) {
    for (int repetition = 0; repetition < 4; ++repetition) {
      Claim claim = correct;
      forge(claim);
      EXPECT_THAT(check_claim(claim), HasSubstr(message));
    }
  }
}

TEST_F(ShardCheckTest, RejectsADeadStateThatNoRecordLacks) {
  ShardInput complete({{1, 1, 7, true}, {}, {{7, 0, 7}}});
  Claim claim = make_correct_claim(complete);
  renumber_states(claim, {0}, 2);
  EXPECT_THAT(complete.check_rows(store_claim(complete.store, claim, random), 2, 1024, IdWidth::k32),
              HasSubstr("not needed"));
}

TEST_F(ShardCheckTest, RejectsRowsForInvalidRecords) {
  const GroupedInput stored = store_claim(input.store, correct, random);
  input.shards.shape.allows_missing_transitions = false;
  EXPECT_THAT(input.check_rows(stored, 2, 1024, IdWidth::k32), HasSubstr("wrong shape"));
  records.transitions.back().target_id = 70;
  ShardInput conflict(records);
  EXPECT_THAT(conflict.check_rows(store_claim(conflict.store, correct, random), 2, 1024, IdWidth::k32),
              HasSubstr("other records"));
}

TEST_F(ShardCheckTest, RejectsLostSegmentsAndWrongChecksums) {
  const GroupedInput stored = store_claim(input.store, correct, random);
  for (const auto damage :
       {+[](GroupedInput& copy) { ++copy.rows.checksum; },
        +[](GroupedInput& copy) { copy.mapping.state_ids.clear(); },
        +[](GroupedInput& copy) { copy.mapping.label_table.push_back(copy.mapping.label_table[0]); },
        +[](GroupedInput& copy) { ++copy.mapping.label_count; }}) {
    GroupedInput copy = stored;
    damage(copy);
    EXPECT_NE(input.check_rows(copy, 2, 1024, IdWidth::k32), "");
  }
  input.shards.segments.pop_back();
  EXPECT_THAT(input.check_rows(stored, 2, 1024, IdWidth::k32), HasSubstr("stored records have checksum"));
}

TEST_F(ShardCheckTest, RejectsRandomMutationsOfRandomInputs) {
  for (int seed = 0; seed < 25; ++seed) {
    SCOPED_TRACE(seed);
    ShardInput other(make_random_records(random, 2 + random() % 30, 1 + random() % 70, seed % 2 == 0));
    const Claim expected = make_correct_claim(other);
    for (int mutation = 0; mutation < 6; ++mutation) {
      Claim claim = expected;
      auto& [shape, rows] = claim.automaton;
      const auto draw_element = [&](auto& elements) -> auto& { return elements[random() % elements.size()]; };
      if (mutation == 1) draw_element(rows.targets) = random() % shape.state_count;
      if (mutation == 2) std::swap(draw_element(rows.targets), draw_element(rows.targets));
      if (mutation == 3) std::swap(draw_element(rows.labels), draw_element(rows.labels));
      if (mutation == 4) draw_element(claim.ids) ^= UserId{1} << random() % 64;
      if (mutation == 5 && !claim.sets.empty()) draw_element(draw_element(claim.sets)) ^= 1U << random() % 32;
      const bool is_correct =
          claim.automaton == expected.automaton && claim.ids == expected.ids && claim.sets == expected.sets;
      const std::string verdict =
          other.check_rows(store_claim(other.store, claim, random), 1 + random() % 3, 4096, IdWidth::k32);
      EXPECT_EQ(verdict.empty(), is_correct) << mutation << verdict;
    }
  }
}

}  // namespace
}  // namespace dfamin
