#include "tests/verify/mutations.h"

#include "base/typed_index.h"
#include "tests/verify/naive_refinement.h"

namespace dfamin {
namespace {

struct Mutator {
  Proof& proof;
  std::mt19937& random;

  auto& draw_element(auto&& values) { return values[random() % values.size()]; }
  StateId draw_output_state() { return random() % proof.output.shape.state_count; }

  /// Chooses a near value, another one of at most `limit`, or rarely an extreme one.
  template <typename Value>
  void change_value(Value& value, std::uint64_t limit) {
    using Integer = IntegerOfSize<Value>;
    const Integer old_value = value;
    const std::uint32_t bits = random();
    const auto other_value = static_cast<Integer>(bits % (limit + 1));
    const Integer flipped_bit = Integer{1} << bits % (8 * sizeof value);
    // A check that truncates a 64-bit value would take this one for `old_value`.
    const auto alias = static_cast<Integer>(old_value + (std::uint64_t{1} << 32));
    value = draw_element(std::array<Integer, 6>{old_value + 1, old_value - 1, other_value,
                                                alias == old_value ? other_value : alias,
                                                old_value ^ flipped_bit, ~Integer{0} - bits % 4});
  }

  void change_start_state() {
    StateId start_state = to_id(proof.output.shape.start_state);
    change_value(start_state, proof.output.shape.state_count);
    proof.output.shape.start_state = start_state;
  }
  void change_target(Automaton& automaton) {
    change_value(draw_element(automaton.rows.targets), automaton.shape.state_count);
  }

  StateId find_representative(StateId output_state) const {
    return std::ranges::find(proof.state_map, output_state) - proof.state_map.begin();
  }

  /// Copies the row of `output_state` to its members, so that only reachability and minimality can fail.
  void update_members(StateId output_state) {
    const std::span<const StateId> output_row = proof.output.rows.get_row(output_state);
    for (StateId state = 0; state < proof.state_map.size(); ++state) {
      if (proof.state_map[state] != output_state) continue;
      proof.input.rows.labels[state] = proof.output.rows.labels[output_state];
      const std::span<StateId> row = proof.input.rows.get_row(state);
      std::ranges::transform(row, output_row, row.begin(), [&](StateId target, StateId output_target) {
        return proof.state_map[target] == output_target ? target : find_representative(output_target);
      });
    }
  }

  void redirect_block() {
    const StateId state = draw_output_state();
    draw_element(proof.output.rows.get_row(state)) = draw_output_state();
    update_members(state);
  }

  void relabel_block() {
    const StateId state = draw_output_state();
    change_value(proof.output.rows.labels[state], 2);
    update_members(state);
  }

  /// Makes a state equivalent to its parent or to a random state.
  void duplicate_block() {
    const StateId state = draw_output_state();
    StateId source = proof.lineage[state].parent;
    if (source == kNoState || random() % 2 == 0) source = draw_output_state();
    if (source == state) return;
    proof.output.rows.labels[state] = proof.output.rows.labels[source];
    std::ranges::copy(proof.output.rows.get_row(source), proof.output.rows.get_row(state).begin());
    update_members(state);
  }

  /// Renumbers the blocks of the state map, and takes the output rows from the representatives.
  void rebuild_output() {
    const Proof old = proof;
    std::vector<StateId> numbers(old.lineage.size(), kNoState);
    std::vector<StateId> representatives;
    for (StateId state = 0; state < old.state_map.size(); ++state) {
      if (old.state_map[state] == kNoState) continue;
      StateId& number = numbers[old.state_map[state]];
      if (number == kNoState) {
        number = representatives.size();
        representatives.push_back(state);
      }
      proof.state_map[state] = number;
    }
    const Shape shape{static_cast<StateId>(representatives.size()), old.input.shape.symbol_count,
                      proof.state_map[old.input.shape.start_state]};
    proof.output = {shape, {shape.symbol_count}};
    proof.lineage.clear();
    proof.records.clear();
    for (const StateId state : representatives) {
      proof.output.rows.labels.push_back(old.input.rows.labels[state]);
      for (const StateId target : old.input.rows.get_row(state))
        proof.output.rows.targets.push_back(proof.state_map[target]);
      Lineage& origin = proof.lineage.emplace_back(old.lineage[old.state_map[state]]);
      if (origin.parent != kNoState) origin.parent = numbers[origin.parent];
      proof.records.push_back(old.records[old.state_map[state]]);
    }
  }

  /// The result of a fingerprint collision: a block never leaves its parent.
  void merge_with_parent() {
    const StateId state = draw_output_state();
    const StateId parent = proof.lineage[state].parent;
    if (parent == kNoState) return;
    std::ranges::replace(proof.state_map, state, parent);
    for (Lineage& origin : proof.lineage) {
      if (origin.parent == state) origin.parent = parent;
    }
    rebuild_output();
  }

  /// Moves a member that is no representative to a new block: a sibling or a child of its old block.
  void split_block() {
    std::vector<StateId> members;
    StateId next_state = 0;
    for (StateId state = 0; state < proof.state_map.size(); ++state) {
      if (proof.state_map[state] < next_state) members.push_back(state);
      if (proof.state_map[state] == next_state) ++next_state;
    }
    if (members.empty()) return;
    const StateId block = std::exchange(proof.state_map[draw_element(members)], next_state);
    Lineage origin = proof.lineage[block];
    if (const std::uint32_t delay = random() % 4; delay > 0) origin = {block, origin.birth_round + delay};
    proof.lineage.push_back(origin);
    proof.records.push_back(proof.records[block]);
    rebuild_output();
  }

  /// Gives an unreachable state the row and the block of a reachable one.
  void map_unreachable_state() {
    const auto entry = std::find(proof.state_map.begin() + random() % proof.state_map.size(),
                                 proof.state_map.end(), kNoState);
    if (entry == proof.state_map.end()) return;
    *entry = 0;
    update_members(0);
  }

  void change_rule() {
    if (proof.rules.empty()) return;
    RoundRule& rule = draw_element(proof.rules);
    if (random() % 4 == 0) {
      rule.rule = static_cast<JumpRule>(random() % 3);
    } else if (rule.lanes.empty() || random() % 4 == 0) {
      change_value(rule.round, 6);
    } else {
      PathLane& lane = draw_element(rule.lanes);
      change_value(random() % 2 == 0 ? lane.symbol : lane.next_lane, 4);
    }
  }

  /// Returns the records of a random state that has some, or null.
  std::vector<CertificateRecord>* draw_records() {
    const auto records = std::find_if(proof.records.begin() + draw_output_state(), proof.records.end(),
                                      [](const auto& list) { return !list.empty(); });
    return records == proof.records.end() ? nullptr : &*records;
  }

  void change_record() {
    std::vector<CertificateRecord>* records = draw_records();
    if (records == nullptr) return;
    CertificateRecord& record = draw_element(*records);
    auto halves = std::bit_cast<std::array<std::uint32_t, 2>>(record.value);
    std::uint32_t kind = static_cast<std::uint32_t>(record.kind);
    std::uint32_t lane = record.lane;
    change_value(*draw_element(std::array{halves.data(), &halves[1], &record.round, &kind, &lane}), 4);
    record = {record.round, static_cast<RecordKind>(kind), static_cast<std::uint16_t>(lane),
              std::bit_cast<std::uint64_t>(halves)};
  }

  void drop_record() {
    if (auto* records = draw_records()) records->erase(records->begin() + random() % records->size());
  }

  void copy_record() {
    if (auto* records = draw_records())
      set_record(proof, draw_output_state(), CertificateRecord(draw_element(*records)));
  }

  /// The result of a closure or a path hash that gives some state a wrong value.
  void refine_with_faults() {
    if (random() % 2 == 0) split_block();
    refine_output(proof, random, /*has_faults=*/true);
  }

  std::string_view apply_random_mutation() {
    const StateId output_count = proof.output.shape.state_count;
    const std::vector<std::pair<std::string_view, std::function<void()>>> mutations{
        {"input target", [&] { change_target(proof.input); }},
        {"output target", [&] { change_target(proof.output); }},
        {"input label", [&] { change_value(draw_element(proof.input.rows.labels), 2); }},
        {"output label", [&] { change_value(draw_element(proof.output.rows.labels), 2); }},
        {"start state", [&] { change_start_state(); }},
        {"map entry", [&] { change_value(draw_element(proof.state_map), output_count); }},
        {"search depth", [&] { change_value(draw_element(proof.search_depths), 4); }},
        {"parent", [&] { change_value(draw_element(proof.lineage).parent, output_count); }},
        {"birth round", [&] { change_value(draw_element(proof.lineage).birth_round, 4); }},
        {"redirected block", [&] { redirect_block(); }},
        {"relabeled block", [&] { relabel_block(); }},
        {"duplicated block", [&] { duplicate_block(); }},
        {"merged block", [&] { merge_with_parent(); }},
        {"split block", [&] { split_block(); }},
        {"mapped unreachable state", [&] { map_unreachable_state(); }},
        {"rule", [&] { change_rule(); }},
        {"record", [&] { change_record(); }},
        {"dropped record", [&] { drop_record(); }},
        {"copied record", [&] { copy_record(); }},
        {"faulty refinement", [&] { refine_with_faults(); }},
    };
    const auto& [name, apply_mutation] = draw_element(mutations);
    apply_mutation();
    return name;
  }
};

}  // namespace

std::string_view mutate_proof(Proof& proof, std::mt19937& random) {
  return Mutator{proof, random}.apply_random_mutation();
}

}  // namespace dfamin
